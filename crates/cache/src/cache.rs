//! The cache's handle: opens the tiers, hands out the cache's parts, and says what it holds for peers.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, ModelRef, Part, VerifiedChunk};
use chainload_watchdog::Watchdog;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::broadcast;

use crate::{
    AdmitError, Buffers, Config, Device, Extent, Fill, Manager, OpenError, Placement, Readers, Request,
    Scrubber, Sentinel, SharedMemory, Tier, TierLocks, WaitingFor,
    admission::ticket::POLL_INTERVAL,
    disk::{Disk, review::Review},
    leases::closing,
    ledger::{
        backend::{PendingRemoval, StoredReplica},
        entry::STAGED_SECONDS,
        ranking::{Prefetch, Ranking},
        version::held_by,
    },
    load::{admit::Admitter, backup::Backups, idle_parts, restore::Copier},
    pins::Pins,
    policy::{Policy, ReuseGap},
    recovery::{
        remount::follow_disk,
        restart::recover,
        reverify::Verifier,
        strays::{is_unread, revive},
    },
    shared::{Entry, Ledger, SharedLedger, Version},
    tiers::{names, open::Tiers, replica::Replica},
};

const GIVE_BACK_TIMEOUT: Duration = Duration::from_secs(2);

/// The parts that can be swapped.
pub struct Parts {
    pub accel: Arc<dyn Device>,
    pub policy: Box<dyn Policy>,
    pub buffers: Buffers,
    /// If memory has a limit: how much more than their caps the memory tiers could take under it.
    pub slack_bytes: Option<u64>,
}

impl Default for Parts {
    fn default() -> Self {
        Self {
            accel: Arc::new(SharedMemory),
            policy: Box::new(ReuseGap::default()),
            buffers: Buffers::default(),
            slack_bytes: None,
        }
    }
}

#[derive(Clone)]
pub struct Cache {
    ledger: SharedLedger,
    disk: Disk,
    verifier: Verifier,
    admitter: Admitter,
    review: Review,
    pins: Arc<Pins>,
    buffers: Buffers,
}

impl Cache {
    /// Locks the tiers against other agents, and takes up what they hold. Blocks.
    pub fn open(config: Config) -> Result<Self, OpenError> {
        Self::open_with(config, Parts::default())
    }

    pub fn open_with(config: Config, parts: Parts) -> Result<Self, OpenError> {
        let watchdog = Arc::<Watchdog>::default();
        // From the clock, so that a path given out by an earlier agent never names a new replica.
        let first_id = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let pin_files = config.pins.clone();
        let tiers = Tiers::open(config, parts.accel, parts.slack_bytes, watchdog.clone())?;
        let pins = Pins::new(pin_files, &tiers);
        let mut ledger = Ledger::new(tiers, parts.policy, first_id);
        recover(&mut ledger, &pins).map_err(OpenError::Unreadable)?;
        let found =
            Vec::from_iter(ledger.versions.values().map(|it| (it.model.clone(), it.manifest.clone())));
        let ledger = Arc::new(Mutex::new(ledger));
        let (disk, verifier) = (Disk::new(ledger.clone(), watchdog), Verifier { ledger: ledger.clone() });
        let copier = Copier { ledger: ledger.clone(), disk: disk.clone(), verifier: verifier.clone() };
        let backups = Backups { ledger: ledger.clone(), copier: copier.clone() };
        for (model, manifest) in found {
            revive(&disk, &model.name, &manifest);
            backups.back_up(&mut ledger.lock(), model.digest);
        }
        verifier.verify_adopted();
        backups.catch_up();
        let admitter = Admitter { ledger: ledger.clone(), copier, backups };
        Ok(Self { admitter, ledger, disk, verifier, review: Review::default(), pins, buffers: parts.buffers })
    }

    pub fn buffers(&self) -> &Buffers {
        &self.buffers
    }

    /// Reserves a version or a part of one, or joins the load or the cached copy that already has. `on_wait` hears
    /// each new reason for waiting. Drop the future to leave the queue.
    pub async fn admit(
        &self,
        request: Request,
        on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Arc<Fill>, AdmitError> {
        Ok(self.admit_together(vec![request], on_wait).await?.remove(0))
    }

    /// Reserves all of these versions, or none, on the terms of the first. The fills are in the same order.
    pub async fn admit_together(
        &self,
        requests: Vec<Request>,
        on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Vec<Arc<Fill>>, AdmitError> {
        if requests[0].placement.is_disk() {
            let manager = self.manage();
            crate::disk::apart(move || follow_disk(&manager.disk, &manager.pins)).await??;
        }
        for request in requests.iter().filter(|it| is_unread(&self.ledger(), it.manifest.digest())) {
            let (disk, Request { name, manifest, .. }) = (self.disk.clone(), request.clone());
            crate::disk::apart(move || revive(&disk, &name, &manifest)).await?;
        }
        self.admitter.admit(requests, on_wait).await
    }

    pub fn tier_locks(&self) -> TierLocks {
        TierLocks(Arc::downgrade(&self.ledger))
    }

    /// What an operator can see and do.
    pub fn manage(&self) -> Manager {
        let Self { ledger, disk, pins, .. } = self.clone();
        Manager { ledger, disk, pins }
    }

    /// One round takes `period`, or longer if there is too much to check at a gentle rate.
    pub fn scrubber(&self, period: Duration) -> Scrubber {
        Scrubber::new(self.ledger.clone(), self.disk.clone(), self.verifier.clone(), period)
    }

    pub fn prover(&self) -> crate::Prover {
        crate::Prover::new(self.verifier.clone())
    }

    pub fn sentinel(&self) -> Sentinel {
        Sentinel::new(self.verifier.clone())
    }

    /// Stops counting what has been deleted from under a version's copies, sooner than the scrub or a reader would.
    pub async fn look_for_deletions(&self, digest: Digest) {
        let scrubber = self.scrubber(Duration::ZERO);
        _ = crate::disk::apart(move || scrubber.look_for_deletions(digest)).await;
    }

    /// Says which prefetches give way to which, from now on. One that is not listed gives way to all that are.
    pub fn rank_prefetches(&self, highest_first: impl IntoIterator<Item = impl Into<Prefetch>>) {
        self.ledger().ranking = Ranking::new(highest_first.into_iter().map(Into::into));
    }

    /// By how much the version's copy on disk is smaller for being coded. A part has its share of that, if it is held.
    pub fn bytes_saved_on_disk(&self, digest: Digest, part: Option<&Part>) -> u64 {
        let ledger = self.ledger();
        let copy = ledger.versions.get(&digest).and_then(|it| it.on_disk());
        let Some(entry) = copy.filter(|it| part.is_none_or(|part| it.replica.holds_part(part))) else {
            return 0;
        };
        let (manifest, held) = (&entry.replica.manifest, entry.replica.held());
        let saved = (entry.replica.layout.space_for(manifest, &held) - entry.charge)[Tier::Disk];
        let share = |part: &Part| {
            u128::from(saved) * u128::from(part.bytes()) / u128::from(manifest.bytes_of(&held).max(1))
        };
        part.map_or(saved, |it| share(it) as u64)
    }

    /// A rollout still counts on the version's copy on disk. Say so at least every few minutes.
    pub fn keep_staged(&self, digest: Digest) {
        for entry in self.ledger().versions.get_mut(&digest).into_iter().flat_map(|it| &mut it.entries) {
            entry.staged_seconds_left = entry.staged_seconds_left.max(STAGED_SECONDS / 24);
        }
    }

    /// Says who may read the memory tiers from now on.
    pub fn admit_readers(&self, readers: Readers) -> io::Result<()> {
        let ledger = self.ledger();
        Tier::MEMORY
            .into_iter()
            .filter_map(|tier| ledger.tiers.root(tier))
            .try_for_each(|root| root.admit(readers))
    }

    /// Moves removals on, and tries failed ones again, and the same for copies to disk. Call it every second.
    pub fn tidy(&self) {
        self.ledger().refresh();
        self.ledger().keep_to_caps();
        idle_parts::sweep(&mut self.ledger(), idle_parts::KEPT_PARTS, |_, _| true);
        names::keep(&self.ledger(), &self.disk);
        self.admitter.backups.catch_up();
        self.pins.tick(&self.ledger);
        self.review.tick(self.manage());
    }

    /// Waits for the keepers of readers that have just ended. Call it every second too.
    pub async fn settle_leases(&self) {
        closing::settle_apart(|| crate::shared::look_at_leases(&self.ledger)).await;
    }

    /// Ends the gates that nobody needs, and replaces those that have died, and lost paths. Call it every second too.
    pub async fn tend_gates(&self) {
        self.admitter.restore_pinned_paths();
        crate::recovery::gates::tend(&self.ledger).await;
    }

    /// Ends once the loads that failed on their tier have given its memory back, or soon.
    pub async fn given_back(&self) {
        let is_pending = |ledger: &mut Ledger| {
            ledger.refresh();
            ledger.entries().any(|(_, entry)| {
                entry.replica.has_run_out() || entry.replica.is_unwritable() || entry.is_shrinking()
            }) || ledger.removals.iter().any(PendingRemoval::is_imminent)
        };
        let began = Instant::now();
        while is_pending(&mut self.ledger()) && began.elapsed() < GIVE_BACK_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether any version is leased.
    pub fn has_readers(&self) -> bool {
        self.ledger().versions.values().any(|version| version.in_memory().any(Entry::is_leased))
    }

    /// If the version is held, it is known by this name too from now on.
    pub fn note_name(&self, model: &ModelRef) {
        let mut ledger = self.ledger();
        ledger.note_name(model);
        names::keep(&ledger, &self.disk);
    }

    /// Those that are held or pinned, under each of their names.
    pub fn models(&self) -> Vec<ModelRef> {
        let ledger = self.ledger();
        let held = ledger.versions.iter().flat_map(|(&digest, version)| {
            version.names.iter().map(move |name| ModelRef { name: name.clone(), digest })
        });
        held.chain(ledger.absent_pins().cloned()).collect()
    }

    pub fn has_readers_of(&self, version: Digest) -> bool {
        self.any_copy(version, Entry::is_leased)
    }

    /// Whether a reader has asked for just that part.
    pub fn is_leased(&self, version: Digest, part: &Part) -> bool {
        self.any_copy(version, |it| it.replica.is_leased_for(part))
    }

    /// Whether a load of the part would find it there, and on disk durably so.
    pub fn holds(&self, version: Digest, part: &Part, placement: Placement) -> bool {
        self.any_copy(version, |it| it.replica.serves(part, placement) && it.replica.safely_holds(part))
    }

    /// The parts whose readers may still be waiting for files.
    pub fn leased_early(&self) -> Vec<(ModelRef, Arc<Part>)> {
        let mut found = Vec::new();
        for (version, entry) in self.ledger().entries() {
            for folder in
                entry.replica.part_folders().filter(|it| it.early.was_opened() && it.leases().are_held())
            {
                let part = (version.model.clone(), folder.part.clone());
                found.extend((!found.contains(&part)).then_some(part));
            }
        }
        found
    }

    /// Blocks. The parts that lack files under their readers, and that a load would only add to, with their homes.
    pub fn leased_with_gaps(&self) -> Vec<(ModelRef, Arc<Part>, Tier)> {
        let mut gaps = Vec::new();
        for (_, Entry { replica, .. }) in self.ledger().entries() {
            let lacking =
                replica.part_folders().filter(|it| !replica.holds_part(&it.part) && it.leases().are_held());
            gaps.extend(lacking.map(|folder| (replica.clone(), folder.part.clone())));
        }
        gaps.retain(|(replica, part)| replica.model_dir.is_all_ours(part));
        gaps.into_iter().map(|(replica, part)| (replica.model(), part, replica.layout.home)).collect()
    }

    /// The home of the highest copy in which an early reader waits for the part.
    pub fn awaited_in(&self, version: Digest, part: &Part) -> Option<Tier> {
        let is_there =
            |&tier: &Tier| self.any_copy(version, |it| it.replica.layout.home == tier && it.awaits(part));
        Tier::MEMORY.into_iter().find(is_there)
    }

    fn any_copy(&self, version: Digest, is_it: impl Fn(&Entry) -> bool) -> bool {
        self.ledger().versions.get(&version).is_some_and(|version| version.entries.iter().any(is_it))
    }

    pub fn evictions(&self) -> u64 {
        self.ledger().counters.evictions
    }

    /// Every version that has a replica, however partial.
    pub fn digests(&self) -> Vec<Digest> {
        self.ledger().versions.keys().copied().collect()
    }

    pub fn manifest(&self, version: Digest) -> Option<Arc<Manifest>> {
        self.ledger().versions.get(&version).map(|version| version.manifest.clone())
    }

    /// Its chunks in any tier, partial loads included, but not those on a disk that hangs.
    pub fn held(&self, version: Digest) -> ChunkSet {
        if self.disk.watchdog.is_hanging() {
            return held_by(self.ledger().versions.get(&version).into_iter().flat_map(Version::in_memory));
        }
        self.ledger().held(version).unwrap_or_default()
    }

    /// Whether any of it is.
    pub fn is_in_memory(&self, version: Digest) -> bool {
        self.ledger().versions.get(&version).is_some_and(|it| it.in_memory().next().is_some())
    }

    pub fn chunk_in_memory(&self, version: Digest, id: ChunkId) -> Option<Extent> {
        let replica = self.holder_of(version, id, false)?;
        // Its file may have been trimmed and begun anew in between.
        replica.extent(id).ok().filter(|_| replica.holds(id))
    }

    /// Blocks, for seconds at most if the disk hangs. A rotten chunk is forgotten.
    pub fn chunk_from_disk(&self, version: Digest, id: ChunkId) -> Option<VerifiedChunk> {
        self.disk.read_verified(&self.holder_of(version, id, true)?, id)
    }

    /// The same for async code.
    pub async fn read_from_disk(&self, version: Digest, id: ChunkId) -> Option<VerifiedChunk> {
        let cache = self.clone();
        self.disk.in_turn(move || cache.chunk_from_disk(version, id)).await.ok()?
    }

    /// A peer says that a chunk from this node failed its checksum. Those from disk were verified as they left.
    pub fn report_mismatch(&self, version: Digest, id: ChunkId) {
        let replicas = self.ledger().versions.get(&version).map(|version| version.replicas());
        for replica in replicas.iter().flatten().filter(|replica| !replica.is_on_disk() && replica.holds(id))
        {
            self.verifier.suspect(replica, id);
        }
    }

    /// Names a version after [`Self::held`] has shrunk for it, or has grown without a load.
    pub fn losses(&self) -> broadcast::Receiver<Digest> {
        self.ledger().losses.subscribe()
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    fn holder_of(&self, version: Digest, id: ChunkId, on_disk: bool) -> Option<Arc<Replica>> {
        let ledger = self.ledger();
        let mut replicas = ledger.versions.get(&version)?.entries.iter().map(|entry| &entry.replica);
        replicas.find(|replica| replica.is_on_disk() == on_disk && replica.holds(id)).cloned()
    }
}
