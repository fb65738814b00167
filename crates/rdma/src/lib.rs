//! Chunks by RDMA, on a network that the operator trusts.
//!
//! A fetcher asks for a key to one chunk, READs that into its slot, and verifies it as it would any other. Whatever
//! cannot go that way goes by TCP. [`pins`] has the rule that keeps a card from memory that is verified or evicted.
//! A crash loses nothing: the kernel ends the process's queue pairs and keys.

mod failures;
mod fetcher;
mod lender;
mod pins;
mod pipe;
mod protocol;
mod verbs;

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Instant,
};

use chainload_cache::Cache;
use chainload_model::Digest;
use chainload_traffic::{Count, NodeTraffic};
use chainload_transport::{Caller, Tcp, Transport};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{
    failures::{Failures, Path},
    pipe::Pipe,
    verbs::{Card, Pair},
};

/// What all of an agent's RDMA streams share.
pub struct Rdma {
    /// With none, it is off. A card is open only while it is in use, so one that was reset works again.
    cards: Vec<(String, Mutex<Weak<Card>>)>,
    failures: Mutex<Failures>,
    caller: Arc<Caller>,
    tcp: Arc<Tcp>,
    cache: Cache,
    traffic: Arc<NodeTraffic>,
}

impl Rdma {
    pub fn new(
        devices: &[String],
        caller: Arc<Caller>,
        tcp: Arc<Tcp>,
        cache: Cache,
        traffic: Arc<NodeTraffic>,
    ) -> Self {
        if !devices.is_empty() {
            let maximum = getrlimit(Resource::Memlock).maximum;
            _ = setrlimit(Resource::Memlock, Rlimit { current: maximum, maximum });
        }
        let cards = devices.iter().map(|name| (name.clone(), Mutex::default())).collect();
        Self { cards, failures: Mutex::default(), caller, tcp, cache, traffic }
    }

    /// The best way to a peer's chunks. It connects with its first fetch.
    pub fn open(self: &Arc<Self>, peer: SocketAddr, version: Digest) -> Box<dyn Transport> {
        let tcp = self.tcp.open(peer, version);
        if self.cards.is_empty() { tcp } else { Box::new(Pipe::new(self.clone(), peer, version, tcp)) }
    }

    /// Why chunks have lately come by TCP instead.
    pub fn trouble(&self) -> Option<String> {
        self.failures.lock().describe(Instant::now())
    }

    /// Two agents pair the cards that have the same place in their lists.
    fn new_pair(&self, card: usize) -> io::Result<Pair> {
        let (name, open) = &self.cards[card % self.cards.len()];
        let card = {
            let mut open = open.lock();
            let card = open.upgrade().map_or_else(|| Card::open(name).map(Arc::new), Ok)?;
            *open = Arc::downgrade(&card);
            card
        };
        Pair::new(card)
    }

    fn note_failure(&self, path @ (peer, card): Path, cause: &io::Error) {
        let cause = format!("{}: {cause}", self.cards[card].0);
        if self.failures.lock().note(path, cause.clone(), Instant::now()) {
            tracing::warn!(%peer, cause, "RDMA has failed; using TCP, or another card");
            self.traffic.counters.add(Count::RdmaFailures, 1);
        }
    }
}

/// Opens a device, and makes a queue pair on it. Blocks, and gives the address at which peers would reach it.
pub fn try_device(name: &str) -> io::Result<std::net::IpAddr> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let _context = runtime.enter();
    let pair = Pair::new(Card::open(name)?.into())?;
    Ok(std::net::Ipv6Addr::from(pair.endpoint.gid).to_canonical())
}

/// What a node in the middle of a chain may pin, with one source, one follower and chunks of this size.
pub fn pinned_bytes(devices: usize, chunk_bytes: u32) -> u64 {
    (2 * pipe::max_streams(devices) * pins::DEPTH) as u64 * u64::from(chunk_bytes)
}
