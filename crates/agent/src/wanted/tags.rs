//! Which version the fleet takes a declared tag for. No I/O.
//!
//! Agents may read mirrors that lag, or another store altogether. So a store moves the fleet's tag only if it has been
//! where the fleet is. An answer from an earlier move may be a restore or a stale replica, so only `apply` follows it.

use chainload_client::{ModelRef, status::Rollout};
use chainload_registry::{Edit, Wishes};
use serde::{Deserialize, Serialize};
use serde_json::json;

/// What a store resolves a tag to.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Resolved {
    pub model: ModelRef,
    /// The store's own number for the move. It may stand still, or go back.
    pub in_store: u64,
}

/// One node's look at a tag.
#[derive(Clone)]
pub struct Sighting {
    pub now: Resolved,
    /// What its store last said that the fleet followed too.
    pub before: Option<Resolved>,
    /// The fleet's version, if that store has it, or its tag has named it.
    pub has_had: Option<ModelRef>,
}

#[derive(Serialize, Deserialize)]
struct Moved {
    #[serde(flatten)]
    to: Resolved,
    /// Of the edit since which it names this version.
    number: u64,
}

impl Resolved {
    /// What the fleet follows.
    pub fn of(name: &str, wishes: &Wishes) -> Option<Self> {
        Moved::of(name, wishes).map(|it| it.to)
    }
}

impl Sighting {
    pub fn may_follow(&self, fleets: &Resolved) -> bool {
        self.now.model == fleets.model || self.is_news(fleets)
    }

    /// What to keep as `before`, once the fleet follows this version.
    pub fn into_agreement(self) -> Resolved {
        self.before
            .filter(|it| it.model == self.now.model && it.in_store > self.now.in_store)
            .unwrap_or(self.now)
    }

    pub fn may_declare(&self, fleets: &Resolved) -> bool {
        self.may_follow(fleets) || self.has_agreed(fleets)
    }

    /// It names the fleet's version, but has not been seen at the fleet's move. One that has, and is back, was restored.
    pub fn may_lag_behind(&self, fleets: &Resolved) -> bool {
        self.now.model == fleets.model && !self.is_news(fleets) && !self.has_agreed(fleets)
    }

    pub fn is_news(&self, fleets: &Resolved) -> bool {
        let has_it = self.now.model == fleets.model || self.has_had.as_ref() == Some(&fleets.model);
        self.has_agreed(fleets) && self.now != *fleets && self.now.in_store >= fleets.in_store
            || has_it && self.now.in_store > fleets.in_store
    }

    fn has_agreed(&self, fleets: &Resolved) -> bool {
        self.before.as_ref().is_some_and(|it| it.model == fleets.model && it.in_store >= fleets.in_store)
    }
}

impl Moved {
    fn of(name: &str, wishes: &Wishes) -> Option<Self> {
        Self::deserialize(wishes.get(&format!("tag/{name}"))?).ok()
    }
}

/// A tag has a key of its own, so that an agent that has yet to hear of a later `apply` cannot undo that.
pub fn move_tag(edit: &mut Edit, name: &str, seen: &Sighting) {
    if let Some(last) = Moved::of(name, &edit.wishes).filter(|it| seen.is_news(&it.to)) {
        put(edit, name, &seen.now, if seen.now.model == last.to.model { last.number } else { edit.number });
    }
}

pub(super) fn put(edit: &mut Edit, name: &str, to: &Resolved, number: u64) {
    edit.put(format!("tag/{name}"), json!(Moved { to: to.clone(), number }), None);
}

pub(super) fn follow(declared: Rollout, wishes: &Wishes) -> Rollout {
    let moved = declared.declared.as_ref().and_then(|name| Moved::of(name, wishes));
    match moved.filter(|it| it.number > declared.number) {
        Some(Moved { to, number }) => {
            Rollout { id: format!("{}-{number}", declared.id), model: to.model, number, ..declared }
        }
        None => declared,
    }
}
