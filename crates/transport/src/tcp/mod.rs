//! Chunks over TCP: `pipe` fetches them, and `server` answers.

mod pipe;
mod requests;
mod server;

use std::{net::SocketAddr, sync::Arc};

use chainload_cache::Cache;
use chainload_hop::Sender;
use chainload_model::Digest;
use chainload_traffic::{Count, NodeTraffic};

pub use self::pipe::Pipe;
use crate::{call::Caller, codings::Codings, links::Spread, serving::Serving, transport::Transport};

/// A smaller version is not worth a handshake and a thread for each link.
const SPREAD_BYTES: u64 = 16 << 20;

/// What all of an agent's chunk streams share.
pub struct Tcp {
    pub(crate) caller: Arc<Caller>,
    cache: Cache,
    traffic: Arc<NodeTraffic>,
    pub codings: Arc<Codings>,
    /// Lent chunks and manifests leave by these two as well, so that one cap covers all.
    pub sender: Sender,
    pub serving: Serving,
}

impl Tcp {
    /// `send_cap` is in bytes a second.
    pub fn new(
        send_cap: Option<u64>,
        caller: Arc<Caller>,
        cache: Cache,
        traffic: Arc<NodeTraffic>,
        codings: Arc<Codings>,
    ) -> Self {
        let counters = traffic.counters.clone();
        let sender = Sender::new(send_cap, codings.is_on, move |wire_bytes, raw_bytes| {
            counters.add(Count::WireSentBytes, wire_bytes);
            counters.add(Count::SentBytes, raw_bytes);
        });
        Self { serving: Serving::new(caller.clone()), caller, cache, traffic, codings, sender }
    }

    /// It connects with its first fetch.
    pub fn open(self: &Arc<Self>, peer: SocketAddr, version: Digest) -> Box<dyn Transport> {
        let is_large = || self.cache.manifest(version).is_none_or(|it| it.total_bytes() >= SPREAD_BYTES);
        match !self.caller.dialer.cards().own().is_empty() && is_large() {
            true => Box::new(Spread::new(peer, version, self.clone())),
            false => Box::new(Pipe::new(peer, version, self.clone())),
        }
    }
}
