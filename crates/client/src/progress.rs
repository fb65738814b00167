//! How far a load has come.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub stage: Stage,
    pub held_bytes: u64,
    /// Zero until the manifest is known.
    pub total_bytes: u64,
    /// Over the last five seconds.
    pub bytes_per_second: u64,
    pub waiting_for: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Reported by the client itself, while no agent answers.
    Connecting,
    #[default]
    Manifest,
    Queued,
    Restoring,
    Fetching,
}

impl Progress {
    /// At the present rate, if it is moving.
    pub fn seconds_left(&self) -> Option<u64> {
        let missing_bytes = self.total_bytes.saturating_sub(self.held_bytes);
        (self.bytes_per_second > 0).then(|| missing_bytes.div_ceil(self.bytes_per_second))
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Connecting => "connecting",
            Self::Manifest => "finding the manifest",
            Self::Queued => "queued",
            Self::Restoring => "restoring",
            Self::Fetching => "fetching",
        })
    }
}
