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
        entry::Purpose,
        plan::{Hold, RoomPlan, Step},
    },
};

/// Of all that is not listed. So a prefetch that has just been called off spares every other.
const LOWEST: usize = usize::MAX;

/// For each version, where it is wanted and with what rank, from the highest, which is 0.
#[derive(Default)]
pub(crate) struct Ranking(HashMap<Digest, Vec<(Placement, usize)>>);

/// A version, and where it is to go.
pub(crate) type Prefetch = (Digest, Placement);

impl Ranking {
    pub fn new(highest_first: impl IntoIterator<Item = Prefetch>) -> Self {
        let mut ranking = Self::default();
        for (rank, (digest, placement)) in highest_first.into_iter().enumerate() {
            ranking.0.entry(digest).or_default().push((placement, rank));
        }
        ranking
    }

    fn of(&self, (digest, placement): Prefetch) -> usize {
        self.highest(digest, |it| it == placement)
    }

    fn of_copy(&self, digest: Digest, on_disk: bool) -> usize {
        self.highest(digest, |it| it.is_disk() == on_disk)
    }

    fn highest(&self, digest: Digest, counts: impl Fn(Placement) -> bool) -> usize {
        self.0.get(&digest).into_iter().flatten().find(|it| counts(it.0)).map_or(LOWEST, |it| it.1)
    }
}

impl<M: TierBackend> Ledger<M> {
    /// Makes `plan` that of this prefetch.
    pub(crate) fn heed_ranks(&self, plan: &mut RoomPlan, prefetch: Prefetch) {
        const ACCEL: Placement = Placement::Only(Tier::Accel);
        let (ours, needs_accel) = (self.ranking.of(prefetch), prefetch.1 == ACCEL);
        // How much it matters that each copy stays, and that it stays in the accelerator.
        let ranks = |it: Found<_>| (self.rank_of(it, prefetch), self.ranking.of((it.0.model.digest, ACCEL)));
        let ranks: HashMap<_, _> = self.entries().map(|it| (it.1.replica.id, ranks(it))).collect();
        plan.may_preempt = true;
        plan.candidates.sort_by_key(|it| Reverse(ranks[&it.id].0));
        for candidate in &mut plan.candidates {
            let (theirs, theirs_in_accel) = ranks[&candidate.id];
            // One that any tier would do for takes the accelerator from none that needs it.
            if theirs_in_accel < if needs_accel { ours } else { LOWEST } {
                candidate.demoted_bytes = None;
            }
            let may_move_down =
                needs_accel && candidate.demoted_bytes.is_some_and(|bytes| bytes <= plan.caps[Tier::Ram]);
            candidate.hold = match candidate.hold {
                Hold::Free if theirs < ours && !may_move_down => Hold::Kept(Obstacle::Staged),
                Hold::Prefetch if theirs <= ours => Hold::Kept(Obstacle::Loading),
                hold => hold,
            };
        }
    }

    /// A copy that was left free to move down may have found no room there.
    pub(crate) fn sparing_higher(&self, step: Step, prefetch: Prefetch) -> Step {
        let Step::Evict(mut victims) = step else { return step };
        victims.retain(|&id| !self.outranks(id, prefetch));
        if victims.is_empty() { Step::Wait { on_pins: true } } else { Step::Evict(victims) }
    }

    pub(crate) fn outranks(&self, id: ReplicaId, prefetch: Prefetch) -> bool {
        self.find(id).is_some_and(|it| self.rank_of(it, prefetch) < self.ranking.of(prefetch))
    }

    /// Whether the backup of a version must spare this copy on disk. Nobody asked for the backup of what is only
    /// being prefetched, so it displaces no prefetch to disk, of whatever rank.
    pub(crate) fn outranks_backup(&self, id: ReplicaId, digest: Digest) -> bool {
        let is_wanted = |digest, on_disk| self.ranking.of_copy(digest, on_disk) < LOWEST;
        is_wanted(digest, false)
            && !self.versions[&digest].in_memory().any(|it| it.is_claimed_for(Purpose::Reader))
            && self
                .find(id)
                .is_some_and(|(it, _)| it.model.digest != digest && is_wanted(it.model.digest, true))
    }

    /// The copies of a prefetch's own version have its rank, since it may have to move them.
    fn rank_of(&self, (version, entry): Found<M::Replica>, prefetch: Prefetch) -> usize {
        match version.model.digest {
            digest if digest == prefetch.0 => self.ranking.of(prefetch),
            digest => self.ranking.of_copy(digest, entry.replica.is_on_disk()),
        }
    }
}
