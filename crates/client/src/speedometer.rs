//! The rate that people are shown. The chains' own rates look back a few chunks, which suits a window but swings fourfold.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Long enough for several chunks on a slow link, and short enough that a stall soon shows.
const WINDOW: Duration = Duration::from_secs(5);

/// How fast a count of bytes has lately grown.
#[derive(Debug, Default)]
pub struct Speedometer {
    /// When it changed, and to what. Only the first lies before the window.
    changes: VecDeque<(Instant, u64)>,
}

impl Speedometer {
    pub fn record(&mut self, bytes: u64, now: Instant) {
        // A count that falls has begun again.
        if self.changes.back().is_some_and(|&(_, last)| bytes < last) {
            self.changes.clear();
        }
        if self.changes.back().is_none_or(|&(_, last)| last < bytes) {
            self.changes.push_back((now, bytes));
        }
        while self.changes.get(1).is_some_and(|&(at, _)| at + WINDOW <= now) {
            self.changes.pop_front();
        }
    }

    pub fn bytes_per_second(&self, now: Instant) -> u64 {
        match (self.changes.front(), self.changes.back()) {
            (Some(&(since, first)), Some(&(_, last))) if now > since => {
                ((last - first) as f64 / (now - since).as_secs_f64()) as u64
            }
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_smooths_chunks_follows_a_change_and_reads_zero_in_a_stall() {
        let (mut meter, mut now, mut bytes) = (Speedometer::default(), Instant::now(), 1 << 40);
        let mut after_ten_seconds_of = |chunk_each_half_second: u64| {
            for tick in 0..40 {
                now += Duration::from_millis(250);
                bytes += chunk_each_half_second * (tick % 2);
                meter.record(bytes, now);
            }
            meter.bytes_per_second(now)
        };
        assert_eq!([500, 50, 0].map(&mut after_ten_seconds_of), [1000, 100, 0]);
    }
}
