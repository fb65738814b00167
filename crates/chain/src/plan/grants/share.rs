//! A version's share of the fleet's budget for storage: what its planner asks of the schedule, and what it is given.

use super::{handover::Handover, purse::Purse};
use crate::{
    Action, Budget, Demand, Readers, Request, Time,
    plan::Roster,
    talk::Lines,
    timing::{BEAT, DEAD},
};

/// See [`Demand::is_brief`]. An adapter of 160 MB has 40.
const BRIEF_CHUNKS: u32 = 64;
/// Four chunks for each reader. What a domain lends it cannot read again for itself, so it is not asked for a small gain.
const WORTH_RECRUITING: u32 = 128;

#[derive(Default)]
pub struct Share {
    /// For all versions.
    pub whole: Budget,
    /// What plans go by.
    pub readers: u32,
    pub purse: Purse,
    /// The schedule's answer to our present demand.
    given: Option<Readers>,
    /// What it was last told, and when it first was.
    demand: Option<(Demand, Time)>,
    /// All that is left has been granted, so readers fall idle one by one. They are not asked for, and yet are kept, to steal,
    /// until the turn is over.
    is_ending: bool,
    /// In chunks.
    left: u32,
    /// When a server last came. While they keep coming, they will soon be readers enough.
    grew: Time,
}

impl Share {
    pub fn new(whole: Budget) -> Self {
        Self { whole, readers: whole.readers, purse: Purse::new(whole.bytes_per_second), ..Self::default() }
    }

    pub fn handle_readers(&mut self, readers: Readers) {
        self.given = self.demand.and(Some(readers));
    }

    /// See [`Readers::slots`].
    pub fn slots(&self) -> u32 {
        self.given.map_or(self.readers * 2, |it| it.slots)
    }

    pub fn has_asked(&self) -> bool {
        self.demand.is_some()
    }

    /// Nothing is read before the schedule has answered. A crowded agent takes up to a second over that.
    pub fn is_awaited(&self, lines: &Lines) -> bool {
        self.given.is_none() && self.demand.is_some_and(|(_, since)| lines.waited(since) < DEAD)
    }

    /// Returns whether its readers have changed.
    pub fn settle(&mut self) -> bool {
        let share = self.given.map(|it| it.share);
        let new =
            share.filter(|&it| !self.is_ending || it >= self.readers || it == 0).unwrap_or(self.readers);
        std::mem::replace(&mut self.readers, new) != new
    }

    /// How many more readers to look for in other domains: none unless the schedule favours the version, and they would gain much.
    pub fn lacking_readers(&self, now: Time) -> u32 {
        let Some(((demand, since), given)) = self.demand.zip(self.given) else { return 0 };
        let (lasted, read) = (now - since, demand.read_bytes as f64);
        let is_long =
            self.grew + BEAT * 2 <= now && demand.left_bytes as f64 * lasted.div_duration_f64(DEAD) > read;
        // The first reads take a moment, so the cap must be far off.
        let is_capped = self
            .whole
            .bytes_per_second
            .is_some_and(|cap| read == 0.0 || read * 4.0 > cap as f64 * lasted.as_secs_f64());
        let is_favoured = given.share > 1 && !is_capped && !self.purse.is_tight(now);
        let is_worth_it = is_long && is_favoured && self.left >= WORTH_RECRUITING && !self.is_ending;
        if is_worth_it { self.whole.readers - demand.readers } else { 0 }
    }

    /// Due after any grants.
    pub fn order(&mut self, roster: &Roster, lines: &mut Lines) {
        self.purse.order(self.demand.is_some(), roster, lines);
    }

    pub fn ask(&mut self, roster: &Roster, handover: &Handover, lines: &mut Lines) {
        let loading = || roster.present().filter(|entry| entry.is_loading()).map(|entry| &entry.state);
        let servers = loading().fold(0u32, |sum, it| sum.saturating_add(it.loaders));
        let mut readers =
            roster.present().fold(servers, |sum, it| sum.saturating_add(it.state.lenders.len() as u32));
        // A read counts even if it is no longer waited for, or an earlier planner granted it.
        let reading = handover.reading(roster).max((!roster.grants.granted().is_empty()).into());
        // Stolen chunks pass through the pool. If that ended it, the next version's readers would lose their grants each time.
        let in_transit = if self.is_ending { roster.grants.granted().len() } else { 0 };
        self.is_ending = reading > 0 && roster.grants.pool.len() <= in_transit;
        if self.is_ending {
            // Reports lag, and the next version's readers take as long again to begin.
            readers = u32::div_ceil(reading * 2, 3);
        }
        let chunk_bytes =
            roster.present().map(|it| u64::from(it.state.chunk_bytes)).max().unwrap_or(0).max(1);
        let left = if loading().next().is_some() { roster.lacking() } else { 0 };
        self.left = left;
        let waiting =
            loading().fold(0u32, |sum, it| sum.saturating_add(it.loaders.saturating_sub(it.prefetchers)));
        let is_prefetch = waiting == 0 && loading().all(|it| it.prefetchers > 0 && !it.blame.by_any);
        let servers = if is_prefetch { servers } else { waiting };
        if self.demand.is_none_or(|(told, _)| told.servers < servers) {
            self.grew = lines.now;
        }
        let demand = Demand {
            servers,
            is_prefetch,
            left_bytes: u64::from(left) * chunk_bytes,
            read_bytes: roster.grants.landed * chunk_bytes,
            drawn_bytes: self.purse.drawn,
            readers: readers.min(left).min(self.whole.readers),
            is_brief: roster.wanted.len(roster.chunk_count().unwrap_or(0)) <= BRIEF_CHUNKS,
            reading: reading.max((!roster.grants.forgone().is_empty()).into()),
            leaving: handover.leaving(),
        };
        if self.demand.map_or(left > 0, |(told, _)| told != demand) {
            lines.act(Action::Request(Request::Budget(Some(demand))));
            self.demand = Some((demand, self.demand.map_or(lines.now, |(_, since)| since)));
        }
        if self.demand.take_if(|_| left == 0).is_some() {
            lines.act(Action::Request(Request::Budget(None)));
            self.given = None;
            self.purse.handle_withdrawn();
        }
    }
}
