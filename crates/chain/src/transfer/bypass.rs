//! When to take what a standby can spare, and saying so when that lasts.

use super::upstream::{Trouble, Upstream};
use crate::{Addr, Note, Time, Traffic, health::SLOW, talk::Lines, timing::ANSWER};

/// We are short if the chain gives us less than this share of what a standby's link can do.
const SHORT: f64 = 0.88;

/// Whether to fetch from `standby`, which is one of `all`. Its upload is worth taking only if our own chain is at fault:
/// a node that is slow itself would take it from the one behind, who needs it.
pub fn is_needed(standby: &Upstream, all: &[Upstream], traffic: &Traffic, now: Time) -> bool {
    let (feed, capacity) = (standby.feed(), standby.allowance().capacity as f64);
    if feed.is_meshed {
        return true;
    }
    let primaries = || all.iter().filter(|upstream| upstream.is_primary());
    // It would bring a second copy into our site, so that is only for when our own way in has failed.
    let furthest = primaries().map(|primary| primary.feed().distance).max().unwrap_or(0);
    let mut ways_in = primaries().filter(|primary| primary.feed().distance == furthest);
    if feed.distance > furthest.max(1) && ways_in.all(|primary| primary.fault().is_none()) {
        return false;
    }
    // A slow node in another domain pays back what it takes from our exit there.
    if feed.distance > 0 && capacity < traffic.speed * SLOW {
        return true;
    }
    let mut alike =
        primaries().filter(|primary| (primary.feed().distance > 0) == (feed.distance > 0)).peekable();
    let is_chain_slow =
        alike.peek().is_none() || alike.any(|primary| primary.speed(traffic.memory, now) < capacity * SLOW);
    is_chain_slow && traffic.receiving - standby_rate(all, traffic, now) < capacity * SHORT
}

/// What an operator is told.
#[derive(Default)]
pub struct Bypass {
    /// Since when we have leant on standbys.
    since: Option<Time>,
    /// The primary that we are going around, and why.
    around: Option<(Addr, Trouble)>,
}

impl Bypass {
    pub fn tick(&mut self, all: &[Upstream], traffic: &Traffic, lines: &mut Lines) {
        let is_leaning = standby_rate(all, traffic, lines.now) > traffic.receiving * (1.0 - SHORT);
        self.since = is_leaning.then(|| self.since.unwrap_or(lines.now));
        let has_lasted = self.since.is_some_and(|since| lines.now - since > ANSWER);
        let primaries = all.iter().filter(|upstream| has_lasted && upstream.is_primary());
        let worst = primaries.max_by_key(|upstream| (upstream.fault().is_some(), upstream.left()));
        let around = worst.map(|up| (up.feed().from, up.fault().map_or(Trouble::Slow, |(_, why)| why)));
        if let (None, Some((peer, reason))) = (std::mem::replace(&mut self.around, around), around) {
            lines.note(Note::Bypass { peer, reason });
        }
    }

    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    pub fn reason(&self, peer: Addr) -> Option<Trouble> {
        self.around.filter(|&(around, _)| around == peer).map(|(_, why)| why)
    }
}

/// Bytes a second that come from around the ring.
fn standby_rate(all: &[Upstream], traffic: &Traffic, now: Time) -> f64 {
    let standbys = all.iter().filter(|upstream| !upstream.feed().is_primary() && !upstream.feed().is_meshed);
    standbys.map(|standby| standby.window().rate(traffic.memory, now)).sum()
}

#[cfg(test)]
mod tests {
    use chainload_model::ChunkSet;

    use super::*;
    use crate::{
        ms,
        talk::{Feed, Message, Offer},
        transfer::{Allowance, Needs},
    };

    /// Whether a standby of 1,000 is needed, when we receive so much and our primary last spoke, at 0 ms, of such a link.
    fn needed(receiving: f64, primary: u64, distance: u8, now: u64) -> bool {
        let all = [(0, 0, primary), (1, distance, 1000)].map(|(rank, distance, capacity)| {
            let mut upstream =
                Upstream::new(Feed { distance, ..Feed::in_ring(([10, 0, 0, rank], 1).into(), rank) });
            let allowance = Allowance { capacity, ..Allowance::ALL };
            let offer =
                Offer { chunks: ChunkSet::all(1), sole: ChunkSet::default(), left: Some(9), allowance };
            upstream.handle_message(Message::Offer(offer), &Needs::of_chunks(10), Time::ZERO);
            upstream
        });
        is_needed(&all[1], &all, &Traffic { receiving, memory: ms(150), ..Traffic::default() }, ms(now))
    }

    #[test]
    fn a_slow_or_silent_primary_is_gone_around() {
        assert!(needed(500.0, 500, 0, 10) && needed(0.0, 1000, 0, 1000));
    }

    #[test]
    fn a_node_that_is_slow_itself_or_has_enough_takes_nothing() {
        assert!(!needed(500.0, 1000, 0, 10) && !needed(950.0, 500, 0, 10));
    }

    #[test]
    fn slowness_does_not_bring_a_second_copy_into_a_site() {
        assert!(!needed(500.0, 500, 2, 10));
    }
}
