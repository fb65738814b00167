//! Shows that a list's agent is running, so that a neighbour does not take that list for its own.
//!
//! The sign is an abstract socket. Containers that share a network card share those too, and it keeps no disk from being
//! unmounted. Any local user could fake it, so it may only ever keep pins.

use std::{
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    path::Path,
};

/// It lasts until the result is dropped.
pub(super) fn announce(list: &Path) -> Option<UnixDatagram> {
    UnixDatagram::bind_addr(&address_of(list).ok()?).ok()
}

pub(super) fn is_running(list: &Path) -> bool {
    UnixDatagram::unbound().and_then(|it| it.connect_addr(&address_of(list)?)).is_ok()
}

fn address_of(list: &Path) -> io::Result<SocketAddr> {
    let name = list.file_name().unwrap_or_default().to_string_lossy();
    SocketAddr::from_abstract_name(format!("chainload/{}", name.trim_start_matches("spare-")))
}
