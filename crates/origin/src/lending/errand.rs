//! What a borrower and its lender say to each other.

use std::net::SocketAddr;

use chainload_model::{ChunkId, MAX_CHUNKS, ModelRef};
use serde::{Deserialize, Serialize};

pub const MAX_FRAME_BYTES: usize = 16 << 10;
/// An errand's number, to ask only whether the lender [would refuse](super::Host::refuses) the manifest. Those after it
/// ask that of each chunk.
pub const INQUIRY: ChunkId = MAX_CHUNKS + 1;

#[derive(Serialize, Deserialize)]
pub struct Errand {
    pub model: ModelRef,
    pub id: ChunkId,
    pub takes_coding: bool,
    pub is_background: bool,
    /// The borrower's own storage is failing it, so it would rather wait for the lender to get ready than be refused.
    pub is_patient: bool,
    pub by: SocketAddr,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    StillReading,
    /// The bytes follow, bare.
    Read,
    Failed,
    /// They follow as `coding` says.
    ReadCoded,
    /// The lender's store has no such version. Only the borrower can know whether it should.
    Unpublished,
    /// Failed, and the lender's store is there, but the version's files are gone from it, or have changed.
    BadSource,
}
