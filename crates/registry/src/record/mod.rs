//! The fleet's record: what it should hold, as values under keys. No I/O.
//!
//! Each edit has a number above all that it saw, and under each key the higher number wins. An entry that ends keeps
//! its number. So any two copies merge, in any order and any number of times, and an old copy undoes nothing.

mod earlier;
mod replica;
pub(crate) mod seal;
#[cfg(test)]
mod simulation;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use serde_json::Value;

pub(crate) use self::{
    earlier::{EarlierMemory, time_left},
    replica::{Memory, Replica},
};

/// Of the entries that have ended. They take up to 40 kB, which every agent is sent at each change.
const MOST_ENDED: usize = 512;
/// A restored record may never have had an entry below its floor. With these keys it takes one back, since an old one undoes
/// nothing: a declaration is only ever replaced, and a tag's move counts only for a declaration before it.
const LASTING: [&str; 2] = ["declared", "tag/"];
const MOST_ADDRESSES: usize = 32;
/// The stored countdowns may be this far behind, so an entry lasts up to this much longer for each restart of all agents.
const MOST_LAG: Duration = Duration::from_secs(600);
/// The key of an entry that is no wish. While it lives, the registry has lately been found empty, and may lack members.
const EMPTIED: &str = "emptied";
/// It is written up to 3 s after the loss is seen, so it ends with the 30 s for which those who saw that wait for others.
const AFTER_EMPTYING: Duration = Duration::from_secs(27);

/// The live entries, by key.
pub type Wishes = BTreeMap<String, Value>;

/// Drawn by the agent that first writes a record. It begins with the date, so of two for one fleet the older stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FleetId(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    fleet: Option<FleetId>,
    /// Hashes of the registry's addresses, as the fleet's agents have had them.
    addresses: BTreeSet<String>,
    entries: BTreeMap<String, Entry>,
    /// An entry that is not here, and whose number is no higher, has ended and been dropped.
    floor: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    number: u64,
    /// `None` once it has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    wish: Option<Value>,
    /// Every agent counts this down by its own uptime, and the lowest count wins. So no date need be right.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    left: Option<Duration>,
}

/// One edit, while it is being planned.
pub struct Edit {
    /// The date in milliseconds, or else just above all before it. So edits on the two sides of a restore go by date.
    pub number: u64,
    /// As they were before it.
    pub wishes: Wishes,
    /// It ends something, and so is taken even by a record that is full.
    pub is_a_remedy: bool,
    changes: BTreeMap<String, Entry>,
}

impl Edit {
    pub fn new(number: u64, wishes: Wishes) -> Self {
        Self { number, wishes, is_a_remedy: false, changes: BTreeMap::new() }
    }

    /// The wishes as they are after it.
    pub fn outcome(&self) -> Wishes {
        let kept = self.wishes.iter().filter(|it| !self.changes.contains_key(it.0));
        let changed = self.changes.iter().filter_map(|(key, it)| Some((key, it.wish.as_ref()?)));
        kept.chain(changed).map(|(key, it)| (key.clone(), it.clone())).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// With a `lifetime`, it ends by itself once agents have been running for that long.
    pub fn put(&mut self, key: String, wish: Value, lifetime: Option<Duration>) {
        self.changes.insert(key, Entry { number: self.number, wish: Some(wish), left: lifetime });
    }

    pub fn end(&mut self, key: String) {
        self.changes.insert(key, Entry::ended(self.number));
    }
}

impl Record {
    pub(crate) fn wishes(&self) -> Wishes {
        let wishes = self.entries.iter().filter(|it| it.0 != EMPTIED);
        wishes.filter_map(|(key, it)| Some((key.clone(), it.wish.clone()?))).collect()
    }

    /// So that agents which did not see the loss, or have restarted since, know of it too.
    pub(crate) fn note_emptying(&mut self, date: Duration) {
        let mut edit = self.begin_edit(date);
        edit.put(EMPTIED.into(), true.into(), Some(AFTER_EMPTYING));
        self.apply(&edit);
    }

    pub(crate) fn was_lately_emptied(&self) -> bool {
        self.entries.get(EMPTIED).is_some_and(|it| it.wish.is_some())
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        // One that was begun apart has not ended what it never had.
        let is_apart = self.fleet.zip(other.fleet).is_some_and(|(ours, theirs)| ours != theirs);
        let has_dropped = |floor, key: &str, it: &Entry| {
            !is_apart
                && it.number <= floor
                && !(it.wish.is_some() && LASTING.iter().any(|it| key.starts_with(it)))
        };
        self.fleet = self.fleet.into_iter().chain(other.fleet).min();
        self.addresses = self.addresses.union(&other.addresses).take(MOST_ADDRESSES).cloned().collect();
        self.entries.retain(|key, it| other.entries.contains_key(key) || !has_dropped(other.floor, key, it));
        for (key, theirs) in &other.entries {
            if self.entries.get(key).map_or(!has_dropped(self.floor, key, theirs), |ours| theirs.beats(ours))
            {
                self.entries.insert(key.clone(), theirs.clone());
            }
        }
        self.floor = self.floor.max(other.floor);
    }

    pub(crate) fn begin_edit(&self, date: Duration) -> Edit {
        Edit::new(self.highest().saturating_add(1).max(date.as_millis() as u64), self.wishes())
    }

    pub(crate) fn highest(&self) -> u64 {
        self.entries.values().fold(self.floor, |highest, it| highest.max(it.number))
    }

    pub(crate) fn apply(&mut self, edit: &Edit) {
        self.entries.extend(edit.changes.clone());
        let mut ended =
            Vec::from_iter(self.entries.values().filter(|it| it.wish.is_none()).map(|it| it.number));
        ended.sort_by_key(|&number| Reverse(number));
        if let Some(&last) = ended.get(MOST_ENDED) {
            self.entries.retain(|_, it| it.wish.is_some() || it.number > last);
            self.floor = self.floor.max(last);
        }
    }

    /// Whether this very edit stands here.
    pub(crate) fn shows(&self, edit: &Edit) -> bool {
        let shows = |ours: &Entry, it: &Entry| (ours.number, &ours.wish) == (it.number, &it.wish);
        edit.changes.iter().all(|(key, it)| self.entries.get(key).is_some_and(|ours| shows(ours, it)))
    }

    /// Returns whether any entry has ended.
    fn pass(&mut self, time: Duration) -> bool {
        let mut has_ended = false;
        for entry in self.entries.values_mut() {
            entry.left = entry.left.map(|left| left.saturating_sub(time));
            if entry.left == Some(Duration::ZERO) {
                (*entry, has_ended) = (Entry::ended(entry.number), true);
            }
        }
        has_ended
    }

    /// Whether it is worth writing over a copy that has been merged into it.
    pub(crate) fn is_ahead_of(&self, older: &Self) -> bool {
        let is_alike = |((key, ours), (its_key, it)): ((_, &Entry), (_, &Entry))| {
            let lag = it.left.unwrap_or_default().saturating_sub(ours.left.unwrap_or_default());
            (key, ours.number, &ours.wish) == (its_key, it.number, &it.wish) && lag < MOST_LAG
        };
        // Agents may each have an address of their own, and must not all write.
        (self.addresses != older.addresses && older.addresses.len() < MOST_ADDRESSES)
            || (self.fleet, self.floor) != (older.fleet, older.floor)
            || self.entries.len() != older.entries.len()
            || !self.entries.iter().zip(&older.entries).all(is_alike)
    }
}

impl Entry {
    fn ended(number: u64) -> Self {
        Self { number, wish: None, left: None }
    }

    fn beats(&self, other: &Self) -> bool {
        // Two sides of a restore may have drawn one number.
        let differ = self.number == other.number && self.wish != other.wish;
        let rank = |it: &Self| {
            let text = it.wish.as_ref().filter(|_| differ).map(Value::to_string);
            (it.number, it.wish.is_none(), text, Reverse(it.left.unwrap_or(Duration::MAX)))
        };
        rank(self) > rank(other)
    }
}
