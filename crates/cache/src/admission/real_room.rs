//! Queues a load that fits its tier, but not what other loads and leases leave of the file system beneath it. No I/O.

use crate::{
    AdmitError, Obstacle, Priority, Tier,
    admission::{demand::Demand, refusal::explain},
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        entry::Entry,
        plan::Hold,
    },
    queue::{Delay, MAKING_ROOM, WaitKind},
    space::Space,
};

pub struct FileSystem {
    /// Those that lie on it.
    pub tiers: Vec<Tier>,
    pub size_bytes: u64,
    pub free_bytes: u64,
}

impl FileSystem {
    pub fn share_of(&self, space: Space) -> u64 {
        self.tiers.iter().map(|&tier| space[tier]).sum()
    }

    pub fn has_room(&self, needed: Space, freed: Space) -> bool {
        self.share_of(needed).saturating_sub(self.share_of(freed)) <= self.free_bytes
    }
}

impl<R: StoredReplica> Entry<R> {
    /// Too much by the chunks in flight, unless its files are measured.
    pub(crate) fn unwritten(&self, is_measured: bool) -> Space {
        let measured = is_measured.then(|| self.replica.measure()).flatten();
        self.charge - measured.unwrap_or_else(|| self.replica.chunks.lock().bytes)
    }
}

/// The caps, or less where a file system is smaller.
pub(super) fn real_caps(tiers: &impl TierBackend) -> Space {
    let mut caps = tiers.caps();
    for file_system in tiers.file_systems() {
        file_system.tiers.iter().for_each(|&tier| caps[tier] = caps[tier].min(file_system.size_bytes));
    }
    caps
}

/// For a load that is about to reserve `growth`. If no wait would help and it can harm no other, it may try.
/// One that is larger than the file system is refused instead of waiting.
pub(super) fn check_real_room<M: TierBackend>(
    demand: &Demand,
    ledger: &Ledger<M>,
    growth: Space,
) -> Result<Option<AdmitError>, Delay> {
    // Before the files are measured, so that what is written meanwhile makes nobody wait.
    for file_system in ledger.tiers.file_systems().iter().filter(|it| it.share_of(growth) > 0) {
        let copies = || ledger.entries().filter(|(_, it)| file_system.share_of(it.charge) > 0);
        let loading = || copies().filter(|(_, it)| it.is_loading());
        let needed = |is_measured| growth + loading().map(|(_, it)| it.unwritten(is_measured)).sum();
        if file_system.has_room(needed(false), ledger.imminent()) {
            continue;
        }
        let plan = ledger.plan(demand.placement, demand.asker(ledger));
        let (idle, staying): (Vec<_>, Vec<_>) = copies()
            .partition(|(version, it)| !demand.wants(version.model.digest) && plan.may_evict(it.replica.id));
        let [idle, staying] = [idle, staying].map(|it| it.iter().map(|(_, it)| it.charge).sum::<Space>());
        let idle = idle + ledger.imminent();
        // Pages that are not ours may be on their way back, which is no reason to refuse a load.
        let is_crowded = file_system.share_of(growth + staying) > file_system.size_bytes;
        let in_use = plan
            .candidates
            .iter()
            .filter(|it| matches!(it.hold, Hold::Kept(Obstacle::Leased | Obstacle::Loading)));
        let in_use: Space = in_use.map(|it| it.space).sum();
        let waits_for_leases = (is_crowded || !demand.no_wait)
            && !demand.has_lease
            && file_system.has_room(growth, idle + in_use);
        if loading().next().is_none() && !waits_for_leases || file_system.has_room(needed(true), idle) {
            continue;
        }
        if file_system.share_of(growth) > file_system.size_bytes {
            return Ok(Some(AdmitError::Io(rustix::io::Errno::NOSPC.into())));
        }
        let yields = |id| plan.candidates.iter().any(|it| it.id == id && it.hold == Hold::Prefetch);
        let prefetches =
            || loading().filter(|(version, it)| !demand.wants(version.model.digest) && yields(it.replica.id));
        if let Some((version, _)) = prefetches().next()
            && file_system.has_room(needed(true), idle + prefetches().map(|(_, it)| it.charge).sum())
        {
            version.preempt.send_replace(());
            return Err(MAKING_ROOM);
        }
        // Only these can be helped by a drain.
        let is_blocked = waits_for_leases && is_crowded && demand.priority == Priority::Reader;
        return Err((
            explain(demand, ledger, &plan),
            if is_blocked { WaitKind::Blocked } else { WaitKind::Aside },
        ));
    }
    Ok(None)
}
