//! Going around an upstream that falls short.
//!
//! There is no verdict to get wrong and no moment of switching over. A node that receives less than
//! its upstream could send leaves the difference spare, and the node after it takes just that:
//! everything behind a frozen node, half behind one at half speed, nothing behind a healthy one.
//! Taking only what is spare is what keeps one bypass from causing the next. The slow node stays in
//! the chain and relays what it can, which pays for what it receives.

use chainload_model::{ChunkId, ChunkSet};

use super::{
    intake::Intake,
    link::Link,
    needs::Needs,
    window::{SLACK, Scale},
};
use crate::{Action, Node, Note, Time, ms, talk::Lines};

/// A smaller shortfall than this is noise in the measurement.
const SHORTFALL: f64 = 0.2;
/// We leave a node this much more than it is using. If it was slow only because of us, or has
/// recovered, it speeds up, and we give way further.
const HEADROOM: f64 = 1.05;
/// Competing with us cannot push a node below this share of its pace, so no headroom is needed.
const STOPPED: f64 = 0.2;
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
    /// Since when we have fallen short even with the standbys within reach.
    unmet_since: Option<Time>,
    /// Since when we have been slow with plenty on offer, and how often we have claimed since.
    squeezed: Option<(Time, u32)>,
    claim_until: Time,
    /// When standbys may next be asked: in other domains, and in our own.
    paid_until: [Time; 2],
}

impl Default for Hunger {
    fn default() -> Self {
        Self {
            since: None,
            reach: 1,
            squeezed: None,
            claim_until: Time::ZERO,
            unmet_since: None,
            paid_until: [Time::ZERO; 2],
        }
    }
}

impl Hunger {
    pub fn is_claiming(&self, now: Time) -> bool {
        now < self.claim_until
    }
}

/// What we may take from one standby.
struct Allowance {
    bytes_per_second: f64,
    /// The primary that we are going around.
    around: Option<(usize, &'static str)>,
}

impl Intake {
    pub(super) fn judge_hunger(&mut self, lines: &Lines) {
        let (is_hungry, is_deprived) =
            (self.shortfall(false, lines).is_some(), self.shortfall(true, lines).is_some());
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

    /// Fetches from standbys what the chain falls short by.
    pub(super) fn bypass(&mut self, needs: &mut Needs, lines: &mut Lines) {
        let Some(shortfall) = self.shortfall(false, lines) else { return };
        // If several peers crawl, the hold-up is at our end, and more fetches would only thin out the rest.
        let crawls = |link: &&Link| link.window.chunks().any(|(_, asked)| lines.now - asked > Node::STALL);
        if self.links.iter().filter(crawls).count() > 1 {
            return;
        }

        // Nearer standbys go first, and further ones get what is left.
        for place in 0..self.links.len() {
            let link = &self.links[place];
            if !link.is_standby()
                || link.feed.rank > self.hunger.reach
                || link.ready.is_empty()
                || !link.is_usable(lines)
            {
                continue;
            }
            let (allowance, kind) =
                (self.allowance(link, shortfall, lines), usize::from(link.feed.in_domain));
            while let link = &self.links[place]
                && allowance.bytes_per_second > self.pace.best * link.feed.lane.share() / 20.0
                && self.hunger.paid_until[kind] <= lines.now
                && link.window.has_room(if link.strikes == 0 { 2.0 } else { 1.0 }, lines.now, self.pace.scale)
                && let Some(chunk) = self.pick(link)
            {
                // TCP shares a link equally whatever the windows, so holding back means spacing fetches out.
                let cost = f64::from(self.fetch(place, chunk, needs, lines)) / allowance.bytes_per_second;
                let paid_until = &mut self.hunger.paid_until[kind];
                *paid_until = lines.now.saturating_sub(Node::TICK).max(*paid_until)
                    + Time::from_secs_f64(cost.min(5.0));
                if let Some((primary, reason)) = allowance.around
                    && self.links[primary].bypassed.replace((lines.now, reason)).is_none()
                {
                    lines.note(Note::Bypass { peer: self.links[primary].feed.from, reason });
                }
            }
        }
    }

    /// Takes back fetches that are long overdue, if another peer or storage could serve them.
    pub(super) fn abort_stragglers(&mut self, granted: &ChunkSet, needs: &Needs, lines: &mut Lines) {
        // Until the end is near, a late chunk keeps nobody waiting.
        let is_urgent = f64::from(needs.left()) * self.pace.scale.chunk < self.pace.best * 1.5;
        for place in 0..self.links.len() {
            let peer = self.links[place].feed.from;
            // If the other has been just as slow, the trouble may be ours, so wait longer each time.
            let patience = |other: &Link| {
                let usual =
                    other.took.map(|(took, _)| took).or(self.latency[usize::from(other.feed.in_domain)]);
                let doublings = (self.futile_aborts.pow(2) + other.strikes).min(10);
                PATIENCE.max(usual.unwrap_or(PATIENCE) * 4) * (1 << doublings) * if is_urgent { 1 } else { 3 }
            };
            let is_better_elsewhere = |(chunk, asked): (ChunkId, Time)| {
                let mut others =
                    self.links.iter().filter(|other| other.feed.from != peer && other.is_usable(lines));
                let waited = lines.waited(asked);
                waited > PATIENCE
                    && (granted.contains(chunk)
                        || others.any(|other| waited > patience(other) && other.can_serve(chunk, needs)))
            };
            if self.links[place].window.chunks().any(is_better_elsewhere) {
                let link = &mut self.links[place];
                link.rest(lines.now);
                link.aborted = link.window.chunks().map(|(chunk, _)| chunk).collect();
                self.futile_aborts = (self.futile_aborts + 1).min(10);
                lines.act(Action::Abort(peer));
            }
        }
    }

    /// A standby's upload belongs first to the nodes between it and us, and the rest to us.
    fn allowance(&self, standby: &Link, shortfall: f64, lines: &Lines) -> Allowance {
        let (now, scale, pace) = (lines.now, self.pace.scale, self.hope(lines));
        let is_nearer = |(_, link): &(usize, &Link)| {
            let is_alike = link.feed.in_domain == standby.feed.in_domain && !link.is_retired;
            is_alike
                && link.feed.rank < standby.feed.rank
                && link.feed.lane.overlap(standby.feed.lane).is_some()
        };
        let nearer = || self.links.iter().enumerate().filter(is_nearer);
        let primaries = || nearer().filter(|(_, link)| link.is_primary());
        let receiving = |link: &Link| match (link.conn, link.fault) {
            (Some(_), None) if link.progress.is_some_and(|progress| progress.claims_upload) => pace,
            (Some(_), None) => link.receiving(now, scale).unwrap_or(pace),
            _ => 0.0,
        };
        let worst = primaries().min_by(|a, b| receiving(a.1).total_cmp(&receiving(b.1)));
        let between = nearer().filter(|(_, link)| link.is_standby()).chain(worst);
        let used = between.map(|(_, link)| receiving(link)).fold(0.0, f64::max);
        let share = self.share_of_intake(standby.feed.in_domain);

        if used < pace * (1.0 - SHORTFALL) {
            let bytes_per_second =
                if used < pace * STOPPED { f64::INFINITY } else { (pace - used * HEADROOM) * share };
            let around =
                worst.map(|(place, link)| (place, link.fault.map_or("behind", |(_, reason)| reason)));
            return Allowance { bytes_per_second, around };
        }
        // A node that receives well but sends slowly frees no upload, so we can take only a little.
        // If our own link were the slow one, the standby would take as long.
        let transit = self.links.iter().filter_map(|link| link.window.fastest).min().unwrap_or_default();
        let usual = SLACK + transit + Time::from_secs_f64((2.0 * scale.chunk / pace).min(10.0));
        let slow = (usual * 3).max(standby.latency(now) * 2);
        let around =
            primaries().find(|(_, link)| link.latency(now) > slow).map(|(place, _)| (place, "slow to send"));
        Allowance { bytes_per_second: around.map_or(0.0, |_| shortfall * share.max(0.1) / 3.0), around }
    }

    /// The part of a version that comes to us around the ring, or the part that we import.
    fn share_of_intake(&self, in_domain: bool) -> f64 {
        let imports = self.links.iter().filter(|link| link.is_primary() && !link.feed.in_domain);
        let imported = imports.map(|link| link.feed.lane.share()).sum::<f64>().min(1.0);
        if in_domain { (1.07 - imported).clamp(0.5, 1.0) } else { imported }
    }

    /// By how many bytes a second we fall short of what we could receive.
    fn shortfall(&self, with_standbys: bool, lines: &Lines) -> Option<f64> {
        let links = self.links.iter().filter(|link| with_standbys || !link.is_standby());
        let rate =
            self.storage_rate + links.map(|link| link.window.rate(lines.now, self.pace.scale)).sum::<f64>();
        let pace = self.hope(lines);
        Some(pace - rate).filter(|&shortfall| shortfall > pace * SHORTFALL)
    }

    /// Bytes a second: the best that we have received, unless a neighbour shows that far more is possible.
    fn hope(&self, lines: &Lines) -> f64 {
        let Scale { chunk, memory } = self.pace.scale;
        let neighbours = self.links.iter().filter_map(|link| link.receiving(lines.now, self.pace.scale));

        neighbours
            .fold(self.pace.best, |best, rate| best.max(rate * 0.75))
            .max(2.0 * chunk / memory.as_secs_f64())
    }
}
