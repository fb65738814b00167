//! Chunks of our lane that are in the domain, and are not reaching us.
//!
//! Priority goes to what the leader lacks, so what only the leader holds can wait on the ring until it
//! finishes. If such a chunk has yet to be exported, it then has every other domain still to cross.

use chainload_model::ChunkSet;

use crate::{Time, ms};

/// A chunk is stranded if two looks, this far apart, both find it waiting.
const LOOK_EVERY: Time = ms(2000);

#[derive(Default)]
pub struct Stranded {
    pub chunks: ChunkSet,
    waiting: ChunkSet,
    looked: Time,
}

impl Stranded {
    pub fn is_due(&self, now: Time) -> bool {
        self.looked + LOOK_EVERY <= now
    }

    pub fn look(&mut self, waiting: ChunkSet, now: Time) {
        *self = Self { chunks: self.waiting.common(&waiting), waiting, looked: now };
    }
}
