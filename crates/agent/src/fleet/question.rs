use std::net::SocketAddr;

use chainload_client::{ModelRef, command::Action};
use serde::{Deserialize, Serialize};

/// Each is a descriptor. A second round would queue behind the answers to the first.
pub const MAX_QUESTIONS_AT_ONCE: usize = 1024;
/// An honest one has about a kilobyte. Its list takes five times the room once it is decoded.
const MAX_BYTES: usize = 64 << 10;

/// What one agent may ask of another.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Answered with a packed `Vec<NodeStatus>`: the asked agent's own, and those of `others` that answered it.
    Status { others: Vec<SocketAddr>, with_versions: bool },
    /// Answered with an `Outcome`, in JSON. It names its node, since another may have taken the address.
    Command { action: Action, model: ModelRef, node: String, domain: String },
    /// Answered with the asked agent's `Member`, in JSON.
    Identity,
    /// Its sender cannot register. Answered with `ENROLLED` once it is on the roster, or else with nothing.
    Enrol { node: String, domain: String, addr: SocketAddr },
}

/// Follows a `Command`, if its sender is registered in an etcd. Earlier builds ignore it.
#[derive(Serialize, Deserialize)]
struct CommandTrailer {
    cluster_id_le: [u8; 8],
}

impl Question {
    /// With the id of its sender's etcd, if that follows.
    pub fn decode(bytes: &[u8]) -> Option<(Self, Option<u64>)> {
        let (question, rest) = postcard::take_from_bytes(bytes.get(..MAX_BYTES).unwrap_or(bytes)).ok()?;
        let trailer = postcard::from_bytes::<CommandTrailer>(rest).ok();
        Some((question, trailer.map(|it| u64::from_le_bytes(it.cluster_id_le))))
    }

    pub fn encode_with(&self, cluster_id: Option<u64>) -> Vec<u8> {
        let Some(id) = cluster_id else { return self.encode() };
        let trailer = CommandTrailer { cluster_id_le: id.to_le_bytes() };
        postcard::to_stdvec(&(self, trailer)).expect("a Vec takes any length")
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec takes any length")
    }
}
