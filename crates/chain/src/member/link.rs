//! One upstream: what it has offered, what we have asked of it, and how it has behaved.

use std::collections::VecDeque;

use chainload_model::{ChunkId, ChunkSet};

use super::{needs::Needs, window::Window};
use crate::{
    Time, ms,
    talk::{ConnId, Feed, Lines, Message, Role},
};

/// Time for the chain to deliver a chunk that a standby has, before we fetch it from the standby.
const GRACE: Time = ms(60);
const SILENT: Time = ms(1000);

pub struct Link {
    pub feed: Feed,
    /// Dropped from the plan, and kept only until its fetches end.
    pub is_retired: bool,
    pub conn: Option<ConnId>,
    pub window: Window,
    pub offered: ChunkSet,
    /// Fetches that we last gave up on.
    pub aborted: ChunkSet,
    /// Offers in the order made. Some are no longer wanted, and are skipped when they come up.
    queue: VecDeque<ChunkId>,
    /// Lowest first, which is the order in which they left storage.
    deferred: ChunkSet,
    /// A standby's offers, until their grace is over.
    fresh: VecDeque<(Time, ChunkSet)>,
    pub pace: f64,
    is_eager: bool,
    /// Failures not yet worked off. Each doubles our patience and the next rest.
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
            aborted: ChunkSet::default(),
            queue: VecDeque::new(),
            deferred: ChunkSet::default(),
            fresh: VecDeque::new(),
            pace: 0.0,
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

    pub fn is_usable(&self, lines: &Lines) -> bool {
        self.rest_until <= lines.now && self.conn.is_some_and(|conn| lines.overdue(conn) < SILENT)
    }

    pub fn backlog(&self) -> usize {
        self.queue.len()
    }

    pub fn has_anything(&self) -> bool {
        !self.queue.is_empty() || !self.deferred.is_empty()
    }

    pub fn allows(&self, chunk: ChunkId, needs: &Needs) -> bool {
        self.feed.lane.contains(chunk) && (self.feed.in_domain || !needs.covered.contains(chunk))
    }

    /// Connects if need be, and says what we lack.
    pub fn subscribe(&mut self, needs: &Needs, lines: &mut Lines) {
        let lane = self.feed.lane;
        let have = lane.select(&needs.have);
        let subscribe = Message::Subscribe { lane, have: have.clone() };
        match self.conn {
            Some(conn) => lines.send(conn, subscribe),
            None if self.rest_until > lines.now => return,
            None => {
                (self.conn, self.is_eager) = (Some(lines.open(Role::Intake, self.feed.from, subscribe)), true)
            }
        }
        if self.feed.in_domain {
            self.defer(&have, lines);
        } else {
            let mut settled = have;
            settled.add_all(&lane.select(&needs.covered));

            self.tell(Message::Imports { lane, settled, since: needs.domain_since }, lines);
        }
        self.requeue(needs);
    }

    pub fn disconnect(&mut self, lines: &mut Lines) {
        if let Some(conn) = self.conn.take() {
            lines.close(conn);
        }
        self.offered.clear();
        self.queue.clear();
        self.deferred.clear();
        self.fresh.clear();
    }

    pub fn defer(&self, chunks: &ChunkSet, lines: &mut Lines) {
        self.advise(Message::Defer, chunks, lines);
    }

    /// Tells a primary something about those of `chunks` that it has yet to offer.
    pub fn advise(&self, advice: fn(ChunkSet) -> Message, chunks: &ChunkSet, lines: &mut Lines) {
        let chunks = self.feed.lane.select(&chunks.without(&self.offered));
        if !chunks.is_empty() {
            self.tell(advice(chunks), lines);
        }
    }
    pub fn set_eager(&mut self, is_eager: bool, lines: &mut Lines) {
        if let Some(conn) = self.conn.filter(|_| is_eager != self.is_eager) {
            self.is_eager = is_eager;
            lines.send(conn, Message::Eager(is_eager));
        }
    }

    pub fn handle_offer(&mut self, chunks: ChunkSet, needs: &Needs, now: Time) {
        let chunks = chunks.without(&self.offered);
        self.offered.add_all(&chunks);
        if self.feed.rank == 0 { self.enqueue(&chunks, needs) } else { self.fresh.push_back((now, chunks)) }
    }

    /// Starts again from all that was offered, after the rules for what to take have changed.
    pub fn requeue(&mut self, needs: &Needs) {
        self.queue.clear();
        self.deferred.clear();
        self.enqueue(&self.offered.common(&needs.wanted), needs);
    }

    /// Puts a chunk whose fetch failed at the head of the line.
    pub fn retry(&mut self, chunk: ChunkId) {
        match self.feed.rank {
            _ if !self.offered.contains(chunk) => {}
            0 => self.queue.push_front(chunk),
            _ => self.queue.push_back(chunk),
        }
    }

    /// Brings the queues up to date, so that their lengths mean something.
    pub fn tidy(&mut self, needs: &Needs, lines: &Lines) {
        while let Some((_, chunks)) = self.fresh.pop_front_if(|(at, _)| *at + GRACE <= lines.now) {
            self.enqueue(&chunks, needs);
        }
        let is_stale = |chunk: &mut ChunkId| !needs.wanted.contains(*chunk);
        while self.queue.pop_front_if(is_stale).is_some() || self.queue.pop_back_if(is_stale).is_some() {}
        if !self.deferred.is_empty() {
            self.deferred = self.deferred.common(&needs.wanted);
        }
        if self.conn.is_some_and(|conn| lines.overdue(conn) >= SILENT) {
            self.fault.get_or_insert((lines.now, "silent"));
        }
    }

    /// Moves up an offer that only this link can supply, if there is one near the front.
    pub fn promote(&mut self, is_unique: impl Fn(ChunkId) -> bool) {
        if let Some(place) = self.queue.iter().take(1024).position(|&chunk| is_unique(chunk)) {
            self.queue.swap(0, place);
        }
    }

    /// The chain takes the oldest offer and a standby the newest, as a thief does from a deque,
    /// so that we and the node we bypass ask the standby for different chunks.
    pub fn next(&mut self, needs: &Needs, may_take_deferred: bool) -> Option<ChunkId> {
        let pop = if self.feed.rank == 0 { VecDeque::pop_front } else { VecDeque::pop_back };
        while let Some(chunk) = pop(&mut self.queue) {
            if needs.wanted.contains(chunk) && self.allows(chunk, needs) {
                if !needs.deferred.contains(chunk) {
                    return Some(chunk);
                }
                self.deferred.insert(chunk);
            }
        }
        while may_take_deferred
            && let Some(chunk) = if self.feed.rank == 0 { self.deferred.min() } else { self.deferred.max() }
        {
            self.deferred.remove(chunk);
            if needs.wanted.contains(chunk) && self.allows(chunk, needs) {
                return Some(chunk);
            }
        }
        None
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

    fn tell(&self, message: Message, lines: &mut Lines) {
        if let Some(conn) = self.conn.filter(|_| self.is_primary()) {
            lines.send(conn, message);
        }
    }

    fn enqueue(&mut self, chunks: &ChunkSet, needs: &Needs) {
        for chunk in chunks.iter().filter(|&chunk| needs.wanted.contains(chunk)) {
            match (self.allows(chunk, needs), needs.deferred.contains(chunk)) {
                (true, true) => _ = self.deferred.insert(chunk),
                (true, false) => self.queue.push_back(chunk),
                (false, _) => {}
            }
        }
    }
}
