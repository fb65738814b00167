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
use rustix::process::{FlockType, fcntl_getlk};

/// A keeper needs up to four reads for each process on the machine, which takes seconds if that is starved. It may also have been stopped.
const PATIENCE: Duration = Duration::from_secs(8);
/// A process that exits loses its record lock just before its `flock`.
const FOR_AN_EXIT: Duration = Duration::from_millis(100);
pub const BETWEEN_TRIES: Duration = Duration::from_millis(5);

/// Each file that is locked though its reader has ended.
static SEEN: Mutex<BTreeMap<PathBuf, Seen>> = Mutex::new(BTreeMap::new());

struct Seen {
    first: Instant,
    last_undecided: Instant,
}

/// Returns whether it is still worth waiting for.
pub fn note(lease: PathBuf) -> bool {
    let now = Instant::now();
    SEEN.lock().entry(lease).or_insert(Seen { first: now, last_undecided: now }).is_pending()
}

/// Whether any that had been seen by then is worth waiting for, or has only now turned out to be free.
pub fn are_pending(asked: Instant) -> bool {
    let mut are_pending = false;
    SEEN.lock().retain(|lease, seen| {
        if seen.first.elapsed() < PATIENCE && is_undecided(lease) {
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
        self.first.elapsed() < PATIENCE && self.last_undecided.elapsed() < FOR_AN_EXIT
    }
}

fn is_undecided(lease: &Path) -> bool {
    let opened = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(lease);
    opened.is_ok_and(|file| matches!(fcntl_getlk(file, &FlockType::WriteLock.into()), Ok(Some(_))))
}
