//! What a planner knows of one follower.

use chainload_model::ChunkSet;

use crate::{
    Addr, Part, Proof, Time, Want,
    health::{Grade, Health},
    lot,
    talk::{ConnId, FollowerState, LinkStats},
};

pub struct Entry {
    pub addr: Addr,
    pub conn: ConnId,
    pub reach: Reach,
    pub is_closed: bool,
    /// When it last spoke.
    pub heard: Time,
    pub state: FollowerState,
    pub have: ChunkSet,
    pub stats: LinkStats,
    /// What a whole chunk from storage has lately taken it.
    pub pace: Option<Time>,
    /// Its speed when it last had all the work that it could take.
    pub tested_speed: u64,
    /// What its link stats alone earn it.
    pub grade: Grade,
    /// It is so late with its answers that nothing waits for them. That proves no failure.
    pub is_suspect: bool,
    /// It is a suspect until then, for keeping a much faster node waiting.
    pub outrun_until: Time,
    /// Since when calls have been known to fail in one direction.
    pub one_way_since: Option<Time>,
    pub health: Health,
    pub is_seed: bool,
    /// Until when, and why.
    pub quarantine: Option<(Time, Proof)>,
    pub quarantines: u32,
    /// Who last accused it while well enough to be believed, and when.
    pub accuser: Option<(Addr, Time)>,
    /// Why the others cannot count on getting its chunks.
    pub failure: Option<Proof>,
    /// What it held or was reading when it was found slow or suspect. Storage may be quicker for these.
    pub trapped: ChunkSet,
    /// Trapped chunks that it has declined to read.
    pub declined: ChunkSet,
    pub unanswered_censuses: u32,
    /// When its last turn at reading storage ended.
    pub had_turn: Time,
}

/// How a follower's words come to its planner.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// It is the planner's own node.
    Home,
    Direct,
    /// Through another, so it probably cannot trade chunks with the planner's domain either.
    Proxied,
}

impl Entry {
    pub fn reaches(&self, other: &Self) -> bool {
        !matches!((self.reach, other.reach), (Reach::Home, Reach::Proxied) | (Reach::Proxied, Reach::Home))
    }

    pub fn is_loading(&self) -> bool {
        self.state.want == Want::Chunks
    }

    pub fn loads(&self, slice: &Part) -> bool {
        self.is_loading() && self.state.part.covers(slice)
    }

    pub fn holds(&self, slice: &Part) -> bool {
        self.state.chunk_count.is_some_and(|count| slice.lacking(&self.have, count) == 0)
    }

    /// How many chunks share a link with the slice, on the node that wants fewest. The slice gets that much less of it.
    pub fn breadth(&self, slice: &Part) -> u64 {
        let parts = self.state.classes.iter().filter(|class| class.meets(slice)).chain([&self.state.part]);
        parts.map(|part| part.len(self.state.chunk_count.unwrap_or(0))).min().unwrap_or(0).into()
    }

    /// Whether it would hold back a loader of that breadth. Chains absorb a tenth.
    pub fn is_broader(&self, breadth: u64, slice: &Part) -> bool {
        self.breadth(slice) > breadth + breadth / 10 && !self.holds(slice)
    }

    pub fn is_complete(&self) -> bool {
        self.holds(&self.state.part)
    }

    /// At no less than about half speed, and within reach.
    pub fn is_able(&self) -> bool {
        self.health <= Health::Halved
    }

    /// A domain's few quick members cannot both feed their mates and export for them.
    pub fn keeps_pace(&self) -> bool {
        self.is_able() && (self.state.slow <= self.state.loaders / 2)
    }

    /// By its own link too. A domain behind a thin uplink seems slow beside one that is catching up from its mates.
    pub fn is_halved(&self) -> bool {
        self.health == Health::Halved && (self.stats.speed as f64) < self.stats.peaks.link as f64 * 0.55
    }

    /// Whether it can feed a chain by itself.
    pub fn can_feed(&self) -> bool {
        self.is_able() && !self.state.is_on_disk
    }

    /// A number as good as random, but the same for every planner.
    pub fn lot(&self) -> u64 {
        lot(self.addr, 0)
    }

    pub fn count(&self, chunks: &ChunkSet, held: &mut ChunkSet) {
        match self.failure.is_none() {
            true if self.trapped.is_empty() => held.add_all(chunks),
            true => held.add_all(&chunks.without(&self.trapped)),
            false => {}
        }
    }
}
