//! What every client asked and got, and the check of that record against the five promises. The check
//! reads nothing but the record.

use std::{collections::BTreeMap, fmt, fs, path::Path};

use chainload_model::Digest;
use serde::Serialize;

use crate::{Blow, NodeId, model::list_files};

/// What a tier may hold beyond its cap: locks, indexes and manifests.
const BOOKKEEPING_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Record {
    pub seed: u64,
    /// What was published, by `NAME@DIGEST`.
    pub versions: BTreeMap<String, Sight>,
    pub rounds: Vec<Round>,
}

/// Times are seconds from the round's start.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Round {
    pub faults: Vec<Blow>,
    pub requests: Vec<Request>,
    /// Bytes of the round's new version that one rack read from storage more than once.
    pub rack_reread_bytes: u64,
    /// Each node's tiers, once the round was over.
    pub tiers: Vec<TierUse>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Request {
    pub node: NodeId,
    pub version: String,
    pub asked_at: f64,
    pub ended_at: f64,
    pub got: Got,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Got {
    /// What the reader saw as it started and, unless its node rebooted, as it let go.
    Model {
        first: Sight,
        last: Option<Sight>,
    },
    /// The client gave up, as planned, or its node rebooted.
    Cancelled,
    Error(String),
    /// Its node was alive and could reach storage, and still it waited.
    Nothing(String),
}

#[derive(Clone, Debug, Serialize)]
pub struct TierUse {
    pub node: NodeId,
    pub tier: &'static str,
    pub used_bytes: u64,
    pub cap_bytes: u64,
}

/// The hash of each file in a folder. What cannot be read is absent.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Sight(pub BTreeMap<String, Digest>);

#[derive(Debug)]
pub struct Violation {
    pub promise: u8,
    pub round: usize,
    pub detail: String,
}

impl Sight {
    pub fn of(dir: &Path) -> Self {
        let hash =
            |path: &Path| Some((path.display().to_string(), Digest::of(&fs::read(dir.join(path)).ok()?)));
        Self(list_files(dir).unwrap_or_default().iter().filter_map(|(path, _)| hash(path)).collect())
    }
}

impl Record {
    pub fn violations(&self) -> Vec<Violation> {
        let mut found = Vec::new();
        for (number, round) in self.rounds.iter().enumerate() {
            let mut report = |promise, detail| found.push(Violation { promise, round: number, detail });
            for request in &round.requests {
                if let Some((promise, what)) = self.judge(request) {
                    let Request { node, version, asked_at, .. } = request;
                    report(
                        promise,
                        format!("node {node} asked for {version} at {asked_at:.2} s, and {what}"),
                    );
                }
            }
            for TierUse { node, tier, used_bytes, cap_bytes } in &round.tiers {
                if *used_bytes > cap_bytes + BOOKKEEPING_BYTES {
                    report(
                        3,
                        format!("node {node} holds {used_bytes} bytes in {tier}, capped at {cap_bytes}"),
                    );
                }
            }
            let is_calm = self.rounds[..=number].iter().all(|round| round.faults.is_empty());
            if is_calm && round.rack_reread_bytes > 0 {
                report(5, format!("with no fault, racks read {} bytes twice", round.rack_reread_bytes));
            }
        }
        found
    }

    fn judge(&self, request: &Request) -> Option<(u8, String)> {
        let (first, last) = match &request.got {
            Got::Model { first, last } => (first, last),
            Got::Cancelled => return None,
            Got::Error(said) => return Some((4, format!("was refused: {said}"))),
            Got::Nothing(said) => return Some((4, format!("was never served: {said}"))),
        };
        let truth = &self.versions[&request.version];
        if !first.0.keys().eq(truth.0.keys()) {
            return Some((2, "saw another set of files".into()));
        }
        if let Some((path, hash)) = first.0.iter().find(|&(path, hash)| truth.0[path] != *hash) {
            return Some(match self.versions.values().any(|other| other.0.get(path) == Some(hash)) {
                true => (2, format!("saw another version's {path}")),
                false => (1, format!("saw wrong bytes in {path}")),
            });
        }
        last.as_ref()
            .is_some_and(|last| last != first)
            .then(|| (3, "its files changed under its lease".into()))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {} is broken in round {}: {}", self.promise, self.round, self.detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Fault;

    fn sight(files: &[(&str, &str)]) -> Sight {
        Sight(files.iter().map(|(path, text)| (path.to_string(), Digest::of(text.as_bytes()))).collect())
    }

    fn broken_by(round: Round) -> Vec<u8> {
        let versions = [("v1", sight(&[("a", "1"), ("b", "1")])), ("v2", sight(&[("a", "2"), ("b", "2")]))];
        let versions = versions.map(|(name, files)| (name.to_owned(), files)).into();
        let record = Record { seed: 0, versions, rounds: vec![round] };
        record.violations().iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn each_wrong_answer_is_charged_to_its_promise() {
        let right = sight(&[("a", "1"), ("b", "1")]);
        let saw = |first: Sight| Got::Model { last: Some(first.clone()), first };
        for (got, promises) in [
            (saw(right.clone()), &[][..]),
            (Got::Cancelled, &[]),
            (saw(sight(&[("a", "1"), ("b", "rot")])), &[1]),
            (saw(sight(&[("a", "1"), ("b", "2")])), &[2]),
            (saw(sight(&[("a", "1")])), &[2]),
            (Got::Model { first: right.clone(), last: Some(Sight::default()) }, &[3]),
            (Got::Error(String::new()), &[4]),
            (Got::Nothing(String::new()), &[4]),
        ] {
            let request = Request { node: 0, version: "v1".into(), asked_at: 0.0, ended_at: 1.0, got };
            assert_eq!(broken_by(Round { requests: vec![request], ..Round::default() }), promises);
        }
    }

    #[test]
    fn a_tier_over_its_cap_and_a_reread_with_no_fault_are_violations() {
        let tier = TierUse { node: 0, tier: "ram", used_bytes: 9 << 20, cap_bytes: 8 << 20 };
        assert_eq!(broken_by(Round { tiers: vec![tier], ..Round::default() }), [3]);
        let reread = Round { rack_reread_bytes: 1, ..Round::default() };
        assert_eq!(broken_by(reread.clone()), [5]);
        let crash = Blow { fault: Fault::Crash, nodes: vec![0], at: 0.0, healed_at: None };
        assert!(broken_by(Round { faults: vec![crash], ..reread }).is_empty());
    }
}
