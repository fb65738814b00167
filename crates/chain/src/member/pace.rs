//! How fast this node can receive. A chain that delivers less than this is worth bypassing.

use super::window::Scale;
use crate::{Time, ms, talk::Speed};

const FIRST_TRIAL: Time = ms(2000);

pub struct Pace {
    pub scale: Scale,
    /// Bytes a second: the best we have seen, unless we have since failed to reach it with help.
    pub best: f64,
    sample: Sample,
    previous: Speed,
    /// Samples in a row in which standbys had plenty for us, and we still fell short.
    futile: u32,
    trial_at: Time,
    trial_gap: Time,
}

#[derive(Default)]
struct Sample {
    began: Time,
    bytes: u64,
    ticks: u32,
    backlogged_ticks: u32,
    importing_ticks: u32,
    helped_ticks: u32,
}

impl Pace {
    pub fn new(mean_chunk: f64, now: Time) -> Self {
        Self {
            scale: Scale { chunk: mean_chunk, memory: ms(150) },
            best: 0.0,
            sample: Sample { began: now, ..Sample::default() },
            previous: Speed::default(),
            futile: 0,
            trial_at: now + FIRST_TRIAL,
            trial_gap: FIRST_TRIAL,
        }
    }

    pub fn record(&mut self, bytes: u32) {
        self.sample.bytes += u64::from(bytes);
    }

    /// A slow upstream and a slow link of our own look alike, so now and then, ever more rarely,
    /// we suppose that we could match a faster neighbour, and find out.
    pub fn consider(&mut self, neighbour: f64, now: Time) {
        if now >= self.trial_at && self.best > 0.0 && neighbour > self.best * 1.4 {
            self.best = neighbour.min(self.best * 20.0);
            self.trial_gap *= 3;
            self.trial_at = now + self.trial_gap;
        }
    }

    /// `is_backlogged`: our own domain has more for us than we are fetching. `is_helped`: so has a
    /// standby that we are using. Returns our speed whenever a sample ends.
    pub fn tick(
        &mut self,
        is_backlogged: bool,
        is_importing: bool,
        is_helped: bool,
        now: Time,
    ) -> Option<Speed> {
        let sample = &mut self.sample;
        sample.ticks += 1;
        sample.backlogged_ticks += u32::from(is_backlogged);
        sample.importing_ticks += u32::from(is_importing);
        sample.helped_ticks += u32::from(is_helped);
        let length = now - sample.began;
        if length < self.scale.memory * 3 {
            return None;
        }
        let rate = sample.bytes as f64 / length.as_secs_f64();
        let is_futile = sample.helped_ticks * 4 >= sample.ticks * 3 && rate < self.best * 0.85;
        self.futile = if is_futile { self.futile + 1 } else { 0 };
        self.best = if self.futile >= 2 && rate > 0.0 { rate } else { self.best.max(rate) };
        if self.best > 0.0 {
            self.scale.memory = Time::from_secs_f64((6.0 * self.scale.chunk / self.best).clamp(0.15, 3.0));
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
            is_importing: latest.is_importing,
        })
    }
}
