//! Fetching from upstreams: all that the primaries have, and from standbys what they can spare, if we are short.

use chainload_model::{ChunkId, ChunkSet};

use super::{
    bypass::Bypass,
    needs::Needs,
    overdue::{QUICKER, is_overdue},
    picker::Picker,
    unanswered::Unanswered,
    upstream::Upstream,
    urgency::Urgency,
    window::{MAX_QUEUEING_CHUNKS, SLACK, Window},
};
use crate::{
    Addr, Outcome, Proof, Source, Time, Traffic, Trouble, UpstreamStatus,
    health::{Crawl, FALLEN, SLOW, TRICKLE},
    talk::{ConnId, Exit, Feed, Lack, Lines, Message},
    timing::{ANSWER, BEAT, DEAD, IDLE_BEAT, PENALTY, STALL, TICK},
};

/// An early reader's last so many small chunks are too few to be worth sparing anyone.
const SMALL_CHUNKS: u64 = 16;
/// What one link's window holds besides its path and its queue: a chunk that is being sent, and two more.
const SPARE_CHUNKS: f64 = 3.0;

#[derive(Default)]
pub struct Downloader {
    /// In order of rank.
    upstreams: Vec<Upstream>,
    urgency: Urgency,
    hurried: Time,
    has_news: bool,
    /// Our storage is blamed, so what no domain has yet may be for a mate to read.
    pub cannot_read: bool,
    /// Bytes a second that our own link has lately had room for, from a third node.
    pub gauged: f64,
    /// Chunks whose last fetch failed. Any upstream is asked for these, whatever it can spare.
    failed: ChunkSet,
    bypass: Bypass,
    unanswered: Unanswered,
    /// The last chunk to come from another domain took seconds.
    is_uplink_slow: bool,
    /// When a call to another domain last took seconds to reach it. The plan may change sooner than any is answered.
    slow_call: Option<Time>,
    /// How many chunks were left when fetches were last given up for a test, and when. One must land before the next.
    made_way: Option<(u32, Time)>,
    /// The last chunk that was taken from one source for another, and how long it had waited there.
    moved: Option<(ChunkId, Time)>,
    /// How many chunks were left when the backlog was last counted, when, and what it was.
    counted: (u32, Time, u64),
}

impl Downloader {
    pub fn set_feeds(&mut self, feeds: &[Feed], imports: &[Exit], needs: &Needs, lines: &mut Lines) {
        for &feed in feeds {
            if self.find(feed.from).is_none() {
                self.upstreams.push(Upstream::new(feed));
            }
        }
        for upstream in &mut self.upstreams {
            upstream.follow(
                feeds.iter().copied().find(|feed| feed.from == upstream.feed.from),
                imports,
                needs,
                lines,
            );
        }
        self.upstreams.sort_by_key(|upstream| (upstream.feed.rank, upstream.feed.distance == 0));
    }

    #[cfg(test)]
    pub fn first_conn(&self) -> ConnId {
        self.upstreams[0].conn.unwrap()
    }

    pub fn set_fallen(&mut self, fallen: &[Addr]) {
        self.upstreams.iter_mut().for_each(|up| up.is_condemned = fallen.contains(&up.feed.from));
    }

    /// `None` is the end of the connection.
    pub fn handle_message(
        &mut self,
        conn: ConnId,
        message: Option<Message>,
        needs: &Needs,
        lines: &mut Lines,
    ) {
        let Some(place) = self.upstreams.iter().position(|upstream| upstream.conn == Some(conn)) else {
            return;
        };
        let upstream = &mut self.upstreams[place];
        let is_first = upstream.left.is_none();
        match message {
            Some(message) => upstream.handle_message(message, needs, lines.now),
            None => upstream.handle_closed(lines),
        }
        if is_first {
            self.hurry(&self.upstreams[place], needs, lines);
        }
    }

    pub fn handle_ballast(&mut self, conn: ConnId, now: Time) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.drain.handle_ballast(conn, now));
    }

    pub fn handle_hurry(&mut self, conn: ConnId, lacks: Vec<Lack>, needs: &Needs, now: Time) {
        self.urgency.handle_hurry(conn, lacks, needs, now);
        self.upstreams.iter_mut().for_each(|upstream| upstream.picked.clear());
        self.has_news = true;
    }

    pub fn handle_setback(&mut self, now: Time) {
        self.urgency.handle_setback(now);
    }

    pub fn handle_fetched(
        &mut self,
        peer: Addr,
        chunk: ChunkId,
        outcome: &Outcome,
        traffic: &Traffic,
        now: Time,
    ) {
        if *outcome == Outcome::Landed {
            self.unanswered.handle_landed();
        }
        if let Some(place) = self.find(peer) {
            self.upstreams[place].handle_fetched(chunk, outcome, traffic.memory, now);
            let upstream = &self.upstreams[place];
            if upstream.feed.distance > 0 && *outcome == Outcome::Landed {
                self.is_uplink_slow = upstream.window.latest() > Some(STALL);
            }
        }
    }

    /// Whether a mate has called this chunk, which has landed, [outbound](Message::Outbound).
    pub fn take_outbound(&mut self, chunk: ChunkId) -> bool {
        self.upstreams.iter_mut().filter_map(|up| up.outbound.remove(chunk).then_some(())).count() > 0
    }

    /// Offers a chunk whose fetch has failed to every upstream that has it.
    pub fn retry(&mut self, chunk: ChunkId, needs: &Needs) {
        self.failed.insert(chunk);
        self.upstreams.iter_mut().for_each(|upstream| upstream.retry(chunk, needs));
    }

    /// Call when chunks have come back to `wanted`, or changed in `covered`.
    pub fn review(&mut self, needs: &Needs) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.review(needs));
    }

    /// Our domain has these too now.
    pub fn cover(&mut self, chunks: &ChunkSet) {
        let imports = self.upstreams.iter_mut().filter(|upstream| upstream.feed.distance > 0);
        imports.for_each(|upstream| upstream.ready.remove_all(chunks));
    }

    /// Has every upstream say again what it holds.
    pub fn ask_again(&mut self, needs: &Needs, lines: &mut Lines) {
        self.upstreams.iter_mut().filter(|up| !up.is_retired).for_each(|up| up.subscribe(needs, lines));
    }

    pub fn withdraw(&mut self, chunk: ChunkId) {
        self.failed.remove(chunk);
        self.upstreams.iter_mut().for_each(|upstream| upstream.withdraw(chunk));
    }

    /// Fills every window.
    pub fn pump(&mut self, needs: &mut Needs, traffic: &Traffic, lines: &mut Lines) {
        let now = lines.now;
        // No engine starts without its small files, and in the ring they would queue behind weights at every hop.
        let small = needs.first.as_ref().map(|first| first.common(&needs.wanted));
        let small = small.filter(|small| small.len() <= SMALL_CHUNKS).unwrap_or_default();
        for chunk in small.iter().chain(self.failed.common(&needs.wanted).iter()) {
            let able = |(_, up): &(usize, &Upstream)| {
                up.ready.contains(chunk) && up.is_usable(lines) && !up.is_draining()
            };
            let quickest =
                self.upstreams.iter().enumerate().filter(able).min_by_key(|(_, up)| up.window.latest());
            if let Some((place, _)) = quickest
                .filter(|(_, up)| (up.has_room(now) && needs.has_room(lines)) || small.contains(chunk))
            {
                self.fetch(place, chunk, needs, lines);
            }
        }
        let lanes = self.pump_lanes(needs, traffic, lines);
        for place in (0..self.upstreams.len()).filter(|place| !lanes.contains(place)) {
            while let Some(chunk) = self.next_from(place, needs, traffic, lines) {
                self.fetch(place, chunk, needs, lines);
            }
        }
    }

    /// Tells upstreams that are behind what to fetch first: twice a beat if there is news, and else now and then.
    pub fn poll_hurry(&mut self, needs: &Needs, lines: &mut Lines) {
        if self.hurried + if self.has_news { BEAT / 2 } else { BEAT * 3 / 2 } <= lines.now {
            (self.hurried, self.has_news) = (lines.now, false);
            self.urgency.refresh(needs, lines.now);
            self.upstreams.iter().for_each(|upstream| self.hurry(upstream, needs, lines));
        }
    }

    /// `storage` is the window of our own reads, with the chunks that we may read.
    pub fn tick(
        &mut self,
        storage: (&Window, &ChunkSet),
        is_trickling: bool,
        needs: &Needs,
        traffic: &Traffic,
        lines: &mut Lines,
    ) {
        self.upstreams.retain(|upstream| !upstream.is_done_with(lines.now));
        let mut is_probing = self.upstreams.iter().any(|up| up.drain.is_probing());
        for place in 0..self.upstreams.len() {
            let is_late = self.is_late(&self.upstreams[place], storage, needs, traffic, lines);
            let upstream = &mut self.upstreams[place];
            upstream.tick((is_trickling, self.gauged), traffic, needs, lines);
            // One probe at a time, since mates trickle together if it is our own link that has fallen.
            let mate = (upstream.feed.distance == 0).then_some(upstream.feed.from);
            if upstream.drain.is_drained() && !(is_probing && mate.is_some()) {
                upstream.drain.begin_filling(mate, traffic, lines);
                is_probing |= mate.is_some();
            }
            let may_test =
                self.made_way.is_none_or(|(left, at)| needs.left() < left && at + PENALTY < lines.now);
            if may_test && upstream.should_make_way() {
                self.made_way = Some((needs.left(), lines.now));
                upstream.abort(lines);
            } else if is_late {
                self.moved = upstream.window.oldest().map(|(chunk, asked)| (chunk, lines.waited(asked)));
                upstream.abort(lines);
            }
        }
        // A spell on a slow link sets us back as a pause does.
        if traffic.is_choked && self.is_outpaced(traffic, lines) {
            self.handle_setback(lines.now);
        }
        let is_behind = |up: &Upstream| {
            up.is_primary() && up.left.is_some_and(|left| needs.is_behind(left, needs.left()))
        };
        if self.upstreams.iter().any(is_behind) {
            self.urgency.handle_held_up(needs, traffic);
        }
        self.bypass.tick(&self.upstreams, traffic, lines);
        self.unanswered.tick(&self.upstreams, lines);
        let calls = self.upstreams.iter().filter(|up| up.feed.distance > 0 && !up.has_answered);
        if calls.filter_map(|up| up.conn).any(|conn| lines.round_trip_of(conn) > DEAD) {
            self.slow_call = Some(lines.now);
        }
    }

    /// Chunks that our chain has ready, of those that matter most. A holder's are not in the way of storage's.
    pub fn backlog(&mut self, needs: &Needs, lines: &Lines) -> u64 {
        let (left, counted) = (needs.left(), &mut self.counted);
        if left.abs_diff(counted.0) as usize + 1 < needs.stride() && lines.now < counted.1 + TICK {
            return counted.2;
        }
        let is_flowing = |up: &&Upstream| {
            up.is_primary()
                && up.is_usable(lines)
                && up.fault.is_none()
                && !up.is_condemned
                && !up.has_lately_fallen(lines.now)
        };
        let relays = self.upstreams.iter().filter(is_flowing).filter(|upstream| upstream.left.is_some());
        *counted = (left, lines.now, relays.map(|upstream| self.urgency.count(&upstream.ready)).sum());
        counted.2
    }

    /// Upstreams that have more for us than we can take.
    pub fn backlogged(&self, lines: &Lines) -> impl Iterator<Item = &Upstream> {
        self.upstreams.iter().filter(|upstream| upstream.is_backlogged(lines))
    }

    /// Whether one of them is in our own domain, and has a faster link than ours.
    pub fn is_outpaced(&self, traffic: &Traffic, lines: &Lines) -> bool {
        let is_ring =
            |up: &&Upstream| up.feed.distance == 0 && !up.feed.is_standby() && !up.allowance.is_on_disk;
        self.backlogged(lines).filter(is_ring).any(|up| up.allowance.capacity as f64 * SLOW > traffic.speed)
    }

    /// Bytes a second that the quickest upstream delivers, when it has something to.
    pub fn best_speed(&self, now: Time) -> f64 {
        self.upstreams.iter().map(|upstream| upstream.window.speed(now)).fold(0.0, f64::max)
    }

    pub fn sources(&self) -> impl Iterator<Item = (Source, &Window)> {
        self.upstreams.iter().map(|upstream| (Source::Peer(upstream.feed.from), &upstream.window))
    }

    pub fn windows(&self) -> impl Iterator<Item = &Window> {
        self.upstreams.iter().map(|upstream| &upstream.window)
    }

    /// Whether one has fallen silent in the middle of a fetch. That fetch will soon be broken off.
    pub fn awaits_silent_peer(&self, lines: &Lines) -> bool {
        let is_silent = |up: &Upstream| up.conn.is_some_and(|conn| lines.overdue(conn) > BEAT);
        self.upstreams.iter().any(|up| !up.window.is_empty() && is_silent(up))
    }

    /// A fetch that has outlived the stall limit is slow, but getting somewhere. That explains silence
    /// from other peers, and does not explain garbage.
    pub fn is_crawling(&self, now: Time) -> bool {
        !self.upstreams.iter().any(Upstream::is_spoiling)
            && self.windows().filter_map(Window::oldest).any(|(_, asked)| now - asked > STALL + ANSWER)
    }

    /// One in our domain that takes over a second for a fetch, and gives a sliver of what it has carried. Our own peak
    /// rate is too low to show that, even if a shaper's first burst has flattered it.
    pub fn crawling_mate(&self, traffic: &Traffic, now: Time) -> Option<Addr> {
        let (inflow, ours) = (traffic.inflow?, traffic.peaks.link as f64);
        let is_late = |up: &Upstream| up.window.oldest().is_some_and(|(_, asked)| asked + IDLE_BEAT < now);
        let outdoes_us =
            |theirs: f64| ours < theirs * FALLEN || (ours < theirs / 2.0 && ours * FALLEN / 2.0 < inflow);
        let is_it = |up: &&Upstream| {
            let theirs = up.allowance.peak as f64;
            up.feed.distance == 0 && inflow < theirs * FALLEN && outdoes_us(theirs) && is_late(up)
        };
        self.upstreams.iter().find(is_it).map(|up| up.feed.from)
    }

    /// A holder in another domain that is not far and has more for us, while all our upstreams together bring under two chunks
    /// a second, or a sliver of what our uplink has carried.
    pub fn slow_import(&self, needs: &Needs, traffic: &Traffic, lines: &Lines) -> Option<&Upstream> {
        let least = (needs.mean_chunk_bytes() * 2.0).max(traffic.peaks.uplink as f64 * FALLEN);
        // One that is not far below our own cap on sending may only be keeping to the same.
        let least = least.min(traffic.send_cap.map_or(f64::MAX, |cap| cap * TRICKLE));
        let inflow: f64 = self.windows().filter(|it| !it.is_empty()).map(|it| it.speed(lines.now)).sum();
        if inflow >= least || lines.is_lagging() || traffic.is_short_of_cpu || lines.is_full() {
            return None;
        }
        let is_import =
            |up: &&Upstream| up.feed.distance > 0 && up.conn.is_some_and(|conn| !lines.is_far(conn));
        let mut imports = self.upstreams.iter().filter(is_import);
        // A queue on every way out may be our own uplink's, which a read would only lengthen. Not so if the
        // upstream has never been much quicker than this.
        let is_prompt =
            |up: &Upstream| up.has_answered && up.conn.is_some_and(|conn| lines.delay(conn) < BEAT);
        let has_room = imports.clone().any(is_prompt);
        imports.find(|up| {
            // Where all links are equally slow, each domain in turn would outrun the one that has loaded before it.
            !up.has_loaded
                && (!up.window.is_empty() || up.is_backlogged(lines))
                && (has_room || traffic.inflow.is_some_and(|it| it * 2.0 > up.allowance.peak as f64))
        })
    }

    /// Whether a test has shown that some other thing than a link holds our fetches up.
    pub fn is_any_cleared(&self, traffic: &Traffic) -> bool {
        self.upstreams.iter().any(|up| !up.window.is_empty() && up.is_cleared(traffic))
    }

    /// A mate that has long left our calls unanswered.
    pub fn unanswered_mate(&self, lines: &Lines) -> Option<Addr> {
        self.unanswered.late(lines)
    }

    /// Whether we have a chain, and every link of it has answered and has not failed. A mate that cannot be
    /// called may have what they all wait for.
    pub fn is_sound(&self, lines: &Lines) -> bool {
        let primaries = self.upstreams.iter().filter(|upstream| upstream.is_primary());
        let are_calls_slow = self.slow_call.is_some_and(|at| lines.now < at + PENALTY);
        let is_on_its_way = |up: &Upstream| are_calls_slow && up.feed.distance > 0 && !up.has_answered;
        primaries.map(|up| is_on_its_way(up) || up.is_sound(self.is_uplink_slow, lines)).min() == Some(true)
            && !self.unanswered.is_any_out_of_reach()
    }

    /// Stops asking an upstream whose link has collapsed, for a while, if there is a new one.
    pub fn shun_collapsed(&mut self, lines: &Lines) -> Option<Proof> {
        let mut asked = self.upstreams.iter_mut().filter(|up| !up.is_shunned(lines.now));
        asked.find_map(|up| up.collapse().inspect(|_| up.shunned_until = lines.now + PENALTY))
    }

    pub fn stop_shunning(&mut self, lines: &mut Lines) {
        self.upstreams.iter_mut().for_each(|upstream| upstream.pardon(lines));
    }

    /// Tells an upstream in another domain how slowly it delivers. Its planner does not hear from us.
    pub fn complain(&self, crawl: Crawl, lines: &mut Lines) {
        let upstream =
            self.upstreams.iter().filter(|up| up.feed.from == crawl.through && up.feed.distance > 0);
        upstream.for_each(|upstream| upstream.send(Message::Crawl(crawl), lines));
    }

    pub fn abort_all(&mut self, lines: &mut Lines) {
        self.upstreams.iter_mut().filter(|up| !up.window.is_empty()).for_each(|up| up.abort(lines));
    }

    /// Upstreams from which nothing good has come for a while.
    pub fn accused(&self, lines: &Lines) -> impl Iterator<Item = Feed> {
        self.faulty(lines).filter(|upstream| upstream.failure(lines).is_some()).map(|upstream| upstream.feed)
    }

    /// Those of them that stop us: the chain itself, or a standby that has what we lack and spoils it.
    pub fn culprits(&self, lines: &Lines) -> impl Iterator<Item = &Upstream> {
        self.faulty(lines).filter(|upstream| upstream.is_primary() || upstream.is_spoiling())
    }

    pub fn status(&self, traffic: &Traffic, now: Time) -> Vec<UpstreamStatus> {
        let status = |upstream: &Upstream| UpstreamStatus {
            addr: upstream.feed.from,
            in_domain: upstream.feed.distance == 0,
            standby: !upstream.is_primary(),
            rate: upstream.window.rate(traffic.memory, now) as u64,
            backlog: upstream.ready.len(),
            bypassed: self.bypass.reason(upstream.feed.from).map(|why| why.name().into()),
        };
        self.upstreams.iter().filter(|upstream| !upstream.is_retired).map(status).collect()
    }

    fn find(&self, peer: Addr) -> Option<usize> {
        self.upstreams.iter().position(|upstream| upstream.feed.from == peer)
    }

    /// Those whose fault has lasted.
    fn faulty(&self, lines: &Lines) -> impl Iterator<Item = &Upstream> {
        let has_lasted = |up: &&Upstream| {
            up.fault.is_some_and(|(since, why)| {
                lines.waited_for_answer(since) > if why == Trouble::Corrupt { DEAD } else { STALL }
            })
        };
        self.upstreams.iter().filter(|upstream| !upstream.is_retired).filter(has_lasted)
    }

    fn fetch(&mut self, place: usize, chunk: ChunkId, needs: &mut Needs, lines: &mut Lines) {
        self.withdraw(chunk);
        self.upstreams[place].fetch(chunk, needs, lines);
    }

    /// A small domain takes a lane from each member of a large one. With a window for each, they would keep its link's
    /// queue full, and the requests of whoever it feeds would wait there. So where requests do wait in queues, the lanes
    /// share one link's window, and the lowest chunk goes first. Returns their places.
    fn pump_lanes(&mut self, needs: &mut Needs, traffic: &Traffic, lines: &mut Lines) -> Vec<usize> {
        let is_lane = |up: &Upstream| up.is_primary() && up.feed.distance > 0 && !up.allowance.is_on_disk;
        if lines.typical_round_trip() < SLACK || !traffic.foreign_delay.is_zero() {
            return Vec::new();
        }
        let lanes =
            Vec::from_iter((0..self.upstreams.len()).filter(|&place| is_lane(&self.upstreams[place])));
        let distances = lanes.iter().filter_map(|&place| Some(lines.distance(self.upstreams[place].conn?)));
        let rate = traffic.capacity.max(traffic.peaks.link as f64);
        let path = needs.chunks_in(distances.min().unwrap_or_default() + SLACK, rate);
        let most = path + MAX_QUEUEING_CHUNKS + SPARE_CHUNKS;
        // On a fast link, a chunk for each lane makes no queue to speak of.
        if lanes.len() as f64 <= path.max(SPARE_CHUNKS) {
            return Vec::new();
        }
        loop {
            // An exit that is slow or frozen takes no room from the others.
            let fetches = lanes.iter().flat_map(|&place| self.upstreams[place].window.chunks());
            if fetches.filter(|&(_, asked)| lines.now < asked + ANSWER).count() as f64 >= most {
                return lanes;
            }
            let next = |&place: &usize| Some((self.next_from(place, needs, traffic, lines)?, place));
            let Some((chunk, place)) = lanes.iter().filter_map(next).min() else { return lanes };
            self.fetch(place, chunk, needs, lines);
        }
    }

    fn next_from(
        &mut self,
        place: usize,
        needs: &Needs,
        traffic: &Traffic,
        lines: &Lines,
    ) -> Option<ChunkId> {
        let Upstream { picked, ready, .. } = &mut self.upstreams[place];
        while picked.pop_front_if(|chunk| needs.stride() == 1 || !ready.contains(*chunk)).is_some() {}
        let from = &self.upstreams[place];
        let (feed, now) = (from.feed, lines.now);
        if from.ready.is_empty() || !from.may_fetch(now) || !from.has_room(now) || !from.is_usable(lines) {
            return None;
        }
        if !needs.has_room(lines)
            || (feed.is_standby() && !self.bypass.is_needed(from, &self.upstreams, traffic))
        {
            return None;
        }
        if from.picked.is_empty() {
            let urgent = self.urgency.lacks().find(|lack| !lack.is_disjoint(&from.ready));
            let picker = self.picker(from, needs, traffic, lines);
            // All other domains wait for an outbound chunk, which would otherwise queue at each of our mates.
            let preferences = needs.first.iter().chain([&from.outbound]).chain(urgent);
            self.upstreams[place].picked = picker.pick(from, preferences, needs.stride());
        }
        let from = &self.upstreams[place];
        let chunk = *from.picked.front()?;
        // Each hop's queue delays every node below it, so a chunk that can wait leaves the way clear.
        let can_wait = self.urgency.can_wait(chunk) && !from.outbound.contains(chunk);
        let is_in_the_way = can_wait && from.window.len() > 1 && !from.window.has_room(-1.0, now);
        (!is_in_the_way).then_some(chunk)
    }

    fn picker(&self, from: &Upstream, needs: &Needs, traffic: &Traffic, lines: &Lines) -> Picker {
        let is_shared =
            from.feed.is_meshed || from.allowance.is_on_disk || (!from.is_primary() && from.left.is_none());
        let lot = || crate::lot(lines.me, needs.wanted.len());
        // One that crawls is not worth fetching from, and its newest chunks would only tempt others to.
        let share = traffic.speed / from.allowance.capacity as f64;
        let is_outrun = from.is_primary() && from.is_backlogged(lines) && (SLOW / 4.0..SLOW).contains(&share);
        // The node that goes around us starts at the old end, so what we relay is not what it has fetched already.
        let newest = if needs.first.is_some() { Picker::Highest } else { Picker::Newest };
        match () {
            _ if self.urgency.is_giving_way() && is_outrun => newest,
            // A reader that takes files as they land is served from about the next second's worth.
            _ if is_shared && needs.first.is_some() => {
                Picker::Random(lot() % needs.chunks_in(BEAT * 4, traffic.capacity).max(1.0) as u64)
            }
            _ if is_shared => Picker::Random(lot()),
            _ if self.urgency.is_giving_way() && self.is_outpaced(traffic, lines) => newest,
            _ if needs.first.is_some() => Picker::Lowest,
            _ => Picker::Oldest,
        }
    }

    /// Whether the upstream's oldest fetch should go to another, or to storage.
    fn is_late(
        &self,
        from: &Upstream,
        storage: (&Window, &ChunkSet),
        needs: &Needs,
        traffic: &Traffic,
        lines: &Lines,
    ) -> bool {
        let Some((chunk, asked)) = from.window.oldest() else { return false };
        let able = |other: &&Upstream| {
            other.feed.from != from.feed.from && other.is_usable(lines) && other.can_serve(chunk, needs)
        };
        let storage = storage.1.contains(chunk).then_some(storage.0);
        if from.is_condemned && storage.is_some() {
            return true;
        }
        // Every other domain is behind the same uplink of ours, and each would be tried in turn.
        let is_too_soon = |(moved, waited)| moved == chunk && lines.waited(asked) < waited * QUICKER;
        let must_be_near = from.feed.distance > 0 && self.moved.is_some_and(is_too_soon);
        let able = |other: &&Upstream| able(other) && !(must_be_near && other.feed.distance > 0);
        let left = needs.time_left(traffic);
        let mut others = self.upstreams.iter().filter(able).map(|upstream| &upstream.window).chain(storage);
        !lines.is_full()
            && others.any(|other| is_overdue(lines.waited(asked), &from.window, other, left, lines.now))
    }

    /// Whether an upstream has a chunk by now that we `asked` of storage, and would be much quicker.
    pub fn can_replace(
        &self,
        (chunk, asked): (ChunkId, Time),
        reads: &Window,
        needs: &Needs,
        lines: &Lines,
    ) -> bool {
        let mut able = self.upstreams.iter().filter(|up| up.is_usable(lines) && up.can_serve(chunk, needs));
        !lines.is_full()
            && able.any(|up| is_overdue(lines.waited(asked), reads, &up.window, Time::ZERO, lines.now))
    }

    /// Tells an upstream that is behind what it should fetch first.
    fn hurry(&self, upstream: &Upstream, needs: &Needs, lines: &mut Lines) {
        let is_in_use = upstream.is_primary() || upstream.feed.is_meshed;
        let Some(left) = upstream.left.filter(|_| is_in_use) else { return };
        let awaited = || {
            let mut awaited = upstream.awaited(needs);
            // Word of a chunk that is ours to import would go round a ring of latecomers for ever.
            let imports =
                self.upstreams.iter().filter(|import| import.is_primary() && import.feed.distance > 0);
            for import in imports.filter(|_| upstream.feed.distance == 0 && !self.cannot_read) {
                awaited.remove_all(&import.carried(&awaited.without(&needs.covered)));
            }
            awaited
        };
        let lacks = self.urgency.pass_on(left, awaited, needs);
        if !lacks.is_empty() {
            upstream.send(Message::Hurry(lacks), lines);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, lanes::Lane, talk::Offer, transfer::spare::Allowance};

    fn addr(host: u8) -> Addr {
        ([10, 0, 0, host], 1).into()
    }

    fn offer(downloader: &mut Downloader, feed: Feed, offer: Offer, needs: &Needs, lines: &mut Lines) {
        let conn = downloader.upstreams[downloader.find(feed.from).unwrap()].conn.unwrap();
        downloader.handle_message(conn, Some(Message::Offer(offer)), needs, lines);
    }

    /// Whether a standby so far away is asked for any of its chunks, if it has so much to spare of 1,000.
    fn is_standby_asked(distance: u8, spare: u64, receiving: f64, has_ring_failed: bool) -> bool {
        let feeds = [Feed::in_ring(addr(1), 0), Feed { distance, ..Feed::in_ring(addr(2), 1) }];
        let (mut needs, mut lines) = (Needs::of_chunks(100), Lines::new(addr(0), Time::ZERO));
        let (mut downloader, allowance) = (
            Downloader::default(),
            Allowance { limit: Some(spare), capacity: 1000, spare, peak: 1000, ..Allowance::NONE },
        );
        downloader.set_feeds(&feeds, &[], &needs, &mut lines);
        if has_ring_failed {
            downloader.upstreams[0].handle_closed(&mut lines);
        }
        let all = Offer { chunks: ChunkSet::all(100), left: None, allowance };
        offer(&mut downloader, feeds[1], all, &needs, &mut lines);
        downloader.pump(&mut needs, &Traffic { receiving, memory: BEAT, ..Traffic::default() }, &mut lines);
        downloader.windows().any(|window| !window.is_empty())
    }

    #[test]
    fn a_standby_is_asked_only_if_it_has_upload_to_spare_and_we_are_short() {
        assert!(is_standby_asked(0, 500, 500.0, false));
        assert!(!is_standby_asked(0, 0, 500.0, false));
        assert!(!is_standby_asked(0, 500, 950.0, false));
    }

    #[test]
    fn a_few_small_files_are_taken_even_from_a_standby_with_nothing_to_spare() {
        let fetched = |first: u32| {
            let mut needs = Needs { first: Some((50..50 + first).collect()), ..Needs::of_chunks(100) };
            let (mut downloader, mut lines) = (Downloader::default(), Lines::new(addr(0), Time::ZERO));
            let standby = Feed::in_ring(addr(1), 1);
            downloader.set_feeds(&[standby], &[], &needs, &mut lines);
            let all = Offer { chunks: ChunkSet::all(100), left: None, allowance: Allowance::NONE };
            offer(&mut downloader, standby, all, &needs, &mut lines);
            downloader.pump(&mut needs, &Traffic::default(), &mut lines);
            Vec::from_iter(ChunkSet::all(100).without(&needs.wanted).iter())
        };
        assert_eq!([3, 40].map(fetched), [vec![50, 51, 52], vec![]]);
    }

    #[test]
    fn a_failed_fetch_leaves_little_behind_at_each_upstream() {
        let feeds = [1, 2].map(|host| Feed::in_ring(addr(host), 0));
        let (mut needs, mut lines) = (Needs::of_chunks(1000), Lines::new(addr(0), Time::ZERO));
        let mut downloader = Downloader::default();
        downloader.set_feeds(&feeds, &[], &needs, &mut lines);
        needs.wanted.clear();
        let all = Offer { chunks: ChunkSet::all(1000), left: None, allowance: Allowance::ALL };
        offer(&mut downloader, feeds[0], all, &needs, &mut lines);
        for chunk in 0..1000 {
            needs.wanted.insert(chunk);
            downloader.retry(chunk, &needs);
        }
        assert_eq!([0, 1].map(|place| downloader.upstreams[place].ready.len()), [1000, 0]);
        assert!(downloader.upstreams.iter().all(|upstream| upstream.batches().count() < 100));
    }

    #[test]
    fn only_a_failure_brings_a_second_copy_into_a_site() {
        assert_eq!([false, true].map(|has_failed| is_standby_asked(2, 500, 0.0, has_failed)), [false, true]);
    }

    #[test]
    fn a_read_of_hung_storage_is_given_up_once_an_upstream_has_its_chunk() {
        let (mut needs, mut lines) = (Needs::of_chunks(3), Lines::new(addr(0), Time::ZERO));
        let (mut downloader, mut reads, ring) =
            (Downloader::default(), Window::default(), Feed::in_ring(addr(1), 0));
        let traffic = Traffic { memory: BEAT, ..Traffic::default() };
        let of = |chunks| Offer { chunks, left: None, allowance: Allowance::ALL };
        (1..3).for_each(|chunk| _ = needs.fetch(chunk, Source::Storage, &mut reads, &mut lines));
        (0..20).for_each(|beat| _ = lines.advance(BEAT * beat));

        downloader.set_feeds(&[ring], &[], &needs, &mut lines);
        offer(&mut downloader, ring, of((0..2).collect()), &needs, &mut lines);
        downloader.pump(&mut needs, &traffic, &mut lines);
        downloader.handle_fetched(ring.from, 0, &Outcome::Landed, &traffic, lines.now + BEAT / 10);
        assert!(!downloader.can_replace((2, Time::ZERO), &reads, &needs, &lines));
        offer(&mut downloader, ring, of((2..3).collect()), &needs, &mut lines);
        assert!(downloader.can_replace((2, Time::ZERO), &reads, &needs, &lines));
    }

    /// Whether we still hope for an import whose line has closed, if its last chunk took so long.
    fn is_sound_with_no_line(took: Time, is_heard: bool) -> bool {
        let (mut needs, mut lines) = (Needs::of_chunks(2), Lines::new(addr(0), Time::ZERO));
        let (mut downloader, import) =
            (Downloader::default(), Feed { distance: 1, ..Feed::in_ring(addr(1), 0) });
        let traffic = Traffic { memory: BEAT, ..Traffic::default() };
        downloader.set_feeds(&[import], &[], &needs, &mut lines);
        let one = Offer { chunks: ChunkSet::all(1), left: None, allowance: Allowance::ALL };
        offer(&mut downloader, import, one, &needs, &mut lines);
        downloader.pump(&mut needs, &traffic, &mut lines);
        downloader.handle_fetched(import.from, 0, &Outcome::Landed, &traffic, took);
        downloader.upstreams[0].handle_closed(&mut lines);
        if is_heard {
            lines.handle_word(import.from, Time::ZERO);
        }
        downloader.is_sound(&lines)
    }

    #[test]
    fn behind_a_slow_uplink_an_upstream_that_is_heard_elsewhere_is_still_hoped_for() {
        assert!(is_sound_with_no_line(STALL * 2, true));
        assert!(!is_sound_with_no_line(STALL * 2, false), "it is silent");
        assert!(!is_sound_with_no_line(BEAT, true), "no queue explains the closed line");
    }

    /// How many fetches begin on a link of 100 bytes a second, if its upstream's answers are so late.
    fn fetches_behind_a_queue(delay: Time) -> usize {
        let (mut needs, mut lines) = (Needs::of_chunks(8), Lines::new(addr(0), Time::ZERO));
        let (mut downloader, ring) = (Downloader::default(), Feed::in_ring(addr(1), 0));
        downloader.set_feeds(&[ring], &[], &needs, &mut lines);
        let conn = downloader.upstreams[0].conn.unwrap();
        lines.handle_reached(conn);
        lines.handle_message(conn, &Message::Pong);
        lines.tick();
        lines.ping(conn);
        lines.advance(delay);
        let traffic = Traffic { memory: BEAT, inflow: Some(100.0), in_flight: 1 << 10, ..Traffic::default() };
        lines.note_backlog(&traffic);
        let all = Offer { chunks: ChunkSet::all(8), left: None, allowance: Allowance::ALL };
        offer(&mut downloader, ring, all, &needs, &mut lines);
        downloader.pump(&mut needs, &traffic, &mut lines);
        lines.actions.iter().filter(|action| matches!(action, Action::Fetch(..))).count()
    }

    /// That saves packets from being lost, which the simulator cannot show.
    #[test]
    fn a_swamped_link_takes_one_chunk_at_a_time() {
        assert_eq!(fetches_behind_a_queue(BEAT), 1);
        assert!(fetches_behind_a_queue(Time::ZERO) > 1);
    }

    #[test]
    fn the_ring_is_not_hurried_for_what_we_must_import() {
        let mut needs = Needs::of_chunks(200);
        (needs.have, needs.wanted, needs.covered) =
            ((0..100).collect(), (100..200).collect(), (0..150).collect());
        let (lanes, ring) = (Lane::split(2), Feed::in_ring(addr(1), 0));
        let import = Feed { lane: lanes[0], distance: 1, ..Feed::in_ring(addr(2), 0) };
        let (mut downloader, mut lines) = (Downloader::default(), Lines::new(addr(0), Time::ZERO));
        downloader.set_feeds(&[ring, import], &[], &needs, &mut lines);
        offer(
            &mut downloader,
            ring,
            Offer { chunks: ChunkSet::default(), left: Some(200), allowance: Allowance::ALL },
            &needs,
            &mut lines,
        );

        let Some(Action::Send(_, Message::Hurry(lacks))) = lines.actions.back() else { panic!("no hurry") };
        let expected = (100..200).filter(|&chunk| chunk < 150 || lanes[1].contains(chunk));
        assert_eq!(lacks[0].chunks, expected.collect());
    }
}
