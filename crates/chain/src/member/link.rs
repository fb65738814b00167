//! One upstream: what it has offered, what we have asked of it, and how it has behaved.

use std::collections::VecDeque;

use chainload_model::{ChunkId, ChunkSet};

use super::{
    needs::Needs,
    outlet::BATCH,
    window::{Scale, Window},
};
use crate::{
    Node, Time, ms,
    talk::{ConnId, Feed, Lines, Message, Progress, Role},
};

/// Time for the chain to deliver a chunk that a standby has, before we fetch it from the standby.
const GRACE: Time = ms(60);
const SILENT: Time = ms(1000);
/// An upstream that takes longer to answer a new subscriber has a jammed link, whatever its beats suggest.
const FIRST_WORD: Time = ms(200);

pub struct Link {
    pub feed: Feed,
    /// Dropped from the plan, and kept only until its fetches end.
    pub is_retired: bool,
    pub conn: Option<ConnId>,

    pub window: Window,
    offered: ChunkSet,
    /// Offers that it has just read from storage. They go first, so that no chunk has one copy for long.
    pub sole: ChunkSet,
    /// Fetches that we last gave up on.
    pub aborted: ChunkSet,
    /// Bytes that an import link may take, while our own domain has plenty for us.
    pub credit: f64,
    /// Offered, wanted, and ours to take from here.
    pub ready: ChunkSet,
    /// A primary's offers, oldest first, a tick's worth to a batch.
    batches: VecDeque<(Time, ChunkSet)>,
    /// A standby's offers, until their grace is over.
    fresh: VecDeque<(Time, ChunkSet)>,
    /// `None` if it is not loading.
    pub progress: Option<Progress>,
    /// The most that it has said it was receiving, in bytes a second.
    pub best_rate: f64,
    offered_at: Time,
    /// When we connected, until its first offer.
    called: Option<Time>,
    /// How long the last fetch took, and when it ended.
    pub took: Option<(Time, Time)>,
    is_eager: bool,
    /// Failures not yet worked off. Each doubles the next rest.
    pub strikes: u32,
    rest_until: Time,
    /// Since when, and why, nothing good has come from it.
    pub fault: Option<(Time, &'static str)>,
    /// When we last went around it, and why.
    pub bypassed: Option<(Time, &'static str)>,
}

impl Link {
    pub fn new(feed: Feed) -> Self {
        Self {
            feed,
            is_retired: false,
            conn: None,

            window: Window::default(),
            offered: ChunkSet::default(),
            sole: ChunkSet::default(),
            aborted: ChunkSet::default(),
            credit: 0.0,
            ready: ChunkSet::default(),
            batches: VecDeque::new(),
            fresh: VecDeque::new(),
            progress: None,
            best_rate: 0.0,
            offered_at: Time::ZERO,
            called: None,
            took: None,
            is_eager: true,
            strikes: 0,
            rest_until: Time::ZERO,
            fault: None,
            bypassed: None,
        }
    }

    pub fn is_primary(&self) -> bool {
        self.feed.rank == 0 && !self.is_retired
    }

    pub fn is_standby(&self) -> bool {
        self.feed.rank > 0
    }

    pub fn is_usable(&self, lines: &Lines) -> bool {
        self.rest_until <= lines.now && self.conn.is_some_and(|conn| lines.overdue(conn) < SILENT)
    }

    /// It has what we lack, and what it last sent was corrupt.
    pub fn is_spoiling(&self) -> bool {
        matches!(self.fault, Some((_, "corrupt"))) && !(self.ready.is_empty() && self.window.is_empty())
    }

    pub fn can_serve(&self, chunk: ChunkId, needs: &Needs) -> bool {
        let is_allowed = self.feed.in_domain || !needs.covered.contains(chunk);
        is_allowed && self.feed.lane.contains(chunk) && self.offered.contains(chunk)
    }

    /// Bytes a second that it is receiving itself, if it is loading. Offers show that it still is.
    pub fn receiving(&self, now: Time, scale: Scale) -> Option<f64> {
        if self.called.is_some_and(|at| at + FIRST_WORD < now) {
            return Some(0.0);
        }
        let rate = self.progress?.rate as f64;
        let gap = (3.0 * scale.chunk / self.feed.lane.share() / rate).min(10.0);
        let due =
            self.offered_at + Time::from_secs_f64(gap) + if self.is_eager { GRACE } else { BATCH + GRACE };
        Some(if now <= due { rate } else { 0.0 })
    }

    /// How long its fetches are taking. Zero once that is too old to go by.
    pub fn latency(&self, now: Time) -> Time {
        let (took, ended) = self.took.unwrap_or_default();
        let oldest = self.window.chunks().map(|(_, asked)| now - asked).max().unwrap_or_default();
        if now < ended + took * 16 { oldest.max(took) } else { oldest }
    }

    /// Whether it has just delivered a chunk, in good time.
    pub fn is_prompt(&self, now: Time) -> bool {
        self.took.is_some_and(|(took, ended)| took < Node::STALL && now < ended + took + SILENT)
    }

    /// Connects if need be, and says what we lack.
    pub fn subscribe(&mut self, needs: &Needs, lines: &mut Lines) {
        let subscribe = Message::Subscribe { lane: self.feed.lane, have: self.feed.lane.select(&needs.have) };
        match self.conn {
            Some(conn) => lines.send(conn, subscribe),
            None if self.rest_until > lines.now => return,
            None => {
                self.conn = Some(lines.open(Role::Intake, self.feed.from, subscribe));
                (self.called, self.is_eager) = (Some(lines.now), true);
            }
        }
        self.review(needs);
    }

    pub fn disconnect(&mut self, lines: &mut Lines) {
        if let Some(conn) = self.conn.take() {
            lines.close(conn);
        }

        self.offered.clear();
        self.ready.clear();
        self.fresh.clear();
        self.batches.clear();
    }

    /// What we want from here, and it has yet to offer.
    pub fn awaited(&self, needs: &Needs) -> ChunkSet {
        self.ours(&needs.wanted, needs).without(&self.offered)
    }

    pub fn set_eager(&mut self, is_eager: bool, lines: &mut Lines) {
        if let Some(conn) = self.conn.filter(|_| is_eager != self.is_eager) {
            self.is_eager = is_eager;
            lines.send(conn, Message::Eager(is_eager));
        }
    }

    pub fn handle_offer(&mut self, chunks: ChunkSet, needs: &Needs, now: Time) {
        self.offered.add_all(&chunks);
        (self.offered_at, self.called) = (now, None);
        if self.is_standby() {
            self.fresh.push_back((now, chunks));
            return;
        }
        let chunks = self.ours(&chunks, needs);
        self.ready.add_all(&chunks);
        match self.batches.back_mut() {
            Some((at, batch)) if now < *at + Node::TICK => batch.add_all(&chunks),
            _ => self.batches.push_back((now, chunks)),
        }
    }

    /// Takes back a chunk whose fetch failed, ahead of all others.
    pub fn retry(&mut self, chunk: ChunkId) {
        self.ready.insert(chunk);
        self.batches.push_front((Time::ZERO, [chunk].into_iter().collect()));
    }

    /// Starts again from all that was offered, after the rules for what to take have changed.
    pub fn review(&mut self, needs: &Needs) {
        let ready = self.ours(&self.offered, needs);
        self.batches.push_front((Time::ZERO, ready.without(&self.ready)));
        self.ready = ready;
    }

    pub fn tick(&mut self, needs: &Needs, lines: &Lines) {
        while let Some((_, chunks)) = self.fresh.pop_front_if(|(at, _)| *at + GRACE <= lines.now) {
            self.ready.add_all(&self.ours(&chunks, needs));
        }
        self.batches.retain(|(_, batch)| !batch.is_disjoint(&self.ready));
        if self.conn.is_some_and(|conn| lines.overdue(conn) >= SILENT) {
            self.fault.get_or_insert((lines.now, "silent"));
        }
        self.bypassed.take_if(|(at, _)| *at + ms(1000) < lines.now);
    }

    /// The chain takes the oldest offer, so that chunks with far to go are not left until last.
    /// A standby takes from the other end, as a thief does from a deque, so that we and the node that
    /// we bypass ask it for different chunks.
    pub fn pick(&self, among: Option<&ChunkSet>) -> Option<ChunkId> {
        let narrowed = among.map(|among| self.ready.common(among));
        let candidates = narrowed.as_ref().unwrap_or(&self.ready);
        if self.is_standby() || candidates.is_empty() {
            return candidates.max();
        }

        let oldest = self.batches.iter().find(|(_, batch)| !batch.is_disjoint(candidates));
        oldest.map_or_else(|| candidates.min(), |(_, batch)| batch.common(candidates).min())
    }

    pub fn strike(&mut self, reason: &'static str, now: Time) {
        self.fault = Some((self.fault.map_or(now, |(since, _)| since), reason));
        self.rest(now);
    }

    /// Failures that come together count once.
    pub fn rest(&mut self, now: Time) {
        if self.rest_until <= now {
            self.rest_until = now + ms(100 << self.strikes.min(4));
            self.strikes += 1;
        }
    }

    /// Those of `chunks` that we want and may take from here.
    fn ours(&self, chunks: &ChunkSet, needs: &Needs) -> ChunkSet {
        let mut chunks = chunks.common(&needs.wanted);
        if !self.feed.in_domain {
            chunks.remove_all(&needs.covered);
        }
        self.feed.lane.select(&chunks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Addr, lanes::Lane};

    #[test]
    fn an_upstream_that_leaves_our_call_unanswered_is_taken_to_have_stopped() {
        let (from, me): (Addr, Addr) = (([10, 0, 0, 1], 1).into(), ([10, 0, 0, 2], 1).into());
        let (needs, scale) = (Needs::of_chunks(10), Scale { chunk: 1024.0, memory: ms(150) });
        let mut link = Link::new(Feed { from, lane: Lane::ALL, in_domain: true, rank: 0 });
        link.subscribe(&needs, &mut Lines::new(me, Time::ZERO));
        assert_eq!(link.receiving(ms(100), scale), None);
        assert_eq!(link.receiving(ms(300), scale), Some(0.0));

        // It only holds chunks.
        link.handle_offer(ChunkSet::default(), &needs, ms(400));
        assert_eq!(link.receiving(ms(5000), scale), None);
    }
}
