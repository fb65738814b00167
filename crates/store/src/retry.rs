//! Trying again, for commands that a person waits on. Agents retry by their own rules.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::StoreError;

/// Pauses of 0.1 s, doubling: about 6 s in all before a person is told.
const RETRIES: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// The hub counts requests in windows of five minutes.
const MAX_RATE_LIMIT_WAIT: Duration = Duration::from_secs(600);
/// A job's requests share a limit, so one of them may be turned away many times while the job gets on.
const RATE_LIMIT_PATIENCE: Duration = Duration::from_secs(60);
/// Anything smaller takes a single read, and costs nothing to begin again.
const LONG_JOB_BYTES: u64 = 8 << 20;
/// Time for a bucket to scale up, or a filer to fail over.
const LONG_JOB_PATIENCE: Duration = Duration::from_secs(300);
const BEFORE_A_WARNING: Duration = Duration::from_secs(2);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(30);
const MAX_REQUESTS: usize = 256;

tokio::task_local! {
    static LONG_JOB: Arc<Pace>;
}

/// Work on many bytes, all of which would be lost if one request were given up.
#[derive(Clone)]
pub struct Job(Option<Arc<Pace>>);

/// How many requests may be under way. A failure takes away its own turn and all idle ones, and a success adds one.
struct Pace {
    turns: Semaphore,
    width: Mutex<usize>,
    last_warning: Mutex<Option<Instant>>,
}

/// `attempt` must not call this in turn, since it may hold its job's only turn.
pub async fn retrying<T, F>(attempt: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let pace = LONG_JOB.try_with(Arc::clone).ok();
    let (mut retries, mut first_failure) = (0, None);
    loop {
        let outcome = match &pace {
            Some(pace) => pace.take_turn(attempt()).await,
            None => attempt().await,
        };
        let error = match outcome {
            Err(error) if !error.is_permanent() => error,
            outcome => return outcome,
        };
        let waited = first_failure.get_or_insert_with(Instant::now).elapsed();
        match &pace {
            Some(_) if waited < BEFORE_A_WARNING => {}
            Some(pace) if waited < LONG_JOB_PATIENCE => pace.warn(&error, LONG_JOB_PATIENCE - waited),
            _ if retries < RETRIES => {}
            _ if waited < RATE_LIMIT_PATIENCE && matches!(error, StoreError::RateLimited { .. }) => {}
            _ => return Err(error),
        }
        match error {
            StoreError::RateLimited { wait, .. } if wait > MAX_RATE_LIMIT_WAIT => return Err(error),
            StoreError::RateLimited { wait, .. } => sleep(wait).await,
            _ => sleep(FIRST_PAUSE * (1 << retries.min(RETRIES - 1))).await,
        }
        retries += 1;
    }
}

impl Job {
    pub fn of(bytes: u64) -> Self {
        let (turns, width) = (Semaphore::new(MAX_REQUESTS), MAX_REQUESTS.into());
        Self((bytes > LONG_JOB_BYTES).then(|| Pace { turns, width, last_warning: Mutex::default() }.into()))
    }

    pub fn is_long(&self) -> bool {
        self.0.is_some()
    }

    /// If the job is long, every [`retrying`] within `step` waits for minutes.
    pub fn run<T>(&self, step: impl Future<Output = T>) -> impl Future<Output = T> {
        // Steps are large, and would be copied on the stack at each level.
        let step = Box::pin(step);
        match &self.0 {
            Some(pace) => LONG_JOB.scope(pace.clone(), step).left_future(),
            None => step.right_future(),
        }
    }
}

impl Pace {
    async fn take_turn<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let turn = self.turns.acquire().await.expect("it is never closed");
        let outcome = request.await;
        let mut width = self.width.lock();
        if outcome.as_ref().is_err_and(|error| !error.is_permanent()) {
            *width -= self.turns.forget_permits(*width);
            if *width > 1 {
                turn.forget();
                *width -= 1;
            }
        } else if *width < MAX_REQUESTS {
            self.turns.add_permits(1);
            *width += 1;
        }
        outcome
    }

    fn warn(&self, error: &StoreError, left: Duration) {
        let mut last = self.last_warning.lock();
        if last.is_none_or(|last| last.elapsed() >= BETWEEN_WARNINGS) {
            *last = Some(Instant::now());
            tracing::warn!("{error}; trying again, with fewer requests at once, for up to {left:.0?}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::try_join_all;

    use super::*;

    /// 64 reads of 10 ms. Gives whether all succeeded, the seconds taken, and the most at once late in the outage and after it.
    async fn ride_out(bytes: u64, outage_seconds: u64) -> (bool, u64, [usize; 2]) {
        let (began, under_way, most) = (Instant::now(), Cell::new(0), [const { Cell::new(0) }; 2]);
        let read = || async {
            let seconds = began.elapsed().as_secs();
            under_way.update(|count| count + 1);
            if seconds > 0 {
                most[usize::from(seconds >= outage_seconds)].update(|most| under_way.get().max(most));
            }
            sleep(Duration::from_millis(10)).await;
            under_way.update(|count| count - 1);
            let outage = StoreError::Unavailable { path: "w".into(), cause: "503".into() };
            if seconds < outage_seconds { Err(outage) } else { Ok(()) }
        };
        let outcome = Job::of(bytes).run(try_join_all((0..64).map(|_| retrying(read)))).await;
        (outcome.is_ok(), began.elapsed().as_secs(), most.map(Cell::into_inner))
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_job_waits_out_many_short_rate_limits_but_not_for_ever() {
        for (seconds, is_ok) in [(45, true), (999, false)] {
            let began = Instant::now();
            let limit = || StoreError::RateLimited { host: "hub".into(), wait: Duration::from_secs(1) };
            let read = || async { if began.elapsed().as_secs() < seconds { Err(limit()) } else { Ok(()) } };
            assert_eq!(retrying(read).await.is_ok(), is_ok);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_long_job_waits_for_minutes_and_it_asks_once_at_a_time_meanwhile() {
        assert!(matches!(ride_out(1 << 30, 200).await, (true, 200..=204, [1, 2..=64])));
        assert!(matches!(ride_out(1 << 30, 999).await, (false, 300..=304, [1, 0])));
        assert!(matches!(ride_out(1000, 200).await, (false, 6, _)));
    }
}
