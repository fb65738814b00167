//! Which orders a node has yet to carry out. No I/O.
//!
//! For a version's pin, and for its copy, only the newest order that concerns the node counts. It is over once the node
//! has obeyed it or answered for it, so a refusal is as final as a success. Until then the node obeys as soon as it can.
//!
//! A local `pin`, `unpin` or load comes after every order for its version that the node had heard of, whatever its
//! targets, and after every order numbered below its date. The node raises the record's numbers to that date, so an
//! order that is given afterwards is later whatever the clocks say.

use std::collections::{BTreeMap, HashSet};

use chainload_client::{
    ModelRef,
    command::{Action, Outcome},
    status::{Member, Rollout},
};
use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::{Verb, Wanted};

/// Of the versions that the record does not name. They take about 200 kB.
pub(super) const MOST_UNORDERED: usize = 1024;

#[derive(Clone, Debug, PartialEq)]
pub struct Duty {
    pub action: Action,
    pub model: ModelRef,
    pub number: u64,
}

/// Which orders are over for a node. It outlasts a restart, and no state of the record sets it back.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Obeyed {
    versions: BTreeMap<Digest, Done>,
    /// The date that stands for every version which has been dropped for room.
    floor: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Done {
    pin: Mark,
    copy: Mark,
    /// The highest number that the record has had for it.
    heard: u64,
    /// The record names it, so it is not dropped.
    is_named: bool,
    /// An eviction is waiting for its readers, and a further one does not call that off.
    is_leaving: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Mark {
    /// Orders up to this are over.
    number: u64,
    /// Of the last local act, in milliseconds as numbers are. Orders below this are over too.
    date: u64,
}

/// What is done on the node itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Local {
    Pin,
    Unpin,
    Load,
}

impl Wanted {
    /// Whether carried out or not. An eviction is left out if its version has been wanted since.
    pub fn duties(&self, me: &Member) -> Vec<Duty> {
        let rollouts = Vec::from_iter(self.rollouts.iter().filter(|it| it.targets.include(me)));
        let mut duties = Vec::new();
        for order in self.orders.iter().filter(|it| it.targets.include(me)) {
            let action = match order.verb {
                Verb::Pin => Action::Pin,
                Verb::Unpin => Action::Unpin,
                Verb::Evict => Action::Evict,
                Verb::Cancel => continue,
            };
            duties.push(Duty { action, model: order.model.clone(), number: order.number });
        }
        let (mut seen, mut pinned_since) = (HashSet::new(), HashSet::new());
        duties.retain(|it| {
            let (digest, is_eviction) = (it.model.digest, it.action == Action::Evict);
            pinned_since.extend((it.action == Action::Pin).then_some(digest));
            let is_later = |rollout: &&Rollout| rollout.model.digest == digest && rollout.number > it.number;
            seen.insert((digest, is_eviction))
                && !(is_eviction && (pinned_since.contains(&digest) || rollouts.iter().any(is_later)))
        });
        duties
    }

    pub fn has_withdrawn(&self, rollout: &Rollout, me: &Member) -> bool {
        let mut later = self.orders.iter().take_while(|it| it.number > rollout.number);
        later.any(|it| {
            it.verb == Verb::Evict && it.model.digest == rollout.model.digest && it.targets.include(me)
        })
    }
}

impl Obeyed {
    /// Adds what was done before these.
    pub fn take_in(&mut self, earlier: &Self) {
        for (digest, done) in &mut self.versions {
            let old = earlier.of(digest);
            done.heard = done.heard.max(old.heard);
            for (mark, before) in [(&mut done.pin, old.pin), (&mut done.copy, old.copy)] {
                mark.raise(before.number, before.date);
            }
        }
        for (digest, old) in &earlier.versions {
            self.versions.entry(*digest).or_insert_with(|| old.clone());
        }
        self.floor = self.floor.max(earlier.floor);
    }

    pub fn has(&self, duty: &Duty) -> bool {
        let mark = *self.of(&duty.model.digest).mark(duty.action);
        duty.number <= mark.number || duty.number < mark.date
    }

    pub fn hear(&mut self, wanted: &Wanted) {
        self.versions.values_mut().for_each(|it| it.is_named = false);
        for (digest, number) in wanted.orders.iter().map(|it| (it.model.digest, it.number)) {
            let done = self.entry(digest);
            (done.heard, done.is_named) = (done.heard.max(number), true);
        }
    }

    /// Takes in the record as it is now, and returns what is left to do.
    pub fn review(&mut self, wanted: &Wanted, me: &Member) -> Vec<Duty> {
        self.hear(wanted);
        let mut duties = wanted.duties(me);
        let standing = HashSet::<_>::from_iter(duties.iter().map(|it| (it.model.digest, it.action)));
        // One that was overtaken must not come back when the later rollout ends.
        for order in wanted.orders.iter().filter(|it| it.verb == Verb::Evict && it.targets.include(me)) {
            if !standing.contains(&(order.model.digest, Action::Evict)) {
                self.entry(order.model.digest).copy.raise(order.number, 0);
            }
        }
        duties.retain(|it| !self.has(it));
        let evictions = duties.iter().filter(|it| it.action == Action::Evict);
        let leaving = HashSet::<_>::from_iter(evictions.map(|it| it.model.digest));
        self.versions.iter_mut().for_each(|(digest, it)| it.is_leaving = leaving.contains(digest));
        duties
    }

    /// Returns whether the order is over. `is_told` if the command that gave it gets this outcome.
    pub fn handle_outcome(&mut self, duty: &Duty, outcome: &Outcome, is_told: bool) -> bool {
        let is_over = is_told || outcome.is_obeyed(duty.action);
        if is_over {
            let done = self.entry(duty.model.digest);
            done.mark(duty.action).raise(duty.number, 0);
            done.is_leaving &= duty.action != Action::Evict;
        }
        is_over
    }

    pub fn handle_local(&mut self, act: Local, digest: Digest, date: u64) {
        let done = self.entry(digest);
        if act != Local::Load {
            done.pin.raise(done.heard, date);
        }
        if act == Local::Pin || (act == Local::Load && !done.is_leaving) {
            done.copy.raise(done.heard, date);
            done.is_leaving = false;
        }
        self.make_room();
    }

    /// New orders must be numbered above this.
    pub fn latest(&self) -> u64 {
        self.versions.values().fold(self.floor, |latest, it| latest.max(it.pin.date).max(it.copy.date))
    }

    fn of(&self, digest: &Digest) -> Done {
        let mark = Mark { number: 0, date: self.floor };
        self.versions.get(digest).cloned().unwrap_or(Done { pin: mark, copy: mark, ..Done::default() })
    }

    fn entry(&mut self, digest: Digest) -> &mut Done {
        let done = self.of(&digest);
        self.versions.entry(digest).or_insert(done)
    }

    fn make_room(&mut self) {
        let spare = self.versions.iter().filter(|(_, it)| !it.is_named);
        let mut spare = Vec::from_iter(spare.map(|(digest, it)| (it.pin.end().max(it.copy.end()), *digest)));
        spare.sort_by_key(|it| std::cmp::Reverse(it.0));
        for (end, digest) in spare.into_iter().skip(MOST_UNORDERED) {
            self.versions.remove(&digest);
            self.floor = self.floor.max(end);
        }
    }
}

impl Done {
    fn mark(&mut self, action: Action) -> &mut Mark {
        if action == Action::Evict { &mut self.copy } else { &mut self.pin }
    }
}

impl Mark {
    fn raise(&mut self, number: u64, date: u64) {
        *self = Self { number: self.number.max(number), date: self.date.max(date) };
    }

    /// The lowest number that is not over.
    fn end(self) -> u64 {
        self.date.max(self.number.saturating_add(1))
    }
}
