//! What a member's fetches say of its link.

use super::Member;
use crate::{
    Addr, Source, Time, Traffic,
    health::{Crawl, FALLEN},
    talk::Lines,
};

impl Member {
    /// Whether what we have asked for comes late, and at a sliver of our peak rate.
    pub fn is_crawling(&self, lines: &Lines) -> bool {
        let Traffic { steady_inflow, may_be_sending, peaks, .. } = self.traffic;
        self.load.as_ref().is_some_and(|load| load.is_held_up(lines.now) && load.awaits_able_source(lines))
            && !may_be_sending
            && steady_inflow.is_some_and(|rate| rate < peaks.link as f64 * FALLEN)
    }

    /// Whether our link is no reason for the ballast of one with this peak rate to come late, unless it has fallen too.
    pub fn can_take_test(&self, peak: u64) -> bool {
        self.traffic.peaks.link >= peak / 2 && self.traffic.in_flight == 0
    }

    /// By our own test, or by the planner's word. That may be for either end of a fetch, so the trouble must show here too.
    pub fn has_fallen(&self, lines: &Lines) -> bool {
        let is_reading = || self.load.as_ref().is_some_and(|load| load.is_reading_slowly(lines.now));
        let is_ours = || self.traffic.is_choked && (self.traffic.has_seen_jam || is_reading());
        self.self_test.has_failed || (self.plan.fallen.contains(&lines.me) && is_ours())
    }

    /// A fetch that is slow to leave us, or else one that is slow to come, for us or for a borrower.
    pub fn crawl(&self, lines: &Lines) -> Option<Crawl> {
        self.complaints
            .heard(lines.now)
            .or_else(|| self.load.as_ref()?.crawl(&self.traffic, lines))
            .or_else(|| Crawl::of_lending(&self.traffic, lines.me).filter(|_| !lines.is_lagging()))
    }

    /// Bytes a second that the quickest upstream delivers, when it has something to.
    pub fn best_speed(&self, now: Time) -> f64 {
        self.load.as_ref().map_or(0.0, |load| load.downloader.best_speed(now))
    }

    pub fn is_fetching_from_peers(&self) -> bool {
        self.load.iter().flat_map(|load| load.downloader.windows()).any(|window| !window.is_empty())
    }

    pub fn is_contested(&self, peer: Addr, now: Time) -> bool {
        let mut sources = self.load.iter().flat_map(|load| load.downloader.sources());
        sources.any(|(source, window)| source == Source::Peer(peer) && window.contested_bytes(now) > 0.0)
    }
}
