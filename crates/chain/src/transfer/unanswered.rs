//! Mates that never answer our calls. One that also keeps pausing goes in and out of the plan, so that no one call lasts
//! long enough to accuse it. The wait is therefore added up over all plans.

use std::collections::BTreeMap;

use super::upstream::Upstream;
use crate::{
    Addr, Time,
    talk::Lines,
    timing::{PROOF, TICK},
};

/// For how long we have called each, since it last answered or any peer gave us a chunk.
#[derive(Default)]
pub struct Unanswered(BTreeMap<Addr, Time>);

impl Unanswered {
    pub fn tick(&mut self, upstreams: &[Upstream], lines: &Lines) {
        for mate in upstreams.iter().filter(|up| up.feed.distance == 0 && up.conn.is_some()) {
            if mate.is_answering() {
                self.0.remove(&mate.feed.from);
            } else if !lines.is_choked {
                *self.0.entry(mate.feed.from).or_default() += TICK;
            }
        }
    }

    /// Twice what a call takes through the deepest queue.
    pub fn is_any_out_of_reach(&self) -> bool {
        self.0.values().any(|&waited| waited > PROOF * 2)
    }
}
