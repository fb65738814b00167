//! Who reads storage too slowly to be left to it, by the rates that followers report.
//!
//! A member is *outpaced* once a read has run for 2 s at under a twentieth of what another is getting, who could take over.
//! Its reads are then cancelled, as promise 5 allows. A sole reader has nobody to be compared with, so a second is tried.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Addr, Time, ms,
    plan::roster::{Roster, entry::Entry},
    talk::{AtMost, ReadRate},
};

const OUTPACED: u64 = 20;
/// Promise 11's bound. A load with less than this to go is not worth a trial.
const LONG: Time = ms(10_000);
/// A sole permit goes to another for no smaller gain than this, since rates wander.
const QUICKER: f64 = 1.5;

#[derive(Default)]
pub struct ReadRates {
    rates: BTreeMap<Addr, ReadRate>,
    pub outpaced: BTreeSet<Addr>,
    /// They get the sole permit only if nobody else can have it.
    passed_over: BTreeSet<Addr>,
}

/// Those among whom reads can move.
#[derive(Clone, Copy)]
pub struct Scope {
    /// They are the members of a domain, and stealing is on.
    pub may_cancel: bool,
    /// The version has one reader, and it is this planner's to choose.
    pub has_sole_permit: bool,
}

impl ReadRates {
    pub fn handle_rate(&mut self, addr: Addr, rate: ReadRate) {
        self.rates.insert(addr, rate);
    }

    pub fn forget(&mut self, addr: Addr) {
        self.rates.remove(&addr);
    }

    /// A domain's, for the fleet's planner: that of its best head, and the most that any slow or failing reader gets.
    pub fn of_domain(&self, heads: impl Iterator<Item = Addr>, roster: &Roster) -> Option<ReadRate> {
        let best =
            heads.filter_map(|it| self.rates.get(&it)).filter(|it| it.is_timed).map(|it| it.rate).max();
        let most = |it: &Entry| (it.state.storage_failures > 0).then_some(0).or(self.at_most(it.addr));
        let readers = roster.present().filter(|it| it.is_loading());
        let at_most = readers.filter_map(most).max().map(|rate| AtMost { rate, has_paused: false });
        let rate = ReadRate { rate: best.unwrap_or(0), at_most, is_timed: best.is_some(), is_fresh: false };
        (best.is_some() || at_most.is_some()).then_some(rate)
    }

    pub fn at_most(&self, addr: Addr) -> Option<u64> {
        Some(self.rates.get(&addr)?.at_most?.rate)
    }

    pub fn goes_last(&self, addr: Addr) -> bool {
        self.outpaced.contains(&addr) || self.passed_over.contains(&addr)
    }

    /// It has lost the sole permit in the middle of a slow read.
    pub fn is_on_trial(&self, addr: Addr) -> bool {
        self.passed_over.contains(&addr) && self.rates.get(&addr).is_some_and(|it| it.at_most.is_some())
    }

    /// Plans are made again if anything has changed. Returns those who are newly outpaced.
    pub fn review(roster: &mut Roster, scope: Scope) -> Vec<Addr> {
        let outpaced =
            if scope.may_cancel { roster.read_rates.find_outpaced(roster) } else { BTreeSet::new() };
        let passed_over =
            if scope.has_sole_permit { roster.read_rates.pass_over(roster) } else { BTreeSet::new() };
        let it = &mut roster.read_rates;
        let new = outpaced.difference(&it.outpaced).copied().collect();
        roster.is_dirty |= (&outpaced, &passed_over) != (&it.outpaced, &it.passed_over);
        (it.outpaced, it.passed_over) = (outpaced, passed_over);
        new
    }

    fn of<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = (&'a Entry, ReadRate)> + Clone {
        self.rates.iter().filter_map(|(addr, &rate)| Some((roster.entries.get(addr)?, rate)))
    }

    fn find_outpaced(&self, roster: &Roster) -> BTreeSet<Addr> {
        let could_replace = |quick: &Entry, slow: &Entry| {
            let (part, granted) = (&quick.state.part, roster.grants.granted_to(slow.addr));
            is_reader(quick)
                && (!slow.is_loading() || part.covers(&slow.state.part) || part.count(&granted) > 0)
        };
        let is_outpaced = |slow: &Entry, most: AtMost| {
            // One that pauses may be waiting behind the others, so they must have finished.
            let others = roster.present().filter(|it| most.has_paused && it.addr != slow.addr);
            let busiest = others.map(|it| it.stats.receiving).max().unwrap_or(0);
            let least = most.rate.max(busiest).saturating_mul(OUTPACED);
            self.of(roster).any(|(by, it)| it.is_fresh && it.rate > least && could_replace(by, slow))
        };
        let slow =
            self.of(roster).filter(|(entry, it)| it.at_most.is_some_and(|most| is_outpaced(entry, most)));
        slow.map(|(entry, _)| entry.addr).collect()
    }

    /// The only one that has been timed, and after that those who are clearly slower than another.
    fn pass_over(&self, roster: &Roster) -> BTreeSet<Addr> {
        let timed = self.of(roster).filter(|(entry, it)| it.is_timed && is_reader(entry));
        let best = timed.clone().map(|(_, it)| it.rate as f64).fold(0.0, f64::max);
        let is_only = timed.clone().nth(1).is_none();
        let is_passed = |(entry, it): &(&Entry, ReadRate)| {
            let left_bytes = f64::from(roster.lacking()) * f64::from(entry.state.chunk_bytes);
            (self.passed_over.contains(&entry.addr) || left_bytes > it.rate as f64 * LONG.as_secs_f64())
                && (is_only || it.rate as f64 * QUICKER < best)
        };
        timed.filter(is_passed).map(|(entry, _)| entry.addr).collect()
    }
}

fn is_reader(entry: &Entry) -> bool {
    entry.state.loaders > 0 && entry.state.storage_failures == 0 && entry.is_able()
}
