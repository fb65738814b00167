//! Takes over the rollouts of releases up to 0.3.0, from a registry or from an agent's state folder. No I/O.
//!
//! Each lies under its id in those releases' log, with the lowest number. So it can be taken over any number of times,
//! and stays ended if that log or a later edit says so.

use std::{collections::BTreeMap, time::Duration};

use chainload_model::Digest;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::Value;

use super::{Entry, Memory, Record, Wishes};

/// The key of an ended entry which says that there was a log.
const LOG: &str = "log";

/// Which rollouts have been started.
#[derive(Default, Deserialize)]
pub struct EarlierLog {
    starts: BTreeMap<String, IgnoredAny>,
}

/// The file `registry` in a state folder.
#[derive(Deserialize)]
pub struct EarlierMemory {
    endpoints: Vec<String>,
    wishes: EarlierWishes,
}

#[derive(Deserialize)]
struct EarlierWishes {
    rollouts: Wishes,
    log: EarlierLog,
}

impl Record {
    /// Takes each rollout's key, its value and the time that it has left.
    pub(crate) fn of_earlier(log: EarlierLog, rollouts: Vec<(String, Value, Duration)>) -> Self {
        let log = Some(log.starts).filter(|it| !it.is_empty()).map(|it| it.into_keys().chain([LOG.into()]));
        let mut entries = BTreeMap::from_iter(log.into_iter().flatten().map(|id| (id, Entry::ended(1))));
        for (key, value, left) in rollouts.into_iter().filter(|it| !it.2.is_zero()) {
            let id = Digest::of(format!("{key} {value}").as_bytes()).short();
            entries.insert(id, Entry { number: 1, wish: Some(value), left: Some(left) });
        }
        Self { entries, ..Self::default() }
    }

    /// Whether no command has been recorded yet. A trial on one node may have begun it, while the fleet went on as it was.
    pub(crate) fn is_unused(&self) -> bool {
        self.highest() <= 1
    }

    /// Takes over what an earlier release has now. With no log, what that lacks has ended, unless it has lost everything.
    pub(crate) fn take_over(&mut self, earlier: &Self) {
        if !earlier.entries.is_empty() && !earlier.entries.contains_key(LOG) {
            let gone = self
                .entries
                .iter_mut()
                .filter(|(key, it)| it.number == 1 && !earlier.entries.contains_key(*key));
            gone.for_each(|(_, it)| *it = Entry::ended(1));
        }
        self.merge(earlier);
    }
}

impl EarlierMemory {
    pub fn into_memory(self, date: Duration) -> Memory {
        let EarlierWishes { rollouts, mut log } = self.wishes;
        let mut live = Vec::new();
        for (key, value) in rollouts {
            // If it is over by our date, which may be wrong, others must not hear that it has ended.
            log.starts.remove(&Digest::of(format!("{key} {value}").as_bytes()).short());
            let left = time_left(&value, date);
            live.push((key, value, left));
        }
        Memory::new(&self.endpoints, Record::of_earlier(log, live))
    }
}

/// For a rollout that has no lease.
pub fn time_left(rollout: &Value, date: Duration) -> Duration {
    Duration::from_secs(rollout["expires_unix_seconds"].as_u64().unwrap_or(0)).saturating_sub(date)
}
