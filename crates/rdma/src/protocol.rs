//! What follows a [`Hello::Rdma`](chainload_transport::protocol::Hello::Rdma), on the same authenticated connection.
//!
//! The lender sends its [`Endpoint`] or a refusal, and the fetcher its own. Then each [`Ask::Key`] gets an [`Answer`].
//! Only the chunks' bytes travel by RDMA. When the connection ends, so do the queue pair and every key.

use chainload_model::ChunkId;
use serde::{Deserialize, Serialize};

pub const MAX_FRAME_BYTES: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Endpoint {
    pub gid: [u8; 16],
    pub lid: u16,
    pub mtu: u32,
    pub pair: u32,
    pub first_packet: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Ask {
    Key {
        chunk: ChunkId,
        urgency: Option<u8>,
    },
    /// The oldest key has been used. Not answered.
    Done,
}

/// For reading one verified chunk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Key {
    pub address: u64,
    pub key: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Key(Key),
    /// The chunk is not in memory, or must be paced.
    UseTcp,
    Failed(String),
}
