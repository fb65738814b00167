//! Versions, manifests, chunks and tiers: the vocabulary that every other crate shares. No I/O.

mod chunk_set;
mod digest;
mod manifest;
mod reference;
mod tier;
mod verified;

pub use chunk_set::ChunkSet;
pub use digest::{BadDigest, Digest};
pub use manifest::{Chunk, FileEntry, Manifest, ManifestError};
pub use reference::{BadReference, ModelRef, check_name};
pub use tier::Tier;
pub use verified::{Mismatch, VerifiedChunk};

/// A chunk's place in its version, counting through the files in manifest order.
pub type ChunkId = u32;

/// Bounds every decoder. At the default 4 MiB a chunk, this is a version of 17 TB.
pub const MAX_CHUNKS: u32 = 1 << 22;

/// A rival design's setting, from the environment variable `X_<name>`.
#[macro_export]
macro_rules! switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("X_", $name)).ok().and_then(|text| text.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}
