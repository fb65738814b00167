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
#[serde(from = "SentReport")]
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

/// An agent of 55530738 lists those that have long been `away` apart.
#[derive(Deserialize)]
struct SentReport {
    outcomes: Vec<(Member, Outcome)>,
    #[serde(default)]
    away: Vec<Member>,
    rollouts: Vec<Rollout>,
    registry_error: Option<String>,
}

impl From<SentReport> for Report {
    fn from(SentReport { mut outcomes, away, rollouts, registry_error }: SentReport) -> Self {
        outcomes.extend(away.into_iter().map(|member| (member, Outcome::NoAnswer)));
        Self { outcomes, rollouts, registry_error }
    }
}

#[test]
fn a_node_that_an_earlier_agent_calls_away_has_not_answered() {
    let sent = r#"{"outcomes":[],"rollouts":[],"away":[{"node":"n","domain":"d","addr":"127.0.0.1:1"}]}"#;
    assert!(matches!(serde_json::from_str::<Report>(sent).unwrap().outcomes[..], [(_, Outcome::NoAnswer)]));
}
