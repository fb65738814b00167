//! Whether a thread has CPU to spare for coding.
//!
//! Coding trades CPU for bytes on the wire, so it pays only while the threads at both ends are waiting for
//! the link. One that is nearly always running, or queueing for a core, is the bottleneck itself. Near the
//! limit, coded and bare chunks alternate in the mix that keeps both link and thread busy.

use std::{
    cell::RefCell,
    fs,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// A thread that the CPU limits is still asleep now and then, on a lock or between requests.
const MAX_LOAD: f64 = 0.8;
/// A reading costs about 10 µs.
const INTERVAL: Duration = Duration::from_millis(20);
/// Long enough that one late wake-up does not pass for a shortage.
const MEMORY: Duration = Duration::from_millis(200);

thread_local! {
    static LOAD: RefCell<Load> = RefCell::new(Load::new(Instant::now(), demand()));
}

pub fn is_spare() -> bool {
    LOAD.with_borrow_mut(|load| load.is_light(Instant::now(), demand))
}

/// The share of its time in which a thread has lately wanted a core.
struct Load {
    began: Instant,
    read_at: Instant,
    demand: Duration,
    share: f64,
}

impl Load {
    fn new(now: Instant, demand: Duration) -> Self {
        Self { began: now, read_at: now, demand, share: 0.0 }
    }

    fn is_light(&mut self, now: Instant, demand: impl FnOnce() -> Duration) -> bool {
        let interval = now - self.read_at;
        if interval >= INTERVAL {
            let demand = demand();
            let share = demand.saturating_sub(self.demand).div_duration_f64(interval).min(1.0);
            let weight = interval.div_duration_f64(MEMORY.min(now - self.began)).min(1.0);
            self.share += (share - self.share) * weight;
            (self.read_at, self.demand) = (now, demand);
        }
        self.share < MAX_LOAD
    }
}

/// How long this thread has run, and has queued for a core if the kernel counts that.
fn demand() -> Duration {
    let running = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let counts = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let queueing_ns = counts.split(' ').nth(1).and_then(|count| count.parse().ok());
    running + Duration::from_nanos(queueing_ns.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each of some stretches, given as milliseconds and the percentage of them in demand.
    fn verdicts<const N: usize>(stretches: [(u32, u32); N]) -> [bool; N] {
        let (mut now, mut demand, step) = (Instant::now(), Duration::ZERO, Duration::from_millis(1));
        let mut load = Load::new(now, demand);
        stretches.map(|(ms, percent)| {
            (0..ms).fold(true, |_, _| {
                (now, demand) = (now + step, demand + step * percent / 100);
                load.is_light(now, || demand)
            })
        })
    }

    #[test]
    fn a_busy_thread_stops_coding_at_its_first_reading_and_resumes_when_it_has_time() {
        assert_eq!(verdicts([(20, 100), (1000, 95), (100, 40)]), [false, false, true]);
    }

    #[test]
    fn a_short_rush_does_not_stop_coding_but_a_long_one_does() {
        assert_eq!(verdicts([(1000, 30), (100, 100), (300, 100)]), [true, true, false]);
    }

    #[test]
    fn the_kernel_reports_a_spinning_thread_as_busy() {
        let began = Instant::now();
        while is_spare() {
            assert!(began.elapsed() < Duration::from_secs(60));
        }
    }
}
