//! Saying so when we have leant on standbys for a while.

use super::upstream::{Trouble, Upstream};
use crate::{Addr, Note, Time, Traffic, talk::Lines, timing::ANSWER};

/// We lean on standbys if they give us more than this share of what we receive.
const LEANING: f64 = 0.12;

#[derive(Default)]
pub struct Bypass {
    /// Since when we have leant on standbys.
    since: Option<Time>,
    /// The primary that we are going around, and why.
    around: Option<(Addr, Trouble)>,
}

impl Bypass {
    pub fn tick(&mut self, all: &[Upstream], traffic: &Traffic, lines: &mut Lines) {
        let standbys = all.iter().filter(|upstream| upstream.feed.is_standby());
        let rate: f64 = standbys.map(|standby| standby.window.rate(traffic.memory, lines.now)).sum();
        let is_leaning = rate > traffic.receiving * LEANING;
        self.since = is_leaning.then(|| self.since.unwrap_or(lines.now));
        let has_lasted = self.since.is_some_and(|since| lines.now - since > ANSWER);
        let primaries = all.iter().filter(|upstream| has_lasted && upstream.is_primary());
        let worst = primaries.max_by_key(|upstream| (upstream.fault.is_some(), upstream.left));
        let around = worst.map(|up| (up.feed.from, up.fault.map_or(Trouble::Slow, |(_, why)| why)));
        if let (None, Some((peer, reason))) = (std::mem::replace(&mut self.around, around), around) {
            lines.note(Note::Bypass { peer, reason });
        }
    }

    pub fn reason(&self, peer: Addr) -> Option<Trouble> {
        self.around.filter(|&(around, _)| around == peer).map(|(_, why)| why)
    }
}
