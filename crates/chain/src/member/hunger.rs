//! Noticing that the chain falls short, by how much, and how far back to look for help.

use super::{intake::Intake, window::Scale};
use crate::{Time, ms, talk::Lines};

/// A smaller shortfall than this is noise in the measurement.
pub const SHORTFALL: f64 = 0.2;
/// Competing with us cannot push a node below this share of its pace, so no headroom is needed.
pub const STOPPED: f64 = 0.2;
/// Each further rank of standby is called on after this much more hunger.
const ESCALATION: Time = ms(400);
const FIRST_CLAIM: Time = ms(1500);
const MAX_RANK: u8 = 3;

pub struct Hunger {
    /// Since when the chain has fallen short.
    pub since: Option<Time>,
    /// The highest rank that we listen to.
    pub reach: u8,
    /// Since when we have fallen short even with the standbys within reach.
    unmet_since: Option<Time>,
    /// Since when we have been slow with plenty on offer, and how often we have claimed since.
    squeezed: Option<(Time, u32)>,
    claim_until: Time,
    /// When the standbys of each rank may next be asked: in other domains, and in our own.
    pub paid_until: [[Time; 2]; MAX_RANK as usize + 1],
}

impl Default for Hunger {
    fn default() -> Self {
        Self {
            since: None,
            reach: 1,
            squeezed: None,
            claim_until: Time::ZERO,
            unmet_since: None,
            paid_until: Default::default(),
        }
    }
}

impl Hunger {
    /// A newcomer has no rate to show. Bypassed for that, it would be left too little to earn one.
    pub fn begin_load(&mut self, now: Time) {
        self.claim_until = now + FIRST_CLAIM;
    }

    pub fn is_claiming(&self, now: Time) -> bool {
        now < self.claim_until
    }
}

impl Intake {
    pub(super) fn judge_hunger(&mut self, lines: &Lines) {
        let (is_hungry, is_deprived) =
            (self.shortfall(1, lines).is_some(), self.shortfall(u8::MAX, lines).is_some());
        self.claim_if_squeezed(is_hungry, lines);
        let (hunger, now) = (&mut self.hunger, lines.now);
        hunger.since = is_hungry.then(|| hunger.since.unwrap_or(now));
        hunger.unmet_since = is_deprived.then(|| hunger.unmet_since.unwrap_or(now));
        if hunger.unmet_since.take_if(|since| now - *since >= ESCALATION).is_some() {
            hunger.reach = (hunger.reach + 1).min(MAX_RANK);
        } else if !is_hungry {
            hunger.reach = 1;
        }
    }

    /// A node that others bypass gets less, which makes them bypass it. So now and then, ever more
    /// rarely, it has them all stop, and finds out whether it is slow by itself.
    fn claim_if_squeezed(&mut self, is_hungry: bool, lines: &Lines) {
        let (now, memory) = (lines.now, self.pace.scale.memory);
        let has_backlog = self.links.iter().any(|link| link.is_primary() && link.ready.len() > 2);
        let is_stopped = self.pace.latest() < self.hope(lines) * STOPPED * 0.75;
        let hunger = &mut self.hunger;
        if is_hungry && has_backlog && !is_stopped {
            let (since, claims) = hunger.squeezed.get_or_insert((now, 0));
            if now - *since >= memory * 2 * 4u32.pow((*claims).min(8)) {
                (*claims, hunger.claim_until) = (*claims + 1, now + memory * 2);
            }
        } else if !is_hungry {
            hunger.squeezed = None;
        }
    }

    /// By how many bytes a second storage and the links ranked before `rank` fall short of what we could receive.
    pub(super) fn shortfall(&self, rank: u8, lines: &Lines) -> Option<f64> {
        let links = self.links.iter().filter(|link| link.feed.rank < rank);
        let rate =
            self.storage_rate + links.map(|link| link.window.rate(lines.now, self.pace.scale)).sum::<f64>();
        let pace = self.hope(lines);
        Some(pace - rate).filter(|&shortfall| shortfall > pace * SHORTFALL)
    }

    /// Bytes a second: the best that we have received, unless a neighbour shows that far more is possible.
    pub(super) fn hope(&self, lines: &Lines) -> f64 {
        let Scale { chunk, memory } = self.pace.scale;
        let neighbours = self.links.iter().filter_map(|link| link.receiving(lines.now, self.pace.scale));

        neighbours
            .fold(self.pace.best, |best, rate| best.max(rate * 0.75))
            .max(2.0 * chunk / memory.as_secs_f64())
    }
}
