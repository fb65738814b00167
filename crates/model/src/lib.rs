//! Versions, manifests, chunks and tiers: the vocabulary that every other crate shares. No I/O.

mod attributes;
mod chunk_set;
mod difference;
mod digest;
mod manifest;
mod part;
mod read_buffer;
mod reference;
mod selection;
mod tier;
mod verified;
mod weights;

pub use attributes::Attributes;
pub use chunk_set::ChunkSet;
pub use difference::{DifferenceName, ReadChunks};
pub use digest::{BadDigest, Digest};
pub use manifest::{Chunk, FileEntry, Manifest, ManifestError};
pub use part::Part;
pub use read_buffer::ReadBuffer;
pub use reference::{AnyRef, BadReference, ModelRef, ShortRef, check_name};
pub use selection::{BadSelection, Selection};
pub use tier::Tier;
pub use verified::{Mismatch, VerifiedChunk};

/// A chunk's place in its version, counting through the files in manifest order.
pub type ChunkId = u32;

/// Bounds every decoder. At the default 4 MiB a chunk, this is a version of 17 TB.
pub const MAX_CHUNKS: u32 = 1 << 22;
