//! Keeps the disk tier within the room that its file system really has, whatever its cap says.
//!
//! A kubelet evicts pods once under 15% of a node's disk is free, so the tier grows no further than that.

use std::io;

use super::{Disk, probe_removal};
use crate::{Placement, Tier, ledger::need::Asker, tiers::replica::Replica};

const FREE_PERCENT: u64 = 15;

/// A file system's bytes, as `df` gives them.
#[derive(Clone, Copy, Debug)]
struct Usage {
    size: u64,
    used: u64,
    available: u64,
}

/// For a tier that occupies `ours`. It is never less than that, so a new copy can always take an old one's place.
fn room_for_tier(ours: u64, Usage { size, used, available }: Usage) -> u64 {
    // A thin volume claims a size that it could never give.
    let percent = size.min((used + available) / 9 * 10) / 100;
    // A disk that others have crowded still spares one percent.
    let spared = (ours + available).saturating_sub((FREE_PERCENT + 1) * percent).max(percent);
    spared.clamp(ours, ours + available)
}

impl Disk {
    /// Blocks, perhaps for ever. Due once a copy has been reserved, and before it is written. Evicts what `evicts_as`
    /// may, if that is enough, and otherwise fails as a full disk does.
    pub fn make_real_room(&self, copy: &Replica, evicts_as: Option<Asker>) -> io::Result<()> {
        let root = copy.home().root();
        let mut has_probed = false;
        loop {
            // Counted first, so that what is written meanwhile counts twice and not never.
            let (own, all) = self.unwritten_bytes(copy);
            let found = rustix::fs::statvfs(&*root)?;
            // A file system with no limit has no size.
            if own == 0 || found.f_blocks == 0 {
                return Ok(());
            }
            let [size, used, available] =
                [found.f_blocks, found.f_blocks.saturating_sub(found.f_bfree), found.f_bavail]
                    .map(|blocks| blocks.saturating_mul(found.f_frsize).min(1 << 60));
            let mut ledger = self.ledger.lock();
            ledger.refresh();
            let ours = ledger.used()[Tier::Disk].saturating_sub(all);
            let room = room_for_tier(ours, Usage { size, used, available });
            ledger.tiers.disk_room = Some(room);
            let mut plan = ledger.plan(Placement::Only(Tier::Disk), evicts_as.unwrap_or(Asker::IdleBackup));
            plan.candidates.retain(|it| it.id != copy.id);
            let excess = plan.used[Tier::Disk].saturating_sub(room);
            match (plan.idle_victims(|freed| freed[Tier::Disk] >= excess), evicts_as) {
                _ if excess == 0 => return Ok(()),
                (Some(victims), Some(asker)) if has_probed => {
                    victims.into_iter().for_each(|id| _ = ledger.evict(id, asker));
                    return Ok(());
                }
                (Some(_), Some(_)) => {
                    drop(ledger);
                    probe_removal(&root)?;
                    has_probed = true;
                }
                _ => {
                    let cause = format!("No space left on the disk, which keeps {FREE_PERCENT}% free");
                    return Err(io::Error::new(io::ErrorKind::StorageFull, cause));
                }
            }
        }
    }

    /// What is reserved on disk and still to be written: for this copy, and for all.
    fn unwritten_bytes(&self, copy: &Replica) -> (u64, u64) {
        let (ledger, mut own, mut all) = (self.ledger.lock(), 0, 0);
        for (_, entry) in ledger.entries().filter(|(_, it)| it.replica.is_on_disk() && it.is_claimed()) {
            let chunks = entry.writable.without(&entry.replica.held());
            let bytes: u64 = chunks.iter().map(|id| u64::from(entry.replica.manifest.chunk(id).len)).sum();
            all += bytes;
            own += if entry.replica.id == copy.id { bytes } else { 0 };
        }
        (own, all)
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
            let (ours, available) = (random.u64(..=used), size - used);
            let room = room_for_tier(ours, Usage { size, used, available });
            let left = ours + available - room;
            assert!(room >= ours && left <= size / 100 * (FREE_PERCENT + 1));
            assert!(left >= size / 100 * FREE_PERCENT || room <= ours.max(size / 100));
        }
    }

    #[test]
    fn a_thin_volume_is_judged_by_what_it_can_give() {
        assert_eq!(room_for_tier(0, Usage { size: 10_000, used: 400, available: 500 }), 340);
    }
}
