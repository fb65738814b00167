//! Taking a late fetch away from one peer, so that another can be asked.

use std::collections::BTreeMap;

use chainload_model::ChunkId;

use super::{head::Head, intake::Intake, link::Link, needs::Needs};
use crate::{
    Action, Addr, Node, Source, Time, ms,
    talk::{Feed, Lines},
};

/// The least we wait before taking a fetch away from one peer and giving it to another.
pub const PATIENCE: Time = ms(400);

/// If a chunk is no quicker elsewhere, the hold-up may be at our end, and aborting only adds to it.
#[derive(Default)]
pub struct Aborts {
    /// Chunks that we have taken away: from whom last, and how often.
    taken: BTreeMap<ChunkId, (Addr, u32)>,
    /// How often it has not helped, since a chunk last came promptly: from other domains, and from our own.
    futile: [u32; 2],
}

impl Aborts {
    pub fn handle_landed(&mut self, chunk: ChunkId, feed: Feed, took: Time) {
        let futile = self.futile(chunk, feed);
        self.futile[usize::from(feed.in_domain)] = if took < Node::STALL { 0 } else { futile };
    }

    fn times(&self, chunk: ChunkId) -> u32 {
        self.taken.get(&chunk).map_or(0, |&(_, times)| times)
    }

    /// Counts this fetch too, if it is late.
    fn futile(&self, chunk: ChunkId, feed: Feed) -> u32 {
        let has_moved = self.taken.get(&chunk).is_some_and(|&(last, _)| last != feed.from);
        (self.futile[usize::from(feed.in_domain)] + u32::from(has_moved)).min(4)
    }
}

impl Intake {
    /// Takes back fetches that are long overdue, if another peer or storage could serve them.
    pub(super) fn abort_stragglers(&mut self, head: &Head, needs: &Needs, lines: &mut Lines) {
        for place in 0..self.links.len() {
            let link = &self.links[place];
            let feed = link.feed;
            // Most of these have not begun, so taking them away wastes little even if it is futile.
            let is_stale_queue = link.is_retired && link.window.len() > 2;

            let is_better_elsewhere = |&(chunk, asked): &(ChunkId, Time)| {
                let mut others =
                    self.links.iter().filter(|other| other.feed.from != feed.from && other.is_usable(lines));
                // Imports share an uplink, so among them a futile abort is the stronger evidence.
                let futile = |other: &Link| match () {
                    _ if is_stale_queue => 0,
                    _ if feed.in_domain || other.feed.in_domain => self.aborts.futile(chunk, feed),
                    _ => self.aborts.futile(chunk, feed) * 2,
                };
                // It may go back to the same peer, so each try gets twice as long.
                let waited = lines.waited(asked) / (1 << self.aborts.times(chunk).min(10));
                waited > PATIENCE
                    && ((head.granted.contains(chunk) && waited > head.latency * 4)
                        || others.any(|other| {
                            waited > self.patience(other, futile(other), needs, lines.now)
                                && other.can_serve(chunk, needs)
                        }))
            };
            let Some((chunk, _)) = link.window.chunks().find(is_better_elsewhere) else { continue };
            self.aborts.futile[usize::from(feed.in_domain)] = self.aborts.futile(chunk, feed);
            let link = &mut self.links[place];
            link.rest(lines.now);
            link.aborted = link.window.chunks().map(|(chunk, _)| chunk).collect();
            for chunk in link.aborted.iter() {
                self.aborts.taken.insert(chunk, (feed.from, self.aborts.times(chunk) + 1));
            }
            lines.act(Action::Abort(Source::Peer(feed.from)));
        }
    }

    /// Asks another peer for what was taken away, whatever that peer's allowance.
    pub(super) fn refetch(&mut self, needs: &mut Needs, lines: &mut Lines) {
        self.aborts.taken.retain(|&chunk, _| !needs.have.contains(chunk));
        let taken: Vec<_> = self.aborts.taken.iter().map(|(&chunk, &(last, _))| (chunk, last)).collect();
        for (chunk, last) in taken {
            let is_fit = |link: &Link| {
                link.feed.from != last
                    && link.is_usable(lines)
                    && link.can_serve(chunk, needs)
                    && link.window.has_room(1.0, lines.now, self.pace.scale)
                    && (link.feed.in_domain || needs.jam.has_room())
            };
            let places = (0..self.links.len())
                .filter(|&place| needs.wanted.contains(chunk) && is_fit(&self.links[place]));
            if let Some(place) = places.min_by_key(|&place| {
                let link = &self.links[place];
                (link.latency(lines.now) > PATIENCE, !link.feed.in_domain, link.feed.rank)
            }) {
                self.fetch(place, chunk, needs, lines);
            }
        }
    }

    /// How late a fetch must be before `other` is asked instead.
    fn patience(&self, other: &Link, futile: u32, needs: &Needs, now: Time) -> Time {
        let usual = other.took.map(|(took, _)| took).or(self.latency[usize::from(other.feed.in_domain)]);
        let queued = other.latency(now).max(if other.feed.in_domain { Time::ZERO } else { needs.jam.delay });
        let doublings = (futile.pow(2) + other.strikes).min(10);
        // Until the end is near, a late chunk keeps nobody waiting.
        let is_urgent = f64::from(needs.left()) * self.pace.scale.chunk < self.pace.best * 1.5;
        PATIENCE.max(usual.unwrap_or(PATIENCE).max(queued) * 4)
            * (1 << doublings)
            * if is_urgent { 1 } else { 3 }
    }
}
