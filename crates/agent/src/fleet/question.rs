use std::net::SocketAddr;

use chainload_client::{ModelRef, command::Action};
use chainload_registry::FleetId;
use serde::{Deserialize, Serialize};

use crate::report::Detail;

/// Each is a descriptor. A second round would queue behind the answers to the first.
pub const MAX_QUESTIONS_AT_ONCE: usize = 1024;
/// An honest one has about a kilobyte. Its list takes five times the room once it is decoded.
const MAX_BYTES: usize = 64 << 10;

/// Follows a `Command` that is asked again, with its client still there, after the node has said that it was overtaken.
pub const INSISTS: &[u8] = b"true";

/// What one agent may ask of another.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Answered with a packed `Vec<NodeStatus>`: the asked agent's own, and those of `others` that answered it.
    Status { others: Vec<SocketAddr>, detail: Detail },
    /// What has come of the order with this number. Answered with an `Outcome`, in JSON. It names its node, since another
    /// may have taken the address.
    Command { number: u64, action: Action, model: ModelRef, node: String, domain: String },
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
