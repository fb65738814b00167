//! The peers that are set up so differently that they cannot be talked to, for whoever has to mend that.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_traffic::{Count, Counters};
use chainload_wire::WireError;
use parking_lot::Mutex;

/// A peer that matters is called again within seconds.
const PEER_MEMORY: Duration = Duration::from_secs(30);
/// As many as one node speaks for in `status`.
const MAX_PEERS: usize = 64;

pub struct Mismatches {
    peers: Mutex<BTreeMap<SocketAddr, (String, Instant)>>,
    counters: Arc<Counters>,
}

impl Mismatches {
    pub fn new(counters: Arc<Counters>) -> Self {
        Self { peers: Mutex::default(), counters }
    }

    /// The peers that could not be talked to, and why.
    pub fn peers(&self) -> Vec<(SocketAddr, String)> {
        let mut peers = self.peers.lock();
        peers.retain(|_, (_, seen)| seen.elapsed() < PEER_MEMORY);
        peers.iter().map(|(&peer, (why, _))| (peer, why.clone())).collect()
    }

    pub fn handle_good_call(&self, peer: SocketAddr) {
        self.peers.lock().remove(&peer);
    }

    pub fn note_refusal(&self, peer: SocketAddr, refusal: &WireError) {
        let total = self.counters.add(Count::RefusedHandshakes, 1);
        let mut peers = self.peers.lock();
        if peers.len() >= MAX_PEERS {
            peers.retain(|_, (_, seen)| seen.elapsed() < PEER_MEMORY);
        }
        let has_room = peers.len() < MAX_PEERS || peers.contains_key(&peer);
        let is_news = has_room && peers.insert(peer, (refusal.to_string(), Instant::now())).is_none();
        if is_news || total.is_power_of_two() {
            tracing::warn!(%peer, "cannot talk to a peer: {refusal}");
        }
    }

    /// A peer that we cannot talk to may hold what is missing.
    pub fn mention_peers(&self, message: String) -> String {
        match self.peers().first() {
            Some((peer, why)) => format!("{message}; also cannot talk to {peer}: {why}"),
            None => message,
        }
    }
}
