//! Whether an agent has CPU to spare for coding, by the kernel's count of its threads' time.
//!
//! Coding trades CPU for bytes on the wire. Neither end codes while its thread queues for a core, whether because
//! of the agent's other threads, an engine or a quota. A receiver's thread, which has the most to do for each byte,
//! is given the help of more streams when it is busy. If it is still nearly always awake, then the agent has no more cores
//! to give, and it asks for bare chunks. Near those limits, coded and bare chunks alternate in the mix that keeps
//! both link and cores busy. A new receiver counts as busy until it has been seen idle.
//!
//! A busy or crowded thread still codes if its time goes on something else, such as the many packets of a
//! slow link. To stop would then give it next to nothing, and would lose a third of the link.

use std::{
    cell::RefCell,
    fs,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// The share of its time that a thread may be awake before it needs help.
const BUSY: f64 = 0.7;
/// And before it stops decoding. One that the CPU limits is still asleep now and then, on a lock.
const SATURATED: f64 = 0.8;
/// A thread that wakes often can queue this much beside idle cores, behind whoever woke it.
const CHANCE_QUEUEING: f64 = 0.15;
/// CPU-seconds a byte. Beside this, coding's 0.1 to 0.3 a GB is about what its smaller packets save.
const DWARFS_CODING: f64 = 3e-9;
/// A reading costs about 10 µs.
const INTERVAL: Duration = Duration::from_millis(10);
/// Until this much has moved, little is at stake, and a recent reading will do.
const WORTH_A_READING: usize = 256 << 10;
/// Long enough that one late wake-up does not pass for a shortage.
const MEMORY: Duration = Duration::from_millis(100);

thread_local! {
    static GAUGE: RefCell<Gauge> = RefCell::new(Gauge::new(Instant::now(), Clocks::read()));
}

/// `bytes` are those of the chunks that this thread is about to move, coded or not.
pub fn may_code(bytes: usize) -> bool {
    GAUGE.with_borrow_mut(|gauge| gauge.may_code(bytes, Instant::now(), Clocks::read))
}

pub fn may_decode(bytes: usize) -> bool {
    GAUGE.with_borrow_mut(|gauge| gauge.may_decode(bytes, Instant::now(), Clocks::read))
}

/// Whether this thread spends its time waiting for its link, and not running or queueing for a core.
pub fn is_waiting() -> bool {
    GAUGE.with_borrow_mut(|gauge| {
        gauge.update(Instant::now(), Clocks::read);
        gauge.demand() < BUSY
    })
}

/// Seconds that a thread has spent.
#[derive(Clone, Copy, Default)]
struct Clocks {
    running: f64,
    /// Stays zero if the kernel does not count it.
    queueing: f64,
}

struct Gauge {
    last: (Instant, Clocks),
    /// Since `last`.
    bytes: usize,
    /// Recent means, in each second.
    pace: Clocks,
    byte_rate: f64,
}

impl Gauge {
    fn new(now: Instant, clocks: Clocks) -> Self {
        let pace = Clocks { running: 1.0, queueing: 0.0 };
        Self { last: (now, clocks), bytes: 0, pace, byte_rate: 2.0 / DWARFS_CODING }
    }

    fn may_code(&mut self, bytes: usize, now: Instant, read: impl FnOnce() -> Clocks) -> bool {
        if self.bytes + bytes >= WORTH_A_READING || now - self.last.0 >= MEMORY {
            self.update(now, read);
        }
        self.bytes += bytes;
        self.pace.queueing < self.pace.running.max(CHANCE_QUEUEING) || self.is_coding_negligible()
    }

    fn may_decode(&mut self, bytes: usize, now: Instant, read: impl FnOnce() -> Clocks) -> bool {
        self.may_code(bytes, now, read) && (self.demand() < SATURATED || self.is_coding_negligible())
    }

    fn demand(&self) -> f64 {
        self.pace.running + self.pace.queueing
    }

    fn is_coding_negligible(&self) -> bool {
        self.pace.running > self.byte_rate * DWARFS_CODING
    }

    fn update(&mut self, now: Instant, read: impl FnOnce() -> Clocks) {
        let (interval, before) = (now - self.last.0, self.last.1);
        if interval >= INTERVAL {
            let weight = interval.div_duration_f64(MEMORY).min(1.0);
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

    /// Whether it may code and decode after each of some stretches: milliseconds, and the shares of them spent
    /// running and queueing.
    fn verdicts<const N: usize>(bytes_per_ms: usize, stretches: [(u32, f64, f64); N]) -> [(bool, bool); N] {
        let (mut now, mut clocks) = (Instant::now(), Clocks::default());
        let mut gauge = Gauge::new(now, clocks);
        stretches.map(|(ms, running, queueing)| {
            (0..ms).fold((true, true), |_, _| {
                now += Duration::from_millis(1);
                clocks.running += running / 1000.0;
                clocks.queueing += queueing / 1000.0;
                (gauge.may_code(bytes_per_ms, now, || clocks), gauge.may_decode(0, now, || clocks))
            })
        })
    }

    #[test]
    fn a_busy_thread_with_a_core_to_itself_codes_but_decodes_only_while_it_is_seen_idle() {
        let stretches = [(1, 0.0, 0.0), (1000, 0.9, 0.0), (100, 0.4, 0.0), (100, 1.0, 0.0)];
        assert_eq!(verdicts(1 << 20, stretches), [(true, false), (true, false), (true, true), (true, false)]);
    }

    #[test]
    fn a_short_wait_for_a_core_does_not_stop_coding_but_a_crowded_machine_does() {
        let stretches = [(1000, 0.2, 0.0), (10, 0.1, 0.9), (300, 0.2, 0.3)];
        assert_eq!(verdicts(1 << 18, stretches), [(true, true), (true, true), (false, false)]);
    }

    #[test]
    fn a_starved_thread_goes_on_coding_for_a_slow_link() {
        assert_eq!(verdicts(1250, [(1000, 0.03, 0.95)]), [(true, true)]);
    }

    #[test]
    fn a_trickle_of_small_chunks_takes_few_readings() {
        let (began, readings) = (Instant::now(), std::cell::Cell::new(0));
        let mut gauge = Gauge::new(began, Clocks::default());
        for chunk in 1..=40 {
            gauge.may_code(32 << 10, began + MEMORY / 4 * chunk, || {
                readings.set(readings.get() + 1);
                Clocks::default()
            });
        }
        assert_eq!(readings.get(), 10);
    }

    #[test]
    fn the_kernel_tells_a_sleeping_thread_from_a_spinning_one() {
        let began = Instant::now();
        for should_sleep in [true, false] {
            while may_decode(1 << 20) != should_sleep {
                assert!(began.elapsed() < Duration::from_secs(60));
                std::thread::sleep(INTERVAL * u32::from(should_sleep));
            }
        }
    }
}
