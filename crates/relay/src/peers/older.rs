//! Speaking to an agent of protocol 9, which knows neither trunks nor [`Standing::Busy`].

use std::{collections::HashSet, io, net::SocketAddr};

use chainload_chain::{Message, Standing};
use parking_lot::Mutex;

pub fn is_older(protocol: u16) -> bool {
    protocol < 10
}

/// What is sent in place of `message`, on a connection of that protocol.
pub fn replacement(message: &Message) -> Option<Message> {
    matches!(message, Message::Present(Standing::Busy)).then_some(Message::Present(Standing::Aside))
}

/// Ends a call whose purpose the peer would not understand, before that is sent.
pub fn unsupported() -> io::Error {
    io::ErrorKind::Unsupported.into()
}

/// Those that spoke it in our last call. That only saves handshakes: each connection's own protocol decides what is sent.
#[derive(Default)]
pub struct OlderPeers(Mutex<HashSet<SocketAddr>>);

impl OlderPeers {
    pub fn note(&self, peer: SocketAddr, protocol: u16) {
        let mut all = self.0.lock();
        _ = if is_older(protocol) { all.insert(peer) } else { all.remove(&peer) };
    }

    pub fn contains(&self, peer: SocketAddr) -> bool {
        self.0.lock().contains(&peer)
    }
}
