//! Taking a late fetch away from one peer, so that another can be asked.

use chainload_model::ChunkSet;

use super::{intake::Intake, link::Link, needs::Needs};
use crate::{Action, Time, ms, talk::Lines};

/// The least we wait before taking a fetch away from one peer and giving it to another.
pub const PATIENCE: Time = ms(400);

impl Intake {
    /// Takes back fetches that are long overdue, if another peer or storage could serve them.
    pub(super) fn abort_stragglers(&mut self, granted: &ChunkSet, needs: &Needs, lines: &mut Lines) {
        for place in 0..self.links.len() {
            let link = &self.links[place];
            let late = link
                .window
                .chunks()
                .map(|(chunk, asked)| (chunk, lines.waited(asked)))
                .filter(|&(_, waited)| waited > PATIENCE);
            let late: Vec<_> = late.collect();
            let others =
                self.links.iter().filter(|other| other.feed.from != link.feed.from && other.is_usable(lines));
            let is_better = |other: &&Link| {
                late.iter().any(|&(chunk, waited)| {
                    waited > self.patience(other, needs) && other.can_serve(chunk, needs)
                })
            };
            let better = others.filter(is_better).map(|other| usize::from(other.feed.in_domain)).max();
            if better.is_some() || late.iter().any(|&(chunk, _)| granted.contains(chunk)) {
                better.into_iter().for_each(|kind| self.futile_aborts[kind] += 1);
                let link = &mut self.links[place];
                link.rest(lines.now);
                link.aborted = link.window.chunks().map(|(chunk, _)| chunk).collect();
                lines.act(Action::Abort(link.feed.from));
            }
        }
    }

    /// How late a fetch must be before `other` is asked instead.
    fn patience(&self, other: &Link, needs: &Needs) -> Time {
        let kind = usize::from(other.feed.in_domain);
        let usual = other.took.map(|(took, _)| took).or(self.latency[kind]).unwrap_or(PATIENCE);
        // If others were no quicker, the trouble may be ours. Imports share an uplink, so there it is likelier.
        let futile = self.futile_aborts[kind].min(4) * if other.feed.in_domain { 1 } else { 2 };
        // Until the end is near, a late chunk keeps nobody waiting.
        let is_urgent = f64::from(needs.left()) * self.pace.scale.chunk < self.pace.best * 1.5;
        PATIENCE.max(usual * 4)
            * (1 << (futile.pow(2) + other.strikes).min(10))
            * if is_urgent { 1 } else { 3 }
    }
}
