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
    pub const NONE: Self = Self { start: 0, end: 0 };

    /// Adjacent lanes that cover the circle, in proportion to `weights`, which are above zero.
    pub fn split(weights: &[u32]) -> Vec<Self> {
        let (total, mut sum) = (weights.iter().sum::<u32>(), 0);
        let lane = |weight: &u32| {
            let start = sum * CIRCLE / total;
            sum += weight;
            Self { start, end: sum * CIRCLE / total }
        };
        weights.iter().map(lane).collect()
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
    fn lanes_share_any_run_of_chunks_by_weight() {
        let run: ChunkSet = (70_000..70_800).collect();
        let shares: Vec<_> = Lane::split(&[4, 2, 2]).iter().map(|lane| lane.select(&run).len()).collect();
        assert_eq!(shares.iter().sum::<u64>(), 800);
        assert!(shares.iter().zip([400, 200, 200]).all(|(got, fair)| got.abs_diff(fair) <= 3), "{shares:?}");
    }
}
