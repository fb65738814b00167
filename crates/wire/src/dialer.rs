use std::io;
use std::net::{IpAddr, SocketAddr};

use tokio::net::TcpSocket;

use crate::{Connection, Security, WireError, handshake};

/// Opens authenticated connections to other agents.
#[derive(Clone)]
pub struct Dialer {
    security: Security,
    source: Option<IpAddr>,
}

impl Dialer {
    /// Connections leave from `source`, if it is given.
    pub fn new(security: Security, source: Option<IpAddr>) -> Self {
        Self { security, source }
    }

    pub fn encrypts(&self) -> bool {
        self.security.current().tls.is_some()
    }

    /// Has no timeout: only the caller knows how long this peer is worth waiting for.
    pub async fn dial(&self, peer: SocketAddr) -> Result<Connection, WireError> {
        let socket = socket_for(peer)?;
        if let Some(source) = self.source.filter(|source| source.is_ipv4() == peer.is_ipv4()) {
            socket.bind(SocketAddr::new(source, 0))?;
        }
        handshake::introduce(socket.connect(peer).await?, &self.security).await
    }
}

/// A listening socket passes these options on to the connections that it accepts.
pub(crate) fn socket_for(addr: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    Ok(socket)
}
