//! When to give up a silent read. Asking again reads the chunk twice, and a saturated store or a lossy
//! path can silence one client for seconds, so silence alone is not enough. Small probes tell more:
//! if the store was out and is back, the read is dropped at once, where TCP would go on backing off.
//! A store that is too slow even for the probes is known by a dropped read that is answered after all.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{Either, select};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until, timeout},
};

/// Ten times a bucket's usual wait for the first byte.
const LEAST_MS: u64 = 2_000;
const MOST_MS: u64 = 64_000;
/// If nothing overtakes it either, the store is out of our reach, and another node should try.
const ALONE_FACTOR: u32 = 6;
/// However long the timeout has grown, since other nodes wait for the chunk too.
const MOST_ALONE: Duration = Duration::from_secs(24);
/// On a congested path a connection can lose the same packet several times, while a new one gets
/// through. Short of an outage, TCP gets this much longer to recover.
const LOSS_FACTOR: u32 = 4;
/// A read that is dropped may only have met an outage, so those alone never make the next wait beyond `MOST_ALONE`.
const MOST_UNPROVEN_MS: u64 = MOST_ALONE.as_millis() as u64 / LOSS_FACTOR as u64;
const OUTAGE_PROBES: u32 = 2;
const PROBE_GAP: Duration = Duration::from_millis(500);
/// Lets waiting bytes win against a timer or a probe that woke with them.
const SECOND_LOOK: Duration = Duration::from_millis(300);
/// How long the first dropped read is followed. It doubles each time that none is answered.
const LEAST_FOLLOWING: Duration = Duration::from_secs(60);

/// Shared by a store's reads of one kind. It grows, so that a store that is always slow stays readable.
pub struct StallTimeout {
    limit_ms: AtomicU64,
    /// No read is dropped sooner. Zero unless the store has lately proved to need it.
    proven_ms: AtomicU64,
    /// How many reads have succeeded.
    finished: AtomicU64,
    /// How long to follow a dropped read. It is locked meanwhile, so only one is.
    following: Arc<Mutex<Duration>>,
}

/// Times the silences of one read.
pub struct StallTimer<'a> {
    stall_timeout: &'a StallTimeout,
    limit_ms: u64,
    longest: Duration,
}

impl StallTimeout {
    pub fn new() -> Self {
        Self {
            limit_ms: AtomicU64::new(LEAST_MS),
            proven_ms: AtomicU64::new(0),
            finished: AtomicU64::new(0),
            following: Mutex::new(LEAST_FOLLOWING).into(),
        }
    }

    pub fn proven(&self) -> Duration {
        Duration::from_millis(self.proven_ms.load(Relaxed))
    }

    /// Takes over a read that was dropped after `waited`, only to learn whether the store answers it, and when.
    /// If another read overtakes it, it was held up by an outage or by its own connection, and proves nothing.
    pub fn follow(
        self: &Arc<Self>,
        waited: Duration,
        is_answered: impl Future<Output = bool> + Send + 'static,
    ) {
        let Ok(mut following) = self.following.clone().try_lock_owned() else { return };
        let (this, dropped, finished) = (self.clone(), Instant::now(), self.finished.load(Relaxed));
        tokio::spawn(async move {
            match timeout(*following, is_answered).await {
                _ if this.finished.load(Relaxed) != finished => {}
                Ok(true) => {
                    _ = this.proven_ms.fetch_max(2 * (waited + dropped.elapsed()).as_millis() as u64, Relaxed)
                }
                Ok(false) => {}
                Err(_) => *following *= 2,
            }
        });
    }

    pub fn start(&self) -> StallTimer<'_> {
        StallTimer { stall_timeout: self, limit_ms: self.limit_ms.load(Relaxed), longest: Duration::ZERO }
    }
}

impl StallTimer<'_> {
    /// `probe` makes a small request, and says whether the store answered. Fails with how long it waited.
    pub async fn wait<T, P: Future<Output = bool>>(
        &mut self,
        step: impl Future<Output = T>,
        probe: impl Fn() -> P,
    ) -> Result<T, Duration> {
        let (began, limit) = (Instant::now(), Duration::from_millis(self.limit_ms));
        let stall_timeout = self.stall_timeout;
        let overtaken = async {
            let mut unanswered = 0;
            let answered = async {
                sleep(limit.min(MOST_ALONE / ALONE_FACTOR)).await;
                while timeout(limit / 2, probe()).await != Ok(true) {
                    unanswered += 1;
                    sleep(PROBE_GAP).await;
                }
            };
            let is_reachable = timeout(MOST_ALONE.min(limit * ALONE_FACTOR), answered).await.is_ok();
            if is_reachable && unanswered < OUTAGE_PROBES {
                sleep_until(began + limit * LOSS_FACTOR).await;
            }
            sleep_until(began + stall_timeout.proven()).await;
        };
        let outcome = match select(pin!(step), pin!(overtaken)).await {
            Either::Left((done, _)) => Ok(done),
            Either::Right((_, step)) => timeout(SECOND_LOOK, step).await,
        };
        self.longest = self.longest.max(began.elapsed());
        outcome.map_err(|_| {
            // From this read's own limit, so that reads which stall together double it only once.
            self.stall_timeout.limit_ms.fetch_max((self.limit_ms * 2).min(MOST_UNPROVEN_MS), Relaxed);
            began.elapsed()
        })
    }

    /// A read that succeeded eases the limit back, to no less than twice what it needed.
    pub fn finish(self) {
        self.stall_timeout.finished.fetch_add(1, Relaxed);
        let eased = self.stall_timeout.limit_ms.load(Relaxed) * 3 / 4;
        let needed = 2 * self.longest.as_millis() as u64;
        self.stall_timeout.limit_ms.store(eased.max(needed).clamp(LEAST_MS, MOST_MS), Relaxed);
        let ease = |proven: u64| {
            (proven > 0).then_some((proven / 2).max(needed)).map(|it| if it > LEAST_MS { it } else { 0 })
        };
        _ = self.stall_timeout.proven_ms.fetch_update(Relaxed, Relaxed, ease);
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use futures::FutureExt;

    use super::*;

    /// Seconds for which a read that never ends is kept, if the store ignores this many probes.
    async fn kept_for(unanswered: u32) -> f64 {
        let probes = Cell::new(0);
        let probe = || std::future::ready(probes.replace(probes.get() + 1) >= unanswered);
        StallTimeout::new().start().wait(pending::<()>(), probe).await.unwrap_err().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_read_is_dropped_as_soon_as_an_outage_ends_and_otherwise_in_bounded_time() {
        assert!(kept_for(2).await < 3.5);
        assert!(kept_for(0).await < 8.5);
        assert!(kept_for(u32::MAX).await < 12.5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_is_read_however_slowly_it_answers_and_is_hurried_again_once_it_is_quick() {
        for delay in [26, 100, 1000].map(Duration::from_secs) {
            let (stall_timeout, began) = (Arc::new(StallTimeout::new()), Instant::now());
            let read = async |delay| {
                let (mut timer, mut answer) = (stall_timeout.start(), Box::pin(sleep(delay)));
                let outcome = timer.wait(&mut answer, || sleep(delay).map(|()| true)).await;
                outcome
                    .map(|()| timer.finish())
                    .inspect_err(|&waited| stall_timeout.follow(waited, answer.map(|()| true)))
            };
            while read(delay).await.is_err() {
                assert!(began.elapsed() < delay * 6, "{delay:?}");
            }
            read(delay).await.unwrap();
            for _ in 0..20 {
                read(Duration::ZERO).await.unwrap();
            }
            assert!(read(delay).await.unwrap_err() < MOST_ALONE);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_outlasts_an_outage_does_not_make_the_store_pass_for_a_slow_one() {
        let stall_timeout = Arc::new(StallTimeout::new());
        stall_timeout.follow(MOST_ALONE, sleep(LEAST_FOLLOWING / 2).map(|()| true));
        stall_timeout.start().finish();
        sleep(LEAST_FOLLOWING).await;
        assert!(stall_timeout.start().wait(pending::<()>(), pending).await.unwrap_err() < MOST_ALONE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_outage_does_not_make_a_read_outlast_it_by_minutes() {
        let stall_timeout = StallTimeout::new();
        for _ in 0..10 {
            stall_timeout.start().wait(pending::<()>(), pending).await.unwrap_err();
        }
        let kept =
            stall_timeout.start().wait(pending::<()>(), || std::future::ready(true)).await.unwrap_err();
        assert!(kept < MOST_ALONE + SECOND_LOOK * 2, "{kept:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_answers_nothing_does_not_keep_each_chunk_longer_than_the_last() {
        let stall_timeout = StallTimeout::new();
        for _ in 0..10 {
            let kept = stall_timeout.start().wait(pending::<()>(), pending).await.unwrap_err();
            assert!(kept < MOST_ALONE + SECOND_LOOK * 2, "{kept:?}");
        }
    }
}
