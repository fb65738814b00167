//! The leases of each reader that has just ended, whose keeper has yet to notice, or is looking for daemons.
//!
//! Whoever has killed a reader expects its room to be free. So an exact answer waits a moment for such a lock. That
//! only costs time: the lock alone decides.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// A keeper needs some 40 µs for each process on the machine. After this long it has most likely found a daemon.
const PATIENCE: Duration = Duration::from_secs(1);
pub const BETWEEN_TRIES: Duration = Duration::from_millis(5);

/// Each file that is locked though its reader has ended, with when that was first seen.
static SEEN: Mutex<BTreeMap<PathBuf, Instant>> = Mutex::new(BTreeMap::new());

/// Returns whether it is still worth waiting for.
pub fn note(lease: PathBuf) -> bool {
    SEEN.lock().entry(lease).or_insert_with(Instant::now).elapsed() < PATIENCE
}

/// Whether any that had been seen by then is worth waiting for, or has only now turned out to be free.
pub fn are_pending(asked: Instant) -> bool {
    let mut seen = SEEN.lock();
    let are_pending = seen.values().any(|&since| since <= asked && since.elapsed() < PATIENCE);
    seen.retain(|lease, _| super::may_be_held(lease));
    are_pending
}
