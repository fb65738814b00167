//! The leases of each reader that has just ended, whose keeper has yet to notice, or is looking for daemons.
//!
//! Whoever has killed a reader expects its room to be free. So an exact answer waits for such a keeper, which has a
//! record lock on the lease's file until it knows that it will stay. That only costs time: the `flock` alone decides.

use std::{
    collections::BTreeMap,
    fs::File,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

/// A keeper's search takes some 50 µs of CPU for each process on the machine. But it may have been stopped.
const PATIENCE: Duration = Duration::from_secs(3);
/// Its waits for a core do not count against that, up to so much.
const MOST_EXCUSED: Duration = Duration::from_secs(5);
/// A process that exits loses its record lock just before its `flock`.
const FOR_AN_EXIT: Duration = Duration::from_millis(100);
pub const BETWEEN_TRIES: Duration = Duration::from_millis(5);

/// Each file that is locked though its reader has ended.
static SEEN: Mutex<BTreeMap<PathBuf, Seen>> = Mutex::new(BTreeMap::new());

struct Seen {
    first: Instant,
    last_undecided: Instant,
    /// How long its keeper had waited for a core, at the first look and at the last.
    starved: Option<(Duration, Duration)>,
}

/// Returns whether it is still worth waiting for.
pub fn note(lease: PathBuf) -> bool {
    let now = Instant::now();
    SEEN.lock().entry(lease).or_insert(Seen { first: now, last_undecided: now, starved: None }).is_pending()
}

/// Whether any that had been seen by then is worth waiting for, or has only now turned out to be free.
pub fn are_pending(asked: Instant) -> bool {
    let mut are_pending = false;
    SEEN.lock().retain(|lease, seen| {
        if seen.has_time()
            && let Some(keeper) = undecided_keeper(lease)
        {
            let starved = keeper.pid.and_then(time_without_a_core);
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

fn undecided_keeper(lease: &Path) -> Option<Flock> {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(lease).ok()?;
    fcntl_getlk(file, &FlockType::WriteLock.into()).ok()?
}

fn time_without_a_core(process: Pid) -> Option<Duration> {
    let times = std::fs::read_to_string(format!("/proc/{}/schedstat", process.as_raw_pid())).ok()?;
    times.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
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
