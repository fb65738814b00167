//! Chunks take turns, so that together they keep to a rate.

use std::time::Duration;

use chainload_chain::Node;
use tokio::time::Instant;

/// Timers wake this late, so a turn may begin this far in the past. More would let a pause earn a burst.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// However low the rate. A peer must hear from us before it takes us to have stalled.
pub const MAX_WAIT: Duration = Node::STALL.checked_div(2).unwrap();

#[derive(Default)]
pub struct Schedule {
    free_at: Option<Instant>,
}

impl Schedule {
    /// When the next chunk may begin.
    pub fn next_turn(&self, now: Instant) -> Instant {
        self.free_at.map_or(now, |free_at| free_at.clamp(now - TIMER_SLACK, now + MAX_WAIT))
    }

    /// Takes that turn for a chunk of `len` bytes.
    pub fn book(&mut self, len: u32, bytes_per_second: f64, now: Instant) -> Instant {
        let turn = self.next_turn(now);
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
        let turns = [1000, 3000, 1000].map(|len| schedule.book(len, 10_000.0, start) - start);
        assert_eq!(turns, [0, 100, 400].map(Duration::from_millis));

        let later = start + second * 60;
        let turns = [1000; 2].map(|len| schedule.book(len, 1000.0, later) + TIMER_SLACK);
        assert_eq!(turns, [later, later + second]);
    }

    #[test]
    fn no_turn_is_far_ahead() {
        let (mut schedule, now) = (Schedule::default(), Instant::now());
        assert!((0..100).all(|_| schedule.book(1 << 20, 1000.0, now) <= now + MAX_WAIT));
    }
}
