//! The cache's handle: opening it, serving chunks to peers, and what an operator can see and do.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, ModelRef};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::broadcast;

use crate::{
    Config, Counters, Device, Extent, Holder, ManageError, Obstacle, OpenError, Readers, SharedMemory, Tier,
    TierUsage, VersionStatus,
    admission::ticket::POLL_INTERVAL,
    ledger::{
        Ledger,
        medium::Remains,
        version::{Entry, Version, held_by},
    },
    policy::{Policy, ReuseGap},
    recovery::restart::rehearse,
    tiers::{Space, Tiers, replica::Replica, watchdog::Watchdog},
};

/// For the disk to let go of a version that is being evicted. A busy one may take seconds to sync it.
const EVICT_PATIENCE: Duration = Duration::from_secs(15);
const GIVE_BACK_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Cache {
    ledger: Arc<Mutex<Ledger>>,
    pub(crate) watchdog: Arc<Watchdog>,
}

/// The parts that can be swapped.
pub struct Parts {
    pub accel: Arc<dyn Device>,
    pub policy: Box<dyn Policy>,
}

impl Default for Parts {
    fn default() -> Self {
        Self { accel: Arc::new(SharedMemory), policy: Box::new(ReuseGap::default()) }
    }
}

impl Cache {
    /// Locks the tiers against other agents, and takes up what they hold. Blocks.
    pub fn open(config: Config) -> Result<Self, OpenError> {
        Self::open_with(config, Parts::default())
    }

    pub fn open_with(mut config: Config, parts: Parts) -> Result<Self, OpenError> {
        let watchdog = Arc::default();
        if let Some(disk) =
            config.disk.take_if(|disk| disk.cap_bytes > 0 && rehearse(&disk.dir, &watchdog).is_err())
        {
            tracing::warn!(dir = %disk.dir.display(), "the disk tier hangs, and is off until the agent restarts");
        }
        // From the clock, so that a path given out by an earlier agent never names a new replica.
        let first_id = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let tiers = Tiers::open(config, parts.accel, watchdog.clone())?;
        let mut ledger = Ledger::new(tiers, parts.policy, first_id);
        ledger.recover();
        let digests: Vec<_> = ledger.versions.keys().copied().collect();
        let cache = Self { ledger: Arc::new(Mutex::new(ledger)), watchdog };
        digests.into_iter().for_each(|digest| cache.back_up(&mut cache.ledger(), digest));
        Ok(cache)
    }

    /// Says who may read the memory tiers from now on.
    pub fn admit_readers(&self, readers: Readers) -> io::Result<()> {
        let ledger = self.ledger();
        Tier::MEMORY
            .into_iter()
            .filter_map(|tier| ledger.tiers.root(tier))
            .try_for_each(|root| root.admit(readers))
    }

    /// Moves removals on, and tries failed ones again. Call it every second or so.
    pub fn tidy(&self) {
        self.ledger().refresh();
    }

    /// Ends once the loads that failed for lack of memory have given it back, or soon.
    pub async fn given_back(&self) {
        let is_pending = |ledger: &mut Ledger| {
            ledger.refresh();
            ledger.entries().any(|(_, entry)| entry.replica.has_run_out())
                || ledger.removals.iter().any(Remains::is_imminent)
        };
        let began = Instant::now();
        while is_pending(&mut self.ledger()) && began.elapsed() < GIVE_BACK_PATIENCE {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn is_leased(&self, version: Digest) -> bool {
        self.ledger().versions.get(&version).is_some_and(|version| version.in_memory().any(Entry::is_leased))
    }

    /// The versions whose readers may still be waiting for files.
    pub fn leased_early(&self) -> Vec<ModelRef> {
        let is_early = |entry: &Entry| entry.replica.was_opened_early() && entry.is_leased();
        let ledger = self.ledger();
        ledger
            .versions
            .values()
            .filter(|it| it.in_memory().any(is_early))
            .map(|it| it.model.clone())
            .collect()
    }

    pub fn manifest(&self, version: Digest) -> Option<Arc<Manifest>> {
        self.ledger().versions.get(&version).map(|version| version.manifest.clone())
    }

    /// Its chunks in any tier, partial loads included, but not those on a disk that hangs.
    pub fn held(&self, version: Digest) -> ChunkSet {
        if self.watchdog.is_hanging() {
            return held_by(self.ledger().versions.get(&version).into_iter().flat_map(Version::in_memory));
        }
        self.ledger().held(version).unwrap_or_default()
    }

    pub fn chunk_in_memory(&self, version: Digest, id: ChunkId) -> Option<Extent> {
        self.holder_of(version, id, false)?.extent(id).ok()
    }

    /// Names a version after [`Self::held`] has shrunk for it.
    pub fn losses(&self) -> broadcast::Receiver<Digest> {
        self.ledger().losses.subscribe()
    }

    /// In order of name.
    pub fn list(&self) -> Vec<VersionStatus> {
        let mut ledger = self.ledger();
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
        let mut ledger = self.ledger();
        ledger.refresh();
        let (caps, used) = (ledger.tiers.caps, ledger.used());
        let on = Tier::ALL.into_iter().filter(|&tier| caps[tier] > 0);
        on.map(|tier| TierUsage { tier, cap_bytes: caps[tier], used_bytes: used[tier] }).collect()
    }

    pub fn counters(&self) -> Counters {
        self.ledger().counters
    }

    /// Keeps a version in the tiers where it is, or is later loaded, across restarts. Blocks, but not for long.
    pub fn pin(&self, version: Digest) -> Result<(), ManageError> {
        self.set_pinned(version, true)
    }

    /// Blocks, but not for long.
    pub fn unpin(&self, version: Digest) -> Result<(), ManageError> {
        self.set_pinned(version, false)
    }

    /// Removes a version from every tier. Blocks for a while if the disk is still writing it.
    pub fn evict(&self, digest: Digest) -> Result<(), ManageError> {
        let mut ledger = self.ledger();
        if !ledger.versions.contains_key(&digest) {
            return Err(ManageError::NotCached);
        }
        let began = Instant::now();
        loop {
            match ledger.evict_version(digest) {
                Ok(true) => return Ok(()),
                Ok(false) if began.elapsed() > EVICT_PATIENCE => return Err(ManageError::StillOnDisk),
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
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub(crate) fn holder_of(&self, version: Digest, id: ChunkId, on_disk: bool) -> Option<Arc<Replica>> {
        let ledger = self.ledger();
        let mut replicas = ledger.versions.get(&version)?.entries.iter().map(|entry| &entry.replica);
        replicas.find(|replica| replica.is_on_disk() == on_disk && replica.holds(id)).cloned()
    }

    fn set_pinned(&self, digest: Digest, pinned: bool) -> Result<(), ManageError> {
        let replicas = self.ledger().set_pinned(digest, pinned).ok_or(ManageError::NotCached)?;
        for replica in replicas {
            if replica.is_on_disk() {
                self.ask_disk(move || replica.set_pinned(pinned)).ok_or(ManageError::DiskHangs)??;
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
