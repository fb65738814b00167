use std::net::SocketAddr;

use chainload_client::{
    ModelRef,
    command::Action,
    labels::{Condition, Labels},
};
use chainload_registry::{FleetId, Peer};
use serde::{Deserialize, Serialize};

use crate::report::Detail;

/// Each is a descriptor. A second round would queue behind the answers to the first.
pub const MAX_QUESTIONS_AT_ONCE: usize = 1024;
/// An honest one has about a kilobyte. Its list takes five times the room once it is decoded.
const MAX_BYTES: usize = 64 << 10;

/// What one agent may ask of another.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Answered with a packed `Vec<NodeStatus>`: the asked agent's own, and those of `others` that answered it.
    Status { others: Vec<SocketAddr>, detail: Detail },
    /// Answered with an `Outcome`, in JSON. It names its fleet and node, since another may have taken the address.
    Command { fleet: Option<FleetId>, action: Action, model: ModelRef, node: String, domain: String },
    /// Answered with the asked agent's `Identity`, in JSON.
    Identity,
    /// Its sender cannot register. Answered with `ENROLLED` once it is on the roster, or else with nothing.
    Enrol { node: String, domain: String, addr: SocketAddr },
}

#[derive(Serialize, Deserialize)]
pub struct Identity {
    #[serde(flatten)]
    pub peer: Peer,
    /// Only while it is in touch with its registry, and so can be sure.
    pub fleet: Option<FleetId>,
}

/// An [`Identity`] with more fields, in JSON.
#[derive(Serialize, Deserialize)]
pub struct Introduction {
    #[serde(flatten)]
    pub identity: Identity,
    pub labels: Option<Labels>,
}

/// What the target of a command checks for itself. It follows the question, in JSON.
#[derive(Serialize, Deserialize)]
pub struct Terms {
    pub caller: Peer,
    pub is_registered: bool,
    pub select: Vec<Condition>,
}

/// Whose status is wanted, since a node may move to another fleet and keep its address. It follows the question, in JSON.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Scope {
    pub fleet: Option<FleetId>,
}

impl Question {
    /// With what follows it.
    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(bytes.get(..MAX_BYTES).unwrap_or(bytes)).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec takes any length")
    }

    pub fn encode_with(&self, terms: &impl Serialize) -> Vec<u8> {
        [self.encode(), serde_json::to_vec(terms).expect("they are plain data")].concat()
    }
}
