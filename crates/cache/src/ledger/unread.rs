//! When the copies that could not be taken up at start lose their room. No I/O.

use chainload_model::Digest;

use crate::{
    Placement, Tier,
    ledger::{
        Ledger,
        backend::{PendingRemoval, TierBackend},
        layout::Sizes,
    },
    space::Space,
};

impl<M: TierBackend> Ledger<M> {
    /// Begins to remove the [`Self::unread`] copies that `is_unwanted` picks, by version and space.
    pub(crate) fn give_up_unread(&mut self, is_unwanted: impl Fn(Digest, Space) -> bool) {
        for (digest, removal) in self.unread.extract_if(.., |(it, removal)| is_unwanted(*it, removal.space()))
        {
            tracing::warn!(version = digest.short(), "removing a copy that could not be taken up at start");
            self.removals.push(removal);
        }
    }

    /// What [`Self::make_way`] could free for the versions that are `wanted`. A plan for them counts on it.
    pub(crate) fn spare_unread(&self, wanted: &[Digest]) -> Space {
        let unread = self.unread.iter().map(|(digest, removal)| (*digest, removal.space()));
        unread.filter(|&(it, space)| !self.keeps_unread(it, space, wanted)).map(|(_, space)| space).sum()
    }

    /// On disk, a pinned one goes only if it is `wanted` there anew.
    fn keeps_unread(&self, digest: Digest, space: Space, wanted: &[Digest]) -> bool {
        space[Tier::Disk] > 0 && self.may_be_pinned(digest, space) && !wanted.contains(&digest)
    }

    /// Such a plan has room for these versions. What cannot be used there goes before anything that can.
    /// Returns whether any did, and then the plan is out of date.
    pub(crate) fn make_way<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a Sizes>,
        placement: Placement,
    ) -> bool {
        let before = self.unread.len();
        if before == 0 {
            return false;
        }
        let (mut needed, mut wanted) = (Space::default(), Vec::new());
        for sizes @ Sizes { manifest, part, .. } in parts {
            let entries = self.versions.get(&manifest.digest()).into_iter().flat_map(|it| &it.entries);
            let cached =
                entries.filter(|it| it.replica.serves(part, placement)).map(|it| it.growth(part)).next();
            let whole = || placement.tiers().into_iter().map(|tier| sizes.whole(tier)).sum();
            needed = needed + cached.unwrap_or_else(whole);
            wanted.push(manifest.digest());
        }
        self.give_up_unread_in(needed - self.free(), &wanted);
        self.unread.len() < before
    }

    /// In the tiers that are `short` of room.
    pub(super) fn give_up_unread_in(&mut self, short: Space, wanted: &[Digest]) {
        let kept = self.unread.iter().filter(|(it, removal)| self.keeps_unread(*it, removal.space(), wanted));
        let kept = Vec::from_iter(kept.map(|&(digest, _)| digest));
        let is_short = |space: Space| Tier::ALL.iter().any(|&tier| short[tier] > 0 && space[tier] > 0);
        self.give_up_unread(|it, space| is_short(space) && !(space[Tier::Disk] > 0 && kept.contains(&it)));
        self.collect_freed();
    }
}
