//! How fast one direction of this node's link is: the best that it has been seen to carry.
//!
//! A server has loaded its own model at full speed, so the answer is usually known before a prefetch begins.
//! If it is not, the prefetch's first seconds are not held back, and measure it.
//!
//! What was seen may have been only all that there was to carry, and a transfer that is held back can never show
//! more. So a measurement holds back only so many bytes, and then the link is measured again.

use std::time::Duration;

use tokio::time::Instant;

/// Chunks land in bunches, so a sample that is shorter, or has fewer of them, flatters the link.
const SAMPLE: Duration = Duration::from_millis(500);
const SAMPLE_CHUNKS: u64 = 8;
/// A sample with a longer pause in it is dropped.
const PAUSE: Duration = Duration::from_secs(1);
/// A chain takes about this many samples to reach its pace.
const WARM_UP: u32 = 4;
/// Bytes held back for each that was measured. The shortest measurement lasts a minute.
const TRUST: u64 = 16;
/// At most what the link was seen to carry in so many seconds: a load of any length may have gone at the pace of storage.
const MOST_TRUSTED_SECONDS: u64 = 45;

#[derive(Default)]
pub struct LinkRate {
    /// The total when this sample began, and the time.
    began: Option<(u64, Instant)>,
    /// The total when it was last seen to grow, and the time.
    grew: Option<(u64, Instant)>,
    /// Something was held back during this sample.
    is_held: bool,
    samples: u32,
    best: u64,
    /// Bytes that it may yet hold back.
    credit: u64,
}

impl LinkRate {
    /// `total` is all the bytes that it has ever carried.
    pub fn handle_total(&mut self, total: u64, chunk_bytes: u32, now: Instant) {
        let (last, grew) = *self.grew.get_or_insert((total, now));
        let (before, began) = *self.began.get_or_insert((total, now));
        let bytes = total.saturating_sub(before);
        if total > last || bytes == 0 {
            self.grew = Some((total, now));
        }
        // Time in which nothing moved, or nobody looked, says nothing of the link.
        if bytes == 0 || now - grew > PAUSE {
            (self.began, self.is_held) = (Some((total, now)), false);
        } else if now - began >= SAMPLE && bytes >= SAMPLE_CHUNKS * u64::from(chunk_bytes) {
            self.best = self.best.max((bytes as f64 / (now - began).as_secs_f64()) as u64);
            self.began = Some((total, now));
            if !std::mem::take(&mut self.is_held) {
                self.samples = self.samples.saturating_add(1);
                let credit = self.credit.saturating_add(bytes.saturating_mul(TRUST));
                self.credit = credit.min(self.best.saturating_mul(MOST_TRUSTED_SECONDS));
            }
        }
    }

    pub fn handle_held_back(&mut self, len: u32) {
        (self.is_held, self.credit) = (true, self.credit.saturating_sub(len.into()));
        if self.credit == 0 {
            self.samples = 0;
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
    fn small_loads_with_pauses_between_them_measure_nothing() {
        assert_eq!(best(&[5, 0, 0, 0].repeat(40)), None);
        let (mut rate, start) = (LinkRate::default(), Instant::now());
        (0..40)
            .for_each(|load| rate.handle_total(u64::from(load) * 10_000, 1000, start + SAMPLE * 12 * load));
        assert_eq!(rate.best(), None);
    }

    #[test]
    fn a_measurement_that_was_too_low_is_made_again() {
        let (mut rate, start, mut total) = (LinkRate::default(), Instant::now(), 0);
        for step in 0..200 {
            // A trickle of small loads, and then a prefetch on a link that carries 1,000 times as much.
            let bytes = if step < 5 { 10_000 } else { rate.best().map_or(10_000_000, |best| best / 4) };
            rate.best().inspect(|_| rate.handle_held_back(bytes as u32));
            total += bytes;
            rate.handle_total(total, 1000, start + SAMPLE * step);
        }
        assert_eq!(rate.best(), Some(20_000_000));
    }

    #[test]
    fn a_long_load_from_slow_storage_holds_a_prefetch_back_no_longer_than_a_short_one() {
        let (mut rate, start) = (LinkRate::default(), Instant::now());
        (0..2000).for_each(|step| rate.handle_total(u64::from(step) * 10_000, 1000, start + SAMPLE * step));
        let mut seconds = 0;
        while let Some(best) = rate.best() {
            rate.handle_held_back(best as u32 / 2);
            seconds += 1;
        }
        assert!((60..=100).contains(&seconds), "{seconds}");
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
