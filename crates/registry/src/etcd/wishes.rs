//! Joins the rollouts that an agent remembers with those that etcd has, whichever is older. No I/O.
//!
//! Beside the rollouts lies a log of those that have been started. One that is in the log and not among the rollouts has
//! ended, for good. One that is in neither was lost. So an end needs no write, and counts whoever or whatever made it.

mod log;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::log::Log;
use crate::Rollouts;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Wishes {
    pub rollouts: Rollouts,
    pub log: Log,
    /// Somebody has taken a turn, so an etcd with none has lost data.
    pub has_turn: bool,
    /// By id, our own date when we first saw each rollout. A listing has none.
    heard: BTreeMap<String, Duration>,
    /// By id, the seconds for which the last listing's leases were granted, where a rollout does not say so itself.
    #[serde(skip)]
    lifetimes: BTreeMap<String, u64>,
}

impl Wishes {
    /// Takes in a whole listing, which was made after all that these have heard. Returns whether etcd is behind.
    pub fn join(&mut self, found: &Self, date: Duration) -> bool {
        let mut rollouts = self.without_ended(found);
        for (key, value) in std::mem::take(&mut self.rollouts) {
            if rollouts.get(&key) == Some(&value) {
                continue;
            }
            let (id, start, version) = (id_of(&key, &value), self.start_of(&key, &value), &value["model"]);
            let is_later = |rival| (found.start_of(&key, rival), &id_of(&key, rival)) > (start, &id);
            let is_outdone = rollouts.get(&key).is_some_and(is_later)
                || found.log.cancelled(version) > start.max(self.log.cancelled(version));
            // An earlier build logs nothing, so a loss of its rollout may look like a cancellation.
            let may_be_lost = self.log.get(&id).is_some() || self.has_turn && !found.has_turn;
            if is_outdone || !may_be_lost || found.log.covers(&id, &self.log) {
                continue;
            }
            match self.seconds_left(&key, &value, date) {
                // Our date may be wrong, so others must not hear that it has ended.
                0 => self.log.remove(&id),
                _ => _ = rollouts.insert(key, value),
            }
        }
        self.rollouts = rollouts;
        self.lifetimes.clone_from(&found.lifetimes);
        self.has_turn |= found.has_turn;
        let live = self.ids();
        self.log.join(&found.log, &live);
        self.heard = live.iter().map(|id| (id.clone(), *self.heard.get(id).unwrap_or(&date))).collect();
        self.rollouts != found.rollouts
            || self.log.is_ahead_of(&found.log)
            || live.iter().any(|id| found.log.get(id).is_none())
    }

    /// The rollouts of a listing, but for those that are known to have ended.
    pub fn without_ended(&self, found: &Self) -> Rollouts {
        let mut rollouts = found.rollouts.clone();
        rollouts.retain(|key, value| {
            self.rollouts.get(key) == Some(value) || !self.log.covers(&id_of(key, value), &found.log)
        });
        rollouts
    }

    /// The keys of the rollouts whose start only their lease can tell.
    pub fn undated(&self) -> Vec<String> {
        self.rollouts.iter().filter(|it| self.start_of(it.0, it.1).is_none()).map(|it| it.0.clone()).collect()
    }

    /// Those of a listing's that stand in the place of a rollout which etcd has lost.
    pub fn undated_rivals(&self, found: &Self) -> Vec<String> {
        let is_lost = |key: &String| {
            self.rollouts.get(key).is_some_and(|own| {
                found.rollouts[key] != *own && !found.log.covers(&id_of(key, own), &self.log)
            })
        };
        found.undated().into_iter().filter(is_lost).collect()
    }

    pub fn set_lifetime(&mut self, key: String, seconds: u64) {
        self.lifetimes.extend(self.rollouts.get(&key).map(|value| (id_of(&key, value), seconds)));
    }

    pub fn start(&mut self, key: &str, value: Value, date: Duration) {
        self.complete_the_log(date);
        self.log.add(id_of(key, &value), date.as_millis() as u64);
        self.rollouts.insert(key.to_owned(), value);
    }

    pub fn end(&mut self, key: &str, value: &Value, date: Duration) {
        self.log.add(id_of(key, value), date.as_millis() as u64);
        self.rollouts.retain(|other, it| (other.as_str(), &*it) != (key, value));
    }

    /// Before each write: the rollouts of earlier builds enter the log, and the oldest ended ones leave it.
    pub fn complete_the_log(&mut self, date: Duration) {
        let now = date.as_millis() as u64;
        for (key, value) in &self.rollouts {
            self.log.add(id_of(key, value), self.start_of(key, value).unwrap_or(now));
        }
        self.log.shorten(&self.ids(), now);
    }

    /// For a repair that may be cut short, and has so far left etcd like this.
    pub fn log_beside(&self, etcd: &Self) -> Log {
        let lacking = self.rollouts.iter().filter(|(key, value)| etcd.rollouts.get(*key) != Some(value));
        self.log.without(lacking.map(|(key, value)| id_of(key, value)), &etcd.log)
    }

    /// Its starter's date may differ from ours, so the whole lifetime from when we saw it counts too.
    pub fn seconds_left(&self, key: &str, rollout: &Value, date: Duration) -> u64 {
        let [end, lifetime] =
            ["expires_unix_seconds", "lifetime_seconds"].map(|it| rollout[it].as_u64().unwrap_or(0));
        let heard = self.heard.get(&id_of(key, rollout)).map_or(0, Duration::as_secs);
        end.max(heard.saturating_add(lifetime)).saturating_sub(date.as_secs())
    }

    /// By its starter's date. Outside the log only the second is known, and this is its last millisecond.
    fn start_of(&self, key: &str, value: &Value) -> Option<u64> {
        let id = id_of(key, value);
        self.log.get(&id).map(|it| it.date).or_else(|| {
            let lifetime = value["lifetime_seconds"].as_u64().or(self.lifetimes.get(&id).copied())?;
            let second = value["expires_unix_seconds"].as_u64()?.saturating_sub(lifetime);
            Some(second.saturating_mul(1000).saturating_add(999))
        })
    }

    fn ids(&self) -> BTreeSet<String> {
        self.rollouts.iter().map(|(key, value)| id_of(key, value)).collect()
    }
}

/// No two starts have the same value.
fn id_of(key: &str, value: &Value) -> String {
    Digest::of(format!("{key} {value}").as_bytes()).short()
}
