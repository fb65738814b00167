//! Fetching from peers. Upstreams offer chunks and we ask for them, so each moves once however
//! many links there are, and re-chaining is only a matter of asking someone else.

use std::mem;

use chainload_model::{ChunkId, ChunkSet};

use super::{
    head::Head,
    hunger::Hunger,
    jam::Jam,
    link::Link,
    needs::Needs,
    pace::Pace,
    stragglers::{Aborts, PATIENCE},
    urgency::Urgency,
};
use crate::{
    Addr, Node, Outcome, Source, Time, UpstreamStatus, ms,
    talk::{ConnId, Feed, Lines, Message, Speed},
};

/// With this much to get on with, offers may come in batches.
const WELL_FED: Time = ms(400);
pub const AGES: Time = ms(750);
/// Fetches in flight, from all upstreams together, while our own link is choked.
const RATION: usize = 3;
const ACCUSE: Time = ms(1500);
/// The least and the most time between two words to a primary that is behind.
const HURRY: (Time, Time) = (ms(150), ms(400));

pub struct Intake {
    /// In order of rank.
    pub(super) links: Vec<Link>,
    pub pace: Pace,
    pub urgency: Urgency,
    pub hunger: Hunger,
    /// Smoothed times from asking for a chunk to having it: from other domains, and from our own.
    pub(super) latency: [Option<Time>; 2],
    pub(super) aborts: Aborts,
    /// What this node gets as a head, which its links need not supply.
    pub storage_rate: f64,
    /// Our own link is all but dead.
    pub is_rationed: bool,
    hurried: Time,
}

impl Intake {
    pub fn new(pace: Pace) -> Self {
        let (links, urgency, hunger, latency, aborts, hurried) = Default::default();
        Self { links, pace, urgency, hunger, latency, aborts, storage_rate: 0.0, is_rationed: false, hurried }
    }

    pub fn set_feeds(&mut self, feeds: &[Feed], needs: &Needs, lines: &mut Lines) {
        for link in &mut self.links {
            link.is_retired = !feeds.iter().any(|feed| feed.from == link.feed.from);
            if link.is_retired {
                link.disconnect(lines);
            }
        }
        for &feed in feeds {
            let place = self.links.iter().position(|link| link.feed.from == feed.from).unwrap_or_else(|| {
                self.links.push(Link::new(feed));
                self.links.len() - 1
            });
            let link = &mut self.links[place];
            let has_changed = mem::replace(&mut link.feed, feed) != feed;
            if link.conn.map_or(feed.rank <= self.hunger.reach, |_| has_changed) {
                link.subscribe(needs, lines);
            }
        }
        self.links.sort_by_key(|link| (link.feed.rank, link.feed.in_domain));
    }

    pub fn handle_message(&mut self, conn: ConnId, message: Message, needs: &Needs, lines: &mut Lines) {
        let Some(place) = self.links.iter().position(|link| link.conn == Some(conn)) else { return };
        let link = &mut self.links[place];
        link.fault.take_if(|(_, reason)| matches!(*reason, "silent" | "unreachable"));
        if let Message::Offer { chunks, sole, progress } = message {
            link.sole.add_all(&sole.common(&needs.wanted));
            link.handle_offer(chunks, needs, lines.now);
            link.best_rate = link.best_rate.max(progress.map_or(0.0, |progress| progress.rate as f64));
            if mem::replace(&mut link.progress, progress).is_none() {
                self.hurry(&self.links[place], needs, lines);
            }
        }
    }

    pub fn handle_closed(&mut self, conn: ConnId, lines: &mut Lines) {
        if let Some(link) = self.links.iter_mut().find(|link| link.conn == Some(conn)) {
            link.disconnect(lines);
            link.strike("unreachable", lines.now);
        }
    }

    pub fn handle_fetched(
        &mut self,
        peer: Addr,
        chunk: ChunkId,
        outcome: &Outcome,
        jam: &mut Jam,
        now: Time,
    ) {
        let Some(link) = self.links.iter_mut().find(|link| link.feed.from == peer) else { return };
        let fastest = link.window.fastest;
        let Some(took) = link.window.end(chunk, *outcome == Outcome::Landed, now, self.pace.scale) else {
            return;
        };
        link.took = Some((took, now));
        match outcome {
            Outcome::Landed => {
                let latency = &mut self.latency[usize::from(link.feed.in_domain)];
                let latency = *latency.insert(latency.map_or(took, |latency| (latency * 7 + took) / 8));
                link.fault = None;
                if !link.feed.in_domain {
                    jam.handle_landed(took, fastest);
                }
                self.aborts.handle_landed(chunk, link.feed, took);
                link.strikes -= u32::from(link.strikes > 0 && took < (PATIENCE / 4).max(latency * 2));
            }
            Outcome::Corrupt => link.strike("corrupt", now),
            // Our own impatience is no evidence: the hold-up may be an uplink that we share.
            _ if link.aborted.remove(chunk) => {}
            _ => link.strike("stalled", now),
        }
    }

    /// Counts a chunk that has landed, from anywhere.
    pub fn record(&mut self, bytes: u32) {
        self.pace.record(bytes);
        for link in &mut self.links {
            let most =
                3.0 * self.pace.scale.chunk + link.window.bytes_for(self.pace.best * link.feed.lane.share());
            link.credit = (link.credit + f64::from(bytes) * link.feed.lane.share() * 1.05).min(most);
        }
    }

    /// Offers a chunk whose fetch failed to every link that has it.
    pub fn retry(&mut self, chunk: ChunkId, needs: &Needs) {
        for link in self.links.iter_mut().filter(|link| link.can_serve(chunk, needs)) {
            link.retry(chunk);
        }
    }

    /// Call when chunks have left `wanted` or changed in `covered` other than through us.
    pub fn review(&mut self, needs: &Needs) {
        self.links.iter_mut().for_each(|link| link.review(needs));
    }

    /// Forgets offers of chunks that need no importing after all.
    pub fn cover(&mut self, chunks: &ChunkSet) {
        self.links
            .iter_mut()
            .filter(|link| !link.feed.in_domain)
            .for_each(|link| link.ready.remove_all(chunks));
    }

    pub fn withdraw(&mut self, chunk: ChunkId) {
        for link in &mut self.links {
            link.ready.remove(chunk);
            link.sole.remove(chunk);
        }
    }

    /// Fills every window.
    pub fn pump(&mut self, needs: &mut Needs, lines: &mut Lines) {
        self.refetch(needs, lines);
        self.fill_primaries(needs, lines);
        self.bypass(needs, lines);
        let gap = if self.urgency.has_news { HURRY.0 } else { HURRY.1 };
        if self.hurried + gap <= lines.now {
            (self.hurried, self.urgency.has_news) = (lines.now, false);
            self.urgency.refresh(needs, lines.now);
            self.links.iter().for_each(|link| self.hurry(link, needs, lines));
        }
    }

    pub fn tick(&mut self, head: &Head, needs: &Needs, lines: &mut Lines) -> Option<Speed> {
        self.links.retain(|link| !link.is_retired || !link.window.is_empty());
        self.links.iter_mut().for_each(|link| link.tick(needs, lines));
        self.judge_hunger(lines);
        for link in self.links.iter_mut().filter(|link| !link.is_retired) {
            if link.conn.is_none() && link.feed.rank <= self.hunger.reach {
                link.subscribe(needs, lines);
            }
            // Until our pace is known, a few chunks would pass for plenty, and a fast link would run dry.
            let rate = self.pace.best.max(link.window.quick_rate(lines.now, self.pace.scale));
            let well_fed = rate * WELL_FED.as_secs_f64() / self.pace.scale.chunk;
            match self.urgency.backlog(link) as f64 {
                _ if link.is_standby() => link.set_eager(self.hunger.since.is_some(), lines),
                backlog if backlog > well_fed + 4.0 => link.set_eager(false, lines),
                backlog if backlog < well_fed * 0.7 + 2.0 => link.set_eager(true, lines),
                _ => {}
            }
        }
        self.abort_stragglers(head, needs, lines);

        let has_more = |link: &&Link| !link.ready.is_empty() && !link.window.is_empty();
        // An upstream that is behind us too may well be the slow one.
        let is_ahead =
            |link: &Link| link.progress.is_none_or(|theirs| !needs.is_behind(theirs.left, needs.left()));
        let is_backlogged =
            self.links.iter().filter(has_more).any(|link| link.feed.in_domain && is_ahead(link));
        let is_importing = self.links.iter().any(|link| !link.feed.in_domain && !link.window.is_empty());

        self.pace.tick(is_backlogged, is_importing, lines.now)
    }

    /// Chunks that the chain has ready, of those that matter most.
    pub fn backlog(&self, lines: &Lines) -> u64 {
        let is_flowing = |link: &&Link| link.is_primary() && link.is_usable(lines) && link.fault.is_none();
        self.links.iter().filter(is_flowing).map(|link| self.urgency.backlog(link)).sum()
    }

    pub fn rate(&self, now: Time) -> f64 {
        self.links.iter().map(|link| link.window.rate(now, self.pace.scale)).sum()
    }

    /// A fetch from each of many upstreams would share a choked link until every one of them stalled.
    pub(super) fn has_room(&self) -> bool {
        !self.is_rationed || self.in_flight().count() < RATION
    }

    pub fn in_flight(&self) -> impl Iterator<Item = (ChunkId, Time)> {
        self.links.iter().flat_map(|link| link.window.chunks())
    }

    /// A fetch that has outlived the stall limit is slow, but getting somewhere. That explains silence
    /// from other peers, and does not explain garbage.
    pub fn is_crawling(&self, now: Time) -> bool {
        !self.links.iter().any(Link::is_spoiling)
            && self.in_flight().any(|(_, asked)| now - asked > Node::STALL + ms(500))
    }

    /// Whether our link is all but dead: we get a sliver of what a neighbour has shown, and its chunk is
    /// taking ages. That could be its fault, unless it is pulling ahead or others are as slow.
    /// `received` is the most that the link may be carrying, for all versions.
    pub fn is_choked(&self, is_storage_slow: bool, received: f64, needs: &Needs, lines: &Lines) -> bool {
        let ours = received.max(self.storage_rate + self.rate(lines.now));
        let slow =
            || self.links.iter().filter(|link| link.window.chunks().any(|(_, at)| lines.waited(at) > AGES));
        let are_others_slow = is_storage_slow || slow().count() > 1;
        slow().filter(|link| link.feed.in_domain && link.best_rate > 25.0 * ours).any(|link| {
            are_others_slow || needs.is_behind(needs.left(), link.progress.map_or(0, |theirs| theirs.left))
        })
    }

    /// Upstreams that fail us: the chain itself, or a standby that has what we lack and spoils it.
    pub fn culprits(&self, now: Time) -> impl Iterator<Item = &Link> {
        self.accused(now).filter(|link| link.is_primary() || link.is_spoiling())
    }

    /// Upstreams from which nothing good has come for a while.
    pub fn accused(&self, now: Time) -> impl Iterator<Item = &Link> {
        let is_accused = move |link: &&Link| link.fault.is_some_and(|(since, _)| now - since > ACCUSE);
        self.links.iter().filter(|link| !link.is_retired).filter(is_accused)
    }

    pub fn status(&self, now: Time) -> Vec<UpstreamStatus> {
        let status = |link: &Link| UpstreamStatus {
            addr: link.feed.from,
            in_domain: link.feed.in_domain,
            standby: link.is_standby(),
            rate: link.window.rate(now, self.pace.scale) as u64,
            backlog: link.ready.len(),
            bypassed: link.bypassed.map(|(_, reason)| reason.to_owned()),
        };
        self.links.iter().filter(|link| !link.is_retired).map(status).collect()
    }

    /// Returns the chunk's length.
    pub(super) fn fetch(
        &mut self,
        place: usize,
        chunk: ChunkId,
        needs: &mut Needs,
        lines: &mut Lines,
    ) -> u32 {
        self.withdraw(chunk);
        let link = &mut self.links[place];
        let len = needs.fetch(chunk, Source::Peer(link.feed.from), &mut link.window, lines);
        if !link.feed.in_domain {
            needs.jam.begin();
        }
        link.credit = (link.credit - f64::from(len)).max(-f64::from(len));
        len
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lanes::Lane;

    #[test]
    fn a_choked_node_with_many_upstreams_asks_only_a_few() {
        let addr = |host: u8| ([10, 0, 0, host], 1).into();
        let feeds: Vec<_> = (1..16)
            .map(|host| Feed { from: addr(host), lane: Lane::ALL, in_domain: true, rank: 0 })
            .collect();
        let (mut needs, mut lines) = (Needs::of_chunks(100), Lines::new(addr(0), Time::ZERO));
        needs.wanted = ChunkSet::all(100);
        let mut intake = Intake { is_rationed: true, ..Intake::new(Pace::new(1024.0, Time::ZERO)) };
        intake.set_feeds(&feeds, &needs, &mut lines);
        intake.links.iter_mut().for_each(|link| link.handle_offer(ChunkSet::all(100), &needs, Time::ZERO));
        intake.pump(&mut needs, &mut lines);
        assert_eq!(intake.in_flight().count(), RATION);

        intake.is_rationed = false;
        intake.pump(&mut needs, &mut lines);
        assert!(intake.in_flight().count() >= feeds.len());
    }
}
