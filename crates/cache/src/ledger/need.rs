//! Which chunks a node needs, and how strongly. No I/O, and nothing here changes anything.
//!
//! [`Ledger::keeps`] lists the parts of a copy that are needed, each with its [`Reason`]. [`Asker::hold`] says which
//! reasons give way to whom. Whatever takes chunks out of a tier goes by these two, and by nothing else.

use std::sync::Arc;

use chainload_model::Part;

use crate::{
    Obstacle, Placement, Tier,
    ledger::{
        Found, Ledger,
        backend::{Opened, StoredReplica, TierBackend},
        contents::PartOfCopy,
        entry::Purpose,
        plan::Hold,
        ranking::{LOWEST, Rank},
    },
};

/// A part of one copy that is needed, as far as the copy holds it or has its room.
pub(crate) struct Keep {
    pub part: Arc<Part>,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Reason {
    Pinned,
    Leased,
    /// Other processes have it open, with a weak lease or with none.
    Open {
        is_released: bool,
    },
    /// The agent is filling it, or readying it for a reader.
    Loading,
    /// Another copy in memory is being filled from it.
    Source,
    /// Either of the last two, for a prefetch.
    Prefetching(Rank),
    Staged(Rank, Placement),
    /// It is on disk, and a load that waits for memory is about to read it.
    Queued,
    /// It is on disk, and its readers would want it after a reboot.
    Backing,
    /// Its flag cannot be cleared just now, so evicting it would lose it and free nothing.
    Immutable,
}

/// Who wants room.
#[derive(Clone, Copy)]
pub(crate) enum Asker<'a> {
    /// Or a cap that has been lowered.
    Reader,
    /// A reader, once a drain has ended all the leases that it can, but for those on these parts.
    AfterDrain(&'a [PartOfCopy]),
    Prefetch(Rank),
    /// The backup of a version that is on its way to its first reader.
    FirstBackup,
    /// That of a version in use. It spares others in use, so that no two take turns.
    LaterBackup,
    /// That of any other version.
    IdleBackup,
    Difference,
    /// The command `evict`, which may cut a demotion short.
    Operator,
}

impl<M: TierBackend> Ledger<M> {
    /// All that is needed of a copy. Pins come first, and then leases.
    pub(crate) fn keeps(&self, (version, entry): Found<M::Replica>) -> Vec<Keep> {
        let (digest, replica, mut keeps) = (version.model.digest, &entry.replica, Vec::new());
        let mut keep = |part: &Arc<Part>, reason| keeps.push(Keep { part: part.clone(), reason });
        let unless_prefetch = |purpose, target: &M::Replica, part: &Part, reason| match purpose {
            Purpose::Prefetch => Reason::Prefetching(self.ranking.of_claim(target, part)),
            _ => reason,
        };
        // Only those who are inside such a copy still need it.
        let is_superseded = version.is_superseded(entry);
        if !is_superseded && !version.is_difference() && self.may_be_pinned(digest, entry.charge) {
            let is_declared = self.declared_pins.contains(&digest) && !self.pins_unknown.contains(&true);
            match self.ranking.pinned_parts(digest).filter(|_| is_declared) {
                Some(parts) => parts.into_iter().for_each(|part| keep(part, Reason::Pinned)),
                None => keep(&replica.whole, Reason::Pinned),
            }
        }
        entry.leased_parts().for_each(|part| keep(part, Reason::Leased));
        if let Some(Opened { part, is_released }) = replica.opened(false) {
            keep(&part, Reason::Open { is_released });
        }
        for (purpose, part) in entry.claims() {
            keep(part, unless_prefetch(purpose, replica, part, Reason::Loading));
        }
        if entry.is_shrinking() {
            keep(&replica.whole, Reason::Loading);
        }
        if is_superseded {
            return keeps;
        }
        if replica.is_immutable_for_good() || replica.is_immutable() && !self.tiers.gate_answers() {
            keep(&replica.whole, Reason::Immutable);
        }
        for other in version.in_memory().filter(|it| it.replica.id != replica.id) {
            for (purpose, part) in other.claims().filter(|(_, part)| !other.replica.holds_part(part)) {
                if replica.holds_any_of(part) {
                    keep(part, unless_prefetch(purpose, &other.replica, part, Reason::Source));
                }
            }
        }
        for (rank, it) in self.ranking.of_version(digest, replica.is_on_disk()) {
            keep(it.part.as_ref().unwrap_or(&replica.whole), Reason::Staged(rank, it.placement));
        }
        if replica.is_on_disk() && !version.is_difference() {
            if entry.staged_seconds_left > 0 {
                keep(&entry.staged_part, Reason::Staged(LOWEST, Placement::Only(Tier::Disk)));
            }
            let reasons = [
                (self.queue.wants(digest), Reason::Queued),
                (version.is_in_use() && !version.has_another_part_on_disk(), Reason::Backing),
            ];
            reasons.into_iter().filter(|it| it.0).for_each(|(_, reason)| keep(&replica.whole, reason));
        }
        keeps
    }

    /// Whether it should go though nobody wants its room, once it has neither claims nor leases.
    pub(super) fn is_useless(&self, found @ (version, entry): Found<M::Replica>) -> bool {
        let replica = &entry.replica;
        let is_empty = || replica.held().is_empty() && !entry.is_ready() && !replica.is_in_doubt();
        let has = |is_it: fn(&Keep) -> bool| self.keeps(found).iter().any(is_it);
        !entry.is_claimed()
            && (version.is_superseded(entry)
                || version.goes_once_idle && version.is_difference()
                || is_empty() && !replica.has_empty_part() && !has(|it| it.part.chunks().is_empty())
                || replica.is_unwritable() && !has(|it| it.reason == Reason::Pinned))
    }

    /// What keeps `asker` from taking all of a copy.
    pub(crate) fn hold(&self, found: Found<M::Replica>, asker: Asker) -> Hold {
        asker.strongest_hold(found, &self.keeps(found))
    }

    /// The last word before chunks leave a tier. `touches` says whether a part would lose any.
    ///
    /// A lease may come into doubt, or a chunk rot, after a plan was made. Any other need was there to be seen.
    pub(crate) fn may_take(
        &self,
        found: Found<M::Replica>,
        asker: Asker,
        touches: impl Fn(&Keep) -> bool,
    ) -> bool {
        found.1.replica.opened(true);
        let mut keeps = self.keeps(found);
        keeps.retain(touches);
        let hold = asker.strongest_hold(found, &keeps);
        debug_assert!(
            !matches!(hold, Hold::Kept(Obstacle::Pinned | Obstacle::Staged))
                || found.0.in_memory().count() > 1,
            "no chunk leaves its tier for a weaker need"
        );
        hold == Hold::Free
    }
}

impl Asker<'_> {
    pub fn hold<R: StoredReplica>(self, (version, entry): Found<R>, Keep { part, reason }: &Keep) -> Hold {
        let is_drained = |lasting: &[PartOfCopy]| {
            !version.pinned
                && !entry.is_shrinking()
                && entry.replica.holds_part(part)
                && !lasting.iter().any(|it| (it.0, &it.1) == (entry.replica.id, part))
        };
        match (*reason, self) {
            (Reason::Pinned, Self::Operator) if !version.pinned => Hold::Free,
            (Reason::Pinned, _) => Hold::Kept(Obstacle::Pinned),
            (Reason::Leased | Reason::Loading, Self::AfterDrain(lasting)) if is_drained(lasting) => {
                Hold::Free
            }
            (Reason::Open { is_released: false }, Self::Operator) => Hold::Free,
            (Reason::Leased | Reason::Open { .. }, _) => Hold::Kept(Obstacle::Leased),
            (Reason::Source | Reason::Immutable, Self::Operator) => Hold::Free,
            (Reason::Immutable, _) => Hold::Kept(Obstacle::Immutable),
            (Reason::Prefetching(_), Self::Reader | Self::AfterDrain(_)) => Hold::Prefetch,
            (Reason::Prefetching(theirs), Self::Prefetch(ours)) if ours < theirs => Hold::Prefetch,
            (Reason::Loading | Reason::Source | Reason::Prefetching(_), _) => Hold::Kept(Obstacle::Loading),
            (Reason::Staged(theirs, _), Self::Prefetch(ours)) if theirs < ours => {
                Hold::Kept(Obstacle::Staged)
            }
            (Reason::Staged(..), Self::FirstBackup | Self::LaterBackup) => Hold::Kept(Obstacle::Staged),
            (Reason::Queued, Self::FirstBackup | Self::LaterBackup) => Hold::Kept(Obstacle::Loading),
            (Reason::Backing, Self::LaterBackup) => Hold::Kept(Obstacle::Leased),
            (Reason::Staged(..) | Reason::Queued | Reason::Backing, _) => Hold::Free,
        }
    }

    pub fn strongest_hold<R: StoredReplica>(self, found: Found<R>, keeps: &[Keep]) -> Hold {
        let holds = || keeps.iter().map(|keep| self.hold(found, keep));
        // Even a copy that nobody needs is worth more than these.
        let is_too_weak =
            matches!(self, Self::IdleBackup) || matches!(self, Self::Difference) && !found.0.is_difference();
        holds()
            .find(|it| matches!(it, Hold::Kept(_)))
            .or(is_too_weak.then_some(Hold::Kept(Obstacle::Staged)))
            .or_else(|| holds().find(|&it| it == Hold::Prefetch))
            .unwrap_or(Hold::Free)
    }
}

/// The highest rank of the rollouts that want some of a copy in a place that `counts`.
pub(crate) fn staged_rank(keeps: &[Keep], counts: impl Fn(Placement) -> bool) -> Option<Rank> {
    let rank = |keep: &Keep| match keep.reason {
        Reason::Staged(rank, placement) if counts(placement) => Some(rank),
        _ => None,
    };
    keeps.iter().filter_map(rank).min()
}
