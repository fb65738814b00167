//! What the cache needs done while nobody is asking for anything.

use std::{mem, time::Duration};

use chainload_cache::{Cache, Prover, Sentinel};
use chainload_relay::{Count, Relay};
use tokio::time::sleep;

use crate::{
    blocking,
    loads::{Linger, LoadTable, Loader},
};

const TICK: Duration = Duration::from_secs(1);
/// With no chunk moved for this long, the node counts as idle.
const QUIET: Duration = Duration::from_secs(1);
/// While there is nothing to scrub. Each look takes a thread for a moment.
const BETWEEN_LOOKS: Duration = Duration::from_secs(60);

pub fn start(cache: Cache, relay: Relay, loader: &Loader, scrub_period: Duration) {
    let (loads, recorder) = (loader.table.clone(), loader.recorder.clone());
    let moved = move || bytes_moved(&relay, &loads);
    tokio::spawn(prove(cache.prover(), moved.clone()));
    if !scrub_period.is_zero() {
        tokio::spawn(scrub(cache.clone(), scrub_period, moved));
    }
    // Those that an earlier agent has left.
    drop(Linger(cache.clone(), cache.differences()));
    // Apart from the rest, since a gate that has been stopped takes seconds to give up on.
    let gated = cache.clone();
    tokio::spawn(async move {
        loop {
            sleep(TICK).await;
            gated.tend_gates().await;
        }
    });
    tokio::spawn(guard_readers(cache.sentinel()));
    // Apart too, since to it any wait would look like a pause of the whole agent.
    tokio::spawn(async move {
        loop {
            sleep(TICK).await;
            recorder.beat();
        }
    });
    tokio::spawn(async move {
        loop {
            sleep(TICK).await;
            cache.tidy();
            cache.settle_leases().await;
        }
    });
}

async fn guard_readers(mut sentinel: Sentinel) {
    loop {
        sleep(TICK).await;
        if sentinel.has_work() {
            sentinel = blocking(move || (sentinel.round(), sentinel).1).await;
        }
    }
}

/// On one core, and only while no bytes are moving.
async fn prove(mut prover: Prover, bytes_moved: impl Fn() -> u64) {
    loop {
        let moved = bytes_moved();
        sleep(QUIET).await;
        while bytes_moved() == moved && prover.find_work() {
            prover = blocking(move || (prover.step(), prover).1).await;
        }
    }
}

/// Only while no bytes are moving. A load that waits, for space or for storage, may do so for a day.
async fn scrub(cache: Cache, period: Duration, bytes_moved: impl Fn() -> u64) {
    let (mut scrubber, mut pause) = (cache.scrubber(period), None);
    let mut moved = bytes_moved();
    loop {
        sleep(pause.take().unwrap_or(period.clamp(TICK, BETWEEN_LOOKS))).await;
        while mem::replace(&mut moved, bytes_moved()) != moved {
            sleep(QUIET).await;
        }
        (pause, scrubber) = blocking(move || (scrubber.step(), scrubber)).await;
    }
}

/// Changes whenever a chunk comes, goes or is restored.
fn bytes_moved(relay: &Relay, loads: &LoadTable) -> u64 {
    let relayed = [Count::WireReceivedBytes, Count::SentBytes, Count::LentBytes].map(|it| relay.count(it));
    let held = loads.states().into_iter().map(|load| load.progress(&[]).held_bytes);
    held.chain(relayed).sum()
}
