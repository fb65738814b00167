//! Joins the rollouts that an agent remembers with those that etcd has, whichever is older. No I/O.
//!
//! Beside the rollouts lies a log of those that have been started. One that is in the log and not among the rollouts has
//! ended, for good. One that is in neither was lost. So an end needs no write, and counts whoever or whatever made it.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Rollouts;

/// Of the ended rollouts that the log names. They take 7 kB, which every agent is sent at each change.
const MOST_ENDED: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Wishes {
    pub rollouts: Rollouts,
    pub log: Log,
    /// Somebody has taken a turn, so an etcd with none has lost data.
    pub has_turn: bool,
    /// By id, our own date when we first saw each rollout. A listing has none.
    heard: BTreeMap<String, Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    /// By [id](id_of), in milliseconds since 1970. Each is later than all before it, whatever the date.
    starts: BTreeMap<String, u64>,
    /// Every rollout from before this has ended, unless it is among the starts.
    from: u64,
}

impl Wishes {
    /// Takes in a whole listing, which was made after all that these have heard. Returns whether etcd is behind.
    pub fn join(&mut self, found: &Self, date: Duration) -> bool {
        let mut rollouts = self.without_ended(found);
        for (key, value) in std::mem::take(&mut self.rollouts) {
            if rollouts.get(&key) == Some(&value) {
                continue;
            }
            let own = self.log.entry(&key, &value);
            let is_outdone = rollouts.get(&key).is_some_and(|rival| match found.log.entry(&key, rival) {
                // An earlier build dates only its end.
                (None, _) => rival["expires_unix_seconds"].as_u64() > value["expires_unix_seconds"].as_u64(),
                entry => entry > own,
            }) || found.log.cancelled(&value) > own.0.max(self.log.cancelled(&value));
            // An earlier build logs nothing, so a loss of its rollout may look like a cancellation.
            let may_be_lost = own.0.is_some() || self.has_turn && !found.has_turn;
            if is_outdone || !may_be_lost || found.log.covers(&own) {
                continue;
            }
            match self.seconds_left(&key, &value, date) {
                // Our date may be wrong, so others must not hear that it has ended.
                0 => _ = self.log.starts.remove(&own.1),
                _ => _ = rollouts.insert(key, value),
            }
        }
        self.rollouts = rollouts;
        self.has_turn |= found.has_turn;
        self.log.starts.extend(found.log.starts.clone());
        self.log.from = self.log.from.max(found.log.from);
        let live = self.ids();
        self.log.starts.retain(|id, start| *start >= self.log.from || live.contains(id));
        self.heard = live.iter().map(|id| (id.clone(), *self.heard.get(id).unwrap_or(&date))).collect();
        self.rollouts != found.rollouts
            || self.log.from > found.log.from
            || live.iter().chain(self.log.starts.keys()).any(|id| !found.log.starts.contains_key(id))
    }

    /// The rollouts of a listing, but for those that are known to have ended.
    pub fn without_ended(&self, found: &Self) -> Rollouts {
        let mut rollouts = found.rollouts.clone();
        rollouts.retain(|key, value| {
            self.rollouts.get(key) == Some(value) || !self.log.covers(&found.log.entry(key, value))
        });
        rollouts
    }

    pub fn start(&mut self, key: &str, value: Value, date: Duration) {
        self.complete_the_log(date);
        self.log.add(id_of(key, &value), date);
        self.rollouts.insert(key.to_owned(), value);
    }

    pub fn end(&mut self, key: &str, value: &Value, date: Duration) {
        self.log.add(id_of(key, value), date);
        self.rollouts.retain(|other, it| (other.as_str(), &*it) != (key, value));
    }

    /// Before each write: the rollouts of earlier builds enter the log, and the oldest ended ones leave it.
    pub fn complete_the_log(&mut self, date: Duration) {
        let (live, log) = (self.ids(), &mut self.log);
        live.iter().for_each(|id| log.add(id.clone(), date));
        let mut ended = Vec::from_iter(log.starts.iter().filter(|it| !live.contains(it.0)).map(|it| *it.1));
        ended.sort();
        log.from = ended.iter().rev().nth(MOST_ENDED).map_or(0, |it| it.saturating_add(1)).max(log.from);
        log.starts.retain(|id, start| *start >= log.from || live.contains(id));
    }

    /// Its starter's date may differ from ours, so the whole lifetime from when we saw it counts too.
    pub fn seconds_left(&self, key: &str, rollout: &Value, date: Duration) -> u64 {
        let [end, lifetime] =
            ["expires_unix_seconds", "lifetime_seconds"].map(|it| rollout[it].as_u64().unwrap_or(0));
        let heard = self.heard.get(&id_of(key, rollout)).map_or(0, Duration::as_secs);
        end.max(heard.saturating_add(lifetime)).saturating_sub(date.as_secs())
    }

    fn ids(&self) -> BTreeSet<String> {
        self.rollouts.iter().map(|(key, value)| id_of(key, value)).collect()
    }
}

impl Log {
    /// A rollout's start, if that is logged, and its id.
    fn entry(&self, key: &str, value: &Value) -> (Option<u64>, String) {
        let id = id_of(key, value);
        (self.starts.get(&id).copied(), id)
    }

    /// Whether it has heard of another log's entry.
    fn covers(&self, (start, id): &(Option<u64>, String)) -> bool {
        self.starts.contains_key(id) || start.is_some_and(|it| it < self.from)
    }

    /// A cancellation also ends the earlier rollouts of its version that etcd had lost.
    pub fn cancel(&mut self, version: &Value, date: Duration) {
        let id = id_of("", version);
        let before = Duration::from_millis(self.starts.remove(&id).map_or(0, |it| it.saturating_add(1)));
        self.add(id, date.max(before));
    }

    fn cancelled(&self, rollout: &Value) -> Option<u64> {
        self.entry("", &rollout["model"]).0
    }

    fn add(&mut self, id: String, date: Duration) {
        if !self.starts.contains_key(&id) {
            let last = self.starts.values().fold(self.from, |last, &it| last.max(it));
            self.starts.insert(id, last.saturating_add(1).max(date.as_millis() as u64));
        }
    }
}

/// No two starts have the same value.
fn id_of(key: &str, value: &Value) -> String {
    Digest::of(format!("{key} {value}").as_bytes()).short()
}
