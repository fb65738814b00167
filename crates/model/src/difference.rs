//! A difference travels as a small version of its own, which no reader or operator sees.

use crate::{ChunkId, Digest};

const NAME_PREFIX: &str = "chainload-difference/";

/// The name of such a version. It says where in the store its files lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DifferenceName {
    /// The version that it rebuilds.
    pub of: Digest,
    /// Drawn at random, so that no publisher overwrites another's files.
    pub number: u32,
}

/// Unverified bytes of the versions that a node holds.
pub trait ReadChunks {
    /// Fills `into` from `offset` in a chunk. `None` if the node lacks those bytes.
    fn read(&mut self, version: Digest, id: ChunkId, offset: u32, into: &mut [u8]) -> Option<()>;
}

impl DifferenceName {
    pub fn parse(name: &str) -> Option<Self> {
        let (of, number) = name.strip_prefix(NAME_PREFIX)?.split_once('/')?;
        Some(Self { of: of.parse().ok()?, number: number.parse().ok()? })
    }
}

impl std::fmt::Display for DifferenceName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{NAME_PREFIX}{}/{}", self.of, self.number)
    }
}
