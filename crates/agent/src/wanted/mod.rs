//! What the fleet's record says, and how each command edits it. No I/O.
//!
//! ```text
//! rollout/HASH    a rollout: one for each model name, tier and set of targets
//! order/HASH      a pin, unpin, eviction or cancellation
//! local/NODE/HASH the last pin or unpin of one version that was given on a node
//! forgotten       up to which numbers orders have been dropped
//! declared        the rollouts of the last `apply`
//! tag/NAME        what a declared tag was last seen to resolve to
//! ```

pub mod duties;
mod orders;
#[cfg(test)]
mod simulation;
pub mod tags;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use chainload_client::status::{Rollout, Targets};
use chainload_model::Digest;
use chainload_registry::{Edit, Registry, RegistryError, Wishes};
use serde::Deserialize;
use serde_json::{Value, json};

pub use self::orders::{Order, Verb, end_evicted, keep_local, order};
use self::{
    orders::{Forgotten, make_room},
    tags::{Resolved, Sighting},
};

const DECLARED: &str = "declared";

/// Each list has the newest first. Declared rollouts keep the place and order of their `apply`.
#[derive(Default)]
pub struct Wanted {
    pub rollouts: Vec<Rollout>,
    pub orders: Vec<Order>,
    pub forgotten: Forgotten,
}

impl Wanted {
    /// What does not parse is passed over.
    pub fn of(wishes: &Wishes) -> Self {
        let mut orders = Vec::from_iter(Order::all_in(wishes));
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
        let rollouts = rollouts.into_iter().map(|it| tags::follow(it, wishes)).collect();
        Self { rollouts, orders, forgotten: Forgotten::of(wishes) }
    }

    /// The fleet commands' pins of it that stand, be their nodes there or not.
    pub fn pins(&self, digest: Digest) -> impl Iterator<Item = &Order> {
        let orders = self.orders.iter().filter(move |it| it.model.digest == digest && it.local_to.is_none());
        orders.clone().filter(move |it| it.stands(orders.clone()))
    }
}

/// Every change of the record goes through this, so that spent orders never keep one out.
pub async fn edit<T>(registry: &Registry, plan: impl Fn(&mut Edit) -> T) -> Result<T, RegistryError> {
    registry.edit(|edit| (plan(edit), make_room(edit)).0).await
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

/// Replaces all that was declared. Does nothing, and fails with a tag's name, if its store may not move it.
pub fn declare(
    edit: &mut Edit,
    rollouts: &[Rollout],
    tags: &BTreeMap<String, Sighting>,
) -> Result<Vec<Rollout>, String> {
    if let Some((name, _)) = tags
        .iter()
        .find(|(name, seen)| Resolved::of(name, &edit.wishes).is_some_and(|it| !seen.may_declare(&it)))
    {
        return Err(name.clone());
    }
    let earlier = Vec::from_iter(edit.wishes.keys().filter(|it| it.starts_with("tag/")).cloned());
    earlier.into_iter().for_each(|key| edit.end(key));
    for (name, seen) in tags {
        let fleets = Resolved::of(name, &edit.wishes).filter(|it| seen.may_lag_behind(it));
        tags::put(edit, name, fleets.as_ref().unwrap_or(&seen.now), edit.number);
    }
    let rollouts = Vec::from_iter(rollouts.iter().map(|it| Rollout { number: edit.number, ..it.clone() }));
    edit.put(DECLARED.into(), json!(rollouts), None);
    Ok(rollouts)
}

fn end_rollouts(edit: &mut Edit, is_meant: impl Fn(&Rollout) -> bool) {
    let meant = edit.wishes.iter().filter(|it| Rollout::deserialize(it.1).is_ok_and(|it| is_meant(&it)));
    Vec::from_iter(meant.map(|it| it.0.clone())).into_iter().for_each(|key| edit.end(key));
}

/// Rollouts with one key replace each other. Stored entries rest on it, so it must never change.
fn key_of(Rollout { model, tier, targets: Targets { domains, nodes, select }, .. }: &Rollout) -> String {
    let domains = BTreeSet::from_iter(domains.iter().map(|it| it.strip_suffix('/').unwrap_or(it)));
    let place = json!([[model.name, tier], domains, BTreeSet::from_iter(nodes), BTreeSet::from_iter(select)]);
    format!("rollout/{}", &Digest::of(place.to_string().as_bytes()).to_string()[..32])
}
