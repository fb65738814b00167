//! How fast this node can receive, and how fast it is receiving.

use super::window::Scale;
use crate::{Time, ms, talk::Speed};

/// Rates look back over this many chunks, and at least this long.
const MEMORY_CHUNKS: f64 = 6.0;
const MIN_MEMORY: Time = ms(150);

pub struct Pace {
    pub scale: Scale,
    /// Bytes a second: the best that we have kept up for a while.
    pub best: f64,
    proven: f64,
    /// When the load began, and the bytes that have landed since.
    total: (Time, u64),
    recent: [Option<f64>; 3],
    sample: Sample,
    previous: Speed,
}

#[derive(Default)]
struct Sample {
    began: Time,
    bytes: u64,
    ticks: u32,
    backlogged_ticks: u32,
    importing_ticks: u32,
}

impl Pace {
    pub fn new(mean_chunk: f64, now: Time) -> Self {
        let (scale, sample) =
            (Scale { chunk: mean_chunk, memory: MIN_MEMORY }, Sample { began: now, ..Sample::default() });
        Self {
            scale,
            best: 0.0,
            proven: 0.0,
            total: (now, 0),
            recent: [None; 3],
            sample,
            previous: Speed::default(),
        }
    }

    /// Bytes a second, over the last whole sample.
    pub fn latest(&self) -> f64 {
        self.previous.bytes_per_second as f64
    }

    pub fn record(&mut self, bytes: u32) {
        self.sample.bytes += u64::from(bytes);
        self.total.1 += u64::from(bytes);
    }

    pub fn begin_load(&mut self, now: Time) {
        self.total = (now, 0);
    }

    /// Bytes a second over the whole load, which no bunch of chunks can flatter.
    pub fn mean(&self, now: Time) -> u64 {
        (self.total.1 as f64 / (now - self.total.0).max(MIN_MEMORY * 3).as_secs_f64()) as u64
    }

    /// `is_backlogged`: our own domain has more for us than we are fetching. Returns our speed
    /// whenever a sample ends.
    pub fn tick(&mut self, is_backlogged: bool, is_importing: bool, now: Time) -> Option<Speed> {
        let sample = &mut self.sample;
        sample.ticks += 1;
        sample.backlogged_ticks += u32::from(is_backlogged);
        sample.importing_ticks += u32::from(is_importing);
        let length = now - sample.began;
        // A slow start makes for a long memory, which must not hide that we have sped up since.
        let is_full =
            length >= MIN_MEMORY * 3 && sample.bytes as f64 >= 3.0 * MEMORY_CHUNKS * self.scale.chunk;
        if length < self.scale.memory * 3 && !is_full {
            return None;
        }
        let rate = sample.bytes as f64 / length.as_secs_f64();
        // Chunks land in bunches, so a short sample flatters. The mean of three hardly does.
        self.recent.rotate_left(1);
        self.recent[2] = Some(rate);
        let mean = self.recent.iter().flatten().sum::<f64>() / self.recent.iter().flatten().count() as f64;
        self.proven = if self.recent[0].is_some() { self.proven.max(mean) } else { 0.0 };
        self.best = if self.proven > 0.0 { self.proven } else { self.best.max(rate) };
        if self.best > 0.0 {
            self.scale.memory =
                Time::from_secs_f64((MEMORY_CHUNKS * self.scale.chunk / self.best).min(3.0)).max(MIN_MEMORY);
        }

        // One bad sample proves nothing, so report the better of two.
        let latest = Speed {
            bytes_per_second: rate as u64,
            is_limit: sample.backlogged_ticks == sample.ticks,
            is_importing: sample.importing_ticks * 4 >= sample.ticks * 3,
        };
        let previous = std::mem::replace(&mut self.previous, latest);
        self.sample = Sample { began: now, ..Sample::default() };
        Some(Speed {
            bytes_per_second: latest.bytes_per_second.max(previous.bytes_per_second),
            is_limit: latest.is_limit && previous.is_limit,
            ..latest
        })
    }
}
