//! Mates that never answer our calls. One that also keeps pausing goes in and out of the plan, so that no one call lasts
//! long enough to accuse it. The wait is therefore added up over all plans.

use std::collections::BTreeMap;

use super::upstream::Upstream;
use crate::{
    Addr, Time,
    talk::{LATE_CALL, Lines},
    timing::{PROOF, TICK},
};

/// For how long we have called each since it last answered, and how much of that has passed since any peer gave us a chunk.
#[derive(Default)]
pub struct Unanswered(BTreeMap<Addr, (Time, Time)>);

impl Unanswered {
    pub fn tick(&mut self, upstreams: &[Upstream], lines: &Lines) {
        for mate in upstreams.iter().filter(|up| up.feed.distance == 0 && up.conn.is_some()) {
            if mate.is_answering() {
                self.0.remove(&mate.feed.from);
            } else if !lines.is_choked {
                let (all, unfed) = self.0.entry(mate.feed.from).or_default();
                (*all, *unfed) = (*all + TICK, *unfed + TICK);
            }
        }
    }

    pub fn handle_landed(&mut self) {
        self.0.values_mut().for_each(|(_, unfed)| *unfed = Time::ZERO);
    }

    /// The one that has kept us waiting longest, if a call should have got through by now.
    pub fn late(&self, lines: &Lines) -> Option<Addr> {
        let longest = self.0.iter().max_by_key(|(_, (all, _))| all);
        longest.filter(|(_, (all, _))| *all > LATE_CALL + lines.round_trip() * 4).map(|(&addr, _)| addr)
    }

    /// Twice what a call takes through the deepest queue.
    pub fn is_any_out_of_reach(&self) -> bool {
        self.0.values().any(|&(_, unfed)| unfed > PROOF * 2)
    }
}
