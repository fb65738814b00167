//! The two ways in which bytes a second are measured: over all time, and over the time that a link had work.

use crate::{Time, ms};

/// A measurement spans at least this many chunks, so that one more or less hardly shows.
const SPAN_CHUNKS: f64 = 6.0;
/// And at least this long, so that a late wake-up hardly shows.
const SPAN: Time = ms(150);

/// What is flowing: an exponentially weighted average over time.
#[derive(Clone, Copy, Default)]
pub struct Rate {
    bytes_per_second: f64,
    at: Time,
}

impl Rate {
    /// How far back a rate looks, on a link that moves such chunks at such a speed.
    pub fn memory(chunk_bytes: f64, speed: f64) -> Time {
        Time::try_from_secs_f64(SPAN_CHUNKS * chunk_bytes / speed).map_or(SPAN, |span| span.max(SPAN))
    }

    pub fn add(&mut self, bytes: u32, memory: Time, now: Time) {
        let bytes_per_second = self.get(memory, now) + f64::from(bytes) / memory.as_secs_f64();
        *self = Self { bytes_per_second, at: now };
    }

    pub fn get(&self, memory: Time, now: Time) -> f64 {
        self.bytes_per_second * (-now.saturating_sub(self.at).div_duration_f64(memory)).exp()
    }
}

/// What a link can do: recent bytes over the time that it spent on them. Being short of work does not lower it.
#[derive(Clone, Copy, Default)]
pub struct Speed {
    bytes: f64,
    seconds: f64,
    /// The largest recent chunk.
    chunk_bytes: f64,
    /// Bytes begun and not yet ended.
    in_flight: u64,
    /// Since when the link has worked without finishing a chunk.
    since: Time,
}

impl Speed {
    /// As if the link had just kept up this speed.
    pub fn presumed(speed: f64, chunk_bytes: u32) -> Self {
        let mut presumed = Self { chunk_bytes: chunk_bytes.into(), ..Self::default() };
        if speed > 0.0 {
            presumed.bytes = presumed.span_bytes(speed);
            presumed.seconds = presumed.bytes / speed;
        }
        presumed
    }

    pub fn begin(&mut self, bytes: u32, now: Time) {
        if self.in_flight == 0 {
            self.since = now;
        }
        self.in_flight += u64::from(bytes);
        self.chunk_bytes = self.chunk_bytes.max(bytes.into());
    }

    pub fn end(&mut self, bytes: u32, has_landed: bool, now: Time) {
        *self = self.after(now);
        let landed = if has_landed { f64::from(bytes) } else { 0.0 };
        let fade = (-landed / self.span_bytes(self.get(now))).exp();
        self.bytes = self.bytes * fade + landed;
        self.seconds = self.seconds * fade + now.saturating_sub(self.since).as_secs_f64();
        self.chunk_bytes = (self.chunk_bytes * fade).max(bytes.into());
        self.in_flight = self.in_flight.checked_sub(bytes.into()).expect("only what has begun can end");
        self.since = now;
    }

    /// Zero until a chunk has landed. It falls while none does, but no faster than if all in flight were about to.
    pub fn get(&self, now: Time) -> f64 {
        if self.seconds == 0.0 {
            return 0.0;
        }
        let Self { bytes, seconds, .. } = self.after(now);
        (bytes / seconds).min((bytes + self.in_flight as f64) / (seconds + self.waited(now).as_secs_f64()))
    }

    pub fn in_flight(&self) -> u64 {
        self.in_flight
    }

    pub fn chunk_bytes(&self) -> f64 {
        self.chunk_bytes
    }

    fn waited(&self, now: Time) -> Time {
        if self.in_flight > 0 { now.saturating_sub(self.since) } else { Time::ZERO }
    }

    /// A wait for one chunk that fills the whole span of time leaves only the span of chunks to remember.
    fn after(mut self, now: Time) -> Self {
        if self.waited(now) > SPAN && self.bytes > self.span_bytes(0.0) {
            let share = self.span_bytes(0.0) / self.bytes;
            (self.bytes, self.seconds) = (self.bytes * share, self.seconds * share);
        }
        self
    }

    /// Fetches that run side by side land together, so it spans two rounds of them too.
    fn span_bytes(&self, speed: f64) -> f64 {
        (SPAN_CHUNKS * self.chunk_bytes)
            .max(speed * SPAN.as_secs_f64())
            .max(2.0 * self.in_flight as f64)
            .max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Chunks of 1,000 bytes that each take `took`, one `every` so often.
    fn run(speed: &mut Speed, from: u64, count: u64, took: u64, every: u64) -> f64 {
        for start in (0..count).map(|n| from + n * every) {
            speed.begin(1000, ms(start));
            speed.end(1000, true, ms(start + took));
        }
        speed.get(ms(from + count * every)).round()
    }

    #[test]
    fn a_link_that_is_short_of_work_keeps_its_speed() {
        assert_eq!(run(&mut Speed::default(), 0, 50, 20, 500), 50_000.0);
    }

    #[test]
    fn a_speed_follows_its_link_down_within_a_few_dozen_chunks() {
        let mut speed = Speed::default();
        run(&mut speed, 0, 50, 20, 20);
        assert!((5000.0..5100.0).contains(&run(&mut speed, 1000, 30, 200, 200)));
    }

    #[test]
    fn a_huge_chunk_on_its_way_is_no_sign_of_slowness() {
        let mut speed = Speed::presumed(50_000.0, 1000);
        speed.begin(1_000_000, ms(0));
        assert_eq!(speed.get(ms(19_000)).round(), 50_000.0);
        assert!(speed.get(ms(41_000)) < 25_000.0);
    }

    #[test]
    fn a_rate_fades_when_nothing_flows() {
        let (mut rate, memory) = (Rate::default(), Rate::memory(1000.0, 10_000.0));
        (0..100).for_each(|n| rate.add(1000, memory, ms(n * 100)));
        assert!((9000.0..11_000.0).contains(&rate.get(memory, ms(9950))));
        assert!(rate.get(memory, ms(12_000)) < 500.0);
    }
}
