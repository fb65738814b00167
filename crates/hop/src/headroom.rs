//! Whether a fast stream's thread has time to spare, by the kernel's count of its time.
//!
//! One that is busy is given the help of more streams. If it is still nearly always awake, then the agent has no more
//! cores to give, and it asks for whatever costs least CPU. Slower streams always ask for the fewest bytes.

use std::{
    fs,
    time::{Duration, Instant},
};

use chainload_codec::Effort;
use rustix::time::{ClockId, clock_gettime};

/// The share of its time that a thread may be awake before it needs help.
const BUSY: f64 = 0.7;
/// And before it spares the CPU. One that the CPU limits is still asleep now and then, on a lock.
const SATURATED: f64 = 0.8;
/// A reading costs about 10 µs.
const INTERVAL: Duration = Duration::from_millis(10);
/// Long enough that one late wake-up does not pass for a shortage.
const MEMORY: Duration = Duration::from_millis(100);

/// Of the thread that made it. A new one counts as busy until it has been seen idle.
pub struct Headroom {
    is_encrypted: bool,
    /// The last reading's time and result.
    last: (Instant, Duration),
    /// The share of its time that it has lately spent running, or queueing for a core.
    demand: f64,
}

impl Headroom {
    pub fn new(is_encrypted: bool) -> Self {
        Self { is_encrypted, last: (Instant::now(), time_awake()), demand: 1.0 }
    }

    pub fn handle_chunk(&mut self) {
        if self.last.0.elapsed() >= INTERVAL {
            self.handle_reading(Instant::now(), time_awake());
        }
    }

    /// Whether its time goes on waiting for its link.
    pub fn is_waiting(&self) -> bool {
        self.demand < BUSY
    }

    /// The quick coding saves more in the cipher and the sockets than it costs. In the clear, bare bytes leave with no copy at all.
    pub fn coding(&self) -> Option<Effort> {
        if self.demand < SATURATED { Some(Effort::Full) } else { self.is_encrypted.then_some(Effort::Quick) }
    }

    fn handle_reading(&mut self, now: Instant, awake: Duration) {
        let interval = now - self.last.0;
        let share = awake.saturating_sub(self.last.1).div_duration_f64(interval).min(1.0);
        self.demand += (share - self.demand) * interval.div_duration_f64(MEMORY).min(1.0);
        self.last = (now, awake);
    }
}

/// All the time that this thread has run, or queued for a core.
pub fn time_awake() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default() + time_queued()
}

/// All the time that this thread has queued for a core, or none if the kernel does not count it.
pub fn time_queued() -> Duration {
    let counts = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let queueing_ns = counts.split(' ').nth(1).and_then(|count| count.parse().ok());
    Duration::from_nanos(queueing_ns.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The coding that it asks for after each of some stretches: readings, and the share of them spent awake.
    fn verdicts(is_encrypted: bool) -> [Option<Effort>; 4] {
        let mut headroom = Headroom::new(is_encrypted);
        [(100, 0.9), (10, 0.4), (1, 1.0), (10, 1.0)].map(|(readings, share)| {
            for _ in 0..readings {
                headroom
                    .handle_reading(headroom.last.0 + INTERVAL, headroom.last.1 + INTERVAL.mul_f64(share));
            }
            headroom.coding()
        })
    }

    #[test]
    fn a_thread_that_stays_saturated_takes_only_a_coding_that_saves_it_work() {
        let (full, quick) = (Some(Effort::Full), Some(Effort::Quick));
        assert_eq!([verdicts(true), verdicts(false)], [[quick, full, full, quick], [None, full, full, None]]);
    }

    #[test]
    fn the_kernel_tells_a_sleeping_thread_from_a_spinning_one() {
        let (began, mut headroom) = (Instant::now(), Headroom::new(false));
        for should_sleep in [true, false] {
            while headroom.is_waiting() != should_sleep {
                assert!(began.elapsed() < Duration::from_secs(60));
                std::thread::sleep(INTERVAL * u32::from(should_sleep));
                headroom.handle_chunk();
            }
        }
    }
}
