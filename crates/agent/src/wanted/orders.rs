//! The record's log of orders: how one is added, and which make room. No I/O.
//!
//! A later order does not replace an earlier one, since an eviction between the two was refused or obeyed because of it.
//! Once spent orders are dropped, the record says for which versions, and up to which number.

use std::collections::{BTreeMap, BTreeSet};

use chainload_client::{
    ModelRef,
    status::{Member, Targets},
};
use chainload_model::Digest;
use chainload_registry::{Edit, Wishes};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Wanted, end_rollouts};

const FORGOTTEN: &str = "forgotten";
/// Of the evictions, unpins and cancellations that only absent nodes still need. They take about 70 kB.
pub(super) const MOST_SPENT: usize = 256;
/// Of the pins that were given on a node, and of such unpins. Each kind takes up to 100 kB, which every agent is sent at each change.
pub(super) const MOST_LOCAL: usize = 512;
/// With the entries that have ended, that is the record's 1 MB.
const MOST_BYTES: usize = 900_000;
/// What the record takes for an entry, beside its key and value.
const ENTRY_BYTES: usize = 40;
/// Versions are forgotten in this many groups, which take up to 20 kB.
const GROUPS: u16 = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub verb: Verb,
    pub model: ModelRef,
    pub targets: Targets,
    pub number: u64,
    /// Where a declaration pinned the version at the time. Those nodes refuse, whenever they hear of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub declared_on: Vec<Targets>,
    /// The node on which it was given, if it is for that one alone.
    #[serde(skip)]
    pub local_to: Option<String>,
    /// When a local one was copied to the record. Its number may be far lower.
    #[serde(skip)]
    pub copied: u64,
    #[serde(skip)]
    key: String,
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

/// Its fields are not an order's, or every node of 0.4.0 would obey it.
#[derive(Serialize, Deserialize)]
struct Local {
    node: String,
    did: Verb,
    to: ModelRef,
    number: u64,
    #[serde(default)]
    copied: u64,
}

/// For each group of versions, the number of the last order that has been dropped.
#[derive(Default, Serialize, Deserialize)]
pub struct Forgotten(BTreeMap<u16, u64>);

impl Forgotten {
    pub(super) fn of(wishes: &Wishes) -> Self {
        wishes.get(FORGOTTEN).and_then(|it| Self::deserialize(it).ok()).unwrap_or_default()
    }

    pub fn up_to(&self, digest: Digest) -> u64 {
        self.0.get(&Self::group(digest)).copied().unwrap_or(0)
    }

    pub fn latest(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }

    fn group(Digest(bytes): Digest) -> u16 {
        u16::from_be_bytes([bytes[0], bytes[1]]) % GROUPS
    }
}

impl Order {
    pub(super) fn all_in(wishes: &Wishes) -> impl Iterator<Item = Self> {
        wishes.iter().filter_map(|(key, value)| {
            let local = || {
                let Local { node, did, to, number, copied } = Local::deserialize(value).ok()?;
                Some(Self {
                    local_to: Some(node),
                    copied,
                    ..Self::new(did, &to, &Targets::default(), number)
                })
            };
            Some(Self { key: key.clone(), ..Self::deserialize(value).ok().or_else(local)? })
        })
    }

    pub fn new(verb: Verb, model: &ModelRef, targets: &Targets, number: u64) -> Self {
        let (declared_on, local_to, copied, key) = Default::default();
        Self {
            verb,
            model: model.clone(),
            targets: targets.clone(),
            number,
            declared_on,
            local_to,
            copied,
            key,
        }
    }

    /// Whether it is a pin that some node must still have, beside these orders for its version.
    pub(super) fn stands<'a>(&self, others: impl Iterator<Item = &'a Self>) -> bool {
        let ends = |it: &&Self| it.verb == Verb::Pin || it.verb == Verb::Unpin && it.declared_on.is_empty();
        self.verb == Verb::Pin
            && !others.filter(ends).any(|it| it.number > self.number && it.reaches(&self.targets))
    }

    /// Whether every node that is one of these `targets` takes it up.
    pub fn reaches(&self, targets: &Targets) -> bool {
        fn has_all<T: Ord>(all: &[T], some: &[T]) -> bool {
            BTreeSet::from_iter(all).is_superset(&some.iter().collect())
        }
        let ours = &self.targets;
        let has_places = has_all(&ours.domains, &targets.domains) && has_all(&ours.nodes, &targets.nodes);
        self.local_to.is_none()
            && has_all(&targets.select, &ours.select)
            && (ours.are_everywhere() || has_places && !targets.are_everywhere())
    }
}

/// Returns its number. `nodes` are all that it means, where that is known.
pub fn order(
    edit: &mut Edit,
    verb: Verb,
    model: &ModelRef,
    targets: &Targets,
    nodes: Option<&[Member]>,
) -> u64 {
    let Wanted { rollouts, orders, .. } = Wanted::of(&edit.wishes);
    let pinned = rollouts.iter().filter(|it| it.pin && it.model.digest == model.digest);
    let pinned = pinned.filter(|it| nodes.is_none_or(|all| all.iter().any(|node| it.targets.include(node))));
    let declared_on =
        pinned.filter(|_| matches!(verb, Verb::Unpin | Verb::Evict)).map(|it| it.targets.clone());
    let new = Order { declared_on: declared_on.collect(), ..Order::new(verb, model, targets, edit.number) };
    // A repeat takes the place of an earlier order, unless one of another kind lies between.
    let earlier = orders.iter().filter(|it| it.model.digest == model.digest && it.local_to.is_none());
    let is_repeated = |old: &&Order| {
        (&old.model, &old.declared_on) == (model, &new.declared_on) && new.reaches(&old.targets)
    };
    earlier.take_while(|it| it.verb == verb).filter(is_repeated).for_each(|old| edit.end(old.key.clone()));
    edit.is_a_remedy = match verb {
        Verb::Unpin => orders.iter().any(|it| it.verb == Verb::Pin && it.model.digest == model.digest),
        _ => verb == Verb::Cancel && rollouts.iter().any(|it| it.model == *model),
    };
    if verb == Verb::Cancel {
        end_rollouts(edit, |old| old.model == *model);
    }
    edit.put(format!("order/{}", Digest::of(json!(new).to_string().as_bytes()).short()), json!(new), None);
    new.number
}

/// Once every target has obeyed an eviction, the rollouts that it withdrew from all their nodes have nothing left to do.
pub fn end_evicted(edit: &mut Edit, model: &ModelRef, targets: &Targets, number: u64) {
    let eviction = Order::new(Verb::Evict, model, targets, number);
    end_rollouts(edit, |it| {
        it.model.digest == model.digest && it.number < number && eviction.reaches(&it.targets)
    });
}

/// Keeps a `pin` or `unpin` that was given on a node, for the day that it loses its state. It is replayed as order `number`.
pub fn keep_local(edit: &mut Edit, node: &str, verb: Verb, model: &ModelRef, number: u64) {
    let local = Local { node: node.into(), did: verb, to: model.clone(), number, copied: edit.number };
    edit.put(format!("local/{node}/{}", model.digest.short()), json!(local), None);
}

/// Ends each edit. It drops spent orders, oldest first, and then the copies of local ones.
pub fn make_room(edit: &mut Edit) {
    let wishes = edit.outcome();
    let (Wanted { rollouts, orders, mut forgotten }, mut spent, mut local) =
        (Wanted::of(&wishes), Vec::new(), Vec::new());
    let mut by_version = BTreeMap::<_, Vec<_>>::new();
    orders.iter().for_each(|it| by_version.entry(it.model.digest).or_default().push(it));
    for order in &orders {
        let others = &by_version[&order.model.digest];
        let stands = |pin: &Order| pin.stands(others.iter().copied());
        let repeats = |it: &&Order| {
            (it.verb, &it.model) == (order.verb, &order.model)
                && it.number > order.number
                && it.reaches(&order.targets)
        };
        // One that holds back an earlier pin or rollout is needed for as long as that lasts, or until it is repeated.
        let is_needed = match order.verb {
            Verb::Pin => stands(order),
            _ if others.iter().any(|it| repeats(it) && it.declared_on.len() <= order.declared_on.len()) => {
                false
            }
            Verb::Unpin => others.iter().any(|it| it.number < order.number && stands(it)),
            _ => rollouts.iter().any(|it| it.model.digest == order.model.digest && it.number < order.number),
        };
        match order.local_to {
            Some(_) if order.verb == Verb::Unpin || is_needed => local.push(order),
            _ if !is_needed && order.number < edit.number => spent.push(order),
            _ => {}
        }
    }

    let size = |key: &String| key.len() + wishes[key].to_string().len() + ENTRY_BYTES;
    let mut bytes: usize = wishes.keys().map(size).sum();
    let mut count = spent.iter().filter(|it| it.verb != Verb::Pin).count();
    while count > MOST_SPENT || spent.len() > 2 * MOST_SPENT || bytes > MOST_BYTES {
        let Some(order) = spent.pop() else { break };
        (count, bytes) = (count - usize::from(order.verb != Verb::Pin), bytes - size(&order.key));
        edit.end(order.key.clone());
        if matches!(order.verb, Verb::Unpin | Verb::Evict) {
            let number = forgotten.0.entry(Forgotten::group(order.model.digest)).or_default();
            *number = order.number.max(*number);
            edit.put(FORGOTTEN.into(), json!(forgotten), None);
        }
    }
    for verb in [Verb::Unpin, Verb::Pin] {
        let mut kept = Vec::from_iter(local.iter().filter(|it| it.verb == verb));
        while kept.len() > MOST_LOCAL || bytes > MOST_BYTES {
            let Some(order) = kept.pop() else { break };
            bytes -= size(&order.key);
            edit.end(order.key.clone());
        }
    }
}
