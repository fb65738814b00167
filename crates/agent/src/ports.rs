//! Any local user can take an unprivileged port while the agent restarts. That must not keep it from starting.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use chainload_wire::{Advertised, Cards, Listener};
use rustix::process::geteuid;
use tracing::warn;

use crate::{Config, interfaces};

/// How `/proc/net/tcp` marks a listening socket.
const LISTENING: &str = "0A";

/// The address for peers, the cards that they are offered, and a listener as soon as one can be had.
pub fn listen(
    config: &Config,
    has_dead_holder: bool,
) -> anyhow::Result<(SocketAddr, Arc<Cards>, impl Future<Output = Listener> + use<>)> {
    let (wanted, security) = (config.listen, config.security.clone());
    let bind = move |addr| Listener::bind(addr, security.clone());
    let mut listener = match bind(wanted) {
        Ok(listener) => Some(listener),
        Err(error) => {
            let cause = if wanted.port() != 0 && is_taken_by_another_user(wanted, &error) {
                "another user has taken --listen"
            } else if wanted.port() != 0 && has_dead_holder && error.kind() == io::ErrorKind::AddrInUse {
                "a killed agent that is stuck in the kernel keeps --listen"
            } else {
                return Err(error).with_context(|| format!("cannot listen on {wanted} (--listen)"));
            };
            let other = bind(SocketAddr::new(wanted.ip(), 0));
            match &other {
                Ok(_) => warn!(addr = %wanted, "{cause}; using another port, which firewalls may block"),
                Err(error) => {
                    warn!(addr = %wanted, %error, "{cause}, and there is no other port; peers cannot call until it is free")
                }
            }
            other.ok()
        }
    };
    let addr = config.advertised(listener.as_ref().map_or(wanted, Listener::local_addr))?;
    if config.trust_proxy && config.security.encrypts() {
        warn!("--trust-proxy does nothing without --encrypt false; calls are encrypted");
    }
    let advertised = Advertised { addr, trusts_proxy: config.trust_proxy };
    let cards = listener.as_mut().map(|it| interfaces::open(&config.interfaces, it, addr)).transpose()?;
    let cards = Arc::new(cards.unwrap_or_default());
    Ok((addr, cards.clone(), async move {
        let mut listener = match listener {
            Some(listener) => listener,
            None => once_free(move || bind(wanted)).await,
        };
        listener.advertise(advertised);
        listener.offer(cards);
        listener
    }))
}

pub async fn once_free<T>(bind: impl Fn() -> io::Result<T>) -> T {
    loop {
        if let Ok(listener) = bind() {
            return listener;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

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

/// A listener on `[::]` may leave IPv4 to others, which the table does not show. So only one family surely clashes.
fn clash(a: SocketAddr, b: SocketAddr) -> bool {
    let [x, y] = [a, b].map(|addr| addr.ip().to_canonical());
    a.port() == b.port() && x.is_ipv4() == y.is_ipv4() && (x == y || x.is_unspecified() || y.is_unspecified())
}
