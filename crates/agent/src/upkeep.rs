//! What the cache needs done while nobody is asking for anything.

use std::{mem, sync::Arc, time::Duration};

use chainload_cache::Scrubber;
use chainload_relay::Count;
use tokio::time::sleep;

use crate::{Agent, blocking};

const TICK: Duration = Duration::from_secs(1);
/// With no chunk moved for this long, the node counts as idle.
const QUIET: Duration = Duration::from_secs(1);
/// While there is nothing to scrub. Each look takes a thread for a moment.
const BETWEEN_LOOKS: Duration = Duration::from_secs(60);

pub fn start(agent: &Arc<Agent>, scrub_period: Duration) {
    let cache = agent.cache.clone();
    tokio::spawn(async move {
        loop {
            sleep(TICK).await;
            cache.tidy();
        }
    });
    if !scrub_period.is_zero() {
        tokio::spawn(scrub(agent.clone(), scrub_period));
    }
}

/// Only while no bytes are moving. A load that waits, for space or for storage, may do so for a day.
async fn scrub(agent: Arc<Agent>, period: Duration) {
    let (mut scrubber, mut pause) = (Scrubber::new(agent.cache.clone(), period), None);
    let mut moved = bytes_moved(&agent);
    loop {
        sleep(pause.take().unwrap_or(period.clamp(TICK, BETWEEN_LOOKS))).await;
        while mem::replace(&mut moved, bytes_moved(&agent)) != moved {
            sleep(QUIET).await;
        }
        (pause, scrubber) = blocking(move || (scrubber.step(), scrubber)).await;
    }
}

/// Changes whenever a chunk comes, goes or is restored.
fn bytes_moved(agent: &Agent) -> u64 {
    let relayed =
        [Count::WireReceivedBytes, Count::SentBytes, Count::LentBytes].map(|it| agent.relay.count(it));
    let held = agent.loads.states().into_iter().map(|load| load.progress(&[]).held_bytes);
    held.chain(relayed).sum()
}
