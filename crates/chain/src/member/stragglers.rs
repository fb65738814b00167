//! Taking a late fetch away from one peer, so that another can be asked.

use chainload_model::{ChunkId, ChunkSet};

use super::{intake::Intake, link::Link, needs::Needs};
use crate::{
    Action, Time, ms,
    talk::{Feed, Lines},
};

/// The least we wait before taking a fetch away from one peer and giving it to another.
pub const PATIENCE: Time = ms(400);

impl Intake {
    /// Takes back fetches that are long overdue, if another peer or storage could serve them.
    pub(super) fn abort_stragglers(&mut self, granted: &ChunkSet, needs: &Needs, lines: &mut Lines) {
        // Until the end is near, a late chunk keeps nobody waiting.
        let is_urgent = f64::from(needs.left()) * self.pace.scale.chunk < self.pace.best * 1.5;
        for place in 0..self.links.len() {
            let Feed { from: peer, in_domain, .. } = self.links[place].feed;
            // Imports share an uplink, so one that was no quicker elsewhere is stronger evidence.
            let futile = self.futile_aborts[usize::from(in_domain)] * if in_domain { 1 } else { 2 };
            // If the other has been just as slow, the trouble may be ours, so wait longer each time.
            let patience = |other: &Link| {
                let usual =
                    other.took.map(|(took, _)| took).or(self.latency[usize::from(other.feed.in_domain)]);
                let doublings = (futile.pow(2) + other.strikes).min(10);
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
                let futile = &mut self.futile_aborts[usize::from(in_domain)];
                *futile = (*futile + 1).min(10);
                lines.act(Action::Abort(peer));
            }
        }
    }
}
