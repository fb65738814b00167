//! Getting the manifest from wherever the planner says. It is not a chunk: when peers are slow to
//! supply it, storage may be asked without a permit.
//!
//! A read of our own storage runs beside a fetch from another node, and the first to end wins. So no planner can
//! put that read off for long, or cut it short.

use crate::{Action, Source, Time, ms, talk::Lines, timing::IDLE_BEAT};

const PATIENCE: Time = ms(5000);
/// In a large fleet, a late planner would send every loader to storage in the same second. So each adds a part of this:
/// few add little, and their mates then have it from them.
const STAGGER: Time = ms(20_000);
/// Longer than a slow store takes to answer another node.
const LONGEST: Time = ms(45_000);
/// As long as a lender may take to begin its answer.
const IN_VAIN: Time = ms(10_000);

#[derive(Default)]
pub struct ManifestFetcher {
    is_reading: bool,
    read_at: Time,
    /// The peer or lender that it is being fetched from.
    other: Option<Source>,
    asked: Time,
    /// A lender has taken its time, and then failed.
    has_waited_in_vain: bool,
    /// How long earlier loads kept others waiting for a lender.
    borrowed: Time,
    /// When to ask storage unbidden.
    fallback: Time,
    /// The same, however often the planner sends us to another peer.
    deadline: Time,
    began: Time,
    failures: u32,
}

impl ManifestFetcher {
    pub fn new(now: Time) -> Self {
        Self { began: now, fallback: now + PATIENCE, deadline: now + PATIENCE * 2, ..Self::default() }
    }

    /// The load is cancelled, or has its manifest. Returns how long that took.
    pub fn end(&mut self, now: Time) -> Time {
        if self.is_borrowing(now) {
            self.borrowed += now - self.asked;
        }
        now - self.began
    }

    /// For the next load. One that keeps timing out and retrying must not hold others up for ever beside a silent lender.
    pub fn begin_again(&mut self, now: Time) {
        let has_waited_in_vain = self.has_waited_in_vain || self.borrowed >= IN_VAIN;
        *self = Self { has_waited_in_vain, borrowed: self.borrowed, ..Self::new(now) };
    }

    pub fn fetch(&mut self, source: Source, lines: &mut Lines) {
        let is_new = match source {
            Source::Storage => !std::mem::replace(&mut self.is_reading, true),
            _ => self.other.replace(source) != Some(source),
        };
        if is_new {
            self.fallback = lines.now + PATIENCE;
            *(if source == Source::Storage { &mut self.read_at } else { &mut self.asked }) = lines.now;
            lines.act(Action::FetchManifest(source));
        }
    }

    /// Whether a lender is taking its time over it, and none has failed us like that.
    pub fn is_borrowing(&self, now: Time) -> bool {
        matches!(self.other, Some(Source::Lender(_)))
            && self.asked + IDLE_BEAT < now
            && !self.has_waited_in_vain
    }

    /// Whether our own storage is taking its time over it, and has not failed us.
    pub fn is_unanswered(&self, is_doubted: bool, now: Time) -> bool {
        self.is_reading
            && self.failures == 0
            && now > if is_doubted { self.read_at + crate::timing::DEAD } else { self.began + PATIENCE * 2 }
    }

    /// Whether a node whose storage fails it has waited long enough for a planner that neither helps nor gives up.
    pub fn has_run_out(&self, now: Time) -> bool {
        self.began + LONGEST < now
    }

    /// An agent that keeps pausing has little time awake, and must not spend it all on peers.
    pub fn handle_stop(&mut self, length: Time) {
        self.deadline = self.deadline.saturating_sub(length.min(PATIENCE / 2));
    }

    /// Of our own storage. A read that may be hanging counts, so that idle nodes are asked long before it times out.
    pub fn failures(&self, now: Time) -> u32 {
        self.failures.max((self.is_reading && self.read_at + PATIENCE * 2 < now).into())
    }

    pub fn handle_failed(&mut self, source: Source, is_permanent: bool, now: Time) {
        if source == Source::Storage {
            (self.is_reading, self.failures, self.deadline) = (false, self.failures + 1, now + PATIENCE * 2);
        }
        self.has_waited_in_vain |= self.other == Some(source) && self.is_borrowing(now);
        self.other.take_if(|other| *other == source);
        self.fallback = now + if is_permanent { PATIENCE } else { IDLE_BEAT };
    }

    /// Until the registry has answered, nobody could have sent us to a peer. It is waited for only so long.
    pub fn tick(&mut self, knows_peers: bool, lines: &mut Lines) {
        if !knows_peers {
            return (self.fallback, self.deadline) = (lines.now + PATIENCE, lines.now + PATIENCE * 2);
        }
        let turn = if lines.is_large_fleet { crate::lot(lines.me, 0) % 1000 } else { 0 };
        if self.fallback.min(self.deadline) + STAGGER.mul_f64((turn as f64 / 1000.0).cbrt()) <= lines.now {
            self.fetch(Source::Storage, lines);
        }
    }
}
