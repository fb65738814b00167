//! Keeps one user's requests from taking the descriptors and the time that other users' loads need.

use std::{collections::HashMap, pin::pin, sync::Arc, task::Poll, time::Duration};

use futures::{pending, poll};
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    sync::{Mutex, Semaphore, SemaphorePermit},
    time::{Instant, sleep_until},
};

use super::clients::max_clients;

/// For one load. Each takes a descriptor until the client has its locks.
pub const MAX_VERSIONS: usize = 32;
/// A user may have all of the agent's thread for this long, and then half of it.
const BURST: Duration = Duration::from_millis(250);
/// Looking for a version starts a session here and on the planners, which lasts for seconds even if the digest is
/// made up, or the request withdrawn. So a user may start this many at once, and then one for each gap.
const SEARCH_BURST: u32 = 128;
const SEARCH_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Users(HashMap<u32, Arc<Share>>);

/// What one user's connections have between them.
pub struct Share {
    /// How many versions its loads may still ask for, beyond the first of each.
    versions: Semaphore,
    /// When it will have rested for as long as it has worked.
    rested: Mutex<Instant>,
    /// When a gap will have passed for each search that it has started.
    searches_paid: parking_lot::Mutex<Instant>,
}

impl Users {
    pub fn share_of(&mut self, user: u32) -> Arc<Share> {
        self.0.retain(|_, share| Arc::strong_count(share) > 1 || share.is_tired());
        let versions = Semaphore::new((max_clients() / 2).max(MAX_VERSIONS));
        let now = Instant::now();
        self.0
            .entry(user)
            .or_insert_with(|| Share { versions, rested: now.into(), searches_paid: now.into() }.into())
            .clone()
    }
}

impl Share {
    pub async fn draw(&self, versions: usize) -> SemaphorePermit<'_> {
        self.versions.acquire_many(versions as u32).await.expect("it is never closed")
    }

    /// Waits until the user may start as many searches as `count` then says. None never waits.
    pub async fn start_searches(&self, count: impl Fn() -> usize) {
        while let searches @ 1.. = count() as u32 {
            let (now, paid) = (Instant::now(), *self.searches_paid.lock());
            if paid <= now + SEARCH_GAP * SEARCH_BURST {
                *self.searches_paid.lock() = paid.max(now) + SEARCH_GAP * searches;
                return;
            }
            sleep_until(paid - SEARCH_GAP * (SEARCH_BURST - 1)).await;
        }
    }

    /// Runs a session in turn with the user's others.
    pub async fn pace<T>(&self, session: impl Future<Output = T>) -> T {
        let mut session = pin!(session);
        loop {
            let mut rested = self.rested.lock().await;
            if *rested > Instant::now() + BURST {
                sleep_until(*rested - BURST).await;
            }
            let (began, before) = (Instant::now(), cpu_time());
            let polled = poll!(&mut session);
            *rested = rested.max(began) + (cpu_time() - before) * 2;
            drop(rested);
            match polled {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => pending!(),
            }
        }
    }

    fn is_tired(&self) -> bool {
        let now = Instant::now();
        self.rested.try_lock().is_ok_and(|rested| *rested > now) || *self.searches_paid.lock() > now
    }
}

/// Unlike the wall clock, it charges nobody for a pause of the agent.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[tokio::test]
async fn a_users_requests_leave_turns_for_everything_else() {
    let (share, mut sessions) = (Users::default().share_of(0), tokio::task::JoinSet::new());
    for share in std::iter::repeat_n(share, 40) {
        let work = async {
            let end = cpu_time() + BURST / 10;
            while cpu_time() < end {}
        };
        sessions.spawn(async move { share.pace(work).await });
    }
    while !sessions.is_empty() {
        tokio::task::yield_now().await;
        let in_a_row = std::iter::from_fn(|| sessions.try_join_next()).count();
        assert!(in_a_row < 40);
    }
}
