//! The leases of each reader that has just ended, whose keeper has yet to notice, or to see whether daemons remain.
//!
//! Whoever has killed a reader expects its room to be free. So an exact answer waits for such a keeper, which has a
//! [record lock](chainload_process::keeper_locks) until it knows that it will stay. It waits here, without the ledger's lock.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use chainload_process::{keeper_locks::undecided_keeper, time_without_a_core};
use parking_lot::Mutex;

use super::Leases;

/// A keeper decides within a second, unless it has been stopped.
const PATIENCE: Duration = Duration::from_secs(3);
/// Its waits for a core do not count against that, up to so much.
const MOST_EXCUSED: Duration = Duration::from_secs(5);
/// A process that exits loses its record lock just before its `flock`.
const FOR_AN_EXIT: Duration = Duration::from_millis(100);
const BETWEEN_TRIES: Duration = Duration::from_millis(5);
/// Leases that end in one round may have hidden others.
const ROUNDS: usize = 3;

/// Each file that is locked though its reader has ended.
static SEEN: Mutex<BTreeMap<PathBuf, Seen>> = Mutex::new(BTreeMap::new());

struct Seen {
    first: Instant,
    last_undecided: Instant,
    /// How long its keeper had waited for a core, at the first look and at the last.
    starved: Option<(Duration, Duration)>,
}

/// Blocks. `look` comes to each lease that matters.
pub(crate) fn settle(look: impl Fn()) {
    for _ in 0..ROUNDS {
        look();
        let asked = Instant::now();
        if !are_pending(asked) {
            break;
        }
        while are_pending(asked) {
            std::thread::sleep(BETWEEN_TRIES);
        }
    }
}

pub(crate) async fn settle_apart(look: impl Fn()) {
    for _ in 0..ROUNDS {
        look();
        if !await_keepers().await {
            break;
        }
    }
}

/// Returns whether there was one.
pub(crate) async fn await_keepers() -> bool {
    let (asked, mut has_waited) = (Instant::now(), false);
    while are_pending(asked) {
        tokio::time::sleep(BETWEEN_TRIES).await;
        has_waited = true;
    }
    has_waited
}

/// For a process other than the agent, and only while no agent is at work in the replica's folder. Blocks.
pub fn is_leased(folder: &Path) -> bool {
    settle(|| _ = Leases(folder).are_held());
    Leases(folder).are_held()
}

/// Returns whether it is still worth waiting for.
pub(super) fn note(lease: PathBuf) -> bool {
    let now = Instant::now();
    SEEN.lock().entry(lease).or_insert(Seen { first: now, last_undecided: now, starved: None }).is_pending()
}

/// Whether any that had been seen by then is worth waiting for, or has only now turned out to be free.
fn are_pending(asked: Instant) -> bool {
    let mut are_pending = false;
    SEEN.lock().retain(|lease, seen| {
        if seen.has_time()
            && let Some(keeper) = undecided_keeper(lease)
        {
            let starved = time_without_a_core(keeper);
            seen.starved = starved.map(|now| (seen.starved.map_or(now, |it| it.0), now)).or(seen.starved);
            seen.last_undecided = Instant::now();
        }
        let is_held = super::may_be_held(lease);
        are_pending |= seen.first <= asked && (seen.is_pending() || !is_held);
        is_held
    });
    are_pending
}

impl Seen {
    fn is_pending(&self) -> bool {
        self.has_time() && self.last_undecided.elapsed() < FOR_AN_EXIT
    }

    fn has_time(&self) -> bool {
        let excused = self.starved.map_or(Duration::ZERO, |(first, last)| last.saturating_sub(first));
        self.first.elapsed() < PATIENCE + excused.min(MOST_EXCUSED)
    }
}

#[test]
fn a_keeper_has_three_seconds_besides_a_bounded_wait_for_a_core() {
    let has_time = |age, starved| {
        let (first, before) = (Instant::now() - Duration::from_secs(age), Duration::from_secs(99));
        Seen { first, last_undecided: first, starved: Some((before, before + Duration::from_secs(starved))) }
            .has_time()
    };
    assert_eq!([has_time(3, 0), has_time(3, 5), has_time(8, 60)], [false, true, false]);
}
