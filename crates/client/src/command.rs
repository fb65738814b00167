//! Pinning, unpinning or evicting one version on many nodes. Agents pass these to each other too.

use serde::{Deserialize, Serialize};

use crate::status::{Member, Rollout};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pin,
    Unpin,
    Evict,
    /// Answers as `Evict` would, and changes nothing.
    EvictDryRun,
}

/// What one node made of a command.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Done,
    /// Pinned on a node whose state folder does not outlast a reboot.
    DoneUntilReboot,
    NotCached,
    Leased,
    Pinned,
    Loading,
    Failed(String),
    /// It may or may not have acted.
    NoAnswer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub outcomes: Vec<(Member, Outcome)>,
    /// Those that stage this version on any of these nodes.
    pub rollouts: Vec<Rollout>,
    /// Why this may have reached only part of the fleet.
    pub registry_error: Option<String>,
}

/// What came of a request to forget some nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forgotten {
    pub forgotten: Vec<Member>,
    /// These are registered or answer, and so still count.
    pub running: Vec<Member>,
}
