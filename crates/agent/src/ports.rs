//! Any local user can take an unprivileged port while the agent restarts. That must not keep it from starting.

use std::{fs, io, net::SocketAddr};

use rustix::process::geteuid;

/// How `/proc/net/tcp` marks a listening socket.
const LISTENING: &str = "0A";

/// Whether `error` comes from another user's socket. One of root's or ours is the operator's mistake instead.
pub fn is_taken_by_another_user(addr: SocketAddr, error: &io::Error) -> bool {
    let (port, us) = (format!(":{:04X}", addr.port()), geteuid().as_raw().to_string());
    let is_trusted_listener = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, _, LISTENING, _, _, _, user, ..] => local.ends_with(&port) && (user == "0" || user == us),
        _ => false,
    };
    let mut tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(fs::read_to_string);
    error.kind() == io::ErrorKind::AddrInUse && !tables.any(|table| table.lines().any(is_trusted_listener))
}
