//! Hands a record to the black-box checker's judge, so that one program says what the promises mean for
//! real processes. This file only translates.

use std::{
    io::{Seek, Write},
    process::Command,
};

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use super::record::{Got, Record, Request, Sight};

const JUDGE: &str = include_str!("../../../checker/judge.py");
/// What a tier may hold beyond its cap: locks, indexes and manifests.
const BOOKKEEPING_BYTES: u64 = 256 << 10;

impl Record {
    /// A sentence for each breach, which begins with its promise.
    pub fn breaches(&self) -> anyhow::Result<Vec<String>> {
        let mut input = tempfile::tempfile()?;
        input.write_all(self.to_json_lines().as_bytes())?;
        input.rewind()?;
        let judged = Command::new("python3").args(["-I", "-c", JUDGE]).stdin(input).output();
        let judged = judged.context("cannot run python3, which judges the record")?;
        ensure!(judged.status.success(), "the judge failed: {}", String::from_utf8_lossy(&judged.stderr));
        Ok(String::from_utf8(judged.stdout)?.lines().map(str::to_owned).collect())
    }

    /// In the checker's format. Times are seconds from the start of their round.
    pub fn to_json_lines(&self) -> String {
        let caps = json!({ "accel": self.caps.accel, "ram": self.caps.ram, "disk": self.caps.disk });
        let mut events = Vec::new();
        for (node, rack) in self.racks.iter().enumerate() {
            events.push(json!({ "kind": "node", "name": node, "ip": node, "rack": rack, "caps": caps }));
        }
        for (model, hashes) in &self.versions {
            events.push(json!({
                "kind": "version", "ref": model.reference, "folder": model.folder, "hashes": hashes,
                "sizes": { "all": model.bytes }, "chunk_bytes": self.chunk_bytes,
            }));
        }
        for (number, round) in self.rounds.iter().enumerate() {
            events.extend(
                round.faults.iter().map(|blow| json!({ "kind": "fault", "round": number, "blow": blow })),
            );
            for (place, request) in round.requests.iter().enumerate() {
                events.extend(steps(&format!("{place} of round {number}"), request));
            }
            for tier in &round.tiers {
                events.push(json!({
                    "kind": "usage", "t": format!("the end of round {number}"), "node": tier.node,
                    "tier": tier.tier, "bytes": tier.used_bytes.saturating_sub(BOOKKEEPING_BYTES),
                }));
            }
        }
        if let Some((first, _)) = self.versions.first() {
            events.push(
                json!({ "kind": "calm", "name": "round 0", "since": 0, "t": 0, "refs": [first.reference] }),
            );
        }
        for read in self.calm_reads.iter().filter(|read| read.len > 0) {
            events.push(json!({
                "kind": "served", "since": 0, "t": 0, "ip": read.node, "path": read.path, "looks": [],
                "start": read.offset, "end": read.offset + read.len, "asked_end": read.offset + read.len,
            }));
        }
        events.iter().map(|event| format!("{event}\n")).collect()
    }
}

fn steps(load: &str, request: &Request) -> Vec<Value> {
    let (asked_at, t) = (request.asked_at, request.ended_at);
    let look = |kind, t, sight: &Sight| json!({ "kind": kind, "load": load, "t": t, "opened": sight, "mapped": null });
    let killed = json!({ "kind": "killed", "load": load, "t": t });
    let mut steps = vec![json!({
        "kind": "asked", "load": load, "t": asked_at, "node": request.node, "ref": request.version,
        "style": "reader", "flags": [],
    })];
    steps.extend(match &request.got {
        // Before the end, or the judge would take a first look for one made as the node lost power.
        Got::Model { first, last: None } => vec![look("first", -1.0, first), killed],
        Got::Model { first, last: Some(last) } => vec![look("first", asked_at, first), look("last", t, last)],
        Got::Cancelled => vec![killed],
        Got::Error(said) => {
            vec![json!({ "kind": "ended", "load": load, "t": t, "code": null, "stderr": said })]
        }
        Got::Nothing(said) => {
            vec![json!({ "kind": "due", "load": load, "t": t, "why": said.replace('\n', " ") })]
        }
    });
    steps
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use chainload_model::Digest;

    use super::*;
    use crate::{
        Model, Read, Tiers,
        chaos::{Round, TierUse},
    };

    fn sight(files: &[(&str, &str)]) -> Sight {
        Sight(files.iter().map(|(path, text)| (path.to_string(), Digest::of(text.as_bytes()))).collect())
    }

    /// Nodes 0 and 1 share a rack.
    fn broken_by(round: Round, calm_reads: Vec<Read>) -> Vec<String> {
        let model =
            |name: &str| Model { reference: name.into(), folder: name.into(), bytes: 2, source: name.into() };
        let record = Record {
            racks: vec![0, 0, 1],
            caps: Tiers { ram: 8 << 20, ..Tiers::default() },
            chunk_bytes: 10,
            versions: vec![
                (model("v1"), sight(&[("a", "1"), ("b", "1")])),
                (model("v2"), sight(&[("a", "2"), ("b", "2")])),
            ],
            calm_reads,
            rounds: vec![round],
        };
        record.breaches().unwrap().iter().map(|breach| breach.split(',').next().unwrap().to_owned()).collect()
    }

    #[test]
    fn each_wrong_answer_is_charged_to_its_promise() {
        let right = sight(&[("a", "1"), ("b", "1")]);
        let saw = |first: Sight| Got::Model { last: Some(first.clone()), first };
        for (got, promises) in [
            (saw(right.clone()), &[][..]),
            (Got::Model { first: right.clone(), last: None }, &[]),
            (Got::Cancelled, &[]),
            (saw(sight(&[("a", "1"), ("b", "rot")])), &["promise 1"; 2]),
            (Got::Model { first: sight(&[("a", "1"), ("b", "2")]), last: None }, &["promise 1", "promise 2"]),
            (saw(sight(&[("a", "1")])), &["promise 2"]),
            (Got::Model { first: right.clone(), last: Some(Sight::default()) }, &["promise 3"]),
            (Got::Error("no\nroom".into()), &["promise 4"]),
            (Got::Nothing("still\nwaiting".into()), &["promise 4"]),
        ] {
            let request = Request { node: 0, version: "v1".into(), asked_at: 0.0, ended_at: 1.0, got };
            assert_eq!(broken_by(Round { requests: vec![request], ..Round::default() }, vec![]), promises);
        }
    }

    #[test]
    fn a_tier_over_its_cap_and_a_reread_within_a_rack_are_breaches() {
        let tier = TierUse { node: 0, tier: "ram", used_bytes: 9 << 20 };
        assert_eq!(broken_by(Round { tiers: vec![tier], ..Round::default() }, vec![]), ["promise 3"]);
        let read = |node| Read {
            node,
            rack: node / 2,
            path: "v1/a".into(),
            offset: 0,
            len: 1,
            began: Instant::now(),
        };
        assert_eq!(broken_by(Round::default(), vec![read(0), read(1)]), ["promise 5"]);
        assert!(broken_by(Round::default(), vec![read(0), read(2)]).is_empty());
    }
}
