//! What the cache needs done while nobody is asking for anything.

use std::{sync::Arc, time::Duration};

use chainload_cache::Scrubber;
use tokio::time::sleep;

use crate::{Agent, blocking};

const TICK: Duration = Duration::from_secs(1);
/// While there is nothing to scrub, or the node is busy. Each look takes a thread for a moment.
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

/// Only while this node neither loads nor takes part in a peer's load.
async fn scrub(agent: Arc<Agent>, period: Duration) {
    let (mut scrubber, mut pause) = (Scrubber::new(agent.cache.clone(), period), None);
    loop {
        sleep(pause.take().unwrap_or(period.clamp(TICK, BETWEEN_LOOKS))).await;
        let is_idle = agent.loads.states().is_empty() && agent.relay.transfers().is_empty();
        if is_idle {
            (pause, scrubber) = blocking(move || (scrubber.step(), scrubber)).await;
        }
    }
}
