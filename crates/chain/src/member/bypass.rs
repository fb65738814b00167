//! Going around an upstream that falls short.
//!
//! There is no verdict to get wrong and no moment of switching over. A node that receives less than
//! its upstream could send leaves the difference spare, and the node after it takes just that:
//! everything behind a frozen node, half behind one at half speed, nothing behind a healthy one.
//! Taking only what is spare is what keeps one bypass from causing the next. The slow node stays in
//! the chain and relays what it can, which pays for what it receives.

use super::{
    hunger::{SHORTFALL, STOPPED},
    intake::Intake,
    link::Link,
    needs::Needs,
    window::SLACK,
};
use crate::{Node, Note, Time, talk::Lines};

/// We leave a node this much more than it is using. If it was slow only because of us, or has
/// recovered, it speeds up, and we give way further.
const HEADROOM: f64 = 1.05;
/// Fetches in flight from standbys that have not lately delivered, in our domain and outside it.
const TRIALS: usize = 2;

/// What we may take from one standby.
struct Allowance {
    bytes_per_second: f64,
    /// The primary that we are going around.
    around: Option<(usize, &'static str)>,
}

impl Intake {
    /// Fetches from standbys what the chain falls short by.
    pub(super) fn bypass(&mut self, needs: &mut Needs, lines: &mut Lines) {
        if self.shortfall(1, lines).is_none() {
            return;
        }
        // If a standby crawls as well, the hold-up is at our end, and more fetches would only thin out the rest.
        let crawling = self.links.iter().filter(|link| link.latency(lines.now) > Node::STALL);
        if crawling.clone().any(Link::is_primary)
            && crawling.clone().any(|link| link.feed.rank == 1 && !link.window.is_empty())
        {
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
            let Some(shortfall) = self.shortfall(link.feed.rank, lines) else { break };
            let allowance = self.allowance(link, shortfall, lines);
            let (rank, kind) = (usize::from(link.feed.rank), usize::from(link.feed.in_domain));
            while let link = &self.links[place]
                && allowance.bytes_per_second > self.pace.best * link.feed.lane.share() / 20.0
                && self.hunger.paid_until[rank][kind] <= lines.now
                && link.window.has_room(if link.strikes == 0 { 2.0 } else { 1.0 }, lines.now, self.pace.scale)
                && (link.feed.in_domain || needs.jam.has_room())
                && self.has_room()
                && self.may_try(link, lines.now)
                && let Some(chunk) = self.pick(link)
            {
                // TCP shares a link equally whatever the windows, so holding back means spacing fetches out.
                let cost = f64::from(self.fetch(place, chunk, needs, lines)) / allowance.bytes_per_second;
                let paid_until = &mut self.hunger.paid_until[rank][kind];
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

    /// Behind a jammed uplink every standby looks better than the chain, until it is tried.
    fn may_try(&self, standby: &Link, now: Time) -> bool {
        let is_on_trial = |link: &&Link| {
            (1..=standby.feed.rank).contains(&link.feed.rank)
                && link.feed.in_domain == standby.feed.in_domain
                && !link.window.is_empty()
                && !link.is_prompt(now)
        };
        standby.is_prompt(now)
            || (standby.window.is_empty() && self.links.iter().filter(is_on_trial).count() < TRIALS)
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
        // One that only holds chunks is not slow because of any bypass, so it can be given up altogether.
        let part =
            |place: usize| if self.links[place].progress.is_none() { 1.0 } else { share.max(0.1) / 3.0 };
        Allowance { bytes_per_second: around.map_or(0.0, |(place, _)| shortfall * part(place)), around }
    }

    /// The part of a version that comes to us around the ring, or the part that we import.
    fn share_of_intake(&self, in_domain: bool) -> f64 {
        let imports = self.links.iter().filter(|link| link.is_primary() && !link.feed.in_domain);
        let imported = imports.map(|link| link.feed.lane.share()).sum::<f64>().min(1.0);
        if in_domain { (1.07 - imported).clamp(0.5, 1.0) } else { imported }
    }
}
