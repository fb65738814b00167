//! All of 127.0.0.0/8 is loopback, so a cluster needs only one port: node 5 of rack 2 is 127.3.5.x,
//! and the last number says which of its doors is meant.

use std::net::{IpAddr, SocketAddr, TcpListener};

use anyhow::Context;

/// One of a node's addresses.
#[derive(Clone, Copy)]
pub enum Door {
    /// Where its agent listens, and calls peers from.
    Agent = 1,
    /// Where its peers call it, through the throttle.
    Proxy,
    /// Where it finds storage, which so knows who is reading.
    Storage,
    /// Where it finds etcd, so that it can be cut off alone.
    Etcd,
    Metrics,
}

pub struct Addresses {
    port: u16,
    /// Keeps other clusters off the port.
    _claim: TcpListener,
}

impl Addresses {
    pub const MAX_RACKS: usize = 254;
    pub const MAX_RACK_NODES: usize = 256;

    /// Picks from below the ports that the kernel gives to outgoing connections, so that a killed agent
    /// finds its address still free.
    pub fn claim() -> anyhow::Result<Self> {
        let ports = std::iter::repeat_with(|| fastrand::u16(20_000..32_000));
        ports
            .take(100)
            .find_map(|port| Some(Self { port, _claim: TcpListener::bind(("127.0.0.1", port)).ok()? }))
            .context("found no free port on 127.0.0.1")
    }

    pub fn of(&self, rack: usize, place: usize, door: Door) -> SocketAddr {
        ([127, rack as u8 + 1, place as u8, door as u8], self.port).into()
    }

    /// Where etcd itself listens for clients and for other members.
    pub fn etcd(&self) -> [SocketAddr; 2] {
        [2, 3].map(|last| ([127, 0, 0, last], self.port).into())
    }
}

/// The rack and place of the node that calls from `ip`.
pub fn owner(ip: IpAddr) -> Option<(usize, usize)> {
    let IpAddr::V4(ip) = ip else { return None };
    let [_, rack, place, _] = ip.octets().map(usize::from);
    Some((rack.checked_sub(1)?, place))
}
