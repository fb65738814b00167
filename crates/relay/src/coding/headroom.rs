//! Whether a thread has CPU to spare for coding.
//!
//! Coding trades CPU for bytes on the wire, so it pays while the threads at both ends are waiting for the
//! link. One that is nearly always running, or queueing for a core, is the bottleneck itself. Near that
//! limit, coded and bare chunks alternate in the mix that keeps both link and thread busy.
//!
//! A busy thread still codes if its time goes on something else, such as the many packets of a slow link.
//! To stop would then give it next to nothing, and would lose a third of the link.

use std::{
    cell::RefCell,
    fs,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// A thread that the CPU limits is still asleep now and then, on a lock or between requests.
const MAX_DEMAND: f64 = 0.8;
/// CPU-seconds a byte. Beside this, coding's 0.1 to 0.3 a GB is about what its smaller packets save.
const DWARFS_CODING: f64 = 3e-9;
/// A reading costs about 10 µs.
const INTERVAL: Duration = Duration::from_millis(20);
/// Long enough that one late wake-up does not pass for a shortage.
const MEMORY: Duration = Duration::from_millis(200);

thread_local! {
    static GAUGE: RefCell<Gauge> = RefCell::new(Gauge::new(Instant::now(), Clocks::read()));
}

/// `bytes` are those of the chunks that this thread is about to move, coded or not.
pub fn is_spare(bytes: usize) -> bool {
    GAUGE.with_borrow_mut(|gauge| gauge.is_spare(bytes, Instant::now(), Clocks::read))
}

/// Seconds that a thread has spent.
#[derive(Clone, Copy, Default)]
struct Clocks {
    running: f64,
    /// Stays zero if the kernel does not count it.
    queueing: f64,
}

struct Gauge {
    began: Instant,
    last: (Instant, Clocks),
    /// Since `last`.
    bytes: usize,
    /// Recent means, in each second.
    pace: Clocks,
    byte_rate: f64,
}

impl Gauge {
    fn new(now: Instant, clocks: Clocks) -> Self {
        Self { began: now, last: (now, clocks), bytes: 0, pace: Clocks::default(), byte_rate: 0.0 }
    }

    fn is_spare(&mut self, bytes: usize, now: Instant, read: impl FnOnce() -> Clocks) -> bool {
        let (interval, before) = (now - self.last.0, self.last.1);
        if interval >= INTERVAL {
            let weight = interval.div_duration_f64(MEMORY.min(now - self.began)).min(1.0);
            let blend =
                |mean: &mut f64, amount: f64| *mean += (amount / interval.as_secs_f64() - *mean) * weight;
            let clocks = read();
            blend(&mut self.pace.running, clocks.running - before.running);
            blend(
                &mut self.pace.queueing,
                (clocks.queueing - before.queueing).clamp(0.0, interval.as_secs_f64()),
            );
            blend(&mut self.byte_rate, self.bytes as f64);
            (self.last, self.bytes) = ((now, clocks), 0);
        }
        self.bytes += bytes;
        let Clocks { running, queueing } = self.pace;
        running + queueing < MAX_DEMAND || running > self.byte_rate * DWARFS_CODING
    }
}

impl Clocks {
    fn read() -> Self {
        let running = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let counts = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let queueing_ns = counts.split(' ').nth(1).and_then(|count| count.parse().ok());
        Self { running: running.as_secs_f64(), queueing: queueing_ns.unwrap_or(0.0) / 1e9 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each of some stretches: milliseconds, and the shares of them spent running and queueing.
    fn verdicts<const N: usize>(bytes_per_ms: usize, stretches: [(u32, f64, f64); N]) -> [bool; N] {
        let (mut now, mut clocks) = (Instant::now(), Clocks::default());
        let mut gauge = Gauge::new(now, clocks);
        stretches.map(|(ms, running, queueing)| {
            (0..ms).fold(true, |_, _| {
                now += Duration::from_millis(1);
                clocks.running += running / 1000.0;
                clocks.queueing += queueing / 1000.0;
                gauge.is_spare(bytes_per_ms, now, || clocks)
            })
        })
    }

    #[test]
    fn a_busy_thread_stops_coding_at_its_first_reading_and_resumes_when_it_has_time() {
        assert_eq!(
            verdicts(1 << 20, [(20, 1.0, 0.0), (1000, 0.95, 0.0), (100, 0.4, 0.0)]),
            [false, false, true]
        );
    }

    #[test]
    fn a_short_wait_for_a_core_does_not_stop_coding_but_a_long_one_does() {
        assert_eq!(
            verdicts(1 << 17, [(1000, 0.1, 0.1), (100, 0.1, 0.9), (300, 0.1, 0.9)]),
            [true, true, false]
        );
    }

    #[test]
    fn a_starved_thread_goes_on_coding_for_a_slow_link() {
        assert_eq!(verdicts(1250, [(1000, 0.03, 0.95)]), [true]);
    }

    #[test]
    fn the_kernel_reports_a_spinning_thread_as_busy() {
        let began = Instant::now();
        while is_spare(1 << 20) {
            assert!(began.elapsed() < Duration::from_secs(60));
        }
    }
}
