//! Whether anybody stands between two agents.
//!
//! A program that passes a connection on holds two connections, and no two have the same pair of addresses. So if
//! both agents see the same pair, nobody is in between, short of the network itself. If they do not, it may be an
//! honest proxy or NAT. Nobody can tell, so the agents encrypt.

use std::io;
use std::net::{IpAddr, SocketAddr};

use tokio::net::TcpStream;

const ADDRESS_BYTES: usize = 16 + 2;

/// A connection's two ends, as its dialer sees them.
pub(crate) struct Route {
    from: [u8; ADDRESS_BYTES],
    to: [u8; ADDRESS_BYTES],
}

/// Where peers are told to call a listener.
#[derive(Clone, Copy)]
pub struct Advertised {
    pub addr: SocketAddr,
    /// The operator vouches for whatever passes calls on, so they need no encryption.
    pub trusts_proxy: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Path {
    Direct,
    Indirect,
    /// The dialer called an address that is not the listener's.
    Misdirected,
}

impl Route {
    pub const BYTES: usize = 2 * ADDRESS_BYTES;

    pub fn of_dialer(tcp: &TcpStream) -> io::Result<Self> {
        Ok(Self { from: encode(tcp.local_addr()?), to: encode(tcp.peer_addr()?) })
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let halves = bytes.as_chunks().0;
        Self { from: halves[0], to: halves[1] }
    }

    pub fn bytes(&self) -> Vec<u8> {
        [self.from, self.to].concat()
    }

    /// For a listener whose own end of the connection runs from `peer` to `local`.
    pub fn judge(&self, peer: SocketAddr, local: SocketAddr, advertised: Option<Advertised>) -> Path {
        let Advertised { addr, trusts_proxy } =
            advertised.unwrap_or(Advertised { addr: local, trusts_proxy: false });
        match (self.to == encode(addr), self.to == encode(local)) {
            (false, false) => Path::Misdirected,
            (true, _) if trusts_proxy => Path::Direct,
            // Only the advertised address is ours alone: every machine has a 127.0.0.1.
            (is_advertised, true) if (is_advertised || trusts_proxy) && self.from == encode(peer) => {
                Path::Direct
            }
            _ => Path::Indirect,
        }
    }
}

/// A socket of both families shows an IPv4 address in this form too.
fn encode(addr: SocketAddr) -> [u8; ADDRESS_BYTES] {
    let ip = match addr.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let mut bytes = [0; ADDRESS_BYTES];
    bytes[..16].copy_from_slice(&ip.octets());
    bytes[16..].copy_from_slice(&addr.port().to_be_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(dialer: [&str; 2], listener: [&str; 2], advertised: &str) -> Path {
        let addr = |text: &str| text.parse::<SocketAddr>().unwrap();
        let route = Route { from: encode(addr(dialer[0])), to: encode(addr(dialer[1])) };
        let advertised = Advertised { addr: addr(advertised), trusts_proxy: false };
        route.judge(addr(listener[0]), addr(listener[1]), Some(advertised))
    }

    #[test]
    fn only_the_same_connection_to_the_advertised_address_is_direct() {
        let (call, me) = (["10.0.0.1:5", "10.0.0.2:7"], "10.0.0.2:7");
        assert_eq!(judge(call, call, me), Path::Direct);
        assert_eq!(judge(call, ["[::ffff:10.0.0.1]:5", "[::ffff:10.0.0.2]:7"], me), Path::Direct);
        assert_eq!(judge(call, ["10.0.0.1:6", me], me), Path::Indirect);
        assert_eq!(judge(call, ["10.0.0.1:5", "172.17.0.2:7"], me), Path::Indirect);
        assert_eq!(judge(["10.0.0.1:5", "10.0.0.3:7"], call, me), Path::Misdirected);
        let on_any_machine = ["127.0.0.1:5", "127.0.0.1:7"];
        assert_eq!(judge(on_any_machine, on_any_machine, me), Path::Indirect);
    }

    /// A user of both machines catches a call on one, and makes it again from the same port on the other.
    #[test]
    fn a_call_is_not_taken_for_its_twin_on_another_machine() {
        let on_any_machine = ["127.0.0.1:5", "127.0.0.1:7"];
        chainload_abilities::known_bug("S1b", "taken for direct", || {
            assert_ne!(
                judge(on_any_machine, on_any_machine, "127.0.0.1:7"),
                Path::Direct,
                "taken for direct"
            );
        });
    }
}
