//! The log of the rollouts that have been started, and of the versions that have been cancelled. No I/O.
//!
//! An entry has a place and a date. Places only grow, so after one fast clock they are mere counts, and say nothing of
//! entries that were made on the two sides of a restore. Those are compared by their dates.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::id_of;

/// Of the ended rollouts that the log names. They take 7 to 14 kB, which every agent is sent at each change.
pub(super) const MOST_ENDED: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    /// The places, by [id](id_of). Each is its entry's date, or else just after all before it.
    starts: BTreeMap<String, u64>,
    /// In milliseconds since 1970, where they differ from the places.
    #[serde(default)]
    dates: BTreeMap<String, u64>,
    /// An ended rollout is dropped just if it lies before this place, and is dated no later than [`Self::horizon`].
    from: u64,
    dropped_at: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub date: u64,
    place: u64,
}

impl Log {
    /// A cancellation also ends the earlier rollouts of its version that etcd had lost.
    pub fn cancel(&mut self, version: &Value, date: Duration) {
        let date = self.cancelled(version).map_or(0, |it| it.saturating_add(1)).max(date.as_millis() as u64);
        self.put(id_of("", version), self.next(date));
    }

    /// The date of the version's last cancellation.
    pub(super) fn cancelled(&self, version: &Value) -> Option<u64> {
        self.get(&id_of("", version)).map(|it| it.date)
    }

    pub(super) fn get(&self, id: &str) -> Option<Entry> {
        self.starts.get(id).map(|&place| Entry { date: *self.dates.get(id).unwrap_or(&place), place })
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = &String> {
        self.starts.keys()
    }

    /// Whether it has heard of a rollout, which the other may have logged.
    pub(super) fn covers(&self, id: &str, other: &Self) -> bool {
        let was_dropped = |it: Entry| it.place < self.from && it.date <= self.horizon();
        self.starts.contains_key(id) || other.get(id).is_some_and(was_dropped)
    }

    pub(super) fn is_ahead_of(&self, other: &Self) -> bool {
        self.from > other.from
            || self.horizon() > other.horizon()
            || self.ids().any(|id| other.get(id).is_none())
    }

    /// Unless it is there.
    pub(super) fn add(&mut self, id: String, date: u64) {
        if !self.starts.contains_key(&id) {
            self.put(id, self.next(date));
        }
    }

    pub(super) fn remove(&mut self, id: &str) {
        self.starts.remove(id);
        self.dates.remove(id);
    }

    pub(super) fn join(&mut self, other: &Self, live: &BTreeSet<String>) {
        for id in other.ids() {
            self.put(id.clone(), self.get(id).max(other.get(id)).expect("the other has it"));
        }
        if other.from > 0 {
            (self.from, self.dropped_at) =
                (self.from.max(other.from), Some(self.horizon().max(other.horizon())));
        }
        self.drop_old(live);
    }

    /// Entries that are dated in the future stay, up to as many again. Or every later start would seem to have been dropped.
    pub(super) fn shorten(&mut self, live: &BTreeSet<String>, now: u64) {
        let mut ended =
            Vec::from_iter(self.ids().filter(|id| !live.contains(*id)).filter_map(|id| self.get(id)));
        ended.sort_by_key(|it| it.place);
        ended.truncate(ended.len().saturating_sub(MOST_ENDED));
        if let Some(last) = ended.last().map(|it| it.place) {
            ended.sort();
            let count =
                ended.partition_point(|it| it.date <= now).max(ended.len().saturating_sub(MOST_ENDED));
            self.dropped_at = Some(ended[..count].last().map_or(0, |it| it.date).max(self.horizon()));
            self.from = last.saturating_add(1).max(self.from);
        }
        self.drop_old(live);
    }

    /// What may replace an `older` log while these rollouts are `lacking` beside it. They must not seem to have ended.
    pub(super) fn without(&self, lacking: impl Iterator<Item = String>, older: &Self) -> Self {
        let mut log = Self { from: older.from, dropped_at: older.dropped_at, ..self.clone() };
        lacking.for_each(|id| log.remove(&id));
        log
    }

    fn horizon(&self) -> u64 {
        self.dropped_at.unwrap_or(self.from)
    }

    fn drop_old(&mut self, live: &BTreeSet<String>) {
        let horizon = self.horizon();
        self.starts.retain(|id, place| {
            *place >= self.from || *self.dates.get(id).unwrap_or(place) > horizon || live.contains(id)
        });
        self.dates.retain(|id, _| self.starts.contains_key(id));
    }

    fn next(&self, date: u64) -> Entry {
        let last = self.starts.values().fold(self.from, |last, &it| last.max(it));
        Entry { date, place: last.saturating_add(1).max(date) }
    }

    fn put(&mut self, id: String, Entry { date, place }: Entry) {
        self.dates.remove(&id);
        self.dates.extend((date != place).then(|| (id.clone(), date)));
        self.starts.insert(id, place);
    }
}
