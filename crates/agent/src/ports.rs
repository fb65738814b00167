//! Any local user can take an unprivileged port while the agent restarts. That must not keep it from starting.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
};

use rustix::process::geteuid;

/// How `/proc/net/tcp` marks a listening socket.
const LISTENING: &str = "0A";

/// Whether `error` comes from another user's socket. One of root's or ours is the operator's mistake instead.
pub fn is_taken_by_another_user(addr: SocketAddr, error: &io::Error) -> bool {
    let us = geteuid().as_raw().to_string();
    let is_trusted_listener = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, _, LISTENING, _, _, _, user, ..] => {
            (user == "0" || user == us) && parse(local).is_some_and(|local| clash(local, addr))
        }
        _ => false,
    };
    let mut tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(fs::read_to_string);
    error.kind() == io::ErrorKind::AddrInUse && !tables.any(|table| table.lines().any(is_trusted_listener))
}

/// The kernel prints an address as words in its own byte order.
fn parse(local: &str) -> Option<SocketAddr> {
    let (ip, port) = local.split_once(':')?;
    let word = |at| Some(u32::from_str_radix(ip.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..ip.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip = <[u8; 4]>::try_from(&bytes[..])
        .map(IpAddr::from)
        .or(<[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from));
    Some(SocketAddr::new(ip.ok()?, u16::from_str_radix(port, 16).ok()?))
}

fn clash(a: SocketAddr, b: SocketAddr) -> bool {
    let [x, y] = [a, b].map(|addr| addr.ip().to_canonical());
    let covers = |wide: IpAddr, other: IpAddr| wide.is_unspecified() && (wide.is_ipv6() || other.is_ipv4());
    a.port() == b.port() && (x == y || covers(x, y) || covers(y, x))
}
