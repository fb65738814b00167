use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use tokio::net::{TcpSocket, TcpStream};

use crate::reserve::outside_reserve;
use crate::route::Machine;
use crate::{Cards, Connection, Pair, Security, WireError, handshake};

/// Opens authenticated connections to other agents.
#[derive(Clone)]
pub struct Dialer {
    security: Security,
    source: Option<IpAddr>,
    machine: Machine,
    cards: Arc<Cards>,
}

impl Dialer {
    /// Connections leave from `source`, if it is given and can reach the peer.
    pub fn new(security: Security, source: Option<IpAddr>) -> Self {
        Self { security, source, machine: Machine::here(), cards: Arc::default() }
    }

    pub fn with_cards(self, cards: Arc<Cards>) -> Self {
        Self { cards, ..self }
    }

    pub fn cards(&self) -> &Arc<Cards> {
        &self.cards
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
        let peer = tcp.peer_addr()?;
        self.introduce_to(tcp, peer).await
    }

    /// As [`Self::dial`], by one of the pairs that [`Cards::pairs`] gave.
    pub async fn dial_by(&self, pair: Pair, peer: SocketAddr) -> Result<Connection, WireError> {
        self.introduce_to(self.connect_by(pair).await?, peer).await
    }

    pub async fn connect_by(&self, pair: Pair) -> io::Result<TcpStream> {
        let (card, socket) = (&self.cards.own()[pair.ours], outside_reserve(socket_for(pair.theirs.addr)?)?);
        socket.bind_device(Some(card.name.as_bytes()))?;
        socket.bind(SocketAddr::new(card.endpoint.addr.ip(), 0))?;
        socket.connect(pair.theirs.addr).await
    }

    /// For a call that may have gone to one of `peer`'s cards. A stranger that answers there says nothing about `peer`.
    pub async fn introduce_to(&self, tcp: TcpStream, peer: SocketAddr) -> Result<Connection, WireError> {
        let has_cards = !self.cards.own().is_empty();
        let is_detour = has_cards && tcp.peer_addr()? != peer;
        let introduced = handshake::introduce(tcp, &self.security, self.machine, has_cards).await;
        let mut connection =
            introduced.map_err(|it| if is_detour { WireError::Io(it.into()) } else { it })?;
        self.cards.ask(&mut connection, peer).await?;
        Ok(connection)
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
