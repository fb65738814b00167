//! Threads for work that blocks. They are not the caller's, so that waiting for a mount takes none that the cache needs.
//!
//! Nor are they tokio's, which panics if it cannot start a pool's first thread. That may happen at any moment under a
//! limit on tasks, and here it only delays the work. Callers bound how much they ask for at once.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

const IDLE_LIFE: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(50);

type Job = Box<dyn FnOnce() + Send>;

/// There are never more jobs than free threads.
struct Pool {
    jobs: VecDeque<Job>,
    free: usize,
}

static POOL: Mutex<Pool> = Mutex::new(Pool { jobs: VecDeque::new(), free: 0 });
static HAS_JOB: Condvar = Condvar::new();

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, outcome) = oneshot::channel();
    let mut job: Job = Box::new(move || _ = done.send(catch_unwind(AssertUnwindSafe(work))));
    while let Err(refused) = hand_over(job) {
        job = refused;
        tokio::time::sleep(RETRY).await;
    }
    outcome.await.expect("a job that was taken is run").unwrap_or_else(|panic| resume_unwind(panic))
}

fn hand_over(job: Job) -> Result<(), Job> {
    let mut pool = POOL.lock();
    if pool.jobs.len() == pool.free {
        if thread::Builder::new().name("store".into()).spawn(serve).is_err() {
            return Err(job);
        }
        pool.free += 1;
    }
    pool.jobs.push_back(job);
    HAS_JOB.notify_one();
    Ok(())
}

fn serve() {
    let mut pool = POOL.lock();
    loop {
        if let Some(job) = pool.jobs.pop_front() {
            pool.free -= 1;
            MutexGuard::unlocked(&mut pool, job);
            pool.free += 1;
        } else if HAS_JOB.wait_for(&mut pool, IDLE_LIFE).timed_out() && pool.jobs.is_empty() {
            pool.free -= 1;
            return;
        }
    }
}
