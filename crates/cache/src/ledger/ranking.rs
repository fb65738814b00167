//! Which prefetch gives way to which. No I/O.
//!
//! A prefetch never evicts the copy of one that ranks above it, and takes the room of one below it even in mid-load.
//! Readers know nothing of ranks: to them, what is staged is ordinary cache.

use std::{cmp::Reverse, collections::HashMap};

use chainload_model::Digest;

use crate::{
    Obstacle, Placement, Tier,
    ledger::{
        Found, Ledger,
        backend::TierBackend,
        contents::ReplicaId,
        plan::{Hold, RoomPlan, Step},
        version::Purpose,
    },
};

#[derive(Default)]
pub(crate) struct Ranking {
    /// By version, and whether it is for the disk. 0 is the highest.
    ranks: HashMap<(Digest, bool), usize>,
    /// These would be lost to their prefetch if they moved down to RAM.
    only_accel: Vec<Digest>,
}

impl Ranking {
    pub fn new(highest_first: impl IntoIterator<Item = (Digest, Placement)>) -> Self {
        let mut ranking = Self::default();
        for (rank, (digest, placement)) in highest_first.into_iter().enumerate() {
            ranking.ranks.entry((digest, placement.is_disk())).or_insert(rank);
            ranking.only_accel.extend((placement == Placement::Only(Tier::Accel)).then_some(digest));
        }
        ranking
    }

    pub fn of(&self, digest: Digest, on_disk: bool) -> Option<usize> {
        self.ranks.get(&(digest, on_disk)).copied()
    }
}

impl<M: TierBackend> Ledger<M> {
    /// Makes `plan` that of a prefetch with this rank.
    pub(crate) fn heed_ranks(&self, plan: &mut RoomPlan, rank: usize, placement: Placement) {
        plan.may_preempt = true;
        let ranks: HashMap<_, _> = self.entries().map(|it| (it.1.replica.id, self.rank_of(it))).collect();
        plan.candidates.sort_by_key(|it| ranks[&it.id].map(Reverse));
        for candidate in &mut plan.candidates {
            let may_move_down = || {
                let is_free = |digest| !self.ranking.only_accel.contains(digest);
                placement == Placement::Only(Tier::Accel)
                    && candidate.demoted_bytes.is_some_and(|bytes| bytes <= plan.caps[Tier::Ram])
                    && self.find(candidate.id).is_some_and(|(it, _)| is_free(&it.model.digest))
            };
            candidate.hold = match (candidate.hold, ranks[&candidate.id]) {
                (Hold::Free, Some(theirs)) if theirs < rank && !may_move_down() => {
                    Hold::Kept(Obstacle::Staged)
                }
                (Hold::Prefetch, Some(theirs)) if theirs <= rank => Hold::Kept(Obstacle::Loading),
                (hold, _) => hold,
            };
        }
    }

    /// A copy that was left free to move down may have found no room there.
    pub(crate) fn sparing_higher(&self, step: Step, rank: Option<usize>) -> Step {
        let Step::Evict(mut victims) = step else { return step };
        victims.retain(|&id| !self.outranks(id, rank));
        if victims.is_empty() { Step::Wait { on_pins: true } } else { Step::Evict(victims) }
    }

    /// Whether the backup of a version, which no reader is loading, must spare this copy on disk.
    pub(crate) fn outranks_backup(&self, id: ReplicaId, digest: Digest) -> bool {
        !self.versions[&digest].in_memory().any(|it| it.is_claimed_for(Purpose::Reader))
            && self.outranks(id, self.ranking.of(digest, false))
    }

    fn outranks(&self, id: ReplicaId, rank: Option<usize>) -> bool {
        rank.is_some_and(|rank| {
            self.find(id).and_then(|it| self.rank_of(it)).is_some_and(|theirs| theirs < rank)
        })
    }

    fn rank_of(&self, (version, entry): Found<M::Replica>) -> Option<usize> {
        self.ranking.of(version.model.digest, entry.replica.is_on_disk())
    }
}
