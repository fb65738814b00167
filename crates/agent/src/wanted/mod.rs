//! What the fleet's record says, and how each command edits it. No I/O.
//!
//! ```text
//! rollout/HASH    a rollout: one for each model name, tier and set of targets
//! order/HASH      the last pin or unpin, eviction or cancellation, for one version and set of targets
//! declared        the rollouts of the last `apply`
//! tag/NAME        the latest move of a declared tag that any node has seen
//! ```

pub mod duties;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use chainload_client::{
    ModelRef,
    status::{Rollout, Targets},
};
use chainload_model::Digest;
use chainload_registry::{Edit, Wishes};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const DECLARED: &str = "declared";
/// Of the orders that only absent nodes still need. They take about 70 kB.
const MOST_SPENT: usize = 256;

/// Each list has the newest first. Declared rollouts keep the place and order of their `apply`.
#[derive(Default)]
pub struct Wanted {
    pub rollouts: Vec<Rollout>,
    pub orders: Vec<Order>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub verb: Verb,
    pub model: ModelRef,
    pub targets: Targets,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verb {
    Pin,
    Unpin,
    Evict,
    /// Ends the earlier rollouts of its version, also those that its writer had yet to hear of.
    Cancel,
}

#[derive(Serialize, Deserialize)]
struct Moved {
    model: ModelRef,
    /// Of the edit since which it names this version.
    number: u64,
    /// The store's own number for the move.
    in_store: u64,
    /// The store's date for it. With the version, it tells one store's move from another's.
    #[serde(default)]
    since: Option<u64>,
}

impl Moved {
    fn of(name: &str, wishes: &Wishes) -> Option<Self> {
        Self::deserialize(wishes.get(&format!("tag/{name}"))?).ok()
    }

    fn put(&self, name: &str, edit: &mut Edit) {
        edit.put(format!("tag/{name}"), json!(self), None);
    }
}

/// What one node's store says of a tag.
#[derive(Clone)]
pub struct Sighting {
    /// The number of its last move.
    pub in_store: u64,
    pub model: ModelRef,
    /// What it has named and since when, newest first. Empty for a source's URL, or a tag of 0.3.0.
    pub history: Vec<(ModelRef, u64)>,
}

impl Sighting {
    /// Whether that store has the fleet's last move. If not, it lags, or is another store.
    pub fn continues(&self, name: &str, wishes: &Wishes) -> bool {
        Moved::of(name, wishes).is_none_or(|last| {
            self.in_store >= last.in_store
                && last.since.is_none_or(|it| self.history.contains(&(last.model, it)))
        })
    }

    fn moved(&self, number: u64) -> Moved {
        let since = self.history.iter().find(|it| it.0 == self.model).map(|it| it.1);
        Moved { model: self.model.clone(), number, in_store: self.in_store, since }
    }
}

impl Wanted {
    /// What does not parse is passed over.
    pub fn of(wishes: &Wishes) -> Self {
        let mut orders = Vec::from_iter(wishes.values().filter_map(|it| Order::deserialize(it).ok()));
        orders.sort_by_key(|it| Reverse(it.number));
        // 0.2.0 kept a replaced rollout for a while, beside a longer-lived entry that `ends` it.
        let ended = wishes.values().filter_map(|value| value["ends"].as_array()).flatten();
        let ended: HashSet<_> = ended.filter_map(Value::as_str).collect();
        let is_cancelled = |it: &Rollout| {
            orders.iter().any(|order| {
                order.verb == Verb::Cancel && order.model == it.model && order.number > it.number
            })
        };
        let mut rollouts = Vec::from_iter(wishes.values().filter_map(|it| Rollout::deserialize(it).ok()));
        rollouts.retain(|it| !ended.contains(&*it.id) && !is_cancelled(it));
        rollouts.sort_by_key(|it| Reverse(it.number));
        // An earlier release's lies under another key than the one that replaces it.
        let mut keys = HashSet::new();
        rollouts.retain(|it| keys.insert(key_of(it)));
        let declared = wishes.get(DECLARED).and_then(|it| Vec::<Rollout>::deserialize(it).ok());
        rollouts.extend(declared.into_iter().flatten());
        rollouts.sort_by_key(|it| Reverse(it.number));
        Self { rollouts: rollouts.into_iter().map(|it| follow_tag(it, wishes)).collect(), orders }
    }
}

fn follow_tag(declared: Rollout, wishes: &Wishes) -> Rollout {
    let moved = declared.declared.as_ref().and_then(|name| Moved::of(name, wishes));
    match moved.filter(|it| it.number > declared.number) {
        Some(Moved { model, number, .. }) => {
            Rollout { id: format!("{}-{number}", declared.id), model, number, ..declared }
        }
        None => declared,
    }
}

/// Replaces the rollout that has its key. Gives `None`, and does nothing, if that is of another version and it may not.
pub fn start(edit: &mut Edit, wish: &Rollout, lifetime: Duration, may_replace: bool) -> Option<Rollout> {
    let key = key_of(wish);
    let mut rollouts = Wanted::of(&edit.wishes).rollouts.into_iter();
    let (previous, previous_only) = match rollouts.find(|old| old.declared.is_none() && key_of(old) == key) {
        None => (None, Vec::new()),
        Some(old) if (&old.model, &old.only) == (&wish.model, &wish.only) => {
            (old.previous, old.previous_only)
        }
        Some(old) if may_replace => (Some(old.model), old.only),
        Some(_) => return None,
    };
    end_rollouts(edit, |old| key_of(old) == key);
    let started = Rollout { previous, previous_only, number: edit.number, ..wish.clone() };
    edit.put(key, json!(started), Some(lifetime));
    Some(started)
}

/// Replaces all that was declared. Does nothing, and fails with a tag's name, if its store lacks the fleet's last move.
pub fn declare(
    edit: &mut Edit,
    rollouts: &[Rollout],
    tags: &BTreeMap<String, Sighting>,
) -> Result<Vec<Rollout>, String> {
    if let Some((name, _)) = tags.iter().find(|(name, seen)| !seen.continues(name, &edit.wishes)) {
        return Err(name.clone());
    }
    let earlier = Vec::from_iter(edit.wishes.keys().filter(|it| it.starts_with("tag/")).cloned());
    earlier.into_iter().for_each(|key| edit.end(key));
    tags.iter().for_each(|(name, seen)| seen.moved(edit.number).put(name, edit));
    let rollouts = Vec::from_iter(rollouts.iter().map(|it| Rollout { number: edit.number, ..it.clone() }));
    edit.put(DECLARED.into(), json!(rollouts), None);
    Ok(rollouts)
}

/// The store's number for the last move that the fleet follows.
pub fn last_move(name: &str, wishes: &Wishes) -> Option<u64> {
    Moved::of(name, wishes).map(|it| it.in_store)
}

/// Any node of the same store may raise a tag, and none may lower it. It has a key of its own, so that an agent that has
/// yet to hear of a later `apply` cannot undo that.
pub fn move_tag(edit: &mut Edit, name: &str, seen: &Sighting) {
    let is_ahead = |it: &Moved| seen.in_store > it.in_store && seen.continues(name, &edit.wishes);
    if let Some(last) = Moved::of(name, &edit.wishes).filter(is_ahead) {
        seen.moved(if seen.model == last.model { last.number } else { edit.number }).put(name, edit);
    }
}

/// Returns its number.
pub fn order(edit: &mut Edit, verb: Verb, model: &ModelRef, targets: &Targets) -> u64 {
    let new = Order { verb, model: model.clone(), targets: targets.clone(), number: edit.number };
    let Wanted { rollouts, mut orders } = Wanted::of(&edit.wishes);
    let is_replaced = |old: &mut Order| {
        old.subject() == new.subject() && (old.targets == *targets || *targets == Targets::default())
    };
    orders.extract_if(.., is_replaced).for_each(|old| edit.end(old.key()));
    // One that holds back an earlier pin or rollout is needed for as long as that lasts.
    let is_spent = |it: &&Order| {
        let is_earlier = |model: &ModelRef, number| model.digest == it.model.digest && number < it.number;
        it.verb != Verb::Pin
            && !orders.iter().any(|old| old.verb == Verb::Pin && is_earlier(&old.model, old.number))
            && !rollouts.iter().any(|old| is_earlier(&old.model, old.number))
    };
    orders.iter().filter(is_spent).skip(MOST_SPENT - 1).for_each(|old| edit.end(old.key()));
    if verb == Verb::Cancel {
        end_rollouts(edit, |old| old.model == *model);
    }
    edit.put(new.key(), json!(new), None);
    new.number
}

fn end_rollouts(edit: &mut Edit, is_meant: impl Fn(&Rollout) -> bool) {
    let meant = edit.wishes.iter().filter(|it| Rollout::deserialize(it.1).is_ok_and(|it| is_meant(&it)));
    Vec::from_iter(meant.map(|it| it.0.clone())).into_iter().for_each(|key| edit.end(key));
}

impl Order {
    /// Orders with one subject undo or repeat each other.
    fn subject(&self) -> Value {
        match self.verb {
            Verb::Pin | Verb::Unpin => json!([Verb::Pin, self.model.digest]),
            Verb::Evict => json!([Verb::Evict, self.model.digest]),
            Verb::Cancel => json!([Verb::Cancel, self.model]),
        }
    }

    fn key(&self) -> String {
        key("order", self.subject(), &self.targets)
    }
}

/// Rollouts with one key replace each other.
fn key_of(rollout: &Rollout) -> String {
    key("rollout", json!([rollout.model.name, rollout.tier]), &rollout.targets)
}

/// Stored entries rest on it, so it must never change.
fn key(kind: &str, subject: Value, Targets { domains, nodes, select }: &Targets) -> String {
    let domains = BTreeSet::from_iter(domains.iter().map(|it| it.strip_suffix('/').unwrap_or(it)));
    let place = json!([subject, domains, BTreeSet::from_iter(nodes), BTreeSet::from_iter(select)]);
    format!("{kind}/{}", &Digest::of(place.to_string().as_bytes()).to_string()[..32])
}
