//! What every client asked and got, and what storage served. Judging needs nothing else.

use std::{collections::BTreeMap, fs, path::Path};

use chainload_model::Digest;
use serde::Serialize;

use crate::{Blow, Model, NodeId, Read, Tiers, model::list_files};

#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Each node's.
    pub racks: Vec<usize>,
    pub caps: Tiers,
    pub chunk_bytes: u64,
    /// What was published, one for each round.
    pub versions: Vec<(Model, Sight)>,
    /// Those of the first round, which has no faults.
    pub calm_reads: Vec<Read>,
    pub rounds: Vec<Round>,
}

/// Times are seconds from the round's start.
#[derive(Clone, Debug, Default)]
pub struct Round {
    pub faults: Vec<Blow>,
    pub requests: Vec<Request>,
    /// Each node's tiers, once the round was over.
    pub tiers: Vec<TierUse>,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub node: NodeId,
    pub version: String,
    pub asked_at: f64,
    pub ended_at: f64,
    pub got: Got,
}

#[derive(Clone, Debug)]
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

#[derive(Clone, Debug)]
pub struct TierUse {
    pub node: NodeId,
    pub tier: &'static str,
    pub used_bytes: u64,
}

/// The hash of each file in a folder. What cannot be read is absent.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Sight(pub BTreeMap<String, Digest>);

impl Sight {
    pub fn of(dir: &Path) -> Self {
        let hash =
            |path: &Path| Some((path.display().to_string(), Digest::of(&fs::read(dir.join(path)).ok()?)));
        Self(list_files(dir).unwrap_or_default().iter().filter_map(|(path, _)| hash(path)).collect())
    }
}
