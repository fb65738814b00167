//! A chunk read that has begun must be waited for, or the chunk would be read twice. So a lender first checks that its
//! store answers. Refusing an errand at that point reads nothing twice, and needs no proof that the store has failed.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

/// For any step before a chunk's read begins.
pub const PATIENCE: Duration = Duration::from_secs(1);

pub struct Precheck {
    /// One at a time, since a late one runs on.
    turn: Arc<Semaphore>,
    /// How long the last one that passed took. A slow store may be the only one that works, so patience grows to fit it.
    took: Arc<Mutex<Duration>>,
}

impl Precheck {
    pub fn new() -> Self {
        Self { turn: Semaphore::new(1).into(), took: Arc::default() }
    }

    /// `None` if the check fails or is late. A late one still runs to its end.
    pub async fn run<T: Send + 'static>(
        &self,
        least_patience: Duration,
        check: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Option<T> {
        let (began, took) = (Instant::now(), self.took.clone());
        let deadline = || began + least_patience + *self.took.lock() * 2;
        let mut in_turn = pin!(async {
            let turn = self.turn.clone().acquire_owned().await;
            let timed = async move {
                let (_turn, began) = (turn, Instant::now());
                check.await.inspect(|_| *took.lock() = began.elapsed())
            };
            tokio::spawn(timed).await.ok()?
        });
        // Patience may grow meanwhile. Or we would refuse a borrower whom we have just told that we can read.
        while Instant::now() < deadline() {
            if let Ok(outcome) = timeout_at(deadline(), &mut in_turn).await {
                return outcome;
            }
        }
        None
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_always_slow_is_refused_only_until_it_has_answered_once() {
    let (precheck, delay) = (Precheck::new(), PATIENCE * 5);
    let slow = || async move {
        tokio::time::sleep(delay).await;
        Some(())
    };
    assert_eq!(precheck.run(PATIENCE, slow()).await, None);
    tokio::time::sleep(delay).await;
    assert_eq!(precheck.run(PATIENCE, slow()).await, Some(()));
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_waiting_gains_the_patience_that_an_earlier_one_earns() {
    let (precheck, delay) = (Precheck::new(), PATIENCE * 4);
    let slow = || async move {
        tokio::time::sleep(delay).await;
        Some(())
    };
    assert_eq!(precheck.run(PATIENCE, slow()).await, None);
    tokio::time::sleep(PATIENCE * 5 / 2).await;
    assert_eq!(precheck.run(PATIENCE, slow()).await, Some(()));
}
