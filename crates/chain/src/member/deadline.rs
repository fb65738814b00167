//! A load that waits too long asks its domain's planner for chunks that the domain has never read.
//!
//! That needs no verdict on anyone, and cannot break promise 5, since the planner's account decides.

use crate::{
    Source, Time, lot, ms,
    talk::Lines,
    timing::{BEAT, IDLE_BEAT, STUCK},
};

/// Behind a slow holder. Verdicts come sooner where they can be had, and this leaves about half of promise 6's time for the reads.
const SLOW_HOLDER: Time = ms(4000);
/// With no chunk at all, however much reason there is to hope. Promise 4 allows a minute.
const STARVED: Time = ms(40_000);
/// Nodes that starve together ask this far apart, so that the first can feed the others.
const SPREAD_MS: u64 = 8000;

#[derive(Default)]
pub struct Deadline {
    /// For how long no chunk has come in the usual way, and when that was last counted.
    hunger: Time,
    ticked: Time,
    /// Since when a holder has been slow.
    slow_since: Option<Time>,
    /// When we may ask again. A planner that has nothing to grant does not answer.
    rests_until: Time,
}

impl Deadline {
    pub fn new(now: Time) -> Self {
        Self { ticked: now, ..Self::default() }
    }

    /// Time that the load has spent paused, or without its manifest. Its planner still gets a moment to feed it.
    pub fn handle_lost_time(&mut self, length: Time) {
        self.hunger = self.hunger.max((self.hunger + length).min(STARVED - STUCK));
    }

    pub fn handle_landed(&mut self, source: Option<Source>, lines: &Lines) {
        if source == Some(Source::Storage) && self.is_starved(lines) {
            self.rests_until = lines.now;
        } else {
            self.hunger = Time::ZERO;
        }
    }

    pub fn tick(&mut self, is_holder_slow: bool, now: Time) {
        self.hunger += now - std::mem::replace(&mut self.ticked, now);
        self.slow_since = is_holder_slow.then(|| self.slow_since.unwrap_or(now));
    }

    pub fn is_starved(&self, lines: &Lines) -> bool {
        self.hunger > STARVED + ms(lot(lines.me, 1) % SPREAD_MS)
    }

    pub fn is_held_up(&self, lines: &Lines) -> bool {
        self.slow_since.is_some_and(|at| lines.waited(at) > SLOW_HOLDER)
    }

    /// Returns whether it is time to ask, which is seldom unless our reads are going on.
    pub fn poll_ask(&mut self, is_reading: bool, now: Time) -> bool {
        let is_due = self.rests_until <= now + if is_reading { IDLE_BEAT - BEAT } else { Time::ZERO };
        self.rests_until = if is_due { now + IDLE_BEAT } else { self.rests_until };
        is_due
    }
}
