//! Puts what is [needed](super::need) of each copy in the planner's terms: who may go, and in what order. No I/O.

use std::cmp::Reverse;

use crate::{
    Obstacle, Placement, Tier,
    ledger::{
        Found, Ledger,
        backend::{PendingRemoval, TierBackend},
        need::{Asker, Keep, Reason, staged_rank},
        plan::{Candidate, Hold, RoomPlan},
        ranking::LOWEST,
    },
    space::Space,
};

const ACCEL: Placement = Placement::Only(Tier::Accel);

impl<M: TierBackend> Ledger<M> {
    /// The state of either the disk or the memory tiers, as `asker` finds it.
    pub(crate) fn plan(&self, placement: Placement, asker: Asker) -> RoomPlan {
        let with_worth = |found @ (version, entry): Found<M::Replica>| {
            let (digest, keeps) = (version.model.digest, self.keeps(found));
            let is_wanted = self.queue.wants(digest) || keeps.iter().any(|it| it.reason == Reason::Backing);
            let staged = staged_rank(&keeps, |_| true).map(Reverse);
            let worth = (
                staged.filter(|it| matches!(asker, Asker::Prefetch(_)) && it.0 < LOWEST),
                is_wanted,
                !version.is_difference(),
                staged.filter(|_| !self.policy.is_replaced(digest)),
                self.policy.worth(digest),
                entry.replica.id,
            );
            (worth, self.candidate(found, &keeps, placement, asker))
        };
        let entries = self.entries().filter(|(_, entry)| entry.replica.is_on_disk() == placement.is_disk());
        let mut candidates = Vec::from_iter(entries.map(with_worth));
        candidates.sort_by_key(|it| it.0);
        RoomPlan {
            candidates: candidates.into_iter().map(|it| it.1).collect(),
            ..self.plan_with_no_victims()
        }
    }

    /// It asks nothing of any copy.
    pub(crate) fn plan_with_no_victims(&self) -> RoomPlan {
        RoomPlan {
            caps: self.tiers.caps(),
            used: self.charged() - self.imminent(),
            stuck: self.removals.iter().filter(|it| it.is_stuck()).map(PendingRemoval::space).sum::<Space>()
                + self.withheld.lasting,
            candidates: Vec::new(),
            may_preempt: true,
            may_spread: self.tiers.can_spread(),
            copy_budget_bytes: u64::MAX,
        }
    }

    /// Whether a rollout wants some of it in the accelerator.
    pub(crate) fn is_staged_in_accel(&self, found: Found<M::Replica>) -> bool {
        self.ranking.of_version(found.0.model.digest, false).next().is_some()
            && staged_rank(&self.keeps(found), |it| it == ACCEL).is_some()
    }

    fn candidate(
        &self,
        found: Found<M::Replica>,
        keeps: &[Keep],
        placement: Placement,
        asker: Asker,
    ) -> Candidate {
        let (version, entry) = found;
        let mut hold = asker.strongest_hold(found, keeps);
        let mut demoted_bytes =
            entry.demoted_bytes.filter(|_| entry.is_ready() && version.in_memory().count() == 1);
        if let Asker::Prefetch(ours) = asker {
            // One that any tier would do for takes the accelerator from none that needs it.
            if staged_rank(keeps, |it| it == ACCEL).is_some_and(|theirs| placement != ACCEL || theirs < ours)
            {
                demoted_bytes = None;
            }
            // A higher one loses nothing by a demotion or a rise. If that finds no room, it is not evicted instead.
            let is_ours = |it: &Keep| it.reason == Reason::Staged(ours, ACCEL) && it.part.is_whole();
            let may_rise =
                entry.demoted_bytes.is_some() && entry.replica.is_complete() && keeps.iter().any(is_ours);
            let may_move = placement == ACCEL
                && (may_rise || demoted_bytes.is_some_and(|it| it <= self.tiers.caps()[Tier::Ram]));
            if may_move
                && hold == Hold::Kept(Obstacle::Staged)
                && Asker::Reader.strongest_hold(found, keeps) == Hold::Free
            {
                hold = Hold::Free;
            }
        }
        Candidate { id: entry.replica.id, space: entry.charge, hold, demoted_bytes }
    }
}
