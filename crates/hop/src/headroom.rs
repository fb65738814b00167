//! Whether a fast stream's thread has time to spare, by the kernel's count of its time.
//!
//! One that is busy is given the help of more streams. If it is still nearly always awake, then the agent has no more
//! cores to give, and it takes a coding only where that saves CPU as well as bytes. Slower streams always take one.

use std::{
    fs,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// The share of its time that a thread may be awake before it needs help.
const BUSY: f64 = 0.7;
/// And before it stops decoding. One that the CPU limits is still asleep now and then, on a lock.
const SATURATED: f64 = 0.8;
/// A coding of this size, as BF16's, saves as much in the cipher and the sockets as it costs.
const PAYS_FOR_ITSELF: f64 = 0.7;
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
    /// The least size that a coding has left of a chunk.
    best_size: Option<f64>,
}

impl Headroom {
    pub fn new(is_encrypted: bool) -> Self {
        Self { is_encrypted, last: (Instant::now(), time_awake()), demand: 1.0, best_size: None }
    }

    /// `coded_size` is its bytes on the wire over its raw ones.
    pub fn handle_chunk(&mut self, coded_size: f64) {
        if coded_size < 1.0 {
            self.best_size = Some(coded_size.min(self.best_size.unwrap_or(1.0)));
        }
        if self.last.0.elapsed() >= INTERVAL {
            self.handle_reading(Instant::now(), time_awake());
        }
    }

    /// Whether its time goes on waiting for its link.
    pub fn is_waiting(&self) -> bool {
        self.demand < BUSY
    }

    pub fn takes_coding(&self) -> bool {
        self.demand < SATURATED
            || self.is_encrypted && self.best_size.is_none_or(|size| size < PAYS_FOR_ITSELF)
    }

    fn handle_reading(&mut self, now: Instant, awake: Duration) {
        let interval = now - self.last.0;
        let share = awake.saturating_sub(self.last.1).div_duration_f64(interval).min(1.0);
        self.demand += (share - self.demand) * interval.div_duration_f64(MEMORY).min(1.0);
        self.last = (now, awake);
    }
}

/// Queueing is left out if the kernel does not count it.
fn time_awake() -> Duration {
    let running = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let counts = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let queueing_ns = counts.split(' ').nth(1).and_then(|count| count.parse().ok());
    running + Duration::from_nanos(queueing_ns.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it takes a coding after each of some stretches: readings, and the share of them spent awake.
    fn verdicts(is_encrypted: bool, coded_size: f64) -> [bool; 4] {
        let mut headroom = Headroom::new(is_encrypted);
        headroom.best_size = Some(coded_size);
        [(100, 0.9), (10, 0.4), (1, 1.0), (10, 1.0)].map(|(readings, share)| {
            for _ in 0..readings {
                headroom
                    .handle_reading(headroom.last.0 + INTERVAL, headroom.last.1 + INTERVAL.mul_f64(share));
            }
            headroom.takes_coding()
        })
    }

    #[test]
    fn a_thread_that_stays_saturated_takes_only_a_coding_that_saves_it_work() {
        assert_eq!(verdicts(true, 0.67), [true; 4]);
        assert_eq!([verdicts(true, 0.84), verdicts(false, 0.67)], [[false, true, true, false]; 2]);
    }

    #[test]
    fn the_kernel_tells_a_sleeping_thread_from_a_spinning_one() {
        let (began, mut headroom) = (Instant::now(), Headroom::new(false));
        for should_sleep in [true, false] {
            while headroom.is_waiting() != should_sleep {
                assert!(began.elapsed() < Duration::from_secs(60));
                std::thread::sleep(INTERVAL * u32::from(should_sleep));
                headroom.handle_chunk(1.0);
            }
        }
    }
}
