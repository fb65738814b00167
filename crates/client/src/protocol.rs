//! What travels over the agent's Unix socket: one JSON object a line. `docs/reference/socket-protocol.md` tells
//! it for other languages.

use std::path::PathBuf;

use chainload_model::{Attributes, FileEntry, ModelRef, Selection, ShortRef, Tier};
use serde::{Deserialize, Serialize};

use crate::{
    CachedVersion, Progress, Refusal,
    command::{Action, Report},
    doctor::Diagnosis,
    status::{Declaration, FleetStatus, Rollout, Server, Targets},
};

/// Changes only when an old client would misunderstand a new agent. Unknown fields are ignored.
pub const PROTOCOL: u32 = 1;
/// Enough for 40,000 ranges.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// So many fit in one question to a peer.
pub const MAX_USES: usize = 256;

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
        no_wait: Option<bool>,
        /// The client has leases on these versions already.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_lease: bool,
        /// Be ready once every file but the weights is there.
        #[serde(default)]
        early: bool,
        /// The client takes no file for arrived just because it shows. 0.2.0's own clients do.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        knows_gate: bool,
        /// More versions, which are admitted together with `model` or not at all.
        #[serde(default)]
        with: Option<Vec<ModelRef>>,
        /// Of `model`. With none, all of it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        part: Option<Selection>,
    },
    /// For a version that was loaded early. It is answered with [`Reply::Done`].
    Wait {
        model: ModelRef,
        until: Until,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        part: Option<Selection>,
    },
    Files {
        model: ModelRef,
    },
    /// Answered with [`Reply::Done`] once every change to the version's files has been written to its readers' leases.
    Look {
        model: ModelRef,
    },
    /// May follow [`Reply::Ready`], for bytes within the part's ranges. Just those follow [`Reply::Done`].
    Read {
        file: String,
        range: (u64, u64),
    },
    /// The same with no copy, for a file that the ranges cover wholly: [`Reply::Done`] comes with its descriptor.
    Open {
        file: String,
    },
    Describe {
        model: ModelRef,
        file: String,
    },
    /// Follows [`Reply::Ready`], once the client holds the lock.
    Leased,
    List,
    /// Answered with [`Reply::Done`]. An agent that refuses this would ignore [`Targets::select`] and a prefetch's `only`.
    CanSelect,
    /// Asks which exact version a short digest means.
    Resolve {
        model: ShortRef,
        /// A reader cannot start without the answer, so the metrics count this as part of its load.
        #[serde(default)]
        for_reader: bool,
    },
    /// Asks which exact version `NAME:TAG`, or a published `hf://` or `oci://` URL, stands for now.
    ResolveTag {
        tag: String,
        /// The client will ask again if the store is down.
        #[serde(default)]
        patient: bool,
        #[serde(default)]
        for_reader: bool,
    },
    /// Asks whether a version was published under this name. A load takes a cached digest under any name.
    Published {
        model: ModelRef,
    },
    /// Shows the client in `status` until this connection ends, as an idle one does after 30 s.
    Serving(Server),
    /// Asks for the times that a version's files had when they were published.
    Attributes {
        model: ModelRef,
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
    /// Gives up the tier folders that are away, and the list of pins if that is lost.
    Forget,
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
    /// Answered with a [`Reply::Status`] in which each node has its latest loads.
    History {
        #[serde(default)]
        targets: Targets,
        /// Only those of the model with this name.
        #[serde(default)]
        name: Option<String>,
        /// With all that were asked for within this time, however many.
        #[serde(default)]
        seconds: Option<f64>,
    },
    /// The same, but each node's history only says which of these versions were used.
    Uses {
        /// At most [`MAX_USES`], each with how many seconds to look back.
        versions: Vec<(chainload_model::Digest, f64)>,
        /// These agents are not asked, and count as silent.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        except: Vec<std::net::SocketAddr>,
    },
    /// Says that [`Request::EngineReady`] is to follow.
    EngineStarting {
        model: ModelRef,
    },
    /// For the record of the version's latest load.
    EngineReady {
        model: ModelRef,
        #[serde(default)]
        seconds_ago: f64,
    },
    Prefetch {
        model: ModelRef,
        #[serde(default)]
        tier: Option<Tier>,
        #[serde(default)]
        targets: Targets,
        lifetime_seconds: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        only: Vec<String>,
    },
    /// Replaces all that was declared.
    Apply {
        models: Vec<Declaration>,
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
        #[serde(flatten)]
        showing: Showing,
        /// The same for each version in the request's `with`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        with: Vec<Offer>,
        /// Always set. It tells a client of 0.3.0 that only the lock counts, and that `whole_process` does nothing.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        unseen: bool,
        /// The request's `part` was heeded, as it is not by 0.2.0.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        part: bool,
    },
    Files {
        chunk_bytes: u32,
        files: Vec<FileEntry>,
    },
    File {
        size: u64,
        /// The JSON at the start of a safetensors file, if the manifest has it.
        header: Option<String>,
    },
    Versions {
        versions: Vec<CachedVersion>,
        /// Why the node may have pins, leases or copies that are not listed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cannot_vouch: Option<String>,
    },
    Resolved {
        model: ModelRef,
        /// For a reader's `hf://` URL, the commit that the version was taken from, if the store says.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        commit: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        commit_files: Option<Vec<String>>,
    },
    Attributes(Attributes),
    Diagnosis(Diagnosis),
    Status(FleetStatus),
    Report(Report),
    Applied {
        rollouts: Vec<Rollout>,
    },
    Rollout(Rollout),
    Done {
        /// Of a pin, on a node that has no disk tier to keep it in.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        until_reboot: bool,
    },
    Error(Refusal),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    pub path: PathBuf,
    pub lease: PathBuf,
    #[serde(flatten)]
    pub showing: Showing,
}

/// Says nothing of an ordinary directory that is whole, and not retired.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Showing {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub arriving: bool,
    /// The version lies in two tiers, and can be read only through a gate.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub spread: bool,
    /// A FIFO that has a writer for as long as the gate lives.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gate: Option<PathBuf>,
    /// Why there is no gate.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_gate: Option<String>,
    /// Its files and folders cannot be changed, so its reader need not check them at exit.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub immutable: bool,
    /// `gc` has retired it, as far as the agent has heard.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}
