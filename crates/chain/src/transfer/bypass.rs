//! When to take what a standby can spare, and saying so when that lasts.

use super::upstream::Upstream;
use crate::{Addr, Note, Time, Traffic, Trouble, health::TRICKLE, talk::Lines, timing::ANSWER};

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
        // If next to nothing comes, our own link may be why, and more fetches would only lengthen its queue.
        let is_crawling = traffic.receiving < standby.allowance.capacity as f64 * TRICKLE;
        let is_tried = |other: &Upstream| {
            other.feed.is_standby()
                && other.feed != standby.feed
                && other.fault.is_none()
                && !other.window.is_empty()
        };
        (standby.feed.distance <= furthest.max(1) || primaries().any(has_failed))
            && !(is_crawling && standby.window.is_empty() && all.iter().any(is_tried))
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

#[cfg(test)]
mod tests {
    use chainload_model::ChunkSet;

    use super::*;
    use crate::{
        talk::{Feed, Message, Offer},
        timing::BEAT,
        transfer::{Allowance, Downloader, Needs},
    };

    /// The hosts that are asked for chunks while we receive so much. Host 0 is a primary that answers, has no fault and
    /// has nothing ready. The rest stand by so far away, with a link of 1,000 to spare.
    fn asked(standbys: u8, distance: u8, receiving: f64) -> Vec<u8> {
        let addr = |host| Addr::from(([10, 0, 0, 1], u16::from(host)));
        let feed = |host: u8| Feed { distance: distance * host.min(1), ..Feed::in_ring(addr(host), host) };
        let (mut needs, mut lines) = (Needs::of_chunks(100), Lines::new(addr(99), Time::ZERO));
        let mut downloader = Downloader::default();
        downloader.set_feeds(&Vec::from_iter((0..=standbys).map(feed)), &[], &needs, &mut lines);
        for host in 0..=standbys {
            let chunks = ChunkSet::all(if host == 0 { 0 } else { 100 });
            let offer =
                Offer { chunks, left: None, allowance: Allowance { capacity: 1000, ..Allowance::ALL } };
            let conn = crate::ConnId(u64::from(host) + 1);
            downloader.handle_message(conn, Some(Message::Offer(offer)), &needs, &mut lines);
        }
        downloader.pump(&mut needs, &Traffic { receiving, memory: BEAT, ..Traffic::default() }, &mut lines);
        (0..)
            .zip(downloader.windows())
            .filter(|(_, window)| !window.is_empty())
            .map(|(host, _)| host)
            .collect()
    }

    #[test]
    fn a_primary_that_is_only_slow_or_gives_nothing_is_gone_around() {
        assert_eq!([500.0, 0.0].map(|receiving| asked(1, 0, receiving)), [[1], [1]]);
    }

    #[test]
    fn a_node_that_has_enough_takes_nothing() {
        assert_eq!(asked(1, 0, 950.0), []);
    }

    #[test]
    fn slowness_does_not_bring_a_second_copy_into_a_site() {
        assert_eq!([1, 2].map(|distance| asked(1, distance, 500.0)), [vec![1], vec![]]);
    }

    #[test]
    fn a_node_whose_own_link_crawls_does_not_ask_every_standby() {
        assert_eq!(asked(15, 0, 0.0), [1]);
    }
}
