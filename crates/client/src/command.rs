//! Pinning, unpinning or evicting one version on many nodes. Agents pass these to each other too.

use serde::{Deserialize, Serialize};

use crate::status::Member;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// It failed, but may take effect.
    Unsure(String),
    /// It may or may not have acted.
    NoAnswer,
}

impl Outcome {
    pub fn is_obeyed(&self, action: Action) -> bool {
        matches!(self, Self::Done | Self::DoneUntilReboot)
            || (*self == Self::NotCached && action != Action::Pin)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Of the nodes that are registered.
    pub outcomes: Vec<(Member, Outcome)>,
    /// Those that have left or vanished within the last ten minutes.
    #[serde(default)]
    pub absent: Vec<Member>,
    /// Whether the nodes that were not reached will obey by themselves. One that has refused will not.
    #[serde(default)]
    pub is_recorded: bool,
    /// Why this may have reached only part of the fleet.
    pub registry_error: Option<String>,
}
