//! Fetching from peers, and going around those that fall short.
//!
//! There is no verdict to get wrong and no moment of switching over. Primary links get all they can
//! carry, and standbys get whatever is left of this node's pace: everything behind a frozen node,
//! half behind one at half speed, nothing behind a healthy one. The slow node stays in the chain
//! and relays what it can, which pays for what it receives.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkId, ChunkSet};

use super::{
    link::Link,
    needs::Needs,
    pace::Pace,
    window::{SLACK, Scale},
};
use crate::{
    Action, Addr, Node, Note, Outcome, Source, Time, UpstreamStatus, ms,
    talk::{ConnId, Feed, Lines, Message, Speed},
};

/// A smaller shortfall than this is noise in the measurement.
const SHORTFALL: f64 = 0.2;
/// The least we wait before taking a fetch away from one peer and giving it to another.
const PATIENCE: Time = ms(400);
/// Each further rank of standby is called on after this much more hunger.
const ESCALATION: Time = ms(400);
/// With this much to get on with, offers may come in batches.
const WELL_FED: Time = ms(400);
const MAX_PUSH: f64 = 5.0;
const ACCUSE: Time = ms(1500);

pub struct Intake {
    links: BTreeMap<Addr, Link>,
    pub pace: Pace,
    /// A smoothed time from asking for a chunk to having it.
    latency: Time,
    /// Since a chunk last came. Each doubles our patience, in case it is our own link that is slow.
    futile_aborts: u32,
    hungry_since: Option<Time>,
    /// The highest rank that we listen to.
    reach: u8,
    /// How hard we compete for a standby's upload. At 1 its own chain wins, so that bypasses do not
    /// cause more bypasses; it rises while we fall short even with help.
    push: f64,
    /// Fetched from standbys, which the bypassed node has yet to hear.
    taken_around: ChunkSet,
}

impl Intake {
    pub fn new(pace: Pace) -> Self {
        let (links, taken_around) = Default::default();
        Self {
            links,
            pace,
            latency: Time::ZERO,
            futile_aborts: 0,
            hungry_since: None,
            reach: 1,
            push: 1.0,
            taken_around,
        }
    }

    pub fn set_feeds(&mut self, feeds: &[Feed], has_news: bool, needs: &Needs, lines: &mut Lines) {
        for (addr, link) in &mut self.links {
            link.is_retired = !feeds.iter().any(|feed| feed.from == *addr);
            if link.is_retired {
                link.disconnect(lines);
            }
        }
        for &feed in feeds {
            let link = self.links.entry(feed.from).or_insert_with(|| Link::new(feed));
            let has_changed = mem::replace(&mut link.feed, feed) != feed || (has_news && !feed.in_domain);
            if if link.conn.is_some() { has_changed } else { feed.rank <= self.reach } {
                link.subscribe(needs, lines);
            }
        }
    }

    pub fn handle_message(&mut self, conn: ConnId, message: Message, needs: &Needs, now: Time) {
        let Some(link) = self.links.values_mut().find(|link| link.conn == Some(conn)) else { return };
        link.fault.take_if(|(_, reason)| matches!(*reason, "silent" | "unreachable"));
        if let Message::Offer { chunks, pace } = message {
            link.pace = pace.map_or(f64::INFINITY, |pace| pace as f64);
            link.handle_offer(chunks, needs, now);
        }
    }

    pub fn handle_closed(&mut self, conn: ConnId, lines: &mut Lines) {
        if let Some(link) = self.links.values_mut().find(|link| link.conn == Some(conn)) {
            link.disconnect(lines);
            link.strike("unreachable", lines.now);
        }
    }

    pub fn handle_fetched(&mut self, peer: Addr, chunk: ChunkId, outcome: &Outcome, now: Time) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let Some(took) = link.window.end(chunk, *outcome == Outcome::Landed, now, self.pace.scale) else {
            return;
        };
        match outcome {
            Outcome::Landed => {
                self.latency = (self.latency * 7 + took) / 8;
                (link.fault, self.futile_aborts) = (None, 0);
                link.strikes -= u32::from(link.strikes > 0 && took < (PATIENCE / 4).max(self.latency * 2));
            }
            Outcome::Corrupt => link.strike("corrupt", now),
            // Our own impatience is no evidence: the hold-up may be an uplink that we share.
            _ if link.aborted.remove(chunk) => {}
            _ => link.strike("stalled", now),
        }
    }

    pub fn retry(&mut self, chunk: ChunkId) {
        self.links.values_mut().for_each(|link| link.retry(chunk));
    }

    pub fn requeue(&mut self, needs: &Needs) {
        self.links.values_mut().for_each(|link| link.requeue(needs));
    }

    pub fn advise(&self, advice: fn(ChunkSet) -> Message, chunks: &ChunkSet, lines: &mut Lines) {
        self.links.values().for_each(|link| link.advise(advice, chunks, lines));
    }

    /// Fills every window. `storage_rate` is what this node gets as a head.
    pub fn pump(&mut self, storage_rate: f64, needs: &mut Needs, lines: &mut Lines) {
        let (now, scale) = (lines.now, self.pace.scale);
        if self.hungry_since.is_some() {
            self.promote_unique_chunks(needs);
        }
        for may_take_deferred in [false, true] {
            if may_take_deferred && self.backlog(lines) > 0 {
                break;
            }
            for link in self.links.values_mut().filter(|link| link.is_primary()) {
                // A sound link keeps the window for its full share even while it gets less. That is
                // its hold on an upstream that others are also fetching from.
                let unmet = (self.pace.best * link.feed.lane.share() - link.window.rate(now, scale)).max(0.0);
                let spare_chunks =
                    if link.strikes == 0 { 2.0 + link.window.bytes_for(unmet) / scale.chunk } else { 1.0 };
                while link.is_usable(lines)
                    && link.window.has_room(spare_chunks, now, scale)
                    && let Some(chunk) = link.next(needs, may_take_deferred)
                {
                    needs.fetch(chunk, Source::Peer(link.feed.from), &mut link.window, lines);
                }
            }
        }
        if let Some(shortfall) = self.shortfall(1, storage_rate, lines) {
            self.bypass(shortfall, needs, lines);
        }
    }
    pub fn tick(&mut self, storage_rate: f64, needs: &Needs, lines: &mut Lines) -> Option<Speed> {
        let now = lines.now;
        self.links.retain(|_, link| !link.is_retired || !link.window.is_empty());
        self.links.values_mut().for_each(|link| link.tidy(needs, lines));
        let is_hungry = self.shortfall(1, storage_rate, lines).is_some();
        self.hungry_since = is_hungry.then(|| self.hungry_since.unwrap_or(now));
        let is_deprived = self.shortfall(u8::MAX, storage_rate, lines).is_some();
        self.push = (self.push * if is_deprived { 1.1 } else { 0.93 }).clamp(1.0, MAX_PUSH);
        if is_deprived && self.hungry_since.is_some_and(|since| now - since >= ESCALATION * self.reach.into())
        {
            self.reach = (self.reach + 1).min(3);
        }
        let well_fed = self.pace.best * WELL_FED.as_secs_f64() / self.pace.scale.chunk;
        for link in self.links.values_mut().filter(|link| !link.is_retired) {
            if link.conn.is_none() && link.feed.rank <= self.reach {
                link.subscribe(needs, lines);
            }
            match link.backlog() as f64 {
                _ if link.feed.rank > 0 => link.set_eager(is_hungry, lines),
                backlog if backlog > well_fed + 4.0 => link.set_eager(false, lines),
                backlog if backlog < well_fed * 0.7 + 2.0 => link.set_eager(true, lines),
                _ => {}
            }
        }
        let taken_around = mem::take(&mut self.taken_around);
        self.advise(Message::Defer, &taken_around, lines);
        self.abort_stragglers(needs, lines);

        self.pace.consider(self.standby_pace(), now);
        let has_more = |link: &&Link| link.has_anything() && !link.window.is_empty();
        let is_backlogged = self.links.values().filter(has_more).any(|link| link.feed.in_domain);
        let is_importing = self.links.values().any(|link| !link.feed.in_domain && !link.window.is_empty());
        let is_helped = self.links.values().filter(has_more).any(|link| link.feed.rank > 0);
        self.pace.tick(is_backlogged, is_importing, is_helped, now)
    }

    /// Chunks that the chain has ready for us and that someone below may be waiting for.
    pub fn backlog(&self, lines: &Lines) -> usize {
        let is_flowing = |link: &&Link| link.is_primary() && link.is_usable(lines) && link.bypassed.is_none();
        self.links.values().filter(is_flowing).map(Link::backlog).sum()
    }

    pub fn rate(&self, now: Time) -> f64 {
        self.links.values().map(|link| link.window.rate(now, self.pace.scale)).sum()
    }

    pub fn in_flight(&self) -> impl Iterator<Item = (ChunkId, Time)> {
        self.links.values().flat_map(|link| link.window.chunks())
    }

    /// A fetch that has outlived the stall limit is slow, but getting somewhere.
    pub fn is_crawling(&self, now: Time) -> bool {
        self.in_flight().any(|(_, asked)| now - asked > Node::STALL + ms(500))
    }

    /// Upstreams from which nothing good has come for a while.
    pub fn accused(&self, now: Time) -> impl Iterator<Item = Feed> {
        let is_accused = move |link: &&Link| link.fault.is_some_and(|(since, _)| now - since > ACCUSE);
        self.links.values().filter(|link| !link.is_retired).filter(is_accused).map(|link| link.feed)
    }

    pub fn status(&self, now: Time) -> Vec<UpstreamStatus> {
        let status = |link: &Link| UpstreamStatus {
            addr: link.feed.from,
            in_domain: link.feed.in_domain,
            standby: link.feed.rank > 0,
            rate: link.window.rate(now, self.pace.scale) as u64,
            backlog: link.backlog() as u64,
            bypassed: link.bypassed.map(|(_, reason)| reason.to_owned()),
        };
        self.links.values().filter(|link| !link.is_retired).map(status).collect()
    }

    /// By how many bytes a second everything below `rank` falls short of our pace.
    fn shortfall(&self, rank: u8, storage_rate: f64, lines: &Lines) -> Option<f64> {
        let below = || self.links.values().filter(|link| link.feed.rank < rank);
        let rate =
            storage_rate + below().map(|link| link.window.rate(lines.now, self.pace.scale)).sum::<f64>();
        // While the chain has nothing for us, our own link is not what holds us back.
        let is_dry = !below().any(|link| link.has_anything() && link.is_usable(lines));
        let Scale { chunk, memory } = self.pace.scale;
        let hope = self.standby_pace().min(rate * 4.0).max(2.0 * chunk / memory.as_secs_f64());
        let pace = if is_dry { self.pace.best.max(hope) } else { self.pace.best };
        Some(pace - rate).filter(|&shortfall| shortfall > pace * SHORTFALL)
    }

    fn standby_pace(&self) -> f64 {
        let standbys = self.links.values().filter(|link| link.feed.rank > 0 && link.has_anything());
        standbys.map(|link| link.pace).fold(0.0, f64::max)
    }

    fn bypass(&mut self, shortfall: f64, needs: &mut Needs, lines: &mut Lines) {
        // Chunks that nobody is waiting for are not worth another node's upload, while there are others.
        let is_broken = self.links.values().any(|link| link.is_primary() && link.fault.is_some());
        let may_take_deferred = is_broken || needs.wanted.is_subset(&needs.deferred);
        let mut standbys: Vec<_> = self.links.values_mut().filter(|link| link.feed.rank > 0).collect();
        standbys.sort_by_key(|link| (link.feed.rank, link.feed.in_domain));
        let sound = standbys.iter().filter(|link| link.strikes == 0);
        let mut in_flight: f64 = sound.map(|link| link.window.bytes()).sum();
        let mut taken = Vec::new();
        for link in standbys {
            let allowed =
                (link.window.bytes_in_transit(shortfall) + shortfall * SLACK.as_secs_f64() / 3.0) * self.push;
            while link.is_usable(lines)
                && in_flight < allowed
                && link.window.has_room(
                    if link.strikes == 0 { 2.0 * self.push } else { 1.0 },
                    lines.now,
                    self.pace.scale,
                )
                && let Some(chunk) = link.next(needs, may_take_deferred)
            {
                in_flight +=
                    f64::from(needs.fetch(chunk, Source::Peer(link.feed.from), &mut link.window, lines));
                taken.push((chunk, link.feed.in_domain));
            }
        }
        for (chunk, in_domain) in taken {
            self.taken_around.insert(chunk);
            let is_bypassed = |feed: Feed| feed.in_domain == in_domain && feed.lane.contains(chunk);
            for link in self.links.values_mut().filter(|link| link.is_primary() && is_bypassed(link.feed)) {
                let lagging = if link.has_anything() { "slow to send" } else { "behind" };
                let reason = link.fault.map_or(lagging, |(_, reason)| reason);
                if link.bypassed.replace((lines.now, reason)).is_none() {
                    lines.note(Note::Bypass { peer: link.feed.from, reason });
                }
            }
        }
    }

    /// What little a slow link carries should be what no standby has.
    fn promote_unique_chunks(&mut self, needs: &Needs) {
        let bypassed: Vec<_> =
            self.links.values().filter(|l| l.bypassed.is_some()).map(|l| l.feed.from).collect();
        for addr in bypassed {
            let Some(mut link) = self.links.remove(&addr) else { continue };
            if link.window.len() < 2 {
                let is_elsewhere = |chunk| self.links.values().any(|other| other.offered.contains(chunk));
                link.promote(|chunk| needs.wanted.contains(chunk) && !is_elsewhere(chunk));
            }
            self.links.insert(addr, link);
        }
    }

    /// Takes back fetches that are long overdue, if another peer could serve them.
    fn abort_stragglers(&mut self, needs: &Needs, lines: &mut Lines) {
        let mut stragglers = Vec::new();
        for (&addr, link) in &self.links {
            let others =
                || self.links.values().filter(|other| other.feed.from != addr && other.is_usable(lines));
            // If the other has been just as slow, the trouble may be ours, so wait longer each time.
            let is_better_elsewhere = |(chunk, asked)| {
                let (waited, patience) =
                    (lines.waited(asked), PATIENCE.max(self.latency * 4) * (1 << self.futile_aborts));
                let can_serve = |other: &&Link| other.offered.contains(chunk) && other.allows(chunk, needs);
                waited > patience
                    && others().filter(can_serve).any(|other| waited > patience * (1 << other.strikes.min(6)))
            };
            if link.window.chunks().any(is_better_elsewhere) {
                stragglers.push(addr);
            }
        }
        for (addr, link) in &mut self.links {
            link.bypassed.take_if(|(at, _)| *at + ms(1000) < lines.now);
            if stragglers.contains(addr) {
                link.rest(lines.now);
                self.futile_aborts = (self.futile_aborts + 1).min(10);
                link.aborted = link.window.chunks().map(|(chunk, _)| chunk).collect();
                lines.act(Action::Abort(Source::Peer(*addr)));
            }
        }
    }
}
