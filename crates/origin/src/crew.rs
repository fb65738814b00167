//! How many threads a load may read storage on. Reads in flight are no guide, since a slow bucket has as many as a
//! fast one. So beyond a few, threads are added only while those that there are use most of their time.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Each reads and verifies 1 to 2 GB/s, and storage seldom gives one node more than 2.
const FIRST_THREADS: usize = 4;
const MOST_THREADS: usize = 24;
/// The share of its time that each may use before there are more.
const BUSY: f64 = 0.5;
/// Several reads long, since a thread's time is counted as each ends.
const INTERVAL: Duration = Duration::from_millis(20);

thread_local! {
    static COUNTED: Cell<Option<Duration>> = const { Cell::new(None) };
}

pub struct Crew(Mutex<Tally>);

struct Tally {
    size: usize,
    most: usize,
    since: Instant,
    /// The CPU time of all the threads, since then.
    used: Duration,
}

impl Crew {
    pub fn new(cores: usize) -> Self {
        let most = cores.clamp(FIRST_THREADS, MOST_THREADS);
        Self(Mutex::new(Tally { size: FIRST_THREADS, most, since: Instant::now(), used: Duration::ZERO }))
    }

    pub fn size(&self) -> usize {
        self.0.lock().size
    }

    /// Counts what the calling thread has used since its last call.
    pub fn clock_in(&self) {
        let total = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let used = total.saturating_sub(COUNTED.replace(Some(total)).unwrap_or(total));
        self.0.lock().add(used, Instant::now());
    }
}

impl Tally {
    fn add(&mut self, used: Duration, now: Instant) {
        self.used += used;
        if now - self.since >= INTERVAL {
            let needed = (self.used.div_duration_f64(now - self.since) / BUSY).ceil() as usize;
            self.size = needed.clamp(self.size, self.most.min(self.size * 2));
            (self.since, self.used) = (now, Duration::ZERO);
        }
    }
}

#[test]
fn a_crew_grows_with_the_cpu_that_its_reads_need_and_no_further() {
    let settled = |cores, demand: f64| {
        let mut tally = Crew::new(cores).0.into_inner();
        for _ in 0..10 {
            tally.add(INTERVAL.mul_f64(demand.min(tally.size as f64)), tally.since + INTERVAL);
        }
        tally.size
    };
    assert_eq!([0.1, 1.9, 4.9, 99.0].map(|demand| settled(64, demand)), [4, 4, 10, MOST_THREADS]);
    assert_eq!(settled(8, 99.0), 8);
}
