//! Many small reads of a file server, which would otherwise each wait for the last.

use std::{
    io,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

/// A thousand files at 30 ms each then take 2 s.
const THREADS: usize = 16;
/// Until then no thread is started, so a local disk needs none.
const PROMPT: Duration = Duration::from_millis(100);

/// `read` of each item, in order, or the first error.
pub fn overlap<T: Sync, R: Send + Sync>(
    items: &[T],
    read: impl Fn(&T) -> io::Result<R> + Sync,
) -> io::Result<Vec<R>> {
    let (results, next) = (Vec::from_iter(items.iter().map(|_| OnceLock::new())), AtomicUsize::new(0));
    let work_while = |goes_on: &dyn Fn() -> bool| {
        while goes_on()
            && let at = next.fetch_add(1, Relaxed)
            && at < items.len()
        {
            _ = results[at].set(read(&items[at]));
        }
    };
    let began = Instant::now();
    work_while(&|| began.elapsed() < PROMPT);
    thread::scope(|scope| {
        // One that cannot be started leaves its share to the others.
        for _ in 1..THREADS.min(items.len().saturating_sub(next.load(Relaxed)) / 2) {
            _ = thread::Builder::new().spawn_scoped(scope, || work_while(&|| true));
        }
        work_while(&|| true);
    });
    results.into_iter().map(|it| it.into_inner().expect("each was read")).collect()
}

#[test]
fn slow_reads_are_made_side_by_side_and_keep_their_order() {
    let (items, threads) =
        (Vec::from_iter(0..100), parking_lot::Mutex::new(std::collections::HashSet::new()));
    let read = |&item: &usize| {
        threads.lock().insert(thread::current().id());
        thread::sleep(PROMPT / 2);
        Ok(item)
    };
    assert_eq!(overlap(&items, read).unwrap(), items);
    assert!(threads.lock().len() > 1);
}
