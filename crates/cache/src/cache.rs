//! The cache's handle: opening it, serving chunks to peers, and what an operator can see and do.

use std::{collections::HashMap, os::unix::fs::FileExt, sync::Arc, time::SystemTime};

use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, VerifiedChunk};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::broadcast;

use crate::{
    Config, Counters, Device, Extent, Holder, ManageError, OpenError, SharedMemory, Tier, TierUsage,
    VersionStatus,
    admission::Queue,
    ledger::{Entry, Ledger, Purpose, Version, held_by},
    policy::{Policy, ReuseGap},
    replica::Replica,
    tier::{Space, Tiers},
};

/// Losses not yet heard. A receiver that lags is told so, and should look at every version again.
const LOSS_BACKLOG: usize = 64;

#[derive(Clone)]
pub struct Cache(Arc<Mutex<Ledger>>);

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

    pub fn open_with(config: Config, parts: Parts) -> Result<Self, OpenError> {
        let mut ledger = Ledger {
            tiers: Tiers::open(config, parts.accel)?,
            versions: HashMap::new(),
            removals: Vec::new(),
            queue: Queue::default(),
            policy: parts.policy,
            counters: Counters::default(),
            losses: broadcast::Sender::new(LOSS_BACKLOG),
            // From the clock, so that a path given out by an earlier agent never names a new replica.
            next_id: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        };
        ledger.recover();
        let digests: Vec<_> = ledger.versions.keys().copied().collect();
        let cache = Self(Arc::new(Mutex::new(ledger)));
        digests.into_iter().for_each(|digest| cache.back_up(&mut cache.ledger(), digest));
        Ok(cache)
    }

    pub fn manifest(&self, version: Digest) -> Option<Arc<Manifest>> {
        self.ledger().versions.get(&version).map(|version| version.manifest.clone())
    }

    /// Its chunks in any tier, partial loads included.
    pub fn held(&self, version: Digest) -> ChunkSet {
        held_by(self.ledger().versions.get(&version).into_iter().flat_map(|version| &version.entries))
    }

    pub fn chunk_in_memory(&self, version: Digest, id: ChunkId) -> Option<Extent> {
        self.holder_of(version, id, false)?.extent(id).ok()
    }

    /// Blocks. A rotten chunk is forgotten.
    pub fn chunk_from_disk(&self, version: Digest, id: ChunkId) -> Option<VerifiedChunk> {
        let replica = self.holder_of(version, id, true)?;
        let chunk = replica.manifest.chunk(id);
        let mut bytes = vec![0; chunk.len as usize];
        let read = replica.extent(id).and_then(|extent| extent.file.read_exact_at(&mut bytes, extent.offset));
        let verified = read.ok().and_then(|()| VerifiedChunk::check(bytes, chunk.hash).ok());
        if verified.is_none() {
            self.report_rot(&replica, id);
        }
        verified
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
            ledger.versions.values().map(|version| (status(version), replicas(version))).collect();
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

    /// Keeps a version in the tiers where it is, or is later loaded, across restarts. Blocks.
    pub fn pin(&self, version: Digest) -> Result<(), ManageError> {
        self.set_pinned(version, true)
    }

    /// Blocks.
    pub fn unpin(&self, version: Digest) -> Result<(), ManageError> {
        self.set_pinned(version, false)
    }

    /// Removes a version from every tier. Blocks while the disk finishes writing it.
    pub fn evict(&self, digest: Digest) -> Result<(), ManageError> {
        let mut ledger = self.ledger();
        if !ledger.versions.contains_key(&digest) {
            return Err(ManageError::NotCached);
        }
        while let Some(version) = ledger.versions.get(&digest) {
            let (status, replicas) = (status(version), replicas(version));
            let is_claimed_for = |purpose| version.entries.iter().any(|entry| entry.is_claimed_for(purpose));
            if status.leased {
                drop(ledger);
                return Err(ManageError::Leased(holders(&replicas)));
            } else if status.pinned {
                return Err(ManageError::Pinned);
            } else if is_claimed_for(Purpose::Reader) || is_claimed_for(Purpose::Prefetch) {
                return Err(ManageError::Loading);
            }
            // Memory goes first, which ends any copying down. What was being copied to goes next time round.
            for replica in replicas {
                ledger.evict(replica.id);
            }
            if ledger.versions.contains_key(&digest) {
                MutexGuard::unlocked(&mut ledger, || std::thread::sleep(crate::admission::POLL_INTERVAL));
            }
        }
        Ok(())
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock()
    }

    fn holder_of(&self, version: Digest, id: ChunkId, on_disk: bool) -> Option<Arc<Replica>> {
        let ledger = self.ledger();
        let mut replicas = ledger.versions.get(&version)?.entries.iter().map(|entry| &entry.replica);
        replicas.find(|replica| replica.is_on_disk() == on_disk && replica.holds(id)).cloned()
    }

    fn set_pinned(&self, digest: Digest, pinned: bool) -> Result<(), ManageError> {
        let mut ledger = self.ledger();
        let version = ledger.versions.get_mut(&digest).ok_or(ManageError::NotCached)?;
        version.pinned = pinned;
        let replicas = replicas(version);
        drop(ledger);
        Ok(replicas.iter().try_for_each(|replica| replica.set_pinned(pinned))?)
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

/// Memory first.
fn replicas(version: &Version) -> Vec<Arc<Replica>> {
    version.in_memory().chain(version.on_disk()).map(|entry| entry.replica.clone()).collect()
}

fn holders(replicas: &[Arc<Replica>]) -> Vec<Holder> {
    replicas.iter().filter_map(|replica| replica.leases()).flat_map(|leases| leases.holders()).collect()
}
