//! Keeps one user's requests from taking the descriptors and the time that other users' loads need.
//!
//! One person may have many uids, for rootless containers. Those that `/etc/subuid` gives out together count as
//! one user. That file may be out of sight, so all ordinary users also have limits between them.

use std::{collections::HashMap, fs, ops::Range, pin::pin, sync::Arc, task::Poll, time::Duration};

use chainload_client::protocol::MAX_REQUEST_BYTES;
use futures::{pending, poll};
use rustix::{
    process::{Resource, geteuid, getrlimit},
    time::{ClockId, clock_gettime},
};
use tokio::{
    sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit},
    task::JoinSet,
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
/// All ordinary users together may search as much as this many.
const SEARCHERS: u32 = 4;
/// Of a user's long requests in each lane: four of the longest for each rank of a server with 16. All ordinary users
/// together get a quarter more.
const REQUEST_BYTES: usize = 64 * MAX_REQUEST_BYTES;

/// Each has allowances of its own, so that loads that wait, perhaps for days, keep out none that could be served now.
#[derive(Clone, Copy)]
pub enum Lane {
    /// For reading a request, and for a load that is all in memory.
    Prompt,
    /// For a load that will not queue for space.
    Hurried,
    Waiting,
}

struct Allowances {
    /// How many versions loads may still ask for, beyond the first of each.
    versions: Semaphore,
    request_bytes: Semaphore,
}

fn lanes(versions: usize, request_bytes: usize) -> [Allowances; 3] {
    [(); 3].map(|()| Allowances {
        versions: Semaphore::new(versions),
        request_bytes: Semaphore::new(request_bytes),
    })
}

pub struct Users {
    shares: HashMap<u32, Arc<Share>>,
    ranges: Vec<Range<u32>>,
    commons: Arc<Commons>,
}

/// What all users but root and our own have between them. They take turns at each.
struct Commons {
    lanes: [Allowances; 3],
    /// They may have three quarters of the thread.
    rested: Mutex<Instant>,
    searches_paid: Mutex<Instant>,
}

/// What one user's connections have between them.
pub struct Share {
    lanes: [Allowances; 3],
    /// When it will have rested for as long as it has worked.
    rested: Mutex<Instant>,
    /// When a gap will have passed for each search that it has started.
    searches_paid: parking_lot::Mutex<Instant>,
    commons: Option<Arc<Commons>>,
}

impl Default for Users {
    fn default() -> Self {
        Self::with_sub_uids(&fs::read_to_string("/etc/subuid").unwrap_or_default())
    }
}

impl Users {
    fn with_sub_uids(table: &str) -> Self {
        let range = |line: &str| {
            let [_, first, count] = line.trim().split(':').collect::<Vec<_>>()[..] else { return None };
            let first: u32 = first.parse().ok()?;
            Some(first..first.saturating_add(count.parse().ok()?))
        };
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into());
        let (versions, now) = ((descriptors as usize / 4).max(2 * versions_each()), Instant::now());
        let commons = Commons {
            lanes: lanes(versions, REQUEST_BYTES * 5 / 4),
            rested: now.into(),
            searches_paid: now.into(),
        };
        Self {
            shares: HashMap::new(),
            ranges: table.lines().filter_map(range).collect(),
            commons: commons.into(),
        }
    }

    /// The number that stands for all the uids of `uid`'s range.
    pub fn user_of(&self, uid: u32) -> u32 {
        let range = self.ranges.iter().find(|range| range.contains(&uid) && !is_privileged(uid));
        range.map(|range| range.start).filter(|&first| !is_privileged(first)).unwrap_or(uid)
    }

    pub fn share_of(&mut self, user: u32) -> Arc<Share> {
        self.shares.retain(|_, share| Arc::strong_count(share) > 1 || share.is_tired());
        let now = Instant::now();
        let commons = (!is_privileged(user)).then(|| self.commons.clone());
        let share = Share {
            lanes: lanes(versions_each(), REQUEST_BYTES),
            rested: now.into(),
            searches_paid: now.into(),
            commons,
        };
        self.shares.entry(user).or_insert_with(|| share.into()).clone()
    }
}

impl Share {
    pub async fn draw(&self, lane: Lane, versions: usize) -> Vec<SemaphorePermit<'_>> {
        let mut drawn = Vec::new();
        for pool in self.allowances(lane) {
            drawn.push(pool.versions.acquire_many(versions as u32).await.expect("it is never closed"));
        }
        drawn
    }

    /// With none the client is hung up on, and so asks again.
    pub fn draw_request_bytes(&self, lane: Lane, bytes: usize) -> Option<Vec<SemaphorePermit<'_>>> {
        self.allowances(lane)
            .into_iter()
            .map(|it| it.request_bytes.try_acquire_many(bytes as u32).ok())
            .collect()
    }

    fn allowances(&self, lane: Lane) -> Vec<&Allowances> {
        let all = [&self.lanes].into_iter().chain(self.commons.as_ref().map(|it| &it.lanes));
        all.map(|lanes| &lanes[lane as usize]).collect()
    }

    /// Waits until the user may start as many searches as `count` then says. None never waits.
    pub async fn start_searches(&self, count: impl Fn() -> usize) {
        while let searches @ 1.. = count() as u32 {
            let (now, paid) = (Instant::now(), *self.searches_paid.lock());
            if paid <= now + SEARCH_GAP * SEARCH_BURST {
                *self.searches_paid.lock() = paid.max(now) + SEARCH_GAP * searches;
                break;
            }
            sleep_until(paid - SEARCH_GAP * (SEARCH_BURST - 1)).await;
        }
        let Some(commons) = &self.commons else { return };
        // One at a time, so that a load of one version does not wait for all of each larger one.
        let mut taken = 0;
        while taken < count() {
            // A task of its own, or all would wait behind a session whose user has to rest.
            let (commons, mut turn) = (commons.clone(), JoinSet::new());
            turn.spawn(async move {
                let mut paid = rest(&commons.searches_paid, SEARCH_GAP * SEARCH_BURST).await;
                *paid = Instant::now().max(*paid) + SEARCH_GAP / SEARCHERS;
            });
            turn.join_next().await;
            taken += 1;
        }
    }

    /// Runs a session in turn with the user's others, and then with other users'.
    pub async fn pace<T>(&self, session: impl Future<Output = T>) -> T {
        let mut session = pin!(session);
        loop {
            let mut rested = rest(&self.rested, BURST).await;
            let all_rested = match &self.commons {
                Some(commons) => Some(rest(&commons.rested, BURST).await),
                None => None,
            };
            let (began, before) = (Instant::now(), cpu_time());
            let polled = poll!(&mut session);
            let worked = cpu_time() - before;
            *rested = rested.max(began) + worked * 2;
            if let Some(mut all_rested) = all_rested {
                *all_rested = all_rested.max(began) + worked * 4 / 3;
            }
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

/// Waits for a turn, and then until no more than `burst` is owed.
async fn rest(paid: &Mutex<Instant>, burst: Duration) -> MutexGuard<'_, Instant> {
    let paid = paid.lock().await;
    if *paid > Instant::now() + burst {
        sleep_until(*paid - burst).await;
    }
    paid
}

fn versions_each() -> usize {
    (max_clients() / 2).max(MAX_VERSIONS)
}

fn is_privileged(user: u32) -> bool {
    user == 0 || user == geteuid().as_raw()
}

/// Unlike the wall clock, it charges nobody for a pause of the agent.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// With a clock that stands still, since time spent waiting for a busy machine's cores would count as rest.
#[tokio::test(start_paused = true)]
async fn a_users_requests_leave_turns_for_everything_else() {
    let (share, mut sessions) = (Users::default().share_of(0), JoinSet::new());
    for share in std::iter::repeat_n(share, 40) {
        let work = async {
            let end = cpu_time() + BURST / 10;
            while cpu_time() < end {}
        };
        sessions.spawn(async move { share.pace(work).await });
    }
    while sessions.join_next().await.is_some() {
        let in_a_row = 1 + std::iter::from_fn(|| sessions.try_join_next()).count();
        assert!(in_a_row < 10, "{in_a_row}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_uids_get_only_a_few_users_searches_and_leave_roots_alone() {
    let (mut users, began) = (Users::with_sub_uids(""), Instant::now());
    let (burst, seconds) = (SEARCHERS * SEARCH_BURST, 10);
    for uid in 0..burst + SEARCHERS * 10 * (seconds + 1) {
        users.share_of(1_000_000 + uid).start_searches(|| 1).await;
    }
    assert!(began.elapsed() >= Duration::from_secs(seconds.into()), "{:?}", began.elapsed());
    let began = Instant::now();
    users.share_of(0).start_searches(|| MAX_VERSIONS).await;
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_user_who_has_to_rest_does_not_keep_others_from_their_turn_to_search() {
    let mut users = Users::with_sub_uids("");
    let [resting, other] = [1_000_000, 1_000_001].map(|uid| users.share_of(uid));
    *users.commons.searches_paid.lock().await += 2 * SEARCH_GAP * SEARCH_BURST;
    let mut left_lying = pin!(resting.start_searches(|| 1));
    assert!(poll!(&mut left_lying).is_pending());
    tokio::time::timeout(2 * SEARCH_GAP * SEARCH_BURST, other.start_searches(|| 1)).await.unwrap();
}

#[test]
fn one_users_long_requests_keep_out_nobody_elses() {
    let mut users = Users::with_sub_uids("");
    let [greedy, other, root] = [1_000_000, 1_000_001, 0].map(|uid| users.share_of(uid));
    let held = [&greedy, &other, &root].map(|it| {
        Vec::from_iter(std::iter::from_fn(|| it.draw_request_bytes(Lane::Prompt, MAX_REQUEST_BYTES)))
    });
    assert_eq!(held.each_ref().map(Vec::len), [64, 16, 64]);
}

#[test]
fn a_range_of_sub_uids_is_one_user() {
    let users = Users::with_sub_uids("ann:1000000:65536\nnonsense\nbob:1065536:65536\n");
    assert_eq!(
        [1_000_007, 1_065_535, 1_065_540, 7].map(|uid| users.user_of(uid)),
        [1_000_000, 1_000_000, 1_065_536, 7]
    );
}
