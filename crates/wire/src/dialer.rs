use std::io;
use std::net::{IpAddr, SocketAddr};

use tokio::net::{TcpSocket, TcpStream};

use crate::reserve::outside_reserve;
use crate::route::Machine;
use crate::{Connection, Security, WireError, handshake};

/// Opens authenticated connections to other agents.
#[derive(Clone)]
pub struct Dialer {
    security: Security,
    source: Option<IpAddr>,
    machine: Machine,
}

impl Dialer {
    /// Connections leave from `source`, if it is given and can reach the peer.
    pub fn new(security: Security, source: Option<IpAddr>) -> Self {
        Self { security, source, machine: Machine::here() }
    }

    pub fn encrypts(&self) -> bool {
        self.security.encrypts()
    }

    /// Has no timeout: only the caller knows how long this peer is worth waiting for.
    pub async fn dial(&self, peer: SocketAddr) -> Result<Connection, WireError> {
        self.introduce(self.connect(peer).await?).await
    }

    /// The first half of [`Self::dial`], which only the peer's kernel takes part in.
    pub async fn connect(&self, peer: SocketAddr) -> io::Result<TcpStream> {
        let socket = outside_reserve(socket_for(peer)?)?;
        if let Some(source) = self.source.filter(|&source| can_reach(source, peer.ip())) {
            socket.bind(SocketAddr::new(source, 0))?;
        }
        socket.connect(peer).await
    }

    /// The second half, which its agent must answer.
    pub async fn introduce(&self, tcp: TcpStream) -> Result<Connection, WireError> {
        handshake::introduce(tcp, &self.security, self.machine).await
    }
}

/// An agent behind a proxy on its own host listens on loopback, from where no packet leaves the machine.
fn can_reach(source: IpAddr, peer: IpAddr) -> bool {
    let is_loopback = |ip: IpAddr| ip.to_canonical().is_loopback();
    source.is_ipv4() == peer.is_ipv4() && (is_loopback(peer) || !is_loopback(source))
}

/// A listening socket passes these options on to the connections that it accepts.
pub(crate) fn socket_for(addr: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

#[test]
fn a_call_to_another_host_does_not_leave_from_loopback() {
    let reaches = |source: &str, peer: &str| can_reach(source.parse().unwrap(), peer.parse().unwrap());
    assert!(
        !reaches("127.0.0.1", "192.0.2.1") && !reaches("::1", "2001:db8::1") && !reaches("192.0.2.2", "::1")
    );
    assert!(reaches("127.0.0.2", "127.0.0.1") && reaches("192.0.2.2", "192.0.2.1"));
}
