//! The network cards that the operator has named, and those of peers.
//!
//! A node keeps one address as its identity. If both ends of a call have cards, the handshake ends with each one's
//! [`Offer`]. A card's sockets are bound to it, so that cards on one subnet do not all send by the first.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use crate::{Connection, frame};

pub const MAX_CARDS: usize = 16;
const MAX_OFFER_BYTES: usize = 32 * (MAX_CARDS + 1);
/// Several times the largest fleet. Beyond that they are forgotten, and offered again with the next call.
const MAX_PEERS: usize = 16_384;

/// Empty on a node that uses one link.
#[derive(Default)]
pub struct Cards {
    /// The node's identity, if it has cards.
    node: Option<SocketAddr>,
    own: Vec<Card>,
    peers: Mutex<HashMap<SocketAddr, Arc<[Endpoint]>>>,
}

pub struct Card {
    pub name: String,
    pub endpoint: Endpoint,
    /// The length of its subnet's prefix, in bits.
    pub prefix: u8,
    /// Of chunks, as they are in the model.
    pub received_bytes: AtomicU64,
    pub sent_bytes: AtomicU64,
    /// How often a link from it was given up, whichever end was at fault.
    pub losses: AtomicU64,
}

/// What peers know of a card.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    pub addr: SocketAddr,
    /// `None` on a machine that has only one.
    pub numa_node: Option<u16>,
}

/// One of our cards, by its number, and one of a peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pair {
    pub ours: usize,
    pub theirs: Endpoint,
}

#[derive(Serialize, Deserialize)]
struct Offer {
    node: SocketAddr,
    endpoints: Vec<Endpoint>,
    /// The call left by a card, and is to be answered by the card that it was for.
    is_paired: bool,
}

impl Card {
    pub fn new(name: String, endpoint: Endpoint, prefix: u8) -> Self {
        let (received_bytes, sent_bytes, losses) = Default::default();
        Self { name, endpoint, prefix, received_bytes, sent_bytes, losses }
    }

    pub fn shares_subnet_with(&self, other: IpAddr) -> bool {
        let same_bits = match (self.endpoint.addr.ip(), other) {
            (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            _ => return false,
        };
        same_bits >= self.prefix.into()
    }
}

impl Cards {
    pub fn new(node: SocketAddr, own: Vec<Card>) -> Self {
        assert!(own.len() <= MAX_CARDS);
        Self { node: (!own.is_empty()).then_some(node), own, peers: Mutex::default() }
    }

    pub fn own(&self) -> &[Card] {
        &self.own
    }

    pub fn at(&self, local: SocketAddr) -> Option<&Card> {
        let local = SocketAddr::new(local.ip().to_canonical(), local.port());
        self.own.iter().find(|card| card.endpoint.addr == local)
    }

    /// Those that may reach each other, the best first: cards of the same rank are usually on the same switch and socket.
    /// A peer's card that is on a subnet of ours is not tried from another.
    pub fn pairs(&self, peer: SocketAddr) -> Vec<Pair> {
        let Some(endpoints) = self.peers.lock().get(&peer).cloned() else { return Vec::new() };
        let mut pairs = Vec::new();
        for (rank, &theirs) in endpoints.iter().enumerate() {
            let is_near = |card: &Card| card.shares_subnet_with(theirs.addr.ip());
            let is_routed = !self.own.iter().any(is_near);
            for (ours, card) in self.own.iter().enumerate().filter(|(_, card)| is_routed || is_near(card)) {
                let shift = (rank + MAX_CARDS * self.own.len() - ours) % self.own.len();
                pairs.push(((card.endpoint.numa_node != theirs.numa_node, shift), Pair { ours, theirs }));
            }
        }
        pairs.sort_by_key(|&(order, _)| order);
        pairs.into_iter().map(|(_, pair)| pair).collect()
    }

    /// The end of a dialer's handshake. Another network may use the same addresses, so a card must be `peer`'s.
    pub(crate) async fn ask(&self, connection: &mut Connection, peer: SocketAddr) -> io::Result<()> {
        if self.node.is_none() {
            return Ok(());
        }
        let is_paired = SockRef::from(connection.tcp()).device()?.is_some();
        let mut theirs = None;
        if connection.has_offers() {
            self.offer(connection, is_paired).await?;
            theirs = Some(frame::read::<Offer>(connection, MAX_OFFER_BYTES).await?);
        }
        if is_paired && theirs.as_ref().is_none_or(|it| it.node != peer) {
            return Err(io::Error::other("that card is another node's"));
        }
        self.remember(peer, theirs.map(|it| it.endpoints).unwrap_or_default());
        Ok(())
    }

    /// The end of a listener's. A caller is believed only about the address that it calls from.
    pub(crate) async fn answer(&self, connection: &mut Connection) -> io::Result<()> {
        if !connection.has_offers() {
            return Ok(());
        }
        let theirs: Offer = frame::read(connection, MAX_OFFER_BYTES).await?;
        let (tcp, socket) = (connection.tcp(), SockRef::from(connection.tcp()));
        if theirs.node.ip() == tcp.peer_addr()?.ip().to_canonical() {
            self.remember(theirs.node, theirs.endpoints);
        }
        // The card with the node's own address shares a listener with all other calls, which must follow the routes.
        if let Some(card) = self.at(tcp.local_addr()?).filter(|_| theirs.is_paired)
            && socket.device()?.is_none()
        {
            socket.bind_device(Some(card.name.as_bytes()))?;
        }
        self.offer(connection, false).await
    }

    async fn offer(&self, connection: &mut Connection, is_paired: bool) -> io::Result<()> {
        let node = self.node.expect("only a node with cards makes offers");
        let endpoints = self.own.iter().map(|card| card.endpoint).collect();
        frame::write(connection, &Offer { node, endpoints, is_paired }).await
    }

    fn remember(&self, peer: SocketAddr, endpoints: Vec<Endpoint>) {
        let mut peers = self.peers.lock();
        if peers.len() >= MAX_PEERS {
            peers.clear();
        }
        peers.insert(peer, endpoints.into_iter().take(MAX_CARDS).collect());
    }
}

#[test]
fn cards_are_paired_within_their_subnets_and_by_rank() {
    let endpoint = |ip: &str| Endpoint { addr: SocketAddr::new(ip.parse().unwrap(), 1), numa_node: None };
    let pairs = |ours: [&str; 2], theirs: [&str; 2]| {
        let (peer, own) = (endpoint("::1").addr, ours.map(|ip| Card::new(ip.into(), endpoint(ip), 24)));
        let cards = Cards::new(peer, own.into());
        cards.remember(peer, theirs.map(endpoint).into());
        let rank = |pair: &Pair| theirs.iter().position(|ip| endpoint(ip) == pair.theirs).unwrap();
        Vec::from_iter(cards.pairs(peer).iter().map(|pair| (pair.ours, rank(pair))))
    };
    let all = [(0, 0), (1, 1), (1, 0), (0, 1)];
    assert_eq!(pairs(["10.0.0.1", "10.0.1.1"], ["10.0.1.2", "10.0.0.2"]), [(1, 0), (0, 1)]);
    assert_eq!(pairs(["10.0.0.1", "10.0.0.2"], ["10.0.0.3", "10.0.0.4"]), all);
    assert_eq!(pairs(["10.0.0.1", "10.0.1.1"], ["10.9.0.2", "10.9.1.2"]), all);
}
