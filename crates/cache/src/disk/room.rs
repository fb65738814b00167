//! Lowers the disk tier's cap to the room that its file system really has.
//!
//! A kubelet evicts pods once under 15% of a node's disk is free, so the tier grows no further than that.

use super::Disk;
use crate::{
    Tier,
    ledger::{backend::PendingRemoval, version::Backup},
    tiers::root::TierPath,
};

const FREE_PERCENT: u64 = 15;

/// A file system's bytes, as `df` gives them.
#[derive(Clone, Copy, Debug)]
struct Usage {
    size: u64,
    used: u64,
    available: u64,
}

/// For a tier that occupies `ours`. It is never less than that, so others' files alone evict nothing.
fn cap_within(asked: u64, ours: u64, Usage { size, used, available }: Usage) -> u64 {
    // A thin volume claims a size that it could never give.
    let size = size.min((used + available) / 9 * 10);
    let (room, percent) = (ours + available, (size / 100).max(1));
    // In whole percents, so that the cap seldom moves. A disk that others have crowded still spares one.
    let spared = (room / percent).saturating_sub(FREE_PERCENT + 1).max(1) * percent;
    spared.min(room).max(ours).max(1).min(asked)
}

impl Disk {
    /// Blocks, perhaps for ever.
    pub(super) fn fit_cap_to_room(&self, root: &TierPath) {
        let Some(ours) = self.occupied_at_rest() else { return };
        // A file system with no limit has no size.
        let Some(found) = rustix::fs::statvfs(&**root).ok().filter(|it| it.f_blocks > 0) else { return };
        let [size, used, available] =
            [found.f_blocks, found.f_blocks.saturating_sub(found.f_bfree), found.f_bavail]
                .map(|blocks| blocks.saturating_mul(found.f_frsize).min(1 << 60));
        if self.occupied_at_rest() != Some(ours) {
            return;
        }
        let mut ledger = self.ledger.lock();
        let ours = ours.max(ledger.used()[Tier::Disk]);
        let tiers = &mut ledger.tiers;
        let Some(asked) = tiers.disk_config.as_ref().filter(|_| tiers.disk_trouble.is_none()) else { return };
        let asked = asked.cap_bytes - tiers.fences[Tier::Disk];
        let cap_bytes = cap_within(asked, ours, Usage { size, used, available });
        if tiers.caps[Tier::Disk] == asked && cap_bytes < asked {
            tracing::warn!(cap_bytes, "the disk has less room than --disk-size, so the tier keeps to less");
        }
        tiers.caps[Tier::Disk] = cap_bytes;
    }

    /// `None` while the tier is being written or freed, since its charges then differ from what it occupies.
    fn occupied_at_rest(&self) -> Option<u64> {
        let ledger = self.ledger.lock();
        let is_changing = ledger.versions.values().any(|it| it.backup == Backup::Running)
            || ledger.entries().any(|(_, it)| it.replica.is_on_disk() && it.is_being_filled())
            || ledger.removals.iter().any(|it| it.is_under_way() && it.space()[Tier::Disk] > 0);
        (!is_changing).then(|| ledger.used()[Tier::Disk])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_tier_leaves_its_share_free_and_loses_nothing_to_others() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let size = random.u64(1 << 20..1 << 44);
            let used = random.u64(..=size);
            let (ours, available, asked) = (random.u64(..=used), size - used, random.u64(1..2 * size));
            let cap = cap_within(asked, ours, Usage { size, used, available });
            let left = (ours + available).saturating_sub(cap);
            assert!(cap <= asked && cap >= ours.min(asked));
            assert!(left >= size / 100 * FREE_PERCENT || cap <= ours.max(size / 100).max(1));
            assert!(cap == asked || left <= size / 100 * (FREE_PERCENT + 2));
        }
    }

    #[test]
    fn a_thin_volume_is_judged_by_what_it_can_give() {
        assert_eq!(cap_within(300, 0, Usage { size: 10_000, used: 400, available: 500 }), 300);
    }
}
