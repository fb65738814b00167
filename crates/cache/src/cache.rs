//! The cache's handle, and what it holds for peers. The modules above this one add its other methods.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, ModelRef};
use chainload_watchdog::Watchdog;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::broadcast;

use crate::{
    Extent, Readers, Tier,
    admission::ticket::POLL_INTERVAL,
    ledger::{self, backend::PendingRemoval, version::held_by},
    tiers::{Tiers, replica::Replica},
};

const GIVE_BACK_TIMEOUT: Duration = Duration::from_secs(2);

// The ledger's types, for real files.
pub(crate) type Ledger = ledger::Ledger<Tiers>;
pub(crate) type Version = ledger::version::Version<Replica>;
pub(crate) type Entry = ledger::version::Entry<Replica>;
pub(crate) type Claim = ledger::version::Claim<Replica>;
pub(crate) type Demotion = ledger::Demotion<Replica>;

#[derive(Clone)]
pub struct Cache {
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    pub(crate) watchdog: Arc<Watchdog>,
}

impl Cache {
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
                || ledger.removals.iter().any(PendingRemoval::is_imminent)
        };
        let began = Instant::now();
        while is_pending(&mut self.ledger()) && began.elapsed() < GIVE_BACK_TIMEOUT {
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

    /// Whether an early reader waits for a copy that lies wholly in the accelerator.
    pub fn is_awaited_in_accel(&self, version: Digest) -> bool {
        let is_it =
            |it: &Entry| it.is_awaited() && it.replica.layout.satisfies(crate::Placement::Only(Tier::Accel));
        self.ledger().versions.get(&version).is_some_and(|version| version.in_memory().any(is_it))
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

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub(crate) fn holder_of(&self, version: Digest, id: ChunkId, on_disk: bool) -> Option<Arc<Replica>> {
        let ledger = self.ledger();
        let mut replicas = ledger.versions.get(&version)?.entries.iter().map(|entry| &entry.replica);
        replicas.find(|replica| replica.is_on_disk() == on_disk && replica.holds(id)).cloned()
    }
}
