//! What travels over the agent's Unix socket: one JSON object a line. `docs/socket-protocol.md` tells
//! it for other languages.

use std::{collections::BTreeMap, fmt, path::PathBuf};

use chainload_model::{ModelRef, ShortRef, Tier};
use serde::{Deserialize, Serialize};

use crate::{
    command::{Action, Report},
    doctor::Diagnosis,
    status::{FleetStatus, Rollout, Targets},
};

/// Changes only when an old client would misunderstand a new agent. Unknown fields are ignored.
pub const PROTOCOL: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub protocol: u32,
    #[serde(flatten)]
    pub request: Request,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Request {
    Load {
        model: ModelRef,
        #[serde(default)]
        tier: Option<Tier>,
        #[serde(default)]
        no_wait: bool,
        /// Be ready once every file but the weights is there.
        #[serde(default)]
        early: bool,
        /// More versions, which are admitted together with `model` or not at all.
        #[serde(default)]
        with: Vec<ModelRef>,
    },
    /// For a version that was loaded early. It is answered with [`Reply::Done`].
    Wait {
        model: ModelRef,
        until: Until,
    },
    Describe {
        model: ModelRef,
        file: String,
    },
    /// Follows [`Reply::Ready`], once the client holds the lock.
    Leased {
        /// Hold the lease for as long as the client's process lives, even if it closes the lock.
        #[serde(default)]
        whole_process: bool,
    },
    List,
    /// Asks which exact version a short digest means.
    Resolve {
        model: ShortRef,
    },
    /// Asks which exact version `NAME:TAG` stands for now.
    ResolveTag {
        tag: String,
    },
    Doctor {
        #[serde(default)]
        model: Option<ModelRef>,
        #[serde(default)]
        link_speed: Option<u64>,
    },
    Pin {
        model: ModelRef,
    },
    Unpin {
        model: ModelRef,
    },
    Evict {
        model: ModelRef,
        #[serde(default)]
        dry_run: bool,
    },
    CommandFleet {
        action: Action,
        model: ModelRef,
        targets: Targets,
    },
    Status {
        #[serde(default)]
        targets: Targets,
        /// Have each node list what it holds.
        #[serde(default)]
        with_versions: bool,
    },
    Prefetch {
        model: ModelRef,
        #[serde(default)]
        tier: Option<Tier>,
        #[serde(default)]
        targets: Targets,
        lifetime_seconds: u64,
    },
    CancelPrefetch {
        model: ModelRef,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Until {
    Whole,
    File(String),
    /// At least this many have arrived.
    Files(usize),
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Reply {
    Progress(Progress),
    /// The agent keeps `path` in place until this connection's next request, or its end.
    Ready {
        path: PathBuf,
        lease: PathBuf,
        /// The same for each version in the request's `with`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        with: Vec<Offer>,
    },
    File {
        size: u64,
        /// The JSON at the start of a safetensors file, if the manifest has it.
        header: Option<String>,
    },
    Versions {
        versions: Vec<CachedVersion>,
    },
    Resolved {
        model: ModelRef,
    },
    Diagnosis(Diagnosis),
    Status(FleetStatus),
    Report(Report),
    Rollout(Rollout),
    Done,
    Error(Refusal),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    pub path: PathBuf,
    pub lease: PathBuf,
}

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CachedVersion {
    pub model: ModelRef,
    pub total_bytes: u64,
    /// How much of the version each tier holds.
    pub tiers: BTreeMap<Tier, u64>,
    /// Whole, verified and in memory.
    pub ready: bool,
    pub pinned: bool,
    /// Can be true with no `holders`: the agent cannot name one in another pid namespace.
    pub leased: bool,
    pub holders: Vec<Holder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub pid: u32,
    pub command: String,
}

/// Why the agent said no. The message names the model and the node, and says what to do.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub kind: RefusalKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalKind {
    BadRequest,
    UnknownVersion,
    BadManifest,
    /// The files in storage no longer match what was published.
    BadSource,
    /// It can never fit this node's tiers.
    TooLarge,
    /// It does not fit now, and the client would not wait.
    NoRoom,
    NotCached,
    NoSuchFile,
    /// Leased, pinned or loading.
    InUse,
    Denied,
    #[serde(other)]
    Failed,
}

impl Progress {
    /// At the present rate, if it is moving.
    pub fn seconds_left(&self) -> Option<u64> {
        let missing_bytes = self.total_bytes.saturating_sub(self.held_bytes);
        (self.bytes_per_second > 0).then(|| missing_bytes.div_ceil(self.bytes_per_second))
    }
}

impl CachedVersion {
    /// In memory or on disk, so that a reader needs no network.
    pub fn is_whole(&self) -> bool {
        self.ready || self.tiers.get(&Tier::Disk) >= Some(&self.total_bytes)
    }
}

impl Refusal {
    pub fn new(kind: RefusalKind, message: impl fmt::Display) -> Self {
        Self { kind, message: message.to_string() }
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

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let program = self.command.split_whitespace().next().unwrap_or_default();
        write!(f, "pid {} ({})", self.pid, program.rsplit('/').next().unwrap_or_default())
    }
}
