//! Whose link has collapsed, by the fetches that [crawl](Crawl) through it.

use std::{cell::LazyCell, collections::BTreeSet};

use super::{Roster, entry::Entry};
use crate::{
    Addr, Time,
    health::{Crawl, Health, Queue, TRICKLE},
    talk::{Lines, LinkStats},
    timing::{DEAD, QUEUE},
};

impl Roster {
    pub(super) fn collapsed(&self, lines: &Lines) -> BTreeSet<Addr> {
        // Each of these goes through all the lines, and every follower may report a crawl.
        let prompt = LazyCell::new(|| BTreeSet::from_iter(lines.prompt_peers()));
        let own_queue = LazyCell::new(|| self.own_queue(lines));
        let crawls = self.entries.values().filter_map(|entry| Some((entry.addr, entry.stats.crawl?)));
        let links = crawls.flat_map(|(by, it)| [(by, it.inflow, it), (it.through, it.rate, it)]);
        let is_proof = |&(addr, rate, crawl): &(Addr, _, Crawl)| {
            let entry = self
                .entries
                .get(&addr)
                .filter(|entry| entry.stats.is_trickling && !entry.stats.may_be_sending);
            // Nobody measures what reaches a lender, so a short queue there is left to its borrower.
            let least = if crawl.is_lent && crawl.through == addr { DEAD } else { Time::ZERO };
            entry.is_some_and(|it| {
                let queue = if addr == lines.me { *own_queue } else { self.queue_at(it, &prompt, lines) };
                queue.delay >= least && crawl.shows_fall(rate, it.stats.peaks.link, queue)
            })
        };
        links.filter(is_proof).map(|(addr, ..)| addr).collect()
    }

    /// Those who take seconds over a chunk, on links far slower than another's. That is no failure. But a domain that has
    /// never read what they hold need not wait for it.
    pub(super) fn outrun(&self) -> BTreeSet<Addr> {
        let fastest =
            self.present().filter(|entry| entry.is_loading()).map(|entry| entry.stats.peaks.link).max();
        let mut outrun = BTreeSet::new();
        for (loader, crawl) in self.entries.values().filter_map(|entry| Some((entry, entry.stats.crawl?))) {
            let is_far_slower =
                |entry: &Entry, peak: u64| (entry.stats.peaks.link as f64) < peak as f64 * TRICKLE;
            // Slow storage keeps a peak rate low too, so only what peers have shown of a link counts.
            if loader.grade.health() == Health::Slow && is_far_slower(loader, fastest.unwrap_or(0)) {
                outrun.insert(loader.addr);
            }
            // One that has only just joined has yet to say what its link has carried.
            let is_known = |it: &&Entry| !it.have.is_empty() && it.stats != LinkStats::default();
            let source = self.entries.get(&crawl.through).filter(is_known);
            outrun.extend(source.filter(|it| is_far_slower(it, crawl.peak)).map(|it| it.addr));
        }
        outrun
    }

    /// How long messages wait on a follower's link, if they do not wait at the other end of its line.
    fn queue_at(&self, entry: &Entry, prompt: &BTreeSet<Option<Addr>>, lines: &Lines) -> Queue {
        let is_idle = self.entries.get(&lines.me).is_some_and(|own| own.stats.is_trickling);
        let is_theirs =
            !lines.is_swamped() && (is_idle || prompt.iter().any(|&other| other != Some(entry.addr)));
        if is_theirs { lines.standing_queue(entry.conn) } else { Queue::default() }
    }

    fn own_queue(&self, lines: &Lines) -> Queue {
        let others = || self.entries.values().filter(|other| other.addr != lines.me && !other.is_closed);
        let is_ours = lines.are_peers_late(QUEUE)
            || (others().all(|other| other.stats.is_trickling) && !lines.has_prompt_peer_besides(lines.me));
        others().map(|other| lines.standing_queue(other.conn)).min().filter(|_| is_ours).unwrap_or_default()
    }
}
