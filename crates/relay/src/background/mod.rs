//! A prefetch leaves room for the server that is serving.
//!
//! A version is in the background while no reader waits for it, here or downstream. A node on which
//! some reader holds a lease moves background chunks at a share of its link, each way, so that no queue
//! builds up ahead of that reader's own requests. Nothing else is ever held back.

mod foreground;
mod link_rate;
mod schedule;

use std::{io, sync::Arc, time::Duration};

use chainload_cache::Cache;
use chainload_chain::Node;
use chainload_model::Digest;
use chainload_wire::Connection;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use self::{foreground::Foreground, link_rate::LinkRate, schedule::Schedule};
use crate::{
    peers::socket_option,
    stats::counters::{Count, Counters, Supplier},
};

/// Chunks from two peers overlap now and then, and at this share both still fit the link.
const SHARE: f64 = 0.5;
/// Looking for leases takes a system call for each cached version.
const LEASES_FRESH: Duration = Duration::from_millis(500);

pub struct Background {
    state: Mutex<State>,
    cache: Cache,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct State {
    foreground: Foreground,
    /// Whether any version is leased, and when we looked.
    is_serving: Option<(bool, Instant)>,
    inward: Direction,
    outward: Direction,
}

#[derive(Default)]
struct Direction {
    rate: LinkRate,
    schedule: Schedule,
}

/// While it lives, a reader waits for its version, and no node holds that back.
pub struct Awaited {
    background: Arc<Background>,
    version: Digest,
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.background.state.lock().foreground.remove_reader(self.version);
    }
}

impl Background {
    pub fn new(cache: Cache, counters: Arc<Counters>) -> Self {
        Self { state: Mutex::default(), cache, counters }
    }

    pub fn awaited(self: &Arc<Self>, version: Digest) -> Awaited {
        self.state.lock().foreground.add_reader(version);
        Awaited { background: self.clone(), version }
    }

    pub fn contains(&self, version: Digest) -> bool {
        !self.state.lock().foreground.contains(version, Instant::now())
    }

    /// Due a few times a second, while a version with chunks of this size is moving.
    pub fn measure_link(&self, chunk_bytes: u32) {
        // Storage is left out, since it may give one node far less than its link can take.
        let received =
            [Supplier::Domain, Supplier::Fleet].map(|from| self.counters.get(Count::ReceivedBytes(from)));
        let (sent, now) = (self.counters.get(Count::SentBytes), Instant::now());
        let mut state = self.state.lock();
        state.inward.rate.handle_total(received.iter().sum(), chunk_bytes, now);
        state.outward.rate.handle_total(sent, chunk_bytes, now);
    }

    /// Bytes a second to which our own fetches of a version are held, if they are.
    pub fn fetch_limit(&self, version: Digest) -> Option<f64> {
        self.contains(version).then(|| self.limit())?
    }

    /// Waits until we may ask for `len` more bytes of a version.
    pub async fn pace_fetch(&self, version: Digest, len: u32) {
        if let Some(limit) = self.fetch_limit(version) {
            let turn = self.state.lock().inward.schedule.book(len, limit, Instant::now());
            sleep_until(turn).await;
        }
    }

    fn limit(&self) -> Option<f64> {
        let known = self.state.lock().is_serving.filter(|(_, at)| at.elapsed() < LEASES_FRESH);
        let (is_serving, at) = known.unwrap_or_else(|| (self.cache.has_readers(), Instant::now()));
        let mut state = self.state.lock();
        state.is_serving = Some((is_serving, at));
        let rates = [&state.inward, &state.outward].map(|direction| direction.rate.best());
        rates.into_iter().max().flatten().filter(|_| is_serving).map(|rate| rate as f64 * SHARE)
    }
}

/// Paces the chunks that one connection sends.
#[derive(Default)]
pub struct Pacer {
    limit: Option<f64>,
}

impl Pacer {
    /// Returns the wait for a chunk's turn among all in the background. The kernel then spaces out its packets.
    pub fn admit(
        &mut self,
        connection: &Connection,
        (version, len, is_background): (Digest, u32, bool),
        background: &Background,
    ) -> io::Result<impl Future<Output = ()> + use<>> {
        let now = Instant::now();
        if !is_background {
            background.state.lock().foreground.handle_request(version, now);
        }
        let limit = is_background.then(|| background.limit()).flatten();
        if std::mem::replace(&mut self.limit, limit) != limit {
            socket_option::set_pacing_rate(connection.tcp(), limit.map_or(u64::MAX, |limit| limit as u64))?;
        }
        let turn = limit.map(|limit| background.state.lock().outward.schedule.book(len, limit, now));
        Ok(async move {
            if let Some(turn) = turn {
                // The peer must hear from us before it takes us to have stalled.
                sleep_until(turn.min(now + Node::STALL / 2)).await;
            }
        })
    }
}
