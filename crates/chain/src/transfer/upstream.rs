//! One upstream: what it has offered, what we have asked of it, and how it has behaved.

use std::{collections::VecDeque, mem};

use chainload_model::{ChunkId, ChunkSet};

use super::{
    drain::{self, Drain},
    needs::Needs,
    spare::Allowance,
    window::{Contest, Window},
};
use crate::{
    Action, Cause, Outcome, Proof, Source, Time, Traffic, Trouble,
    health::{Backoff, FALLEN, OUTRUN, SLOW},
    talk::{ConnId, Exit, Feed, Lines, Message, Offer, Role},
    timing::{BEAT, DEAD, IDLE_BEAT, PENALTY, QUEUE, RETRY, TICK},
};

/// Offers that a slow link takes 100 s to get to. A plan may name a thousand upstreams.
const MAX_BATCHES_BYTES: usize = 256 << 10;
/// What a batch takes besides its chunks.
const BATCH_BYTES: usize = 128;
/// Chunks that have failed keep their order up to this many.
const MAX_RETRIES: usize = 64;

/// The witness to how our fetches from a peer have gone.
pub struct Fetches(());

pub struct Upstream {
    pub feed: Feed,
    /// If there are any, we take only what passes through them.
    exits: Vec<Exit>,
    /// Dropped from the plan, and kept only until its fetches end.
    pub is_retired: bool,
    pub conn: Option<ConnId>,
    pub has_answered: bool,
    /// The planner has found that its link has fallen.
    pub is_condemned: bool,
    /// We have found that for ourselves, and ask it for nothing until then.
    pub shunned_until: Time,

    offered: ChunkSet,
    /// Offered, wanted, and ours to take from here.
    pub ready: ChunkSet,
    /// Those of them that are to be asked for next. Some may have been withdrawn since.
    pub picked: VecDeque<ChunkId>,
    /// What it has called [outbound](Message::Outbound), until that has landed.
    pub outbound: ChunkSet,
    /// Its offers, oldest first, a tick's worth to a batch.
    batches: VecDeque<(Time, ChunkSet)>,
    /// The chunks that it has yet to load. `None` if it is not loading.
    pub left: Option<u32>,
    pub has_loaded: bool,

    pub window: Window,
    pub allowance: Allowance,
    /// When the allowance next covers a fetch.
    paid_until: Time,
    /// Since when it has always had more for us than we had room to ask for.
    backlogged: Option<Time>,
    pub drain: Drain,
    /// Our fetches are left to land, so that the next one shows whose delay it is.
    is_resting: bool,
    /// Others have taken chunks from it since the test began.
    was_shared: bool,
    /// When a test last found the link fallen.
    fell: Option<Time>,
    /// It gives a sliver of its own peak rate, and our link has had room for much more meanwhile.
    is_its_end: bool,
    /// The bytes a second that ballast outran, if that is how the last test ended.
    cleared: Option<f64>,
    /// While the link is being tested, most of a second of the least that it should carry is kept in flight.
    ballast: Option<f64>,

    backoff: Backoff,
    /// Fetches that we have given up on ourselves, which is no fault of its own.
    aborted: ChunkSet,
    /// Since when, and why, nothing good has come from it.
    pub fault: Option<(Time, Trouble)>,
}

impl Upstream {
    pub fn new(feed: Feed) -> Self {
        Self {
            feed,
            exits: Vec::new(),
            is_retired: false,
            conn: None,
            has_answered: false,
            is_condemned: false,
            shunned_until: Time::ZERO,
            offered: ChunkSet::default(),
            ready: ChunkSet::default(),
            outbound: ChunkSet::default(),
            picked: VecDeque::new(),
            batches: VecDeque::new(),
            left: None,
            has_loaded: false,
            window: Window::default(),
            allowance: Allowance::NONE,
            paid_until: Time::ZERO,
            backlogged: None,
            drain: Drain::Idle,
            is_resting: false,
            was_shared: false,
            fell: None,
            is_its_end: false,
            cleared: None,
            ballast: None,
            backoff: Backoff::default(),
            aborted: ChunkSet::default(),
            fault: None,
        }
    }

    /// Takes its place in a new plan, which may have none for it.
    pub fn follow(&mut self, feed: Option<Feed>, imports: &[Exit], needs: &Needs, lines: &mut Lines) {
        self.is_retired = feed.is_none();
        let exits = Vec::from_iter(imports.iter().filter(|exit| exit.addr == self.feed.from).cloned());
        if mem::replace(&mut self.exits, exits) != self.exits {
            self.review(needs);
        }
        match feed {
            // A link that has fallen is soon out of the plan and soon back, and its test must not begin again each time.
            None if self.is_under_test(lines.now) => {}
            None => self.disconnect(lines),
            Some(feed) if mem::replace(&mut self.feed, feed) == feed && self.conn.is_some() => {}
            Some(_) => self.subscribe(needs, lines),
        }
    }

    pub fn handle_message(&mut self, message: Message, needs: &Needs, now: Time) {
        self.fault.take_if(|(_, trouble)| matches!(trouble, Trouble::Silent | Trouble::Unreachable));
        if let Message::Outbound(chunks) = &message {
            self.outbound.add_all(&chunks.common(&needs.wanted));
        }
        let Message::Offer(Offer { chunks, left, allowance }) = message else { return };
        // The first answer to each new subscription has no rates, and a fall is measured against the peak.
        let allowance = Allowance {
            peak: if allowance.peak == 0 { self.allowance.peak } else { allowance.peak },
            ..allowance
        };
        // A debt is paid sooner under a higher limit. Retries and small files are taken even under a limit of nothing.
        if let Some((old, new)) = self.allowance.limit.zip(allowance.limit).filter(|(old, new)| old < new)
            && let Some(debt) = self.paid_until.checked_sub(now)
        {
            self.paid_until = now + debt.mul_f64(old as f64 / new as f64);
        }
        (self.left, self.allowance, self.has_answered) = (left, allowance, true);
        self.has_loaded |= left.is_some();
        self.offered.add_all(&chunks);
        let chunks = self.ours(&chunks, needs);
        self.ready.add_all(&chunks);
        self.ready.prepare_for_churn();
        match self.batches.back_mut() {
            Some((at, batch)) if now < *at + TICK => batch.add_all(&chunks),
            _ => {
                self.bound_batches();
                self.batches.push_back((now, chunks.clone()));
            }
        }
    }

    /// A peer may offer the same chunks without end, and a planner have them reviewed. Only their order is lost.
    /// Batches are copies, since what is left of a large set keeps that one's room.
    fn bound_batches(&mut self) {
        if self.batches().map(|batch| batch.serialized_size() + BATCH_BYTES).sum::<usize>()
            > MAX_BATCHES_BYTES
        {
            self.batches.clear();
        }
    }

    pub fn handle_closed(&mut self, lines: &mut Lines) {
        self.disconnect(lines);
        self.blame(Trouble::Unreachable, lines.now);
    }

    pub fn handle_fetched(&mut self, chunk: ChunkId, outcome: &Outcome, memory: Time, now: Time) {
        if !self.window.end(chunk, *outcome == Outcome::Landed, memory, now) {
            return;
        }
        match (outcome, self.aborted.remove(chunk)) {
            (Outcome::Landed, _) => {
                self.fault = None;
                self.backoff.succeed();
            }
            (Outcome::Corrupt, _) => self.blame(Trouble::Corrupt, now),
            (_, false) => self.blame(Trouble::Stalled, now),
            (_, true) => {}
        }
    }

    /// `is_trickling` if our node gets next to nothing, from anywhere, though its link has room for `gauged` bytes a second.
    pub fn tick(
        &mut self,
        (is_trickling, gauged): (bool, f64),
        traffic: &Traffic,
        needs: &Needs,
        lines: &mut Lines,
    ) {
        let round_trip =
            self.conn.map_or(Time::ZERO, |conn| lines.round_trip_of(conn)).max(lines.typical_round_trip());
        self.window.set_conditions(round_trip, traffic.peaks.link as f64, self.feed.is_meshed);
        let is_contested = self.is_contested(traffic, lines);
        self.window.set_contest(Contest::for_peer(traffic).filter(|_| is_contested));
        self.is_resting = matches!(self.drain, Drain::Far(_))
            && traffic.should_rest
            && self.window.is_sluggish()
            && self.window.bytes() >= traffic.in_flight as f64;
        // Most are spent from one end or the other, and a node that is far behind has hundreds.
        while self.batches.pop_front_if(|(_, batch)| batch.is_disjoint(&self.ready)).is_some() {}
        while self.batches.pop_back_if(|(_, batch)| batch.is_disjoint(&self.ready)).is_some() {}
        let is_busy = !self.window.is_empty() || self.drain.is_on() || self.has_fallen();
        // The last chunks count too, once they are late.
        let is_late = self.window.oldest().is_some_and(|(_, asked)| asked + IDLE_BEAT < lines.now)
            && (is_trickling || self.is_its_end);
        let is_backlogged = (!self.ready.is_empty() || is_late) && is_busy && self.paid_until <= lines.now;
        self.backlogged = is_backlogged.then(|| self.backlogged.unwrap_or(lines.now));
        if let Some(conn) = self.conn {
            self.test_link((is_trickling, gauged), conn, traffic, lines);
        }
        self.ballast = self.drain.is_filling().then(|| self.sliver(traffic) * 0.7);
        match self.conn {
            Some(_) if self.is_retired && !self.is_under_test(lines.now) => self.disconnect(lines),
            None if !self.is_retired => self.subscribe(needs, lines),
            Some(conn) if lines.overdue(conn) >= IDLE_BEAT => {
                _ = self.fault.get_or_insert((lines.now, Trouble::Silent))
            }
            _ => {}
        }
    }

    fn test_link(
        &mut self,
        (is_trickling, gauged): (bool, f64),
        conn: ConnId,
        traffic: &Traffic,
        lines: &mut Lines,
    ) {
        let (ours, Allowance { capacity, spare, peak, .. }) = (drain::sliver(traffic), self.allowance);
        // We may have no peak rate of our own yet, and then go by its.
        let (theirs, rate) = (peak as f64 * FALLEN, traffic.inflow.or(self.is_its_end.then_some(0.0)));
        let is_gauged = |rate| rate < theirs && gauged > rate * OUTRUN;
        self.is_its_end = self.feed.distance == 0
            && rate.is_some_and(|rate| is_gauged(rate) || (self.is_its_end && rate < theirs / 2.0));
        let sliver = self.sliver(traffic);
        // If its link works and others are using it up, our trickle says nothing of either link.
        let is_free = (capacity as f64) < sliver || spare as f64 > sliver * 2.0;
        // A link that is sending more than a fallen one could has not fallen, though our requests wait behind that.
        let is_sending = traffic.may_be_sending && traffic.speed > ours.max(theirs);
        let is_held_up = ((is_trickling && !is_sending) || self.is_its_end)
            && is_free
            && !lines.is_lagging()
            && self.is_backlogged(lines)
            && !self.is_contested(traffic, lines);
        self.was_shared = self.allowance.is_shared || (self.was_shared && !matches!(self.drain, Drain::Idle));
        let held_up = self.backlogged.filter(|_| is_held_up);
        self.drain.tick((held_up, sliver), !self.window.is_empty(), traffic, conn, lines);
        match self.drain {
            Drain::Cleared(_, rate) => self.cleared = Some(rate),
            // As much comes as when it was cleared, so something else has held the pings up.
            Drain::Fallen(Some(rate)) if self.cleared.is_some_and(|then| rate > then / 2.0) => {
                self.drain = Drain::Idle
            }
            Drain::Fallen(_) => self.cleared = None,
            _ => {}
        }
        self.fell = self.has_fallen().then_some(lines.now).or(self.fell);
    }

    /// The most bytes a second that would come, had a link between us fallen.
    fn sliver(&self, traffic: &Traffic) -> f64 {
        drain::sliver(traffic).max(if self.is_its_end { self.allowance.peak as f64 * FALLEN } else { 0.0 })
    }

    /// Whether other people's queue lies between us, so that asking for less would show nothing. Its own fetches, or those
    /// of its other takers, may be filling a link that has fallen. They explain no delay on our other lines.
    fn is_contested(&self, traffic: &Traffic, lines: &Lines) -> bool {
        let Allowance { capacity, peak, is_shared, .. } = self.allowance;
        let is_unburdened = !is_shared && capacity as f64 >= peak as f64 * SLOW / 2.0;
        !traffic.foreign_delay.is_zero()
            // A source that is only slow to begin, as from its disk, answers pings at once.
            && self.conn.is_some_and(|conn| lines.round_trip_of(conn) > BEAT)
            && !lines.is_lagging()
            && (is_unburdened || lines.are_peers_late(QUEUE))
    }

    /// Whether its test would wait too long for our fetches. Across domains, the other's planner needs their queue as evidence.
    pub fn should_make_way(&self) -> bool {
        self.feed.distance == 0 && self.drain.cannot_wait_for(self.window.bytes())
    }

    /// If a link between us has fallen so far that we need no planner's word for it. Only our two lie on the path.
    pub fn collapse(&self) -> Option<Proof> {
        let is_deep = |rate| !self.was_shared && rate < self.allowance.peak as f64 * FALLEN / 2.0;
        (self.feed.distance == 0 && matches!(self.drain, Drain::Fallen(Some(rate)) if is_deep(rate)))
            .then(|| Proof::new(Fetches(()), Cause::Fallen(self.feed.from)))
    }

    /// Whether it has answered and done no wrong, or is heard elsewhere while our line to it may wait in a queue.
    pub fn is_sound(&self, is_queued: bool, lines: &Lines) -> bool {
        match self.fault {
            Some((_, Trouble::Stalled | Trouble::Corrupt)) => false,
            None if self.has_answered => true,
            _ => is_queued && lines.silence(self.feed.from).is_none(),
        }
    }

    pub fn is_answering(&self) -> bool {
        self.has_answered && !matches!(self.fault, Some((_, Trouble::Silent | Trouble::Unreachable)))
    }

    /// If its fault is a failure. Silence on this one line is none, and nor is what a queue has dropped.
    pub fn failure(&self, lines: &Lines) -> Option<Proof> {
        match self.fault?.1 {
            Trouble::Slow | Trouble::Silent => lines.silence(self.feed.from),
            Trouble::Unreachable | Trouble::Stalled if lines.is_congested(self.feed.from) => None,
            _ => Some(Proof::new(Fetches(()), Cause::Faulty(self.feed.from))),
        }
    }

    fn is_under_test(&self, now: Time) -> bool {
        self.drain.is_on() || self.window.oldest().is_some_and(|(_, asked)| asked + BEAT * 2 < now)
    }

    /// Whether nothing is left to wait for or to remember.
    pub fn is_done_with(&self, now: Time) -> bool {
        self.is_retired && self.window.is_empty() && self.conn.is_none() && !self.has_lately_fallen(now)
    }

    pub fn has_lately_fallen(&self, now: Time) -> bool {
        self.fell.is_some_and(|at| now < at + PENALTY)
    }

    pub fn is_shunned(&self, now: Time) -> bool {
        now < self.shunned_until
    }

    /// It is asked again, and not tested for as long as it would have been shunned.
    pub fn pardon(&mut self, lines: &mut Lines) {
        if !self.shunned_until.is_zero() {
            self.drain.set(Drain::Far(mem::take(&mut self.shunned_until)), lines);
        }
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_on()
    }

    pub fn fetch(&mut self, chunk: ChunkId, needs: &mut Needs, lines: &mut Lines) {
        let len = needs.fetch(chunk, Source::Peer(self.feed.from), &mut self.window, lines);
        // TCP shares a link equally whatever the windows, so holding back means spacing fetches out.
        if let Some(limit) = self.allowance.limit {
            let cost = Time::try_from_secs_f64(f64::from(len) / limit as f64).unwrap_or(Time::MAX).min(DEAD);
            self.paid_until = self.paid_until.max(lines.now.saturating_sub(TICK.max(cost))) + cost;
        }
    }

    /// Gives up every fetch in flight.
    pub fn abort(&mut self, lines: &mut Lines) {
        self.aborted = self.window.chunks().map(|(chunk, _)| chunk).collect();
        // Or a fallen link would be asked for the same chunks at once, and fill ours with the start of each, over and over.
        self.backoff.fail(if self.is_condemned { IDLE_BEAT } else { RETRY }, lines.now);
        lines.act(Action::Abort(Source::Peer(self.feed.from)));
    }

    pub fn send(&self, message: Message, lines: &mut Lines) {
        self.conn.into_iter().for_each(|conn| lines.send(conn, message.clone()));
    }

    /// Starts again from all that was offered, after what we want has changed. What is ready again comes first.
    pub fn review(&mut self, needs: &Needs) {
        let ready = self.ours(&self.offered, needs);
        self.bound_batches();
        self.batches.push_front((Time::ZERO, ready.without(&self.ready).clone()));
        self.ready = ready;
        self.ready.prepare_for_churn();
    }

    /// The same for one chunk that is wanted again. A thousand upstreams may each fail one at once.
    pub fn retry(&mut self, chunk: ChunkId, needs: &Needs) {
        if !self.can_serve(chunk, needs) || !self.ready.insert(chunk) {
            return;
        }
        if self.batches.get(MAX_RETRIES).is_none_or(|(at, _)| !at.is_zero()) {
            self.batches.push_front(Default::default());
        }
        self.batches[0].1.insert(chunk);
    }

    pub fn withdraw(&mut self, chunk: ChunkId) {
        self.ready.remove(chunk);
    }

    /// Oldest first. They may hold chunks that are no longer ready.
    pub fn batches(&self) -> impl DoubleEndedIterator<Item = &ChunkSet> {
        self.batches.iter().map(|(_, batch)| batch)
    }

    /// Whether it has had more for us than we could take, for long enough to measure.
    pub fn is_backlogged(&self, lines: &Lines) -> bool {
        self.backlogged.is_some_and(|since| lines.waited(since) >= BEAT * 2)
    }

    /// Whether its chunks come about as soon as distance allows. More of them would then come if we asked for more.
    pub fn is_only_far(&self, lines: &Lines) -> bool {
        let waited = self.window.oldest().map_or(Time::ZERO, |(_, asked)| lines.now - asked);
        let took = waited.max(self.window.latest().unwrap_or_default());
        self.conn.is_some_and(|conn| lines.is_far(conn) && took < lines.distance(conn) * 3)
    }

    /// Whether the link between us is known not to be why so little comes.
    pub fn is_cleared(&self, traffic: &Traffic) -> bool {
        self.cleared.zip(traffic.inflow).is_some_and(|(then, now)| now > then / 2.0)
    }

    /// Whether the link between us is known to have fallen.
    pub fn has_fallen(&self) -> bool {
        matches!(self.drain, Drain::Fallen(_))
    }

    /// What we want from here, and it has yet to offer.
    pub fn awaited(&self, needs: &Needs) -> ChunkSet {
        self.ours(&needs.wanted, needs).without(&self.offered)
    }

    pub fn is_primary(&self) -> bool {
        self.feed.is_primary() && !self.is_retired
    }

    pub fn is_usable(&self, lines: &Lines) -> bool {
        !self.is_retired
            && !self.backoff.is_resting(lines.now)
            && !self.is_shunned(lines.now)
            && self.conn.is_some_and(|conn| lines.overdue(conn) < IDLE_BEAT)
    }

    /// Whether its allowance covers another fetch, and we are not letting its queue drain.
    pub fn may_fetch(&self, now: Time) -> bool {
        !self.drain.is_on()
            && (!self.is_resting || self.window.is_empty())
            && self.allowance.limit.is_none_or(|limit| limit > 0 && self.paid_until <= now)
    }

    /// A link in a ring has a chunk on its way, and its share of one more. In a mesh, other links fill the gaps.
    pub fn has_room(&self, now: Time) -> bool {
        let is_trusted = !self.feed.is_meshed && self.backoff.failures() == 0;
        self.ballast.is_some_and(|bytes| self.window.bytes() < bytes || self.window.len() < 3)
            || self.window.has_room(1.0 + if is_trusted { self.feed.lane.share() } else { 0.0 }, now)
    }

    /// It has what we lack, and what it last sent was corrupt.
    pub fn is_spoiling(&self) -> bool {
        matches!(self.fault, Some((_, Trouble::Corrupt)))
            && !(self.ready.is_empty() && self.window.is_empty())
    }

    pub fn can_serve(&self, chunk: ChunkId, needs: &Needs) -> bool {
        let is_allowed = self.feed.distance == 0 || !needs.covered.contains(chunk);
        is_allowed && self.offered.contains(chunk) && !self.carried(&ChunkSet::from_iter([chunk])).is_empty()
    }

    /// Those of `chunks` that the plan sends this way.
    pub fn carried(&self, chunks: &ChunkSet) -> ChunkSet {
        if self.exits.is_empty() { self.feed.lane.select(chunks) } else { Exit::select(&self.exits, chunks) }
    }

    /// Connects if need be, and says what we lack.
    pub fn subscribe(&mut self, needs: &Needs, lines: &mut Lines) {
        let subscribe =
            Message::Subscribe { by: lines.me, feed: self.feed, have: self.feed.lane.select(&needs.have) };
        match self.conn {
            Some(conn) => lines.send(conn, subscribe),
            None if self.backoff.is_resting(lines.now) => return,
            None => self.conn = Some(lines.open(Role::Downloader, self.feed.from, subscribe)),
        }
        if self.feed.is_primary() {
            (self.allowance.limit, self.paid_until) = (None, Time::ZERO);
        }
        self.review(needs);
    }

    fn disconnect(&mut self, lines: &mut Lines) {
        self.conn.take().into_iter().for_each(|conn| lines.close(conn));
        self.drain.handle_disconnected(lines);
        self.offered.clear();
        self.ready.clear();
        self.batches.clear();
    }

    fn blame(&mut self, trouble: Trouble, now: Time) {
        self.fault = Some((self.fault.map_or(now, |(since, _)| since), trouble));
        self.backoff.fail(RETRY, now);
    }

    /// Those of `chunks` that we want and may take from here.
    fn ours(&self, chunks: &ChunkSet, needs: &Needs) -> ChunkSet {
        let mut chunks = chunks.common(&needs.wanted);
        if self.feed.distance > 0 {
            chunks.remove_all(&needs.covered);
        }
        self.carried(&chunks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Addr, ms};

    /// Whether a fetch that times out is a failure, if the peer was near and its last answer took so long.
    fn is_stall_a_failure(round_trip: Time) -> bool {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (mut needs, mut lines) = (Needs::of_chunks(1), Lines::new(addr(0), Time::ZERO));
        let mut upstream = Upstream::new(Feed::in_ring(addr(1), 0));
        upstream.subscribe(&needs, &mut lines);
        let conn = upstream.conn.unwrap();
        lines.handle_reached(conn);
        lines.handle_message(conn, &Message::Pong);
        lines.tick();
        lines.ping(conn);
        (1..=12).for_each(|step| _ = lines.advance(round_trip / 12 * step));
        lines.handle_message(conn, &Message::Pong);
        upstream.fetch(0, &mut needs, &mut lines);
        upstream.handle_fetched(0, &Outcome::Failed, BEAT, lines.now);
        upstream.failure(&lines).is_some()
    }

    #[test]
    fn a_stall_is_no_failure_while_the_peer_is_heard_through_a_queue() {
        assert_eq!([ms(1), ms(600)].map(is_stall_a_failure), [true, false]);
    }

    #[test]
    fn retries_from_a_closed_standby_do_not_keep_it_closed() {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (mut needs, mut lines) = (Needs::of_chunks(9), Lines::new(addr(0), Time::ZERO));
        let mut standby = Upstream::new(Feed::in_ring(addr(1), 1));
        (0..4).for_each(|chunk| standby.fetch(chunk, &mut needs, &mut lines));
        let allowance = Allowance { limit: Some(1024), ..Allowance::NONE };
        let offer = Offer { chunks: ChunkSet::all(9), left: None, allowance };
        standby.handle_message(Message::Offer(offer), &needs, lines.now);
        assert!(standby.may_fetch(lines.now));
        standby.fetch(4, &mut needs, &mut lines);
        assert!(!standby.may_fetch(ms(900)), "the limit still holds");
    }

    #[test]
    fn chunks_that_are_offered_or_reviewed_without_end_are_kept_in_few_batches() {
        let (chunks, needs) = (ChunkSet::from_iter((0..160_000).step_by(2)), Needs::of_chunks(160_000));
        let mut upstream = Upstream::new(Feed::in_ring(([10, 0, 0, 1], 1).into(), 0));
        for tick in 0..100 {
            let offer = Offer { chunks: chunks.clone(), left: None, allowance: Allowance::ALL };
            upstream.handle_message(Message::Offer(offer), &needs, TICK * tick);
            assert!(upstream.batches().count() < 20, "offers");
        }
        for wanted in [Needs::of_chunks(1), needs].iter().cycle().take(100) {
            upstream.review(wanted);
            assert!(upstream.batches().count() < 40, "reviews");
        }
        assert_eq!(upstream.ready, chunks);
    }
}
