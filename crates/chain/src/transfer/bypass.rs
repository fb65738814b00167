//! When to take what a standby can spare, and saying so when that lasts.

use super::upstream::{Trouble, Upstream};
use crate::{Addr, Note, Time, Traffic, talk::Lines, timing::ANSWER};

/// We are short if the chain gives us less than this share of what a standby's link can do.
const SHORT: f64 = 0.88;

#[derive(Default)]
pub struct Bypass {
    /// Bytes a second that come from standbys.
    rate: f64,
    /// Since when we have leant on standbys.
    since: Option<Time>,
    /// The primary that we are going around, and why.
    around: Option<(Addr, Trouble)>,
}

impl Bypass {
    /// Whether to fetch from `standby`, which is one of `all`.
    pub fn is_needed(&self, standby: &Upstream, all: &[Upstream], traffic: &Traffic) -> bool {
        let primaries = || all.iter().filter(|upstream| upstream.is_primary());
        // It would bring a second copy into our site, so that is only for when our own way in has failed.
        let furthest = primaries().map(|primary| primary.feed.distance).max().unwrap_or(0);
        let has_failed = |way_in: &Upstream| way_in.feed.distance == furthest && way_in.fault.is_some();
        (standby.feed.distance <= furthest.max(1) || primaries().any(has_failed))
            && traffic.receiving - self.rate < standby.allowance.capacity as f64 * SHORT
    }

    pub fn tick(&mut self, all: &[Upstream], traffic: &Traffic, lines: &mut Lines) {
        let standbys = all.iter().filter(|upstream| upstream.feed.is_standby());
        self.rate = standbys.map(|standby| standby.window.rate(traffic.memory, lines.now)).sum();
        let is_leaning = self.rate > traffic.receiving * (1.0 - SHORT);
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
