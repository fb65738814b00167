//! A node works on only so many rollouts at once. One that gets nowhere passes its turn on, and waits for another.
//!
//! It does so soon for a rollout that has yet to have a turn, which can happen only so often. Among those that
//! have had one, turns go round slowly, since each may mean reading a manifest again.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_client::{Progress, Stage};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

/// Rollouts that are being staged, or wait for room. The rest wait for a turn, at no cost.
const MAX_STAGING: usize = 128;
/// A search starts a session here and on the planners, which lasts for seconds even if the digest is made up.
/// So it keeps its turn for this long, and rollouts start no more searches than one local user may.
const SEARCH_TURN: Duration = Duration::from_millis(100 * MAX_STAGING as u64);
/// With nothing coming, before a newcomer gets the turn. Three times what a chunk takes on a very slow link.
const SHORT_STALL_SECONDS: u32 = 30;
/// And before any other does. Longer than a load waits for its chain before it reads storage itself.
const LONG_STALL_SECONDS: u32 = 360;

pub struct Turns {
    free: Arc<Semaphore>,
    /// How many wait for their first turn.
    newcomers: AtomicUsize,
    /// How many wait for another.
    returners: AtomicUsize,
}

pub struct Turn(Arc<OwnedSemaphorePermit>);

impl Default for Turns {
    fn default() -> Self {
        Self { free: Semaphore::new(MAX_STAGING).into(), newcomers: 0.into(), returners: 0.into() }
    }
}

impl Turns {
    pub async fn take(&self, is_first: bool) -> Turn {
        let _waiting = Waiting::among(if is_first { &self.newcomers } else { &self.returners });
        Turn(self.free.clone().acquire_owned().await.expect("it is never closed").into())
    }

    /// Ends once a load with this `progress` should pass its turn on.
    pub async fn is_up(&self, turn: &Turn, progress: impl Fn() -> Progress) {
        let (mut held_bytes, mut idle_seconds) = (0, 0);
        // Out of step with the rest, so that no more pass than are waited for.
        sleep(Duration::from_millis(fastrand::u64(..1000))).await;
        loop {
            sleep(Duration::from_secs(1)).await;
            let has_newcomer = self.newcomers.load(Relaxed) > 0;
            if !has_newcomer && self.returners.load(Relaxed) == 0 {
                idle_seconds = 0;
                continue;
            }
            let now = progress();
            // Verifying shows no progress, and would have to begin again.
            let is_idle = now.held_bytes == held_bytes && now.stage != Stage::Restoring;
            (held_bytes, idle_seconds) = (now.held_bytes, if is_idle { idle_seconds + 1 } else { 0 });
            let is_stuck = now.stage == Stage::Queued || idle_seconds >= SHORT_STALL_SECONDS;
            if !turn.is_kept() && ((has_newcomer && is_stuck) || idle_seconds >= LONG_STALL_SECONDS) {
                return;
            }
        }
    }
}

impl Turn {
    /// To pass it on now would help nobody.
    fn is_kept(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn keep_for_a_search(&self) {
        // In a task, so that the rollout's end does not give it back.
        let turn = self.0.clone();
        tokio::spawn(async move {
            sleep(SEARCH_TURN).await;
            drop(turn);
        });
    }
}

/// Counts as one until it is dropped.
struct Waiting<'a>(&'a AtomicUsize);

impl<'a> Waiting<'a> {
    fn among(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, timeout};

    use super::*;

    /// After how many seconds a turn is up, if within an hour.
    async fn seconds(waiter_is_first: Option<bool>, stage: Stage, bytes_per_second: u64) -> Option<u32> {
        let (turns, began) = (Turns::default(), Instant::now());
        let turn = turns.take(true).await;
        let _waiting =
            waiter_is_first.map(|it| Waiting::among(if it { &turns.newcomers } else { &turns.returners }));
        let seconds = || began.elapsed().as_secs();
        let progress = || Progress { stage, held_bytes: seconds() * bytes_per_second, ..Progress::default() };
        timeout(Duration::from_secs(3600), turns.is_up(&turn, progress)).await.ok().map(|()| seconds() as u32)
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_is_passed_on_only_if_it_is_wanted_and_gets_nowhere() {
        assert_eq!(seconds(Some(true), Stage::Queued, 0).await, Some(1));
        assert_eq!(seconds(Some(true), Stage::Fetching, 0).await, Some(SHORT_STALL_SECONDS));
        assert_eq!(seconds(Some(false), Stage::Queued, 0).await, Some(LONG_STALL_SECONDS));
        assert_eq!(seconds(Some(true), Stage::Fetching, 1).await, None);
        assert_eq!(seconds(Some(true), Stage::Restoring, 0).await, None);
        assert_eq!(seconds(None, Stage::Queued, 0).await, None);
    }
}
