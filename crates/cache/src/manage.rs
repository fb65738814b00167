//! What an operator can see and do.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_model::Digest;
use parking_lot::MutexGuard;

use crate::{
    Counters, Holder, ManageError, Obstacle, Tier, TierUsage, VersionStatus,
    admission::ticket::POLL_INTERVAL,
    disk::Disk,
    ledger::backend::PendingRemoval,
    shared::{Entry, SharedLedger, Version},
    space::Space,
    tiers::{removal::Removal, replica::Replica},
};

/// For the disk to let go of a version that is being evicted. A busy one may take seconds to sync it.
const EVICT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Manager {
    pub(crate) ledger: SharedLedger,
    pub(crate) disk: Disk,
}

impl Manager {
    /// Like [`Self::list`], but quick: it does not say who holds the leases.
    pub fn versions(&self) -> Vec<VersionStatus> {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        ledger.versions.values().map(status).collect()
    }

    /// In order of name. Finding who holds the leases takes long if the machine has many locks.
    pub fn list(&self) -> Vec<VersionStatus> {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        let mut found: Vec<_> =
            ledger.versions.values().map(|version| (status(version), version.replicas())).collect();
        drop(ledger);
        found.sort_by(|(a, _), (b, _)| a.model.cmp(&b.model));
        let with_holders = |(status, replicas): (VersionStatus, Vec<_>)| VersionStatus {
            holders: if status.leased { holders(&replicas) } else { Vec::new() },
            ..status
        };
        found.into_iter().map(with_holders).collect()
    }

    /// Of the tiers that are on.
    pub fn usage(&self) -> Vec<TierUsage> {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        let (caps, used) = (ledger.tiers.caps, ledger.used());
        let on = Tier::ALL.into_iter().filter(|&tier| caps[tier] > 0);
        on.map(|tier| TierUsage { tier, cap_bytes: caps[tier], used_bytes: used[tier] }).collect()
    }

    pub fn counters(&self) -> Counters {
        self.ledger.lock().counters
    }

    /// Keeps a version in the tiers where it is, or is later loaded, across restarts. Blocks, but not for long.
    pub fn pin(&self, version: Digest) -> Result<(), ManageError> {
        self.set_pinned(version, true)
    }

    /// Blocks, but not for long.
    pub fn unpin(&self, version: Digest) -> Result<(), ManageError> {
        self.set_pinned(version, false)
    }

    /// Removes a version from every tier. Blocks until its files are gone, or for a while if the disk is slow.
    pub fn evict(&self, digest: Digest) -> Result<(), ManageError> {
        let mut ledger = self.ledger.lock();
        if !ledger.versions.contains_key(&digest) {
            return Err(ManageError::NotCached);
        }
        let began = Instant::now();
        loop {
            match ledger.evict_version(digest) {
                Ok(true) => break,
                Ok(false) if began.elapsed() > EVICT_TIMEOUT => return Err(ManageError::StillOnDisk),
                Ok(false) => MutexGuard::unlocked(&mut ledger, || std::thread::sleep(POLL_INTERVAL)),
                Err(Obstacle::Pinned) => return Err(ManageError::Pinned),
                Err(Obstacle::Loading) => return Err(ManageError::Loading),
                Err(Obstacle::Leased) => {
                    let replicas = ledger.versions[&digest].replicas();
                    drop(ledger);
                    return Err(ManageError::Leased(holders(&replicas)));
                }
            }
        }
        let is_worth_waiting_for = |removal: &Removal| {
            removal.is_under_way() && !(removal.space()[Tier::Disk] > 0 && self.disk.watchdog.is_hanging())
        };
        while ledger.removals.iter().any(is_worth_waiting_for) && began.elapsed() < EVICT_TIMEOUT {
            MutexGuard::unlocked(&mut ledger, || std::thread::sleep(POLL_INTERVAL));
            ledger.refresh();
        }
        Ok(())
    }

    fn set_pinned(&self, digest: Digest, pinned: bool) -> Result<(), ManageError> {
        let replicas = self.ledger.lock().set_pinned(digest, pinned).ok_or(ManageError::NotCached)?;
        for replica in replicas {
            if replica.is_on_disk() {
                self.disk.ask(move || replica.set_pinned(pinned)).ok_or(ManageError::DiskHangs)??;
            } else {
                replica.set_pinned(pinned)?;
            }
        }
        Ok(())
    }
}

fn status(version: &Version) -> VersionStatus {
    let bytes: Space = version.entries.iter().map(|entry| entry.replica.chunks.lock().bytes).sum();
    let has_place_in =
        |tier: &Tier| version.entries.iter().any(|entry| entry.replica.layout.space[*tier] > 0);
    VersionStatus {
        model: version.model.clone(),
        total_bytes: version.manifest.total_bytes(),
        tiers: Tier::ALL.into_iter().filter(has_place_in).map(|tier| (tier, bytes[tier])).collect(),
        ready: version.in_memory().any(|entry| entry.replica.is_complete()),
        loading: version.entries.iter().any(Entry::is_loading),
        pinned: version.pinned,
        leased: version.in_memory().any(Entry::is_leased),
        holders: Vec::new(),
    }
}

fn holders(replicas: &[Arc<Replica>]) -> Vec<Holder> {
    replicas.iter().filter_map(|replica| replica.leases()).flat_map(|leases| leases.holders()).collect()
}
