//! A load's hold on a reserved version, from admission until its reader has the lease.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use chainload_model::{ChunkId, ChunkSet, Manifest};
use tokio::sync::watch;

use crate::{
    Arrivals, Offer, Slot, SlotError, Tier, View,
    admission::ticket::POLL_INTERVAL,
    disk::apart,
    ledger::backend::StoredReplica,
    load::{
        race::Race,
        restore::{Copier, Pace},
    },
    shared::{Claim, Ledger, Version},
    tiers::replica::Replica,
};

/// Looking at a file takes seven system calls, so up to here the caller's thread can do it.
const QUICK_FILES: usize = 768;
/// Each folder on the way is looked at too.
const QUICK_DEPTH: usize = 6;

/// Fills of one version share one reservation and one set of chunks. It cannot be evicted while any of
/// them, or any of their slots, lives. After that, an unfinished one keeps its chunks and gives back the rest.
pub struct Fill {
    pub(super) copier: Copier,
    pub(super) claim: Arc<Claim>,
    preempted: Option<watch::Receiver<()>>,
}

#[derive(Debug, thiserror::Error)]
pub enum SealError {
    /// Perhaps because sealing has found rotten ones. Fetch them, and seal again.
    #[error("chunks are missing")]
    Incomplete,
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Default)]
struct CancelOnDrop(Arc<AtomicBool>);

impl Fill {
    pub(super) fn new(copier: Copier, claim: Arc<Claim>, preempted: Option<watch::Receiver<()>>) -> Self {
        Self { copier, claim, preempted }
    }

    pub(super) fn replica(&self) -> &Arc<Replica> {
        &self.claim.0
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.replica().manifest
    }

    pub fn tiers(&self) -> Vec<Tier> {
        self.replica().layout.tiers().collect()
    }

    pub fn is_for_disk(&self) -> bool {
        self.replica().is_on_disk()
    }

    /// Its disk has been unmounted or replaced. Drop it, and ask to be admitted again.
    pub async fn has_lost_its_disk(&self) -> bool {
        let (disk, home) = (self.copier.disk.clone(), self.replica().home().clone());
        if self.is_for_disk() {
            _ = apart(move || disk.ask(move || home.renew_root())).await;
        }
        self.replica().home().is_stale()
    }

    pub fn is_for_a_reader(&self) -> bool {
        self.preempted.is_none()
    }

    pub fn is_complete(&self) -> bool {
        self.replica().is_complete()
    }

    pub fn missing(&self) -> ChunkSet {
        self.replica().missing()
    }

    pub fn holds(&self, id: ChunkId) -> bool {
        self.replica().holds(id)
    }

    pub fn held_bytes(&self) -> u64 {
        self.replica().chunks.lock().bytes.0.iter().sum()
    }

    /// # Panics
    /// If the version has no such chunk.
    pub fn slot(&self, id: ChunkId) -> Result<Slot, SlotError> {
        Ok(Slot::open(&self.copier.ledger, &self.claim, id)?.watched_by(&self.copier.disk))
    }

    /// Copies in every missing chunk that the node has in another tier or another version, and returns
    /// the bytes copied. A disk that hangs is left out. Drop the future to stop.
    pub async fn restore(&self) -> io::Result<u64> {
        self.restore_except(ChunkSet::default()).await
    }

    /// The same, but does not read the `spared` chunks from disk.
    pub async fn restore_except(&self, spared: ChunkSet) -> io::Result<u64> {
        if self.is_complete() || self.held_bytes() == 0 && self.copier.ledger.lock().entries().count() == 1 {
            self.replica().is_restored.store(true, Ordering::Relaxed);
            return Ok(0);
        }
        let cancel = CancelOnDrop::default();
        let (copier, claim, cancelled) = (self.copier.clone(), self.claim.clone(), cancel.0.clone());
        let copied = apart(move || {
            copier.verifier.verify_untracked(&claim.0)?;
            copier.restore_except(&claim, &spared, Pace::Urgent, &cancelled)
        })
        .await??;
        self.replica().is_restored.store(true, Ordering::Relaxed);
        self.copier.ledger.lock().counters.restored_bytes += copied;
        Ok(copied)
    }

    /// The missing chunks that the version's copy on disk holds, unless the disk hangs.
    pub fn on_disk(&self) -> ChunkSet {
        Race::new(&self.copier, &self.claim).map(|race| race.chunks()).unwrap_or_default()
    }

    /// Goes once through [`Self::on_disk`], leaving out what others have written or are writing. `on_landed`
    /// hears of each chunk that it lands. Only the target's errors are errors. Drop the future to stop.
    pub async fn race(&self, on_landed: impl Fn(ChunkId) + Send + Sync + 'static) -> io::Result<()> {
        let race = Race::new(&self.copier, &self.claim).filter(|race| !race.chunks().is_empty());
        let (Some(race), cancel) = (race, CancelOnDrop::default()) else { return Ok(()) };
        let cancelled = cancel.0.clone();
        apart(move || race.run(&cancelled, on_landed)).await?
    }

    /// Ends when a reader needs this prefetch's space: drop the fill, and ask to be admitted again.
    /// Never ends for a reader's fill.
    pub async fn preempted(&self) {
        match self.preempted.clone() {
            Some(mut preempted) => drop(preempted.changed().await),
            None => std::future::pending().await,
        }
    }

    /// Changes again and again while a reader waits for this prefetch's space, even after the fill has been dropped.
    pub fn preemptions(&self) -> Option<watch::Receiver<()>> {
        self.preempted.clone()
    }

    /// Readies a complete version for its readers, and gives its directory: exactly its files in its home
    /// tier, read-only. One on disk is synced instead, and gives `None`.
    pub async fn seal(&self) -> Result<Option<PathBuf>, SealError> {
        let (Copier { disk, verifier, .. }, replica) = (self.copier.clone(), self.replica().clone());
        let has_suspects = || !self.replica().suspects.lock().is_empty();
        while has_suspects() && replica.checking.is_locked() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if !self.is_complete() {
            return Err(SealError::Incomplete);
        }
        if replica.is_on_disk() {
            apart(move || disk.sync(&replica)).await??;
            return if self.replica().is_safely_whole() { Ok(None) } else { Err(SealError::Incomplete) };
        }
        replica.folders.renew_roots()?;
        if has_suspects() || !is_quick_to_look_at(&replica.manifest) || !replica.model_dir.is_sealed() {
            let (asked, mut turn) = (Instant::now(), replica.turn.clone().lock_owned().await);
            if has_suspects() || turn.is_none_or(|began| began <= asked) {
                let seal = move || {
                    let began = Instant::now();
                    verifier.seal(&replica).map(|()| *turn = replica.is_complete().then_some(began))
                };
                tokio::task::spawn_blocking(seal).await.map_err(io::Error::other)??;
            }
        }
        // Another load may have fetched what the seal found rotten, but that file does not open until it is hashed.
        if !self.is_complete() || !self.replica().folders.are_all_in_model() {
            return Err(SealError::Incomplete);
        }
        if self.replica().gate.is_spread() {
            let replica = self.replica().clone();
            apart(move || replica.gate.open()).await??;
        }
        // Drops the replica that this one was promoted from.
        self.copier.ledger.lock().refresh();
        Ok(Some(self.replica().model_dir.path().shown()))
    }

    /// Whether nothing is known to have happened to what a reader with this view would get, since they were readied.
    pub async fn are_unchanged(fills: &[Arc<Self>], view: View) -> bool {
        let replicas = BTreeMap::from_iter(fills.iter().map(|it| (it.replica().id, it.replica().clone())));
        // Another reader's hashing would look like a change. All take their turns in one order.
        let mut turns = Vec::new();
        for replica in replicas.values() {
            turns.push(replica.turn.clone().lock_owned().await);
        }
        let is_quick = replicas.values().all(|it| is_quick_to_look_at(&it.manifest));
        let look = move || {
            let _turns = turns;
            replicas.values().all(|replica| {
                let view = if replica.is_complete() { View::Whole } else { view };
                replica.suspects.lock().is_empty() && replica.model_dir.is_unchanged(view)
            })
        };
        if is_quick { look() } else { tokio::task::spawn_blocking(look).await.unwrap_or(false) }
    }

    /// Readies a version in memory for readers that take its files as they land, and tells which have.
    pub async fn open_early(&self) -> io::Result<watch::Receiver<Arrivals>> {
        let (verifier, replica) = (self.copier.verifier.clone(), self.replica().clone());
        let turn = replica.turn.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || verifier.open_early(&replica).map(|()| drop(turn))).await??;
        Ok(self.replica().early.arrivals())
    }

    /// The same, without looking at the files again if this agent has opened it early already.
    pub async fn follow_early(&self) -> io::Result<watch::Receiver<Arrivals>> {
        let arrivals = self.replica().early.arrivals();
        if arrivals.borrow().is_some() && !self.replica().gate.is_shut() {
            Ok(arrivals)
        } else {
            self.open_early().await
        }
    }

    /// What readers are given: a way to the stable path that has `model`'s name in it. It is due after [`Self::show`].
    pub fn named_path(&self, model: &chainload_model::ModelRef) -> std::io::Result<PathBuf> {
        crate::tiers::named_path::make(self.replica().stable_path().links, model).map(|it| it.shown())
    }

    /// [`Self::show`] makes it lead to this fill's files.
    pub fn stable_path(&self) -> PathBuf {
        self.replica().stable_path().link().shown()
    }

    /// `None` if the stable path leads to an ordinary directory that is whole.
    pub fn gated(&self) -> Option<crate::Gated> {
        self.replica().stable_path().is_gated().then(|| self.replica().gate.describe())
    }

    /// The path has moved up to another copy, so [`Self::show`] leaves it there. A reader must be admitted again.
    pub fn is_overtaken(&self) -> bool {
        self.is_overtaken_in(&self.copier.ledger.lock())
    }

    fn is_overtaken_in(&self, ledger: &Ledger) -> bool {
        let is_above = |it: &Replica| it.layout.home < self.replica().layout.home && it.has_the_path();
        self.is_complete() && self.other_whole_copies(ledger).any(|it| is_above(it) && !it.is_deleted())
    }

    fn other_whole_copies<'l>(&self, ledger: &'l Ledger) -> impl Iterator<Item = &'l Replica> {
        let copies = ledger.versions.get(&self.manifest().digest()).into_iter().flat_map(Version::in_memory);
        copies.map(|it| &*it.replica).filter(|it| it.id != self.replica().id && it.is_complete())
    }

    /// The path belongs to the highest whole copy. Returns false if that is another, or if a reader would lose files.
    pub fn show(&self, view: View) -> io::Result<bool> {
        let ledger = self.copier.ledger.lock();
        if self.is_overtaken_in(&ledger)
            || view == View::Early && self.other_whole_copies(&ledger).next().is_some()
        {
            return Ok(false);
        }
        self.replica().show(view)
    }

    /// Keep the offer and this fill until the reader has taken its lock. Listings name it by `pid`.
    pub fn offer_lease(&self, pid: Option<u32>) -> io::Result<Offer> {
        let leases = self.replica().leases().ok_or(io::ErrorKind::Unsupported)?;
        // Or a look at the leases under that lock might miss this one.
        let _ledger = self.copier.ledger.lock();
        let mut offers = self.replica().offers_until_sweep.lock();
        *offers = offers.checked_sub(1).map_or_else(|| leases.sweep(), Ok)?;
        leases.offer(&self.replica().home().shown(), pid)
    }

    /// Due between an offer and its hand-over. Readers that share a copy are kept from changing it, where they can be.
    /// With `has_lease`, one more of the leases is this reader's own.
    pub async fn protect_if_shared(&self, has_lease: bool) {
        let replica = self.replica().clone();
        if self.is_complete()
            && !replica.immutable.is(true)
            && replica.leases().is_some_and(|it| it.are_more_than(1 + usize::from(has_lease)))
        {
            let turn = replica.turn.clone().lock_owned().await;
            _ = tokio::task::spawn_blocking(move || (crate::recovery::sentinel::protect(&replica), turn).0)
                .await;
        }
    }

    /// Leases the version for as long as a process lives, even if it closes the lease's descriptor.
    /// Returns the tie unless somebody keeps it already. Dropping that does not end it.
    pub fn tie_to_process(&self, pid: u32) -> io::Result<Option<crate::Tie>> {
        self.replica().leases().map_or(Ok(None), |leases| leases.tie_to_process(pid))
    }
}

fn is_quick_to_look_at(manifest: &Manifest) -> bool {
    let files = manifest.files();
    files.len() <= QUICK_FILES && files.iter().all(|file| file.path.split('/').count() <= QUICK_DEPTH)
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
