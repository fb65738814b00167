//! A load's hold on a reserved version or part of one, from admission until its reader has the lease.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use chainload_model::{ChunkId, ChunkSet, Manifest, Part};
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
    recovery::sentinel,
    shared::{Claim, Ledger, Version},
    tiers::{files::open_for_reading, part_folder::PartFolder, replica::Replica},
};

/// Looking at a file takes seven system calls, so up to here the caller's thread can do it.
const QUICK_FILES: usize = 768;
/// Each folder on the way is looked at too.
const QUICK_DEPTH: usize = 6;
const BETWEEN_CALLS_OF_THE_GATE: Duration = Duration::from_millis(250);

/// Fills of one version share one reservation and one set of chunks. It cannot be evicted while any of
/// them, or any of their slots, lives. After that, an unfinished one keeps its chunks and gives back the rest.
pub struct Fill {
    pub(super) copier: Copier,
    pub(super) claim: Arc<Claim>,
    pub(super) folder: Arc<PartFolder>,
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
pub(super) struct CancelOnDrop(pub Arc<AtomicBool>);

impl Fill {
    pub(super) fn new(copier: Copier, claim: Arc<Claim>, preempted: Option<watch::Receiver<()>>) -> Self {
        Self { folder: claim.0.folder_of(claim.part()), copier, claim, preempted }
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

    /// All that it wants, held or not. Whatever else is said of a fill is said of these.
    pub fn part(&self) -> &ChunkSet {
        self.asked().chunks()
    }

    pub fn asked(&self) -> &Arc<Part> {
        self.claim.part()
    }

    pub fn is_complete(&self) -> bool {
        self.claim.is_complete()
    }

    pub fn missing(&self) -> ChunkSet {
        self.claim.missing()
    }

    pub fn total_bytes(&self) -> u64 {
        self.asked().bytes()
    }

    pub fn holds(&self, id: ChunkId) -> bool {
        self.replica().holds(id)
    }

    pub fn held_bytes(&self) -> u64 {
        match self.asked().is_whole() {
            true => self.replica().chunks.lock().bytes.0.iter().sum(),
            false => self.total_bytes() - self.manifest().bytes_of(&self.missing()),
        }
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
            copier.verifier.verify_untracked(&claim.0, claim.part())?;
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
        let mut has_warned = false;
        loop {
            match self.try_to_seal().await {
                Err(SealError::Io(error)) if self.waits_for_the_gate(&error, &mut has_warned).await => {}
                outcome => return outcome,
            }
        }
    }

    /// An immutable file can be linked into a part's folder only with the help of `chainload gate`.
    async fn waits_for_the_gate(&self, error: &io::Error, has_warned: &mut bool) -> bool {
        let waits = self.folder.links.is_some()
            && !self.is_for_disk()
            && self.replica().immutable.gate.is_away(error);
        if waits {
            if !std::mem::replace(has_warned, true) {
                tracing::warn!(model = %self.replica().model().short(), %error, "a part waits for `chainload gate`");
            }
            tokio::time::sleep(BETWEEN_CALLS_OF_THE_GATE).await;
        }
        waits
    }

    async fn try_to_seal(&self) -> Result<Option<PathBuf>, SealError> {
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
            return if self.replica().safely_holds(self.asked()) {
                Ok(None)
            } else {
                Err(SealError::Incomplete)
            };
        }
        replica.folders.renew_roots()?;
        let is_sealed = || {
            self.asked().is_whole() && is_quick_to_look_at(&replica.manifest) && replica.model_dir.is_sealed()
        };
        if has_suspects() || !is_sealed() {
            let (asked, folder, turn) =
                (Instant::now(), self.folder.clone(), replica.turn.clone().lock_owned().await);
            if has_suspects() || folder.sealed.lock().is_none_or(|began| began <= asked) {
                let seal = move || {
                    let (began, _turn) = (Instant::now(), turn);
                    let sealed = verifier.seal(&replica, &folder);
                    sealed.map(|()| *folder.sealed.lock() = replica.holds_part(&folder.part).then_some(began))
                };
                tokio::task::spawn_blocking(seal).await.map_err(io::Error::other)??;
            }
        }
        // Another load may have fetched what the seal found rotten, but that file does not open until it is hashed.
        if !self.is_complete()
            || !self.asked().files().iter().all(|&file| self.replica().folders.is_in_model(file))
        {
            return Err(SealError::Incomplete);
        }
        if self.folder.gate.is_spread() {
            let folder = self.folder.clone();
            apart(move || folder.gate.open()).await??;
        }
        // Early readers are about to leave their gate, which is read-only, for the files themselves.
        if self.gated().is_some_and(|it| it.is_arriving) {
            self.protect().await;
        }
        // Drops the replica that this one was promoted from.
        self.copier.ledger.lock().refresh_for(|it| it == self.manifest().digest());
        Ok(Some(self.folder.dir.join(chainload_gate::MODEL).shown()))
    }

    /// Whether nothing is known to have happened to what a reader with this view would get, since they were readied.
    pub async fn are_unchanged(fills: &[Arc<Self>], view: View) -> bool {
        let replicas = BTreeMap::from_iter(
            fills.iter().map(|it| (it.replica().id, (it.replica().clone(), it.folder.clone()))),
        );
        // Another reader's hashing would look like a change. All take their turns in one order.
        let mut turns = Vec::new();
        for (replica, _) in replicas.values() {
            turns.push(replica.turn.clone().lock_owned().await);
        }
        let is_quick = replicas.values().all(|(it, _)| is_quick_to_look_at(&it.manifest));
        let look = move || {
            let _turns = turns;
            replicas.values().all(|(replica, folder)| {
                let view = if replica.holds_part(&folder.part) { View::Whole } else { view };
                replica.suspects.lock().is_empty()
                    && replica.model_dir.is_unchanged(&folder.part, view)
                    && folder.links.iter().all(|links| links.is_closed())
            })
        };
        if is_quick { look() } else { tokio::task::spawn_blocking(look).await.unwrap_or(false) }
    }

    /// Readies a version in memory for readers that take its files as they land, and tells which have.
    pub async fn open_early(&self) -> io::Result<watch::Receiver<Arrivals>> {
        let mut has_warned = false;
        loop {
            match self.try_to_open_early().await {
                Err(error) if self.waits_for_the_gate(&error, &mut has_warned).await => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_to_open_early(&self) -> io::Result<watch::Receiver<Arrivals>> {
        let (verifier, replica, folder) =
            (self.copier.verifier.clone(), self.replica().clone(), self.folder.clone());
        let turn = replica.turn.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || verifier.open_early(&replica, &folder).map(|()| drop(turn)))
            .await??;
        Ok(self.folder.early.arrivals())
    }

    /// The same, without looking at the files again if this agent has opened it early already.
    pub async fn follow_early(&self) -> io::Result<watch::Receiver<Arrivals>> {
        let arrivals = self.folder.early.arrivals();
        if arrivals.borrow().is_some() && !self.folder.gate.is_shut() {
            Ok(arrivals)
        } else {
            self.open_early().await
        }
    }

    /// What readers are given: a way to the stable path that has `model`'s name in it. It is due after [`Self::show`].
    pub fn named_path(&self, model: &chainload_model::ModelRef) -> std::io::Result<PathBuf> {
        let has_others = |version: &Version| version.names.iter().any(|it| *it != model.name);
        let has_others = self.copier.ledger.lock().versions.get(&model.digest).is_none_or(has_others);
        crate::tiers::named_path::make(&self.folder.stable_path().link(), &model.name, has_others)
            .map(|it| it.shown())
    }

    /// [`Self::show`] makes it lead to this fill's files.
    pub fn stable_path(&self) -> PathBuf {
        self.folder.stable_path().link().shown()
    }

    /// `None` if the stable path leads to an ordinary directory that is whole.
    pub fn gated(&self) -> Option<crate::Gated> {
        self.folder.stable_path().is_gated().then(|| self.folder.gate.describe())
    }

    /// The path has moved up to another copy, so [`Self::show`] leaves it there. A reader must be admitted again.
    pub fn is_overtaken(&self) -> bool {
        self.is_overtaken_in(&self.copier.ledger.lock())
    }

    fn is_overtaken_in(&self, ledger: &Ledger) -> bool {
        let has_the_path = |it: Arc<PartFolder>| it.part == self.folder.part && it.stable_path().leads_here();
        let is_above =
            |it: &Replica| it.layout.home < self.replica().layout.home && it.part_folders().any(has_the_path);
        self.is_complete() && self.other_whole_copies(ledger).any(|it| is_above(it) && !it.is_deleted())
    }

    fn other_whole_copies<'l>(&self, ledger: &'l Ledger) -> impl Iterator<Item = &'l Replica> {
        let copies = ledger.versions.get(&self.manifest().digest()).into_iter().flat_map(Version::in_memory);
        copies.map(|it| &*it.replica).filter(|it| it.id != self.replica().id && it.holds_part(self.asked()))
    }

    /// The path belongs to the highest whole copy. Returns false if that is another, or if a reader would lose files.
    pub fn show(&self, view: View) -> io::Result<bool> {
        let ledger = self.copier.ledger.lock();
        if self.is_overtaken_in(&ledger)
            || view == View::Early && self.other_whole_copies(&ledger).next().is_some()
        {
            return Ok(false);
        }
        if view == View::Whole {
            self.folder.early.complete_old_links(self.manifest());
        }
        self.folder.show(view)
    }

    /// For a reader of ranges, once it is sealed. It may have holes, so only a whole file may leave the agent.
    pub fn open(&self, path: &str) -> io::Result<File> {
        let file = self.manifest().find(path).filter(|&file| self.asked().uses(self.manifest(), file));
        let file = file.ok_or(io::ErrorKind::NotFound)?;
        self.replica().folders.while_in_place(file, |path, _| open_for_reading(&path))
    }

    /// Keep the offer and this fill until the reader has taken its lock. Listings name it by `pid`.
    pub fn offer_lease(&self, pid: Option<u32>) -> io::Result<Offer> {
        let _ledger = self.copier.ledger.lock();
        if self.is_for_disk() { Err(io::ErrorKind::Unsupported.into()) } else { self.folder.offer_lease(pid) }
    }

    /// Due between an offer and its hand-over. Keeps readers from changing the copy, where they can be.
    /// Returns whether nothing that this reader gets can change. A part's folders always can.
    pub async fn protect(&self) -> bool {
        if !self.is_complete() {
            return false;
        }
        let (replica, folder) = (self.replica().clone(), self.folder.clone());
        let turn = replica.turn.clone().lock_owned().await;
        let protected =
            tokio::task::spawn_blocking(move || (sentinel::protect(&replica, &folder), turn).0).await;
        protected.unwrap_or(false)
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
