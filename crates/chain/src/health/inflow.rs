//! What a link brings in, counted by the byte. Speeds go by whole chunks, and so say little while one takes seconds.

use std::collections::VecDeque;

use crate::{
    Time, ms,
    timing::{FARTHEST, IDLE_BEAT, TICK},
};

/// Promise 5 judges a link by a second, and pieces of a chunk come in bursts.
const SPAN: Time = IDLE_BEAT.saturating_add(TICK.saturating_mul(5));
/// A full link at 1 Mbit/s passes a sender's bunch of packets in 300 ms. A sender that waits for a round trip leaves longer gaps.
const PAUSE: Time = ms(375);

#[derive(Default)]
pub struct Inflow {
    /// The total at each tick of the last span, for as long as something has always been on its way.
    totals: VecDeque<(Time, u64)>,
    /// When bytes last came, or were first waited for.
    came: Time,
    /// When none had last come for a pause.
    paused: Option<Time>,
}

impl Inflow {
    pub fn note(&mut self, total: u64, now: Time) {
        if self.totals.back().is_none_or(|&(_, before)| before < total) {
            self.came = now;
        } else if self.came + PAUSE <= now + TICK {
            self.paused = Some(now);
        }
        if self.totals.back().is_none_or(|&(at, _)| at + TICK / 2 <= now) {
            self.totals.push_back((now, total));
        }
        while self.totals.get(1).is_some_and(|&(at, _)| at + SPAN <= now) {
            self.totals.pop_front();
        }
    }

    /// Nothing is on its way, so the link shows nothing of itself.
    pub fn clear(&mut self) {
        self.totals.clear();
    }

    /// Whether both halves of the span brought about as much. If not, our fetches were waiting for something else
    /// than the link for some of it, as for their turn at a busy source.
    pub fn is_steady(&self) -> bool {
        let at = |place: usize| self.totals.get(place).map_or(0, |&(_, total)| total);
        let last = self.totals.len().saturating_sub(1);
        let [early, late] =
            [(0, last / 2), (last / 2, last)].map(|(from, to)| at(to).saturating_sub(at(from)));
        early.min(late) * 3 > early.max(late)
    }

    /// Whether the link has stood idle within the longest round trip. One that is full never does.
    pub fn has_paused(&self, now: Time) -> bool {
        self.paused.is_some_and(|at| now < at + FARTHEST)
    }

    /// Bytes a second, once the link has had work for a whole span.
    pub fn get(&self) -> Option<f64> {
        let (&(from, before), &(to, after)) = self.totals.front().zip(self.totals.back())?;
        (from + SPAN <= to).then(|| after.saturating_sub(before) as f64 / (to - from).as_secs_f64())
    }
}
