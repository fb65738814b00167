use std::collections::BTreeMap;

use chainload_chain::{Level, Note};
use chainload_model::Digest;
use parking_lot::Mutex;
use tracing::{info, warn};

#[derive(Clone, Debug)]
pub struct Counter {
    pub name: &'static str,
    /// A source or a reason, or empty.
    pub label: &'static str,
    pub value: u64,
}

#[derive(Default)]
pub struct Counters(Mutex<BTreeMap<(&'static str, &'static str), u64>>);

impl Counters {
    /// Returns the new total.
    pub fn add(&self, name: &'static str, label: &'static str, amount: u64) -> u64 {
        *self.0.lock().entry((name, label)).and_modify(|value| *value += amount).or_insert(amount)
    }

    /// Over all labels.
    pub fn total(&self, name: &str) -> u64 {
        self.0.lock().iter().filter(|((other, _), _)| *other == name).map(|(_, value)| value).sum()
    }

    pub fn list(&self) -> Vec<Counter> {
        self.0.lock().iter().map(|(&(name, label), &value)| Counter { name, label, value }).collect()
    }

    /// Logs and counts a decision.
    pub fn note(&self, version: Digest, note: Note) {
        let name = |level| match level {
            Level::Domain => "domain",
            Level::Fleet => "fleet",
        };
        match note {
            Note::Following { level, planner } => {
                info!(?version, scope = name(level), %planner, "following a planner");
                self.add("elections", name(level), 1)
            }
            Note::Bypass { peer, reason } => {
                info!(?version, %peer, reason, "bypassing an upstream");
                self.add("bypasses", reason, 1)
            }
            Note::Steal { level, victim, chunks } => {
                info!(?version, scope = name(level), %victim, chunks, reason = "would finish last", "stole chunks");
                self.add("steals", name(level), 1)
            }
            Note::Reread { chunks, reason } => {
                warn!(?version, chunks, reason, "reading from storage again");
                self.add("storage_rereads", reason, chunks)
            }
            Note::Blamed(failure) => {
                warn!(
                    ?version,
                    cause = failure.cause(),
                    "this node's storage fails; leaving the reads to others"
                );
                self.add("storage_faults", "", 1)
            }
            Note::Judged { level, peer, verdict } => {
                info!(?version, scope = name(level), %peer, verdict, "judged a follower");
                self.add("verdicts", verdict, 1)
            }
            Note::Seceded { level } => {
                warn!(
                    ?version,
                    scope = name(level),
                    "the planner's peers cannot be reached; going on without it"
                );
                self.add("secessions", name(level), 1)
            }
        };
    }
}
