//! Which orders a node has yet to carry out. No I/O.
//!
//! For a version's pin, and for its copy, only the newest order that concerns the node counts. The node carries it out
//! once, as soon as it can. So a withdrawal ends no lease and refuses no load, and a later local command stands.

use std::collections::{BTreeMap, HashSet};

use chainload_client::{
    ModelRef,
    command::Action,
    status::{Member, Rollout},
};
use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::{Verb, Wanted};

#[derive(Clone, Debug, PartialEq)]
pub struct Duty {
    pub action: Action,
    pub model: ModelRef,
    pub number: u64,
    /// It lasts only as long as its declaration.
    pub is_declared: bool,
}

/// What a node has carried out. It outlasts a restart.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Obeyed(BTreeMap<Digest, Done>);

/// Orders up to these numbers are over.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Done {
    pin: u64,
    copy: u64,
    /// Only a declaration has pinned it.
    declared: Option<ModelRef>,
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
            duties.push(Duty {
                action,
                model: order.model.clone(),
                number: order.number,
                is_declared: false,
            });
        }
        for it in rollouts.iter().filter(|it| it.pin) {
            duties.push(Duty {
                action: Action::Pin,
                model: it.model.clone(),
                number: it.number,
                is_declared: true,
            });
        }
        duties.sort_by_key(|it| std::cmp::Reverse(it.number));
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
        for (digest, old) in &earlier.0 {
            let done = self.0.entry(*digest).or_insert_with(|| old.clone());
            (done.pin, done.copy) = (done.pin.max(old.pin), done.copy.max(old.copy));
        }
    }

    pub fn has(&self, duty: &Duty) -> bool {
        let done = self.0.get(&duty.model.digest);
        done.is_some_and(|it| duty.number <= if duty.action == Action::Evict { it.copy } else { it.pin })
    }

    /// Takes in the record as it is now, and returns what is left to do.
    pub fn review(&mut self, wanted: &Wanted, me: &Member) -> Vec<Duty> {
        let mut duties = wanted.duties(me);
        let standing = HashSet::<_>::from_iter(duties.iter().map(|it| (it.model.digest, it.action)));
        // One that was overtaken must not come back when the later rollout ends.
        for order in wanted.orders.iter().filter(|it| it.verb == Verb::Evict && it.targets.include(me)) {
            if !standing.contains(&(order.model.digest, Action::Evict)) {
                let done = self.0.entry(order.model.digest).or_default();
                done.copy = done.copy.max(order.number);
            }
        }
        let ordered = HashSet::<_>::from_iter(wanted.orders.iter().map(|it| it.model.digest));
        let is_pinned = |digest: &Digest| standing.contains(&(*digest, Action::Pin));
        // A local command that is dated after all of these may yet meet an order that we have not heard of.
        let newest = wanted.orders.first().map_or(0, |it| it.number);
        self.0.retain(|digest, it| {
            ordered.contains(digest) || is_pinned(digest) || it.declared.is_some() || it.pin > newest
        });
        duties.retain(|it| !self.has(it));
        for (_, done) in self.0.iter().filter(|it| !is_pinned(it.0)) {
            let number = done.pin;
            duties.extend(done.declared.clone().map(|model| Duty {
                action: Action::Unpin,
                model,
                number,
                is_declared: true,
            }));
        }
        duties
    }

    pub fn handle_done(&mut self, duty: &Duty, was_pinned: bool) {
        let done = self.0.entry(duty.model.digest).or_default();
        if duty.action == Action::Evict {
            done.copy = done.copy.max(duty.number);
            return;
        }
        let is_ours =
            duty.is_declared && duty.action == Action::Pin && (done.declared.is_some() || !was_pinned);
        (done.pin, done.declared) = (done.pin.max(duty.number), is_ours.then(|| duty.model.clone()));
    }

    /// A local `pin` or `unpin` overrides the orders up to this number.
    pub fn handle_local(&mut self, action: Action, digest: Digest, number: u64) {
        let done = self.0.entry(digest).or_default();
        (done.pin, done.declared) = (done.pin.max(number), None);
        if action == Action::Pin {
            done.copy = done.copy.max(number);
        }
    }
}
