//! What an agent remembers of its readers' loads. It is stored too, so a new field needs `#[serde(default)]`.

use std::{net::SocketAddr, time::SystemTime};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use crate::{ModelRef, status::Sources};

/// Stands in a record for the digest that a reader's tag or short digest has not yet led to.
pub const UNKNOWN_VERSION: Digest = Digest([0; 32]);

/// A node's latest loads, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    /// Its clock, as it answered.
    pub now_unix_seconds: f64,
    pub loads: Vec<LoadRecord>,
    /// Of the versions that it was asked about, those that a reader has or may have asked for in their time.
    #[serde(default)]
    pub used: Vec<Digest>,
    /// The sessions in the registry that this answer accounts for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sessions: Vec<String>,
}

/// One version's load on one node, however many readers shared it. Its times are seconds since it was asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadRecord {
    pub model: ModelRef,
    pub asked_unix_seconds: f64,
    #[serde(flatten)]
    pub course: Course,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Course {
    pub total_bytes: u64,
    pub held_bytes: u64,
    pub received: Sources,
    /// How long it looked for the manifest, and how long it then waited for room.
    pub manifest_seconds: f64,
    pub queued_seconds: f64,
    pub queued_for: Option<String>,
    /// To within a fifth of a second. `None` if no byte came, or none had to.
    pub first_byte_at: Option<f64>,
    pub last_byte_at: Option<f64>,
    pub engine_ready_at: Option<f64>,
    /// Its reader watches for the engine's first answer.
    pub expects_engine: bool,
    /// Its end, or the latest news of it.
    pub last_seen_at: f64,
    /// Why it ended with no last byte. With neither, it is still going.
    pub failure: Option<String>,
    /// The longest few. One that began before the load was asked for may have kept its reader waiting unseen.
    pub stalls: Vec<Stall>,
    /// The peers that this node went around or judged meanwhile, and why.
    pub suspects: Vec<(SocketAddr, String)>,
    /// It had under a tenth of the size of a version in use on its node, as an adapter has.
    pub is_companion: bool,
}

impl Course {
    pub fn awaits_engine(&self) -> bool {
        self.expects_engine && self.engine_ready_at.is_none()
    }
}

/// A second or more in which no chunk came.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub at: f64,
    pub seconds: f64,
    /// `None` if chunks were on their way.
    pub cause: Option<String>,
}

pub fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 / 1000.0
}
