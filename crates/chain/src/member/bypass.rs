//! Going around an upstream that falls short.
//!
//! There is no verdict to get wrong and no moment of switching over. A node that receives less than
//! its upstream could send leaves the difference spare, and the node after it takes just that:
//! everything behind a frozen node, half behind one at half speed, nothing behind a healthy one.
//! Taking only what is spare is what keeps one bypass from causing the next. The slow node stays in
//! the chain and relays what it can, which pays for what it receives.

use chainload_model::ChunkId;

use super::{
    intake::Intake,
    link::Link,
    needs::Needs,
    window::{SLACK, Scale},
};
use crate::{Action, Note, Source, Time, ms, talk::Lines};

/// A smaller shortfall than this is noise in the measurement.
const SHORTFALL: f64 = 0.2;
/// The least we wait before taking a fetch away from one peer and giving it to another.
pub const PATIENCE: Time = ms(400);
/// Each further rank of standby is called on after this much more hunger.
const ESCALATION: Time = ms(400);
const MAX_RANK: u8 = 3;

pub struct Hunger {
    /// Since when the chain has fallen short.
    pub since: Option<Time>,
    /// The highest rank that we listen to.
    pub reach: u8,
}

impl Default for Hunger {
    fn default() -> Self {
        Self { since: None, reach: 1 }
    }
}

/// What we may take from one standby.
struct Allowance {
    bytes_in_flight: f64,
    /// The primary that we are going around.
    around: Option<(usize, &'static str)>,
}

impl Intake {
    pub(super) fn judge_hunger(&mut self, lines: &Lines) {
        let (is_hungry, is_deprived) =
            (self.shortfall(false, lines).is_some(), self.shortfall(true, lines).is_some());
        let (hunger, now) = (&mut self.hunger, lines.now);
        hunger.since = is_hungry.then(|| hunger.since.unwrap_or(now));
        if is_deprived && hunger.since.is_some_and(|since| now - since >= ESCALATION * hunger.reach.into()) {
            hunger.reach = (hunger.reach + 1).min(MAX_RANK);
        }
    }

    /// Fetches from standbys what the chain falls short by.
    pub(super) fn bypass(&mut self, needs: &mut Needs, lines: &mut Lines) {
        let Some(shortfall) = self.shortfall(false, lines) else { return };
        // While we relay for nodes ahead of us, what only we lack is not worth anyone's upload.
        let is_broken = self.links.iter().any(|link| link.is_primary() && link.fault.is_some());
        let is_relaying = self.urgency.lacks.iter().any(|lack| needs.is_behind(lack.chunks.len() as u32, 0));
        // Nearer standbys go first, and further ones get what is left.
        let mut in_flight = [0.0; 2];
        for place in 0..self.links.len() {
            let link = &self.links[place];
            if !link.is_standby() || !link.is_usable(lines) {
                continue;
            }
            let in_flight = &mut in_flight[usize::from(link.feed.in_domain)];
            *in_flight += if link.strikes == 0 { link.window.bytes() } else { 0.0 };
            if link.ready.is_empty() {
                continue;
            }
            let allowance = self.allowance(link, shortfall, lines);
            while let link = &self.links[place]
                && *in_flight < allowance.bytes_in_flight
                && link.window.has_room(if link.strikes == 0 { 3.0 } else { 1.0 }, lines.now, self.pace.scale)
                && let Some(chunk) = self.pick(link, is_broken || !is_relaying)
            {
                *in_flight += f64::from(self.fetch(place, chunk, needs, lines));
                if let Some((primary, reason)) = allowance.around
                    && self.links[primary].bypassed.replace((lines.now, reason)).is_none()
                {
                    lines.note(Note::Bypass { peer: self.links[primary].feed.from, reason });
                }
            }
        }
    }

    /// Takes back fetches that are long overdue, if another peer could serve them.
    pub(super) fn abort_stragglers(&mut self, needs: &Needs, lines: &mut Lines) {
        let patience = PATIENCE.max(self.latency * 4);
        for place in 0..self.links.len() {
            let peer = self.links[place].feed.from;
            // If the other has been just as slow, the trouble may be ours, so wait longer each time.
            let is_better_elsewhere = |(chunk, asked): (ChunkId, Time)| {
                let others =
                    self.links.iter().filter(|other| other.feed.from != peer && other.is_usable(lines));
                let is_due = |other: &&Link| lines.waited(asked) > patience * (1 << other.strikes.min(6));
                lines.waited(asked) > patience
                    && others.filter(is_due).any(|other| other.can_serve(chunk, needs))
            };
            if self.links[place].window.chunks().any(is_better_elsewhere) {
                self.links[place].strike("stalled", lines.now);
                lines.act(Action::Abort(Source::Peer(peer)));
            }
        }
    }

    /// Judged by the worst of the primaries that `standby` stands in for.
    fn allowance(&self, standby: &Link, shortfall: f64, lines: &Lines) -> Allowance {
        let (now, scale, pace) = (lines.now, self.pace.scale, self.hope(lines));
        let transit = self.links.iter().filter_map(|link| link.window.fastest).min().unwrap_or_default();
        // A weak hold on the standby's upload, so that its own chain can win it back.
        let weak = |rate: f64| rate.min(shortfall) * (transit + SLACK / 3).as_secs_f64();
        let firm = shortfall * (transit + SLACK).as_secs_f64() + scale.chunk;
        let usual_latency = SLACK + transit + Time::from_secs_f64((2.0 * scale.chunk / pace).min(10.0));
        let supply = standby.receiving(now, scale).unwrap_or(pace);

        let judge = |primary: &Link| {
            let receiving = primary.receiving(now, scale).unwrap_or(pace);
            let latency = primary.latency(now);
            if let Some((_, reason)) = primary.fault {
                (firm, reason)
            } else if receiving < pace / 4.0 {
                (firm, "behind")
            } else if supply - receiving > supply * SHORTFALL {
                (weak(supply - receiving), "behind")
            // If our own link were the slow one, the standby would take as long.
            } else if latency > usual_latency.mul_f64(1.7).max(standby.latency(now).mul_f64(1.5)) {
                (if latency > usual_latency * 4 { firm } else { weak(shortfall) }, "slow to send")
            } else {
                (0.0, "")
            }
        };
        let stands_in_for = |(_, link): &(usize, &Link)| {
            let is_alike = link.feed.in_domain == standby.feed.in_domain;
            link.is_primary() && is_alike && link.feed.lane.overlap(standby.feed.lane).is_some()
        };
        let verdicts =
            self.links.iter().enumerate().filter(stands_in_for).map(|(place, link)| (place, judge(link)));
        match verdicts.max_by(|(_, a), (_, b)| a.0.total_cmp(&b.0)) {
            Some((place, (bytes_in_flight, reason))) => {
                Allowance { bytes_in_flight, around: Some((place, reason)) }
            }
            None => Allowance { bytes_in_flight: firm, around: None },
        }
    }

    /// By how many bytes a second we fall short of what we could receive.
    fn shortfall(&self, with_standbys: bool, lines: &Lines) -> Option<f64> {
        let links = self.links.iter().filter(|link| with_standbys || !link.is_standby());
        let rate =
            self.storage_rate + links.map(|link| link.window.rate(lines.now, self.pace.scale)).sum::<f64>();
        let pace = self.hope(lines);
        Some(pace - rate).filter(|&shortfall| shortfall > pace * SHORTFALL)
    }

    /// Bytes a second: the best that we have received, or that a neighbour is receiving.
    fn hope(&self, lines: &Lines) -> f64 {
        let Scale { chunk, memory } = self.pace.scale;
        let neighbours = self.links.iter().filter_map(|link| link.receiving(lines.now, self.pace.scale));
        // A holder shows no rate. While it has what the chain cannot give us, suppose that it is faster.
        let is_dry = self.links.iter().all(|link| link.is_standby() || link.ready.is_empty());
        let has_holder = self.links.iter().any(|link| link.progress.is_none() && !link.ready.is_empty());
        let best = self.pace.best * if is_dry && has_holder { 2.0 } else { 1.0 };
        neighbours.fold(best, |best, rate| best.max(rate * 0.85)).max(2.0 * chunk / memory.as_secs_f64())
    }
}
