//! How much to have in flight from one source, found without being told any link's speed.

use std::collections::BTreeMap;

use chainload_model::ChunkId;

use crate::{Time, ms};

/// Queue that we keep beyond the path's own delay, to ride out a late wake-up at either end.
pub const SLACK: Time = ms(30);
/// Bytes a second. A slower link is filled by a few chunks, and a quick start only lengthens its queue.
const QUICK_START_RATE: f64 = 50e6;

/// The units that rates and windows are measured in. They follow the version and the link.
#[derive(Clone, Copy)]
pub struct Scale {
    /// The mean chunk, in bytes.
    pub chunk: f64,
    /// How far back a rate looks: long enough to span several chunks.
    pub memory: Time,
}

#[derive(Default)]
pub struct Window {
    /// Each chunk in flight, with its length, when we asked for it, and `landed_bytes` at that time.
    in_flight: BTreeMap<ChunkId, (u32, Time, u64)>,
    bytes: u64,
    landed_bytes: u64,
    /// Bytes a second, over the flight of the chunk that landed last.
    delivery_rate: f64,
    /// Bytes a second, as of `measured`.
    rate: f64,
    measured: Time,
    /// When we first asked for anything.
    began: Option<Time>,
    /// The quickest that a whole chunk has come.
    pub fastest: Option<Time>,

    /// Bytes a second: the last chunk over the time that it took.
    pub transit: f64,
}

impl Window {
    pub fn rate(&self, now: Time, scale: Scale) -> f64 {
        self.rate * (-now.saturating_sub(self.measured).div_duration_f64(self.memory(scale))).exp()
    }

    /// Parallel fetches land together. A rate that forgot faster than they come would take each bunch
    /// for a faster link, and ask for a larger one.
    fn memory(&self, scale: Scale) -> Time {
        scale.memory.max(self.fastest.unwrap_or_default() * 4)
    }

    /// The bytes that sustain `rate`. A window of this size grows until queues add `SLACK`.
    pub fn bytes_for(&self, rate: f64) -> f64 {
        rate * (SLACK + self.fastest.unwrap_or_default()).as_secs_f64()
    }

    pub fn has_room(&self, spare_chunks: f64, now: Time, scale: Scale) -> bool {
        self.has_room_at(self.early_rate(now, scale), spare_chunks, scale)
    }

    /// Whether one more fetch would leave the way clear for an urgent one. Each hop's queue delays
    /// every node below it. On a quick link a queue is needed, and costs next to nothing.
    pub fn is_short(&self, now: Time, scale: Scale) -> bool {
        self.len() < 2 || self.quick_rate(now, scale) > 0.0
    }

    /// Fetches that run side by side land together, which looks like a leap in `rate`. Believed, it would
    /// widen the window on every round, and what is in flight cannot be stolen.
    pub fn has_room_abreast(&self, spare_chunks: f64, now: Time, scale: Scale) -> bool {
        self.has_room_at(self.rate(now, scale).min(self.delivery_rate), spare_chunks, scale)
    }

    fn has_room_at(&self, rate: f64, spare_chunks: f64, scale: Scale) -> bool {
        self.bytes() + scale.chunk / 2.0 < spare_chunks * scale.chunk + self.bytes_for(rate)
    }

    /// `rate` takes a young source to have been silent before we asked; this does not. At first it lets
    /// about one more chunk into flight for each that lands, as TCP's slow start does.
    fn early_rate(&self, now: Time, scale: Scale) -> f64 {
        let rate = self.rate(now, scale);
        if rate < QUICK_START_RATE {
            return rate;
        }
        let age = now.saturating_sub(self.began.unwrap_or(now)).max(SLACK);
        rate / (1.0 - (-age.div_duration_f64(self.memory(scale))).exp())
    }

    /// The rate of a source that is fast enough for a quick start, and otherwise zero.
    pub fn quick_rate(&self, now: Time, scale: Scale) -> f64 {
        Some(self.early_rate(now, scale)).filter(|&rate| rate >= QUICK_START_RATE).unwrap_or(0.0)
    }

    pub fn bytes(&self) -> f64 {
        self.bytes as f64
    }

    pub fn len(&self) -> usize {
        self.in_flight.len()
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Each chunk in flight, and when we asked for it.
    pub fn chunks(&self) -> impl Iterator<Item = (ChunkId, Time)> {
        self.in_flight.iter().map(|(&chunk, &(_, asked, _))| (chunk, asked))
    }

    pub fn start(&mut self, chunk: ChunkId, len: u32, now: Time) {
        self.began.get_or_insert(now);
        self.in_flight.insert(chunk, (len, now, self.landed_bytes));
        self.bytes += u64::from(len);
    }

    /// Returns how long the fetch took.
    pub fn end(&mut self, chunk: ChunkId, has_landed: bool, now: Time, scale: Scale) -> Option<Time> {
        let (len, asked, landed_before) = self.in_flight.remove(&chunk)?;
        self.bytes -= u64::from(len);
        let took = now - asked;
        if has_landed {
            let faded = self.rate(now, scale);
            // Before the rate, or a first chunk that took ages would pass for a quick source far away.
            if f64::from(len) >= scale.chunk {
                self.fastest = Some(self.fastest.map_or(took, |fastest| fastest.min(took)));
            }
            self.rate = faded + f64::from(len) / self.memory(scale).as_secs_f64();
            self.measured = now;
            self.transit = f64::from(len) / took.max(ms(1)).as_secs_f64();

            self.landed_bytes += u64::from(len);
            self.delivery_rate = (self.landed_bytes - landed_before) as f64 / took.max(ms(1)).as_secs_f64();
        }
        Some(took)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_chunk_that_took_ages_does_not_open_the_window() {
        let (scale, now) = (Scale { chunk: 1000.0, memory: ms(150) }, ms(10_000));
        let mut window = Window::default();
        window.start(0, 1000, Time::ZERO);
        window.end(0, true, now, scale);
        window.start(1, 1000, now);
        assert!(!window.has_room(1.0, now, scale));
    }
}
