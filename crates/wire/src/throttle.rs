use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// How much unused time carries over. Timers wake late, and without this each delay would be lost rate.
const CREDIT: Duration = Duration::from_millis(20);

/// A rate that all its clones share, first come, first served.
#[derive(Clone, Debug)]
pub struct Throttle(Option<Arc<Limit>>);

#[derive(Debug)]
struct Limit {
    bytes_per_second: f64,
    /// When everything taken so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl Throttle {
    /// `None` and zero both mean no limit.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        let limit = |rate| Limit { bytes_per_second: rate as f64, paid_at: Mutex::new(Instant::now()) };
        Self(bytes_per_second.filter(|rate| *rate > 0).map(limit).map(Arc::new))
    }

    /// Waits until `bytes` more may pass. They count even if the wait is cancelled.
    pub async fn take(&self, bytes: usize) {
        let Some(limit) = &self.0 else { return };
        let now = Instant::now();
        let turn = {
            let mut paid_at = limit.paid_at.lock();
            let start = (*paid_at).max(now.checked_sub(CREDIT).unwrap_or(now));
            *paid_at = start + Duration::from_secs_f64(bytes as f64 / limit.bytes_per_second);
            *paid_at
        };
        if turn > now {
            sleep_until(turn).await;
        }
    }
}
