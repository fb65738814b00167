//! What a planner knows of one follower.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use chainload_model::ChunkSet;

use crate::{
    Addr, Time, Want,
    talk::{ConnId, Gauge, Speed, Standing},
};

pub struct Entry {
    pub addr: Addr,
    pub conn: ConnId,
    pub closed_at: Option<Time>,
    pub standing: Standing,
    pub have: ChunkSet,
    pub speed: Speed,
    pub gauge: Gauge,
    /// The speed that it was found slow against, which others may no longer show for want of its chunks.
    pub yardstick: f64,
    pub crawling_since: Option<Time>,
    pub health: Health,
    /// When its word was last overdue, if that was lately.
    pub late_at: Option<Time>,
    pub is_seed: bool,
    pub outcast_until: Option<Time>,
    pub counted: Counted,
    pub unanswered_censuses: u32,
    /// What others were let read again, when it was slow.
    pub forgone: ChunkSet,
}

/// Which of a follower's chunks are within reach of the others.
#[derive(Clone, Copy, PartialEq)]
pub enum Counted {
    All,
    UnlessForgone,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Good,
    /// Gets a narrower lane.
    Halved,
    /// Stays in the ring, with no other duty.
    Slow,
    /// Others cannot fetch from it, or not usefully. It is fed, and feeds nobody.
    Outcast,
    Silent,
}

impl Health {
    pub fn name(self) -> &'static str {
        match self {
            Self::Good => "healthy",
            Self::Halved => "at half speed",
            Self::Slow => "slow",
            Self::Outcast => "cast out",
            Self::Silent => "silent",
        }
    }
}

impl Entry {
    pub fn is_loading(&self) -> bool {
        self.standing.want == Want::Chunks
    }

    pub fn is_complete(&self) -> bool {
        self.standing.chunk_count.is_some_and(|count| self.have.len() >= count.into())
    }

    /// At no less than about half speed, and within reach.
    pub fn is_able(&self) -> bool {
        self.health <= Health::Halved
    }

    /// A number as good as random, but the same for every planner.
    pub fn lot(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(self.addr)
    }

    pub fn count(&self, chunks: &ChunkSet, held: &mut ChunkSet) {
        match self.counted {
            Counted::All => held.add_all(chunks),
            Counted::UnlessForgone => held.add_all(&chunks.without(&self.forgone)),
            Counted::Nothing => {}
        }
    }
}
