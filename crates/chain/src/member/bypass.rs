//! Going around an upstream that falls short.
//!
//! There is no verdict to get wrong and no moment of switching over. Primary links get all they can
//! carry, and standbys get whatever is left of this node's pace: everything behind a frozen node,
//! half behind one at half speed, nothing behind a healthy one. The slow node stays in the chain
//! and relays what it can, which pays for what it receives.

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
const MAX_PUSH: f64 = 5.0;

pub struct Hunger {
    /// Since when the chain has fallen short.
    pub since: Option<Time>,
    /// The highest rank that we listen to.
    pub reach: u8,
    /// How hard we compete for a standby's upload. At 1 its own chain wins, so that bypasses do not
    /// cause more bypasses. It rises while we fall short even with help.
    push: f64,
}

impl Default for Hunger {
    fn default() -> Self {
        Self { since: None, reach: 1, push: 1.0 }
    }
}

impl Intake {
    pub(super) fn judge_hunger(&mut self, lines: &Lines) {
        let (is_hungry, is_deprived) =
            (self.shortfall(false, lines).is_some(), self.shortfall(true, lines).is_some());
        let (hunger, now) = (&mut self.hunger, lines.now);
        hunger.since = is_hungry.then(|| hunger.since.unwrap_or(now));
        hunger.push = (hunger.push * if is_deprived { 1.1 } else { 0.93 }).clamp(1.0, MAX_PUSH);
        if is_deprived && hunger.since.is_some_and(|since| now - since >= ESCALATION * hunger.reach.into()) {
            hunger.reach = (hunger.reach + 1).min(MAX_RANK);
        }
        self.pace.consider(self.standby_pace(), now);
    }

    /// Fetches from standbys what the chain falls short by.
    pub(super) fn bypass(&mut self, needs: &mut Needs, lines: &mut Lines) {
        let Some(shortfall) = self.shortfall(false, lines) else { return };
        let (push, scale) = (self.hunger.push, self.pace.scale);
        // While we relay for nodes ahead of us, what only we lack is not worth anyone's upload.
        let is_broken = self.links.iter().any(|link| link.is_primary() && link.fault.is_some());
        let is_relaying = self.urgency.lacks.iter().any(|lack| needs.is_behind(lack.chunks.len() as u32, 0));
        let sound = self.links.iter().filter(|link| link.is_standby() && link.strikes == 0);
        let mut in_flight: f64 = sound.map(|link| link.window.bytes()).sum();
        for place in 0..self.links.len() {
            while let link = &self.links[place]
                && link.is_standby()
                && link.is_usable(lines)
                && in_flight
                    < (link.window.bytes_in_transit(shortfall) + shortfall * SLACK.as_secs_f64() / 3.0) * push
                && link.window.has_room(if link.strikes == 0 { 2.0 * push } else { 1.0 }, lines.now, scale)
                && let Some(chunk) = self.pick(link, is_broken || !is_relaying)
            {
                self.note_bypass(chunk, link.feed.in_domain, lines);
                in_flight += f64::from(self.fetch(place, chunk, needs, lines));
            }
        }
    }

    /// Takes back fetches that are long overdue, if another peer could serve them.
    pub(super) fn abort_stragglers(&mut self, needs: &Needs, lines: &mut Lines) {
        let patience = PATIENCE.max(self.latency * 4);
        for place in 0..self.links.len() {
            let peer = self.links[place].feed.from;
            // If the other has been just as slow, the trouble may be ours, so wait longer each time.
            let is_better_elsewhere = |(chunk, asked)| {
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

    /// By how many bytes a second we fall short of our pace.
    fn shortfall(&self, with_standbys: bool, lines: &Lines) -> Option<f64> {
        let links = || self.links.iter().filter(|link| with_standbys || !link.is_standby());
        let rate =
            self.storage_rate + links().map(|link| link.window.rate(lines.now, self.pace.scale)).sum::<f64>();
        // While the chain has nothing for us, our own link is not what holds us back.
        let is_dry = !links().any(|link| !link.ready.is_empty() && link.is_usable(lines));
        let Scale { chunk, memory } = self.pace.scale;
        let hope = self.standby_pace().min(rate * 4.0).max(2.0 * chunk / memory.as_secs_f64());
        let pace = if is_dry { self.pace.best.max(hope) } else { self.pace.best };
        Some(pace - rate).filter(|&shortfall| shortfall > pace * SHORTFALL)
    }

    /// The best that a standby with something for us has shown. One that only holds may be any speed.
    fn standby_pace(&self) -> f64 {
        let standbys = self.links.iter().filter(|link| link.is_standby() && !link.ready.is_empty());
        standbys.map(|link| link.progress.map_or(f64::INFINITY, |p| p.pace as f64)).fold(0.0, f64::max)
    }

    fn note_bypass(&mut self, chunk: ChunkId, in_domain: bool, lines: &mut Lines) {
        let is_bypassed =
            |link: &&mut Link| link.feed.in_domain == in_domain && link.feed.lane.contains(chunk);
        for link in self.links.iter_mut().filter(|link| link.is_primary()).filter(is_bypassed) {
            let lagging = if link.ready.is_empty() { "behind" } else { "slow to send" };
            let reason = link.fault.map_or(lagging, |(_, reason)| reason);
            if link.bypassed.replace((lines.now, reason)).is_none() {
                lines.note(Note::Bypass { peer: link.feed.from, reason });
            }
        }
    }
}
