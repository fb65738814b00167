//! Telling downstream nodes what we hold, and how fast they may take it. They fetch it from the cache, at their own
//! speed, so a slow one holds up nobody above it.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkId, ChunkSet};

use super::spare::{Allowance, Claim};
use crate::{
    Addr, Time, Traffic,
    health::Rate,
    talk::{ConnId, Feed, Lines, Message, Offer},
    timing::BEAT,
};

#[derive(Default)]
pub struct Outlet {
    subscribers: BTreeMap<ConnId, Subscriber>,
    shared_at: Option<Time>,
    checks: i32,
    closed_until: Time,
}

struct Subscriber {
    addr: Addr,
    feed: Feed,
    /// A newcomer has no rate to show, and is taken to use its whole share until it has.
    presumed: Rate,
    allowance: Allowance,
    /// Whether it is waiting for offers. If not, it hears from us once a beat.
    is_eager: bool,
    unsent: ChunkSet,
    unsent_sole: ChunkSet,
    /// When we last spoke, and what we allowed it then.
    told: Option<(Time, Allowance)>,
}

impl Outlet {
    pub fn subscribe(&mut self, conn: ConnId, addr: Addr, feed: Feed, useful: &ChunkSet, traffic: &Traffic, now: Time) {
        let old = self.subscribers.get(&conn);
        let is_new_primary = feed.is_primary() && old.is_none_or(|old| !old.feed.is_primary());
        let presumed = if is_new_primary { traffic.capacity * feed.lane.share() } else { 0.0 };
        let subscriber = Subscriber {
            addr,
            feed,
            presumed: Rate::starting_at(presumed, now),
            allowance: Allowance { limit: Some(0), ..Allowance::default() },
            is_eager: old.map_or(feed.is_primary(), |old| old.is_eager),
            unsent: feed.lane.select(useful),
            unsent_sole: ChunkSet::default(),
            told: None,
        };
        self.subscribers.insert(conn, subscriber);
        self.share_upload(traffic, now);
    }

    pub fn share_upload(&mut self, traffic: &Traffic, now: Time) {
        let rate_of = |addr| traffic.served.iter().find(|(to, _)| *to == addr).map_or(0.0, |&(_, rate)| rate);
        let rate = |is_primary| self.subscribers.values().filter(|it| it.feed.is_primary() == is_primary).map(|it| rate_of(it.addr)).sum::<f64>();
        let is_contested = rate(false) > traffic.capacity * 0.1 && rate(true) > traffic.capacity * crate::tune!("CONT", 0.3);
        let len = traffic.memory.mul_f64(crate::tune!("CLEN", 2.0));
        if !is_contested {
            if self.shared_at.take_if(|_| now > self.closed_until + len * 2).is_some() { self.checks = 0; }
        } else if now > self.closed_until && now - *self.shared_at.get_or_insert(now) > traffic.memory.mul_f64(crate::tune!("CHECK", 1.0) * crate::tune!("CG", 6.0).powi(self.checks)) {
            self.checks += 1;
            self.closed_until = now + len;
            self.shared_at = Some(self.closed_until.min(now));
        }
        let claim = |subscriber: &Subscriber| {
            let served = traffic.served.iter().find(|(to, _)| *to == subscriber.addr);
            let rate = served.map_or(0.0, |&(_, rate)| rate) + subscriber.presumed.get(traffic.memory, now);
            Claim { by: subscriber.addr, feed: subscriber.feed, rate }
        };
        let claims: Vec<_> = self.subscribers.values().map(claim).collect();
        for (subscriber, claim) in self.subscribers.values_mut().zip(&claims) {
            subscriber.allowance = Allowance::of(claim, &claims, subscriber.allowance, traffic);
            if now < self.closed_until && !subscriber.feed.is_meshed && !subscriber.feed.is_primary() {
 subscriber.allowance.limit = Some(0);
}
        }
    }

    pub fn set_eager(&mut self, conn: ConnId, is_eager: bool) {
        self.subscribers.entry(conn).and_modify(|subscriber| subscriber.is_eager = is_eager);
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.subscribers.remove(&conn);
    }

    /// `is_sole` if we have just read it from storage.
    pub fn offer(&mut self, chunk: ChunkId, is_sole: bool) {
        for subscriber in self.subscribers.values_mut().filter(|subscriber| subscriber.feed.lane.contains(chunk)) {
            subscriber.unsent.insert(chunk);
            if is_sole {
                subscriber.unsent_sole.insert(chunk);
            }
        }
    }

    /// Offers cannot be taken back, so after losing chunks we make everyone subscribe again.
    pub fn hang_up(&mut self, lines: &mut Lines) {
        mem::take(&mut self.subscribers).into_keys().for_each(|conn| lines.close(conn));
    }

    /// `left` is `None` once we have stopped loading, and then nothing is worth holding back.
    pub fn flush(&mut self, left: Option<u32>, lines: &mut Lines) {
        for (&conn, subscriber) in &mut self.subscribers {
            if subscriber.has_news(left.is_some(), lines.now) {
                subscriber.told = Some((lines.now, subscriber.allowance));
                let (chunks, sole) = (mem::take(&mut subscriber.unsent), mem::take(&mut subscriber.unsent_sole));
                lines.send(conn, Message::Offer(Offer { chunks, sole, left, allowance: subscriber.allowance }));
            }
        }
    }
}

impl Subscriber {
    fn has_news(&self, is_loading: bool, now: Time) -> bool {
        let Some((at, told)) = self.told else { return true };
        let is_due = self.is_eager || at + BEAT <= now;
        let has_chunks = !self.unsent.is_empty() && !self.allowance.is_zero();
        // It may be about to want an allowance that it has not had, and only we can tell it so.
        let has_opened = told.is_zero() && self.allowance.limit.is_none_or(|limit| limit > self.allowance.capacity / 4);
        has_opened || (self.allowance.is_zero() && !told.is_zero()) || (has_chunks && !is_loading) || (is_due && (has_chunks || (self.allowance.differs_from(told) && !(self.allowance.is_zero() && told.is_zero()))))
    }
}
