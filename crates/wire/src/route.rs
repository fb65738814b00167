//! Whether a call has reached the right agent, and, where both trust the network, whether anybody stands between them.
//!
//! A program that passes a connection on holds two connections, and no two have the same pair of addresses. So if
//! both agents see the same pair, nobody is in between, short of the network itself. If they do not, it may be an
//! honest proxy or NAT. Nobody can tell, so the agents encrypt.
//!
//! Every machine has a 127.0.0.1, though, and many a 172.17.0.2. So the dialer of a call that never leaves its machine
//! names the machine too.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::MetadataExt;

use rustix::rand::{GetRandomFlags, getrandom};

const ADDRESS_BYTES: usize = 16 + 2;

/// A connection's two ends, as its dialer sees them.
pub(crate) struct Route {
    from: [u8; ADDRESS_BYTES],
    to: [u8; ADDRESS_BYTES],
}

/// One network namespace of one running kernel.
#[derive(Clone, Copy)]
pub(crate) struct Machine([u8; 32]);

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

impl Machine {
    /// The calling thread's. Without `/proc` it is like no other, so calls within it are encrypted.
    pub fn here() -> Self {
        let known = fs::read("/proc/sys/kernel/random/boot_id").and_then(|boot| {
            Ok([boot, fs::metadata("/proc/thread-self/ns/net")?.ino().to_be_bytes().into()].concat())
        });
        let name = known.unwrap_or_else(|_| {
            let mut random = vec![0; 32];
            getrandom(&mut random[..], GetRandomFlags::empty()).expect("the kernel has random bytes");
            random
        });
        Self(blake3::hash(&name).into())
    }

    /// How a route shows the dialer's end. An agent that expects the bare address takes it for NAT, and encrypts.
    fn origin(self, from: SocketAddr, to: SocketAddr) -> [u8; ADDRESS_BYTES] {
        if !stays_on_machine(from, to) {
            return encode(from);
        }
        blake3::keyed_hash(&self.0, &encode(from)).as_bytes().as_chunks().0[0]
    }
}

impl Route {
    pub const BYTES: usize = 2 * ADDRESS_BYTES;

    pub fn new(from: SocketAddr, to: SocketAddr, machine: Machine) -> Self {
        Self { from: machine.origin(from, to), to: encode(to) }
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let halves = bytes.as_chunks().0;
        Self { from: halves[0], to: halves[1] }
    }

    pub fn bytes(&self) -> Vec<u8> {
        [self.from, self.to].concat()
    }

    /// For a listener whose own end of the connection runs from `peer` to `local`.
    pub fn judge(
        &self,
        peer: SocketAddr,
        local: SocketAddr,
        machine: Machine,
        advertised: Option<Advertised>,
    ) -> Path {
        let Advertised { addr, trusts_proxy } =
            advertised.unwrap_or(Advertised { addr: local, trusts_proxy: false });
        let is_same = self.from == machine.origin(peer, local);
        match (self.to == encode(addr), self.to == encode(local)) {
            (false, false) => Path::Misdirected,
            (true, _) if trusts_proxy => Path::Direct,
            (true, true) if is_same => Path::Direct,
            // Beyond this machine, only the advertised address is ours alone.
            (false, true) if is_same && stays_on_machine(peer, local) => Path::Direct,
            _ => Path::Indirect,
        }
    }
}

fn stays_on_machine(from: SocketAddr, to: SocketAddr) -> bool {
    let [from, to] = [from, to].map(|addr| addr.ip().to_canonical());
    from == to || to.is_loopback()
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

    /// The two are on different machines.
    fn judge(dialer: [&str; 2], listener: [&str; 2], advertised: &str, trusts_proxy: bool) -> Path {
        let addr = |text: &str| text.parse::<SocketAddr>().unwrap();
        let route = Route::new(addr(dialer[0]), addr(dialer[1]), Machine([1; 32]));
        let advertised = Advertised { addr: addr(advertised), trusts_proxy };
        route.judge(addr(listener[0]), addr(listener[1]), Machine([2; 32]), Some(advertised))
    }

    #[test]
    fn only_the_same_connection_to_the_advertised_address_is_direct() {
        let (call, me) = (["10.0.0.1:5", "10.0.0.2:7"], "10.0.0.2:7");
        let judge = |dialer, listener| judge(dialer, listener, me, false);
        assert_eq!(judge(call, call), Path::Direct);
        assert_eq!(judge(call, ["[::ffff:10.0.0.1]:5", "[::ffff:10.0.0.2]:7"]), Path::Direct);
        assert_eq!(judge(call, ["10.0.0.1:6", me]), Path::Indirect);
        assert_eq!(judge(call, ["10.0.0.1:5", "172.17.0.2:7"]), Path::Indirect);
        assert_eq!(judge(["10.0.0.1:5", "10.0.0.3:7"], call), Path::Misdirected);
        let on_any_machine = ["127.0.0.1:5", "127.0.0.1:7"];
        assert_eq!(judge(on_any_machine, on_any_machine), Path::Indirect);
    }

    /// A user of both machines catches a call on one, and makes it again from the same port on the other.
    #[test]
    fn a_call_is_not_taken_for_its_twin_on_another_machine() {
        for call in [
            ["127.0.0.1:5", "127.0.0.1:7"],
            ["10.0.0.1:5", "127.0.0.2:7"],
            ["[::1]:5", "[::1]:7"],
            ["172.17.0.2:5", "172.17.0.2:7"],
        ] {
            assert_eq!(judge(call, call, call[1], false), Path::Indirect, "{call:?}");
        }
        let behind_a_proxy = ["172.17.0.3:5", "172.17.0.2:7"];
        assert_eq!(judge(behind_a_proxy, behind_a_proxy, "10.0.0.2:7", true), Path::Indirect);
    }
}
