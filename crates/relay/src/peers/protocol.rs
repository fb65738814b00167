//! What follows the handshake on a connection between agents.

use std::{future::Future, io, net::SocketAddr, sync::Arc};

use chainload_chain::Node;
use chainload_model::{ChunkId, Digest, ModelRef};
use serde::{Deserialize, Serialize};

use crate::Shared;

/// The worst chunk set of the largest version is 4 MiB, and a report has three.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// A peer that cannot be told in this many finds the rot by scrubbing.
const TRIES_TO_TELL: u32 = 5;

/// The first frame, which says what the connection is for.
#[derive(Debug, Serialize, Deserialize)]
pub enum Hello {
    /// Frames of [`chainload_chain::Message`], both ways.
    Control(Digest),
    /// `Request`s of four bytes one way, and the chunks the other, in order: see `coding`.
    /// A chunk that cannot be served ends the connection. A bulk stream gets a thread at each end.
    Chunks { version: Digest, by: SocketAddr, is_bulk: bool },
    /// Answered by a length of four bytes, and the manifest.
    Manifest(Digest),
    /// Storage reads on the caller's behalf: see `lending`.
    Lend,
    /// Answered by one frame.
    Ask(Vec<u8>),
    /// This chunk from the listener failed its checksum. Not answered.
    Rotten(Digest, ChunkId),
    /// Like `Manifest`, but read from storage on the caller's behalf.
    LendManifest(ModelRef),
}

/// A chunk's number, whose top two bits say whether the answer may be coded, and whether it can wait.
#[derive(Clone, Copy)]
pub struct Request {
    pub chunk: ChunkId,
    pub takes_coding: bool,
    pub is_background: bool,
}

impl Request {
    pub fn to_bytes(self) -> [u8; 4] {
        (self.chunk | u32::from(self.takes_coding) << 31 | u32::from(self.is_background) << 30).to_le_bytes()
    }

    pub fn from_bits(bits: u32) -> Self {
        Self { chunk: bits << 2 >> 2, takes_coding: bits >> 31 == 1, is_background: bits >> 30 & 1 == 1 }
    }
}

impl Shared {
    /// The peer may be giving the same bytes to its own readers.
    pub(crate) fn tell_of_rot(self: &Arc<Self>, peer: SocketAddr, version: Digest, chunk: ChunkId) {
        let shared = self.clone();
        tokio::spawn(async move {
            for _ in 0..TRIES_TO_TELL {
                if shared.call(peer, &Hello::Rotten(version, chunk)).await.is_ok() {
                    return;
                }
                tokio::time::sleep(Node::STALL).await;
            }
        });
    }
}

/// One step of a transfer, which fails if it stalls. A whole transfer may take as long as it needs.
pub async fn step<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(Node::STALL, work).await?
}
