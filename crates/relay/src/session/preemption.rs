//! When to give up the fetches of a prefetch that has yielded. Each keeps the prefetch's room from the reader that needs it.

use std::time::{Duration, Instant};

use chainload_cache::Fill;
use tokio::sync::watch;

/// Healthy fetches land well within this, and then no read of storage is wasted.
const GRACE: Duration = Duration::from_secs(3);

pub struct Preemption {
    demands: watch::Receiver<()>,
    since: Option<Instant>,
}

impl Preemption {
    /// `None` for a reader's fill.
    pub fn of(fill: &Fill) -> Option<Self> {
        Some(Self { demands: fill.preemptions()?, since: None })
    }

    /// Whether a reader still asks for the room, a grace after one first did.
    pub fn is_overdue(&mut self) -> bool {
        let is_demanded = self.demands.has_changed().unwrap_or(false);
        self.demands.mark_unchanged();
        is_demanded && self.since.get_or_insert_with(Instant::now).elapsed() >= GRACE
    }
}
