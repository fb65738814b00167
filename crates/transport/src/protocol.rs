//! What follows the handshake on a connection between agents.

use std::{future::Future, io, net::SocketAddr, time::Duration};

use chainload_chain::Node;
use chainload_hop::Effort;
use chainload_model::{ChunkId, Digest, MAX_CHUNKS, ModelRef};
use serde::{Deserialize, Serialize};

/// The worst chunk set of the largest version is 4 MiB, and a report has three.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// Of those that are sent with a manifest.
pub const MAX_NAMES: usize = 32;

/// Frees what a peer that vanished without a word would hold for ever.
const ABANDONED: Duration = Duration::from_secs(300);

/// The first frame, which says what the connection is for.
#[derive(Debug, Serialize, Deserialize)]
pub enum Hello {
    /// Frames of [`chainload_chain::Message`], both ways.
    Control(Digest),
    /// `Request`s of four bytes one way, and the chunks the other, in order: see `coding`.
    /// A chunk that cannot be served ends the connection. A bulk stream gets a thread at each end.
    /// If that is encrypted, each chunk of [`PARCEL_BYTES`] or more goes in a parcel, and is answered by a [`RECEIPT`].
    Chunks { version: Digest, by: SocketAddr, is_bulk: bool },
    /// Answered by a length of four bytes, the manifest, and a frame with the version's verified names.
    Manifest(Digest),
    /// Storage reads on the caller's behalf: see `lending`.
    Lend,
    /// Answered by one frame.
    Ask(Vec<u8>),
    /// This chunk from the listener failed its checksum. Not answered.
    Rotten(Digest, ChunkId),
    /// Like `Manifest`, but read from storage on the caller's behalf.
    LendManifest(ModelRef),
    /// Like `Control`, but between the agents' indexes, and so for all versions.
    Index,
    /// The listener's readers are to be warned, for so long, that `gc` has retired this. Not answered.
    Retired { version: Digest, for_seconds: u16 },
    /// Many lines like `Control`, in [frames](crate::trunk::Frame).
    Trunk,
    /// The caller's domain is reading storage by itself. Answered by how many are, and again after each further frame.
    Reading,
    /// Answered by whether the listener has verified this name, or can.
    Name(ModelRef),
    /// Like `Chunks`, but for keys to READ them with, on the card that has this place in each agent's list: see `chainload-rdma`.
    Rdma { version: Digest, by: SocketAddr, card: u8 },
}

/// The chunk's number is in the low bits. Above it is one number for the other two fields.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Request {
    pub chunk: ChunkId,
    pub coding: Option<Effort>,
    /// See [`Background::urgency`](chainload_traffic::Background::urgency).
    pub urgency: Option<u8>,
}

/// A smaller chunk costs less to seal again than to keep, and a parcel's secret would add 52 bytes to it.
pub const PARCEL_BYTES: u32 = 16 << 10;

/// No request looks like it.
pub const RECEIPT: [u8; 4] = [u8::MAX; 4];

const CHUNK_BITS: u32 = 22;
const _: () = assert!(MAX_CHUNKS <= 1 << CHUNK_BITS);
const CODINGS: [Option<Effort>; 3] = [None, Some(Effort::Quick), Some(Effort::Full)];

impl Request {
    pub fn to_bytes(self) -> [u8; 4] {
        let coding = CODINGS.iter().position(|&it| it == self.coding).expect("all are listed");
        let both = self.urgency.map_or(256, usize::from) * CODINGS.len() + coding;
        (self.chunk | (both as u32) << CHUNK_BITS).to_le_bytes()
    }

    pub fn from_bits(bits: u32) -> Self {
        let both = (bits >> CHUNK_BITS) as usize;
        let (coding, urgency) = (CODINGS[both % CODINGS.len()], u8::try_from(both / CODINGS.len()).ok());
        Self { chunk: bits % (1 << CHUNK_BITS), coding, urgency }
    }
}

const _: () = assert!(chainload_hop::STALL.as_millis() == Node::STALL.as_millis());

/// One step of a transfer, which fails if it stalls. A whole transfer may take as long as it needs.
pub async fn step<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(Node::STALL, work).await?
}

pub async fn unless_abandoned<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(ABANDONED, work).await?
}

/// On a slow link that loses packets, TCP can back off for seconds, and to give up is to begin again. So a stall is
/// waited out for as long as the transfer had `lasted`, up to TCP's fourth try on a path with a round trip of a second.
pub fn patience(lasted: Duration) -> Duration {
    lasted.min(Duration::from_secs(15))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_requests_fields_do_not_overlap() {
        for urgency in [None, Some(0), Some(u8::MAX)] {
            for coding in CODINGS {
                let request = Request { chunk: MAX_CHUNKS - 1, coding, urgency };
                assert_ne!(request.to_bytes(), RECEIPT);
                assert_eq!(Request::from_bits(u32::from_le_bytes(request.to_bytes())), request);
            }
        }
    }
}
