//! Telling downstream nodes what we hold, and how fast they may take it. They fetch it from the cache, at their own
//! speed, so a slow one holds up nobody above it.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkId, ChunkSet};

use super::{
    spare::{Allowance, Claim},
    trial::Trial,
};
use crate::{
    Addr, Time, Traffic,
    health::Shortfall,
    talk::{ConnId, Feed, Lines, Message, Offer},
    timing::{BEAT, DEAD, IDLE_BEAT, TICK},
};

/// Once primaries use this share of our upload again, standbys must wait for a new shortfall.
const FULL: f64 = 0.9;
/// In one tick. Chunks of 4 MiB at 100 Gb/s need 150 for the ring. Smaller ones are offered a few at a time.
const PROMPT_OFFERS: u32 = 250;

#[derive(Default)]
pub struct Uploader {
    pub is_on_disk: bool,
    subscribers: BTreeMap<ConnId, Subscriber>,
    /// Time that our primaries have lost, by taking less than we had for them.
    shortfall: Shortfall,
    /// They have lost enough for standbys to be let in.
    is_open: bool,
    trial: Trial,
    /// Since the last tick.
    offers: u32,
}

struct Subscriber {
    addr: Addr,
    feed: Feed,
    allowance: Allowance,
    unsent: ChunkSet,
    /// Those of them that are [outbound](Message::Outbound).
    outbound: ChunkSet,
    /// When we last spoke, and what we allowed it then.
    told: Option<(Time, Allowance)>,
}

impl Uploader {
    pub fn subscribe(&mut self, conn: ConnId, addr: Addr, feed: Feed, useful: &ChunkSet) {
        // A new successor does not answer for what the last one lost.
        let was_primary = self.subscribers.get(&conn).is_some_and(|old| old.feed.is_primary());
        if feed.is_primary() && !was_primary && feed.lane.share() > 0.5 {
            (self.shortfall, self.is_open) = Default::default();
        }
        let subscriber = Subscriber {
            addr,
            feed,
            allowance: if feed.is_standby() { Allowance::NONE } else { Allowance::ALL },
            unsent: feed.lane.select(useful),
            outbound: ChunkSet::default(),
            told: None,
        };
        self.subscribers.insert(conn, subscriber);
    }

    /// Due every tick. `patience` is that of our own load, if we are loading.
    pub fn watch(&mut self, patience: Option<Time>, traffic: &Traffic, now: Time) {
        self.offers = 0;
        let standbys = self.subscribers.values().filter(|subscriber| subscriber.feed.is_standby());
        let used = traffic.sending - standbys.map(|standby| traffic.served_to(standby.addr)).sum::<f64>();
        // Every node sends one copy and receives one. So what we did not receive, nobody could have taken.
        let supply =
            if patience.is_some() { traffic.receiving.min(traffic.capacity) } else { traffic.capacity };
        let lost = self.shortfall.add(1.0 - (supply - used) / traffic.capacity.max(1.0), now);
        if self.is_open && used > traffic.capacity * FULL {
            (self.shortfall, self.is_open) = Default::default();
        } else {
            self.is_open = lost > patience.unwrap_or(BEAT).max(traffic.memory);
        }

        let claim = |&Subscriber { addr, feed, .. }| Claim { by: addr, feed, rate: traffic.served_to(addr) };
        let claims: Vec<_> = self.subscribers.values().map(claim).collect();
        let shares = |is_primary| {
            let claims = claims
                .iter()
                .filter(move |claim| claim.feed.is_primary() == is_primary && !claim.feed.is_meshed);
            claims.map(|claim| claim.rate / traffic.capacity)
        };
        let (primaries, standby) = (shares(true).sum(), shares(false).fold(0.0, f64::max));
        let is_on_trial = self.trial.poll(primaries, standby, traffic.memory, now);
        for (subscriber, claim) in self.subscribers.values_mut().zip(&claims) {
            subscriber.allowance = Allowance::of(claim, &claims, traffic);
            if claim.feed.is_standby() && (is_on_trial || !self.is_open) {
                subscriber.allowance.limit = Some(0);
            }
        }
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.subscribers.remove(&conn);
    }

    pub fn offer(&mut self, chunk: ChunkId) {
        let interested =
            self.subscribers.values_mut().filter(|subscriber| subscriber.feed.lane.contains(chunk));
        interested.for_each(|subscriber| _ = subscriber.unsent.insert(chunk));
    }

    /// The chunk is [outbound](Message::Outbound).
    pub fn hurry_out(&mut self, chunk: ChunkId) {
        let mates = self.subscribers.values_mut().filter(|it| it.feed.distance == 0);
        mates.for_each(|mate| _ = mate.outbound.insert(chunk));
    }

    /// Offers cannot be taken back, so after losing chunks we make everyone subscribe again.
    pub fn hang_up(&mut self, lines: &mut Lines) {
        mem::take(&mut self.subscribers).into_keys().for_each(|conn| lines.close(conn));
    }

    /// `left` is `None` once we have stopped loading. Even standbys that may take nothing hear of `first`.
    pub fn flush(&mut self, left: Option<u32>, first: Option<&ChunkSet>, lines: &mut Lines) {
        for (&conn, subscriber) in &mut self.subscribers {
            // Each would wait seconds behind the last, on a link that has no room for them.
            if subscriber.told.is_some_and(|(at, _)| lines.now < at + IDLE_BEAT) && lines.delay(conn) > DEAD {
                continue;
            }
            let has_first = first.is_some_and(|first| first.meets(&subscriber.unsent));
            if has_first || subscriber.has_news(left.is_some(), self.offers > PROMPT_OFFERS, lines.now) {
                self.offers += 1;
                subscriber.told = Some((lines.now, subscriber.allowance));
                if !subscriber.outbound.is_empty() {
                    lines.send(conn, Message::Outbound(mem::take(&mut subscriber.outbound)));
                }
                let chunks = mem::take(&mut subscriber.unsent);
                let allowance = Allowance { is_on_disk: self.is_on_disk, ..subscriber.allowance };
                lines.send(conn, Message::Offer(Offer { chunks, left, allowance }));
            }
        }
    }
}

impl Subscriber {
    fn has_news(&self, is_loading: bool, is_flooding: bool, now: Time) -> bool {
        let Some((at, told)) = self.told else { return true };
        // Only a ring's own links must hear of each chunk at once. Others are many, and hear of a few at a time.
        let gap = if is_flooding || self.feed.is_meshed || !self.feed.is_primary() {
            TICK / 10
        } else {
            Time::ZERO
        };
        let is_due = at + gap <= now;
        let has_chunks = !self.unsent.is_empty() && !self.allowance.is_zero();
        self.allowance.is_zero() != told.is_zero()
            || (has_chunks && !is_loading)
            || (is_due && (has_chunks || self.allowance.differs_from(told)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ms, talk::Role};

    /// The milliseconds at which a standby is allowed anything, while we receive and our successor takes these rates of 1,000.
    fn allowed(rates: impl Fn(u64) -> (f64, f64)) -> Vec<u64> {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (mut uploader, idle) = (Uploader::default(), Traffic { capacity: 1000.0, ..Traffic::default() });
        for rank in [0, 1] {
            let feed = Feed::in_ring(addr(9), rank);
            uploader.subscribe(ConnId(rank.into()), addr(rank), feed, &ChunkSet::default());
        }
        let is_allowed = |&at: &u64| {
            let (receiving, sending) = rates(at);
            let traffic = Traffic { receiving, sending, served: vec![(addr(0), sending)], ..idle.clone() };
            uploader.watch(Some(ms(500)), &traffic, ms(at));
            !uploader.subscribers[&ConnId(1)].allowance.is_zero()
        };
        (0..10_000).step_by(50).filter(is_allowed).collect()
    }

    #[test]
    fn a_standby_that_may_take_nothing_hears_only_of_small_files() {
        let addr = Addr::from(([10, 0, 0, 1], 1));
        let (mut uploader, mut lines) = (Uploader::default(), Lines::new(addr, Time::ZERO));
        let conn = lines.add(Role::Uploader);
        uploader.subscribe(conn, addr, Feed::in_ring(addr, 1), &ChunkSet::default());
        let is_told = |chunk| {
            uploader.offer(chunk);
            uploader.flush(Some(9), Some(&(5..6).collect()), &mut lines);
            lines.actions.drain(..).count() > 0
        };
        // Its subscription is always answered.
        assert_eq!([1, 2, 5].map(is_told), [true, false, true]);
    }

    #[test]
    fn a_new_successor_starts_with_no_standby_in_its_way() {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (mut uploader, none) = (Uploader::default(), ChunkSet::default());
        let idle = Traffic { capacity: 1000.0, receiving: 1000.0, ..Traffic::default() };
        uploader.subscribe(ConnId(1), addr(1), Feed::in_ring(addr(9), 1), &none);
        (0..20).for_each(|tick| uploader.watch(Some(BEAT), &idle, TICK * tick));
        assert!(!uploader.subscribers[&ConnId(1)].allowance.is_zero());
        uploader.subscribe(ConnId(2), addr(2), Feed::in_ring(addr(9), 0), &none);
        uploader.watch(Some(BEAT), &idle, TICK * 20);
        assert!(uploader.subscribers[&ConnId(1)].allowance.is_zero());
    }

    #[test]
    fn a_gap_in_our_own_supply_or_a_little_to_spare_lets_no_standby_in() {
        assert_eq!(allowed(|_| (100.0, 100.0)), []);
        assert_eq!(allowed(|_| (1000.0, 860.0)), []);
    }

    #[test]
    fn a_little_to_spare_keeps_a_bypass_going() {
        let allowed = allowed(|at| (1000.0, if at < 1000 { 0.0 } else { 860.0 }));
        assert_eq!(allowed, Vec::from_iter((600..10_000).step_by(50)));
    }

    #[test]
    fn standbys_come_in_once_the_successor_has_cost_our_patience_and_must_wait_again_after_it_recovers() {
        let is_stopped = |at| at < 1000 || (2000..2400).contains(&at);
        let allowed = allowed(|at| (1000.0, if is_stopped(at) { 0.0 } else { 1000.0 }));
        assert_eq!((allowed.first(), allowed.last()), (Some(&600), Some(&950)));
    }
}
