//! How long a read may be silent. A dead connection must be given up within seconds, yet a store
//! that always takes longer than that to answer must still be readable.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, timeout};

/// Ten times a bucket's usual wait for the first byte.
const LEAST_MS: u64 = 2_000;
const MOST_MS: u64 = 64_000;
/// After our own pause, the timer and the waiting bytes wake together. This lets the bytes win.
const SECOND_LOOK: Duration = Duration::from_millis(100);

/// Shared by all reads of one store.
pub struct Patience {
    limit_ms: AtomicU64,
}

/// Times the silences of one read.
pub struct Stopwatch<'a> {
    patience: &'a Patience,
    limit_ms: u64,
    longest: Duration,
}

impl Patience {
    pub fn new() -> Self {
        Self { limit_ms: AtomicU64::new(LEAST_MS) }
    }

    pub fn start(&self) -> Stopwatch<'_> {
        Stopwatch { patience: self, limit_ms: self.limit_ms.load(Relaxed), longest: Duration::ZERO }
    }
}

impl Stopwatch<'_> {
    /// Fails with how long it waited.
    pub async fn wait<T>(&mut self, step: impl Future<Output = T>) -> Result<T, Duration> {
        let (began, limit) = (Instant::now(), Duration::from_millis(self.limit_ms));
        let mut step = std::pin::pin!(step);
        let outcome = match timeout(limit, &mut step).await {
            Err(_) => timeout(SECOND_LOOK, step).await,
            done => done,
        };
        self.longest = self.longest.max(began.elapsed());
        outcome.map_err(|_| {
            // From this read's own limit, so that reads which stall together double it only once.
            self.patience.limit_ms.fetch_max((self.limit_ms * 2).min(MOST_MS), Relaxed);
            limit
        })
    }

    /// A read that succeeded eases the limit back, to no less than twice what it needed.
    pub fn finish(self) {
        let eased = self.patience.limit_ms.load(Relaxed) * 3 / 4;
        let needed = 2 * self.longest.as_millis() as u64;
        self.patience.limit_ms.store(eased.max(needed).clamp(LEAST_MS, MOST_MS), Relaxed);
    }
}
