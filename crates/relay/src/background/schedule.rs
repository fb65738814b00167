//! Chunks take turns, so that together they keep to a rate.

use std::time::Duration;

use tokio::time::Instant;

/// Timers wake this late, so a turn may begin this far in the past. More would let a pause earn a burst.
const TIMER_SLACK: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Schedule {
    free_at: Option<Instant>,
}

impl Schedule {
    /// Returns when a chunk of `len` bytes may begin.
    pub fn book(&mut self, len: u32, bytes_per_second: f64, now: Instant) -> Instant {
        let turn = self.free_at.map_or(now, |free_at| free_at.max(now - TIMER_SLACK));
        self.free_at = Some(turn + Duration::from_secs_f64(f64::from(len) / bytes_per_second.max(1.0)));
        turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_chunk_waits_for_those_before_it_and_a_pause_earns_nothing() {
        let (mut schedule, start, second) = (Schedule::default(), Instant::now(), Duration::from_secs(1));
        let turns = [1000, 3000, 1000].map(|len| schedule.book(len, 1000.0, start) - start);
        assert_eq!(turns, [0, 1, 4].map(|seconds| second * seconds));

        let later = start + second * 60;
        let turns = [1000; 2].map(|len| schedule.book(len, 1000.0, later) + TIMER_SLACK);
        assert_eq!(turns, [later, later + second]);
    }
}
