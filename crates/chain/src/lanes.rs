//! Lanes divide a version among the nodes at which it enters and leaves a domain.
//!
//! Chunks are scattered evenly around a circle and a lane is an arc of it, so every lane carries
//! a steady share of whatever part of the version is flowing.

use chainload_model::{ChunkId, ChunkSet};
use serde::{Deserialize, Serialize};

const CIRCLE: u32 = 1 << 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    start: u32,
    end: u32,
}

impl Lane {
    pub const ALL: Self = Self { start: 0, end: CIRCLE };

    /// Adjacent lanes of equal width that cover the circle.
    pub fn split(count: usize) -> Vec<Self> {
        let edge = |number| (number * CIRCLE as usize / count) as u32;
        (0..count).map(|number| Self { start: edge(number), end: edge(number + 1) }).collect()
    }

    /// The part of a version that it carries.
    pub fn share(self) -> f64 {
        f64::from(self.end.saturating_sub(self.start)) / f64::from(CIRCLE)
    }

    pub fn contains(self, chunk: ChunkId) -> bool {
        // Steps of the golden ratio spread any run of chunks as evenly as can be.
        (self.start..self.end).contains(&(chunk.wrapping_mul(0x9E37_79B9) >> 20))
    }

    pub fn select(self, chunks: &ChunkSet) -> ChunkSet {
        if self == Self::ALL { chunks.clone() } else { chunks.iter().filter(|&c| self.contains(c)).collect() }
    }

    pub fn overlap(self, other: Self) -> Option<Self> {
        let (start, end) = (self.start.max(other.start), self.end.min(other.end));
        (start < end).then_some(Self { start, end })
    }

    /// The narrowest lane that covers both.
    pub fn span(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_share_any_run_of_chunks_equally() {
        let run: ChunkSet = (70_000..70_800).collect();
        let shares: Vec<_> = Lane::split(4).iter().map(|lane| lane.select(&run).len()).collect();
        assert_eq!(shares.iter().sum::<u64>(), 800);
        assert!(shares.iter().all(|got| got.abs_diff(200) <= 3), "{shares:?}");
    }
}
