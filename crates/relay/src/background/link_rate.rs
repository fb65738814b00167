//! How fast one direction of this node's link is: the best that it has been seen to carry.
//!
//! A server has loaded its own model at full speed, so the answer is usually known before a prefetch begins.
//! If it is not, the prefetch's first seconds are not held back, and measure it.

use std::time::Duration;

use tokio::time::Instant;

/// Chunks land in bunches, so a sample that is shorter, or has fewer of them, flatters the link.
const SAMPLE: Duration = Duration::from_millis(500);
const SAMPLE_CHUNKS: u64 = 8;
/// A chain takes about this many samples to reach its pace.
const WARM_UP: u32 = 4;

#[derive(Default)]
pub struct LinkRate {
    /// The total when this sample began, and the time.
    began: Option<(u64, Instant)>,
    samples: u32,
    best: u64,
}

impl LinkRate {
    /// `total` is all the bytes that it has ever carried.
    pub fn handle_total(&mut self, total: u64, chunk_bytes: u32, now: Instant) {
        let (before, began) = *self.began.get_or_insert((total, now));
        let bytes = total.saturating_sub(before);
        if bytes == 0 {
            self.began = Some((before, now));
        } else if now - began >= SAMPLE && bytes >= SAMPLE_CHUNKS * u64::from(chunk_bytes) {
            self.best = self.best.max((bytes as f64 / (now - began).as_secs_f64()) as u64);
            (self.began, self.samples) = (Some((total, now)), self.samples.saturating_add(1));
        }
    }

    /// Bytes a second.
    pub fn best(&self) -> Option<u64> {
        (self.samples >= WARM_UP).then_some(self.best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of chunks of 1,000 bytes, with so many landing in each half second.
    fn best(chunks: &[u64]) -> Option<u64> {
        let (mut rate, start, mut total) = (LinkRate::default(), Instant::now(), 0);
        for (step, landed) in (0..).zip([&[0], chunks].concat()) {
            total += landed * 1000;
            rate.handle_total(total, 1000, start + SAMPLE * step);
        }
        rate.best()
    }

    #[test]
    fn a_slow_start_is_not_taken_for_the_link() {
        assert_eq!(best(&[0, 0, 10, 20, 50]), None);
        assert_eq!(best(&[0, 0, 10, 20, 50, 50]), Some(100_000));
    }

    #[test]
    fn being_held_back_does_not_lower_it() {
        assert_eq!(best(&[[30; 4], [20; 4], [20; 4]].concat()), Some(60_000));
    }

    #[test]
    fn a_bunch_of_large_chunks_does_not_raise_it() {
        assert_eq!(best(&[1, 1, 1, 5].repeat(4)), Some(4000));
    }
}
