//! The threads that calls to a disk are made on, and how long they are waited for.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use chainload_model::ReadBuffer;
use parking_lot::Mutex;

/// Enough to keep an NVMe drive's queue full. More would only queue on a slow disk, and look like a hang.
pub(crate) const READERS: usize = 8;
/// For one piece. With eight readers, a disk is given up on below 8 x 4 MiB / 5 s = 7 MB/s.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const PIECE_BYTES: usize = 4 << 20;

/// One caller's way to the disk.
pub(crate) struct DiskThread {
    pub thread: chainload_watchdog::Helper,
    pub(super) buffer: ReadBuffer,
    /// Held for each call, by callers that count as one of the [`READERS`].
    pub(super) turn: Option<Arc<Mutex<()>>>,
    /// Its last read was as quick as the page cache is, so it needs no turn.
    pub(super) is_quick: bool,
}

impl Default for DiskThread {
    fn default() -> Self {
        Self::with_timeout(STALL_TIMEOUT)
    }
}

impl DiskThread {
    pub fn with_timeout(timeout: Duration) -> Self {
        Self {
            thread: chainload_watchdog::Helper::with_patience(timeout),
            buffer: ReadBuffer::default(),
            turn: None,
            is_quick: false,
        }
    }

    /// For moving this much in one call.
    pub fn for_bytes(bytes: u32) -> Self {
        Self::with_timeout(STALL_TIMEOUT * bytes.div_ceil(PIECE_BYTES as u32).max(1))
    }
}

/// Takes the items in order, on this thread and others, until one fails.
pub(crate) fn in_parallel<T: Sync>(
    items: &[T],
    threads: usize,
    take: impl Fn(&T, &mut DiskThread) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let (next, turns) = (AtomicUsize::new(0), <[Arc<Mutex<()>>; READERS]>::default());
    let work = |number: usize| -> io::Result<()> {
        let mut helper = DiskThread { turn: Some(turns[number % READERS].clone()), ..DiskThread::default() };
        while let Some(item) = items.get(next.fetch_add(1, Relaxed)) {
            take(item, &mut helper).inspect_err(|_| next.store(items.len(), Relaxed))?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let spawn = |number| {
            thread::Builder::new().name("cache-copy".into()).spawn_scoped(scope, move || work(number)).ok()
        };
        let others: Vec<_> = (1..threads).filter_map(spawn).collect();
        others
            .into_iter()
            .fold(work(0), |result, other| result.and(other.join().expect("copying does not panic")))
    })
}

pub(crate) fn hangs() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk hangs")
}
