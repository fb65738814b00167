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
use chainload_hop::socket_option;
use chainload_model::Digest;
use chainload_wire::Connection;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::{
    foreground::Foreground,
    link_rate::LinkRate,
    schedule::{MAX_WAIT, Schedule},
};
use crate::counters::{Count, Counters, Supplier};

/// Chunks from two peers overlap now and then, and at this share both still fit the link.
const SHARE: f64 = 0.5;
/// Looking for leases takes a system call for each cached version.
const LEASES_FRESH: Duration = Duration::from_millis(500);

pub struct Background {
    state: Mutex<State>,
    /// Our own fetches queue here, and book a turn only once it has come. So one that leaves costs the rest nothing.
    fetch_queue: tokio::sync::Mutex<()>,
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

impl State {
    fn book(&mut self, direction: fn(&mut Self) -> &mut Direction, len: u32, limit: f64) -> Instant {
        // Either direction's measurement holds back both.
        self.inward.rate.handle_held_back(len);
        self.outward.rate.handle_held_back(len);
        direction(self).schedule.book(len, limit.max(least_rate(len)), Instant::now())
    }
}

/// No chunk is held to less.
fn least_rate(len: u32) -> f64 {
    f64::from(len) / MAX_WAIT.as_secs_f64()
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
        Self { state: Mutex::default(), fetch_queue: Default::default(), cache, counters }
    }

    pub fn awaited(self: &Arc<Self>, version: Digest) -> Awaited {
        self.state.lock().foreground.add_reader(version);
        Awaited { background: self.clone(), version }
    }

    /// By a reader on this node.
    pub fn is_awaited(&self, version: Digest) -> bool {
        self.state.lock().foreground.has_reader(version)
    }

    pub fn contains(&self, version: Digest) -> bool {
        self.urgency(version).is_none()
    }

    /// How old our word of a waiting reader is, if we have any: see `Foreground`.
    pub fn urgency(&self, version: Digest) -> Option<u8> {
        self.state.lock().foreground.age(version, Instant::now())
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
        let Some(limit) = self.fetch_limit(version) else { return };
        let in_turn = async {
            let _first = self.fetch_queue.lock().await;
            let turn = self.state.lock().inward.schedule.next_turn(Instant::now());
            sleep_until(turn).await;
            self.state.lock().book(|state| &mut state.inward, len, limit);
        };
        self.unless_awaited(version, in_turn).await;
    }

    /// Cuts a wait short once a reader wants the version.
    async fn unless_awaited(&self, version: Digest, wait: impl Future<Output = ()>) {
        let awaited = async {
            while self.contains(version) {
                sleep(Node::TICK).await;
            }
        };
        tokio::select! {
            () = wait => {}
            () = awaited => {}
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
        (version, len, urgency): (Digest, u32, Option<u8>),
        background: &Arc<Background>,
    ) -> io::Result<impl Future<Output = ()> + use<>> {
        let now = Instant::now();
        if let Some(age) = urgency {
            background.state.lock().foreground.handle_request(version, age, now);
        }
        let limit = urgency.is_none().then(|| background.fetch_limit(version)).flatten();
        let limit = limit.map(|limit| limit.max(least_rate(len)));
        if std::mem::replace(&mut self.limit, limit) != limit {
            socket_option::set_pacing_rate(connection.tcp(), limit.map_or(u64::MAX, |limit| limit as u64))?;
        }
        let turn = limit.map(|limit| background.state.lock().book(|state| &mut state.outward, len, limit));
        let background = background.clone();
        Ok(async move {
            if let Some(turn) = turn {
                background.unless_awaited(version, sleep_until(turn)).await;
            }
        })
    }
}
