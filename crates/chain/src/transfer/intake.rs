//! Fetching from upstreams: all that the primaries have, and from standbys what they can spare, if we are short.

use chainload_model::{ChunkId, ChunkSet};

use super::{
    needs::Needs,
    order::Order,
    overdue::is_overdue,
    upstream::{Trouble, Upstream},
    urgency::Urgency,
    window::Window,
};
use crate::{
    Addr, Note, Outcome, Time, Traffic, UpstreamStatus,
    health::SLOW,
    talk::{ConnId, Feed, Hurry, Lines, Message},
    timing::{ANSWER, BEAT, DEAD, STALL},
    tune,
};

#[derive(Default)]
pub struct Intake {
    /// In order of rank.
    upstreams: Vec<Upstream>,
    urgency: Urgency,
    hurried: Time,
    /// Chunks whose last fetch failed. Any upstream is asked for these, whatever it can spare.
    failed: ChunkSet,
    /// Since when standbys have made up a good part of what we receive.
    bypassing: Option<Time>,
    /// The primary that we have said we are going around, and why.
    bypassed: Option<(Addr, Trouble)>,
}

impl Intake {
    pub fn set_feeds(&mut self, feeds: &[Feed], needs: &Needs, lines: &mut Lines) {
        for &feed in feeds {
            if self.find(feed.from).is_none() {
                self.upstreams.push(Upstream::new(feed));
            }
        }
        for upstream in &mut self.upstreams {
            upstream.follow(feeds.iter().copied().find(|feed| feed.from == upstream.feed().from), needs, lines);
        }
        self.upstreams.sort_by_key(|upstream| (upstream.feed().rank, u8::MAX - upstream.feed().distance.min(1)));
    }

    /// `None` is the end of the connection.
    pub fn handle_message(&mut self, conn: ConnId, message: Option<Message>, needs: &Needs, lines: &mut Lines) {
        let Some(place) = self.upstreams.iter().position(|upstream| upstream.conn() == Some(conn)) else { return };
        let upstream = &mut self.upstreams[place];
        let is_first = upstream.left().is_none();
        match message {
            Some(message) => upstream.handle_message(message, needs, lines.now),
            None => upstream.handle_closed(lines),
        }
        if is_first {
            self.hurry(&self.upstreams[place], needs, lines);
        }
    }

    pub fn handle_hurry(&mut self, conn: ConnId, hurry: Hurry, needs: &Needs, now: Time) {
        self.urgency.handle_hurry(conn, hurry, needs, now);
        // News goes up the chain in half the time.
        self.hurried = self.hurried.min(now.saturating_sub(BEAT));
    }

    pub fn handle_fetched(&mut self, peer: Addr, chunk: ChunkId, outcome: &Outcome, traffic: &Traffic, now: Time) {
        if let Some(place) = self.find(peer) {
            self.upstreams[place].handle_fetched(chunk, outcome, traffic.memory, now);
        }
    }

    /// Offers a chunk whose fetch has failed to every upstream that has it.
    pub fn retry(&mut self, chunk: ChunkId, needs: &Needs) {
        self.failed.insert(chunk);
        self.upstreams.iter_mut().for_each(|upstream| upstream.restore(chunk, needs));
    }

    /// Call when chunks have left `wanted` or changed in `covered` other than through us.
    pub fn review(&mut self, needs: &Needs) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.review(needs));
    }

    pub fn cover(&mut self, chunks: &ChunkSet) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.cover(chunks));
    }

    pub fn withdraw(&mut self, chunk: ChunkId) {
        self.failed.remove(chunk);
        self.upstreams.iter_mut().for_each(|upstream| upstream.withdraw(chunk));
    }

    /// Fills every window.
    pub fn pump(&mut self, needs: &mut Needs, traffic: &Traffic, lines: &mut Lines) {
        let now = lines.now;
        for chunk in self.failed.common(&needs.wanted).iter() {
            let able = |(_, up): &(usize, &Upstream)| up.ready().contains(chunk) && up.is_usable(lines);
            let quickest = self.upstreams.iter().enumerate().filter(able).min_by_key(|(_, up)| up.window().latest());
            if let Some((place, _)) = quickest.filter(|(_, upstream)| upstream.has_room(now)) {
                self.fetch(place, chunk, needs, lines);
            }
        }
        let mut is_stopped = [false; 2];
        for place in 0..self.upstreams.len() {
            let upstream = &self.upstreams[place];
            let (is_standby, kind) = (!upstream.is_primary(), usize::from(upstream.feed().distance > 0));
            if upstream.ready().is_empty() || (is_standby && (is_stopped[kind] || !self.is_short(upstream, traffic, now))) {
                continue;
            }
            while let Some(chunk) = self.next_from(&self.upstreams[place], needs, traffic, lines) {
                self.fetch(place, chunk, needs, lines);
            }
            // If a standby cannot deliver half of what it can spare, the hold-up is at our end. More would not help.
            let upstream = &self.upstreams[place];
            let spare = upstream.allowance().limit.unwrap_or(upstream.allowance().capacity / 3) as f64;
            is_stopped[kind] |= !upstream.feed().is_meshed && is_standby && !upstream.has_room(now) && upstream.window().speed(now) < spare / 2.0;
        }
    }

    /// `storage` is the window of our own reads, with the chunks that we may read.
    pub fn tick(&mut self, storage: (&Window, &ChunkSet), needs: &Needs, traffic: &Traffic, lines: &mut Lines) {
        let now = lines.now;
        self.upstreams.retain(|upstream| !upstream.is_retired() || !upstream.window().is_empty());
        // With two beats' worth to get on with, offers may come in batches.
        let well_fed = needs.chunks_in(BEAT * 2, traffic.capacity).max(2.0);
        for place in 0..self.upstreams.len() {
            let upstream = &self.upstreams[place];
            let is_eager = match self.urgency.count(upstream.ready()) as f64 {
                _ if !upstream.is_primary() => Some(self.is_short(upstream, traffic, now) && !upstream.allowance().is_zero()),
                backlog => (backlog < well_fed || backlog > well_fed * 2.0).then_some(backlog < well_fed),
            };
            let is_late = self.is_late(upstream, storage, needs, traffic, lines);
            let upstream = &mut self.upstreams[place];
            upstream.tick(needs, lines);
            is_eager.into_iter().for_each(|is_eager| upstream.set_eager(is_eager, lines));
            if is_late {
                upstream.abort(lines);
            }
        }
        self.note_bypass(traffic, lines);
        if self.hurried + BEAT * 3 / 2 <= now {
            self.hurried = now;
            self.urgency.refresh(needs, now);
            self.upstreams.iter().for_each(|upstream| self.hurry(upstream, needs, lines));
        }
    }

    /// Chunks that our chain has ready, of those that matter most. A holder's are not in the way of storage's.
    pub fn backlog(&self, needs: &Needs, lines: &Lines) -> u64 {
        let is_flowing = |up: &&Upstream| up.is_primary() && up.is_usable(lines) && up.fault().is_none();
        let relays = self.upstreams.iter().filter(is_flowing).filter(|upstream| upstream.left().is_some());
        let _ = needs;
        relays.map(|upstream| self.urgency.count(upstream.ready())).sum()
    }

    /// Upstreams that have had more for us than we could take, for long enough to measure.
    pub fn backlogged(&self, lines: &Lines) -> impl Iterator<Item = Feed> {
        let has_lasted = |up: &&Upstream| up.backlogged().is_some_and(|since| lines.waited(since) >= BEAT * 2);
        self.upstreams.iter().filter(has_lasted).map(Upstream::feed)
    }

    /// Whether our own ring has long had more for us than we can take, from a faster link than ours.
    pub fn is_outpaced(&self, traffic: &Traffic, lines: &Lines) -> bool {
        let has_lasted = |up: &&Upstream| up.backlogged().is_some_and(|since| lines.waited(since) >= BEAT * 2);
        let mut ring = self.upstreams.iter().filter(has_lasted).filter(|up| up.is_primary() && up.feed().distance == 0);
        ring.any(|up| up.allowance().capacity as f64 > traffic.speed * crate::tune!("OUTP", 1.1))
    }

    /// Bytes a second that the quickest upstream delivers, when it has something to.
    pub fn best_speed(&self, now: Time) -> f64 {
        self.upstreams.iter().map(|upstream| upstream.window().speed(now)).fold(0.0, f64::max)
    }

    pub fn windows(&self) -> impl Iterator<Item = &Window> {
        self.upstreams.iter().map(Upstream::window)
    }

    /// A fetch that has outlived the stall limit is slow, but getting somewhere. That explains silence
    /// from other peers, and does not explain garbage.
    pub fn is_crawling(&self, now: Time) -> bool {
        !self.upstreams.iter().any(Upstream::is_spoiling)
            && self.windows().filter_map(Window::oldest).any(|(_, asked)| now - asked > STALL + ANSWER)
    }

    /// Upstreams from which nothing good has come for a while.
    pub fn accused(&self, now: Time) -> impl Iterator<Item = Feed> {
        self.faulty(now).map(Upstream::feed)
    }

    /// Those of them that stop us: the chain itself, or a standby that has what we lack and spoils it.
    pub fn culprits(&self, now: Time) -> impl Iterator<Item = Feed> {
        self.faulty(now).filter(|upstream| upstream.is_primary() || upstream.is_spoiling()).map(Upstream::feed)
    }

    pub fn status(&self, traffic: &Traffic, now: Time) -> Vec<UpstreamStatus> {
        let status = |upstream: &Upstream| UpstreamStatus {
            addr: upstream.feed().from,
            in_domain: upstream.feed().distance == 0,
            standby: !upstream.is_primary(),
            rate: upstream.window().rate(traffic.memory, now) as u64,
            backlog: upstream.ready().len(),
            bypassed: self.bypassed.filter(|(peer, _)| *peer == upstream.feed().from).map(|(_, why)| why.name().into()),
        };
        self.upstreams.iter().filter(|upstream| !upstream.is_retired()).map(status).collect()
    }

    fn find(&self, peer: Addr) -> Option<usize> {
        self.upstreams.iter().position(|upstream| upstream.feed().from == peer)
    }

    fn faulty(&self, now: Time) -> impl Iterator<Item = &Upstream> {
        let has_lasted = move |up: &&Upstream| up.fault().is_some_and(|(since, _)| now - since > DEAD);
        self.upstreams.iter().filter(|upstream| !upstream.is_retired()).filter(has_lasted)
    }

    fn fetch(&mut self, place: usize, chunk: ChunkId, needs: &mut Needs, lines: &mut Lines) {
        self.withdraw(chunk);
        self.upstreams[place].fetch(chunk, needs, lines);
    }

    fn standby_rate(&self, traffic: &Traffic, now: Time) -> f64 {
        let standbys = self.upstreams.iter().filter(|upstream| !upstream.feed().is_primary());
        standbys.map(|standby| standby.window().rate(traffic.memory, now)).sum()
    }

    /// Whether we would receive less than this standby can, without any standby.
    fn is_short(&self, standby: &Upstream, traffic: &Traffic, now: Time) -> bool {
        if self.is_detour(standby) {
            return false;
        }
        if standby.feed().is_meshed {
 return true;
 }
        let capacity = standby.allowance().capacity as f64;
        let is_alike = |up: &&Upstream| up.is_primary() && (up.feed().distance > 0) == (standby.feed().distance > 0);
        let mut primaries = self.upstreams.iter().filter(is_alike).peekable();
        let is_primary_slow = primaries.peek().is_none() || primaries.any(|up| up.speed(traffic.memory, now) < capacity * tune!("PSLOW", 0.75));
        let is_helper = standby.feed().distance > 0 && capacity < traffic.speed * SLOW;
        is_helper || (is_primary_slow && traffic.receiving - self.standby_rate(traffic, now) < capacity * tune!("SHORT", 0.88))
    }

    /// Whether the standby would bring a second copy into a site, though our own way into it still works.
    fn is_detour(&self, standby: &Upstream) -> bool {
        let primaries = || self.upstreams.iter().filter(|upstream| upstream.is_primary());
        let furthest = primaries().map(|primary| primary.feed().distance).max().unwrap_or(0);
        standby.feed().distance > furthest.max(1)
            && primaries().filter(|primary| primary.feed().distance == furthest).all(|primary| primary.fault().is_none())
    }

    fn next_from(&self, from: &Upstream, needs: &Needs, traffic: &Traffic, lines: &Lines) -> Option<ChunkId> {
        let now = lines.now;
        if from.ready().is_empty() || !from.is_paid_for(now) || !from.has_room(now) || !from.is_usable(lines) {
            return None;
        }
        let others = || self.upstreams.iter().filter(|other| other.feed().from != from.feed().from);
        // While we bypass, what little each link carries should be what no other has.
        let mut rare = ChunkSet::default();
        if (from.feed().is_meshed && tune!("RARE", 1.0) > 0.0) || self.bypassing.is_some() || from.feed().distance > 1 {
            rare = from.ready().clone();
            others().filter(|other| !other.allowance().is_zero()).for_each(|other| rare.remove_all(other.ready()));
        }
        let is_slow = from.window().speed(now) < traffic.record.link as f64 * SLOW;
        let order = match (from.left(), &needs.first) {
            _ if from.feed().is_meshed && !(traffic.speed < from.allowance().capacity as f64 * SLOW && tune!("MNEW", 0.0) > 0.0) => Order::Random(lines.me.ip().to_string().bytes().fold(now.as_micros() as u32, |h, b| (h ^ u32::from(b)).wrapping_mul(0x9E37_79B9)) >> 8),
            (Some(_), first) if traffic.speed < from.allowance().capacity as f64 * SLOW && from.backlogged().is_some() && (self.urgency.lacks().next().is_some() || (first.is_none() && tune!("NEWEST", 1.0) > 0.0)) => Order::Newest,
            (None, None) if !from.is_primary() || (is_slow && from.feed().distance < 0 + 9 && tune!("HIGH", 0.0) > 0.0) => Order::Highest,
            (_, Some(_)) if self.urgency.lacks().next().is_none() => Order::Lowest,
            _ => Order::Oldest,
        };
        let urgent = self.urgency.lacks().find(|lack| !lack.is_disjoint(from.ready()));
        let chunk = order.pick(from, needs.first.iter().chain([from.sole()]).chain(urgent).chain([&rare]))?;
        let is_nearer_by = |other: &Upstream| other.feed().distance < from.feed().distance && other.is_usable(lines);
        if from.feed().distance > 1 && others().any(|other| other.is_primary() && is_nearer_by(other) && other.ready().contains(chunk)) {
            return None;
        }
        // Each hop's queue delays every node below it, so a chunk that can wait leaves the way clear.
        let is_in_the_way = self.urgency.can_wait(chunk) && from.window().len() > 1 && !from.window().has_room(-1.0, now);
        (!is_in_the_way).then_some(chunk)
    }

    /// Whether the upstream's oldest fetch should go to another, or to storage.
    fn is_late(&self, from: &Upstream, storage: (&Window, &ChunkSet), needs: &Needs, traffic: &Traffic, lines: &Lines) -> bool {
        let Some((chunk, asked)) = from.window().oldest() else { return false };
        let able = |other: &&Upstream| {
            other.feed().from != from.feed().from && other.is_usable(lines) && other.can_serve(chunk, needs)
        };
        let storage = storage.1.contains(chunk).then_some(storage.0);
        let left = needs.time_left(traffic.capacity.max(traffic.record.link as f64));
        let mut others = self.upstreams.iter().filter(able).map(Upstream::window).chain(storage);
        others.any(|other| is_overdue(lines.waited(asked), from.window(), other, left, lines.now))
    }

    fn note_bypass(&mut self, traffic: &Traffic, lines: &mut Lines) {
        let share = self.standby_rate(traffic, lines.now) / traffic.receiving;
        self.bypassing = (share > tune!("BYP", 0.1)).then(|| self.bypassing.unwrap_or(lines.now));
        let has_lasted = self.bypassing.is_some_and(|since| lines.now - since > ANSWER);
        let primaries = self.upstreams.iter().filter(|upstream| upstream.is_primary() && has_lasted);
        let furthest_behind = primaries.max_by_key(|upstream| (upstream.fault().is_some(), upstream.left()));
        let bypassed = furthest_behind.map(|up| (up.feed().from, up.fault().map_or(Trouble::Slow, |(_, why)| why)));
        if let (None, Some((peer, reason))) = (std::mem::replace(&mut self.bypassed, bypassed), bypassed) {
            lines.note(Note::Bypass { peer, reason });
        }
    }

    /// Tells an upstream that is behind what it should fetch first.
    fn hurry(&self, upstream: &Upstream, needs: &Needs, lines: &mut Lines) {
        let is_in_use = upstream.is_primary() || !upstream.allowance().is_zero();
        let Some(left) = upstream.left().filter(|_| is_in_use) else { return };
        let awaited = || {
            let mut awaited = upstream.awaited(needs);
            // Word of a chunk that is ours to import would go round a ring of latecomers for ever.
            let imports = self.upstreams.iter().filter(|import| import.is_primary() && import.feed().distance > 0);
            for import in imports.filter(|_| upstream.feed().distance == 0) {
                awaited.remove_all(&import.feed().lane.select(&awaited.without(&needs.covered)));
            }
            awaited
        };
        let lacks = self.urgency.pass_on(left, awaited, needs);
        if !lacks.is_empty() {
            upstream.send(Message::Hurry(Hurry { lacks }), lines);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Action,
        lanes::Lane,
        talk::Offer,
        transfer::spare::Allowance,
    };

    fn addr(host: u8) -> Addr {
        ([10, 0, 0, host], 1).into()
    }

    fn offer(intake: &mut Intake, feed: Feed, offer: Offer, needs: &Needs, lines: &mut Lines) {
        let conn = intake.upstreams[intake.find(feed.from).unwrap()].conn().unwrap();
        intake.handle_message(conn, Some(Message::Offer(offer)), needs, lines);
    }

    /// How many of these standbys, each with 100 chunks and so much to spare of 1,000,000, are asked for any.
    fn standbys_asked(count: u8, spare: u64, receiving: f64) -> usize {
        let feeds: Vec<_> = (1..=count).map(|rank| Feed { is_meshed: false, from: addr(rank), lane: Lane::ALL, distance: 0, rank }).collect();
        let (mut needs, mut lines) = (Needs::of_chunks(100), Lines::new(addr(0), Time::ZERO));
        let (mut intake, allowance) = (Intake::default(), Allowance { limit: Some(spare), capacity: 1_000_000 });
        intake.set_feeds(&feeds, &needs, &mut lines);
        for feed in feeds {
            let all = Offer { chunks: ChunkSet::all(100), allowance, ..Offer::default() };
            offer(&mut intake, feed, all, &needs, &mut lines);
        }
        intake.pump(&mut needs, &Traffic { receiving, memory: BEAT, ..Traffic::default() }, &mut lines);
        intake.windows().filter(|window| !window.is_empty()).count()
    }

    #[test]
    fn a_standby_is_asked_only_if_it_has_upload_to_spare_and_we_are_short() {
        assert_eq!(standbys_asked(1, 500_000, 500_000.0), 1);
        assert_eq!(standbys_asked(1, 0, 500_000.0), 0);
        assert_eq!(standbys_asked(1, 500_000, 950_000.0), 0);
    }

    #[test]
    fn a_node_whose_own_link_crawls_does_not_ask_every_standby() {
        assert_eq!(standbys_asked(15, 1_000_000, 0.0), 1);
    }

    #[test]
    fn the_ring_is_not_hurried_for_what_we_must_import() {
        let mut needs = Needs::of_chunks(200);
        (needs.have, needs.wanted, needs.covered) = ((0..100).collect(), (100..200).collect(), (0..150).collect());
        let lanes = Lane::split(&[1, 1]);
        let ring = Feed { is_meshed: false, from: addr(1), lane: Lane::ALL, distance: 0, rank: 0 };
        let import = Feed { is_meshed: false, from: addr(2), lane: lanes[0], distance: 1, rank: 0 };
        let (mut intake, mut lines) = (Intake::default(), Lines::new(addr(0), Time::ZERO));
        intake.set_feeds(&[ring, import], &needs, &mut lines);
        offer(&mut intake, ring, Offer { left: Some(200), ..Offer::default() }, &needs, &mut lines);

        let Some(Action::Send(_, Message::Hurry(hurry))) = lines.actions.back() else { panic!("no hurry") };
        let expected = (100..200).filter(|&chunk| chunk < 150 || lanes[1].contains(chunk));
        assert_eq!(hurry.lacks[0].chunks, expected.collect());
    }
}
