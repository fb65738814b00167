//! How many neighbouring chunks one request to storage is for.
//!
//! A bucket allows some 5,000 requests a second, and 40 GB/s in single chunks would be twice that. But a chunk that has been
//! asked for cannot be stolen. So a run is a fixed, short time's work, and a slow reader still takes one chunk at a time.

use std::ops::Range;

use chainload_model::{ChunkId, ChunkSet};

use crate::transfer::Needs;

/// 32 readers then make at most 2,240 a second, and one more for each file and each grant.
const REQUESTS_PER_SECOND: f64 = 70.0;
/// Its chunks land one after another, on one connection and one thread.
pub const MAX_CHUNKS: u32 = 8;

/// From `first` on, for a source that gives so many bytes a second.
pub fn choose(first: ChunkId, rate: f64, granted: &ChunkSet, needs: &Needs) -> Range<ChunkId> {
    let most = (rate / REQUESTS_PER_SECOND / f64::from(needs.manifest.chunk_bytes())).ceil() as u32;
    let is_next = |&chunk: &ChunkId| {
        granted.contains(chunk)
            && needs.wanted.contains(chunk)
            && !needs.restoring.contains(chunk)
            && needs.manifest.chunk(chunk).offset > 0
    };
    first..first + 1 + (first + 1..first + most.min(MAX_CHUNKS)).take_while(is_next).count() as u32
}
