//! A disk can hang as well as fail. So whatever a load or a peer needs of it goes through a watchdog, on a
//! thread that holds no slot and no claim while it waits. While it hangs, the disk's chunks count as absent.
//!
//! Async code waits for the disk through [`apart`], never on its own thread or in the pool that cached loads need.

mod reading;
pub(crate) mod review;
mod room;
mod sync;
pub(crate) mod threads;

use std::{
    fs, io,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use chainload_model::{ChunkId, Part, VerifiedChunk};
use chainload_watchdog::{Patience, Unheard, Watchdog};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise};
use tokio::sync::{Semaphore, oneshot};

pub(crate) use self::{
    sync::SYNC_TIMEOUT,
    threads::{DiskThread, READERS, STALL_TIMEOUT, hangs, in_parallel},
};
use crate::{
    Placement, Tier,
    ledger::need::Asker,
    shared::SharedLedger,
    tiers::{open::probe_granule, replica::Replica, root::TierPath, staged::Staged},
};

/// Of chunks that async code reads for peers, or writes for a prefetch. More would only queue, and look like a hang.
const CHUNKS_AT_ONCE: usize = 8;

/// The disk tier, for callers that must not hang with it.
#[derive(Clone)]
pub(crate) struct Disk {
    pub ledger: SharedLedger,
    pub watchdog: Arc<Watchdog>,
    turns: Arc<Semaphore>,
}

impl Disk {
    pub fn new(ledger: SharedLedger, watchdog: Arc<Watchdog>) -> Self {
        Self { ledger, watchdog, turns: Arc::new(Semaphore::new(CHUNKS_AT_ONCE)) }
    }

    /// `None` if the tier is off.
    pub fn root(&self) -> Option<TierPath> {
        self.ledger.lock().tiers.root(Tier::Disk).cloned()
    }

    /// [`apart`], for the work of one chunk.
    pub async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        apart(move || (work(), turn).0).await
    }

    /// Blocks, and must not be called under the ledger's lock. `None` if the disk did not answer.
    pub fn ask<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.ask_through(&mut DiskThread::default(), call)
    }

    pub fn ask_through<T: Send + 'static>(
        &self,
        helper: &mut DiskThread,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let turn = helper.turn.as_deref().filter(|_| !helper.is_quick).map(Mutex::lock);
        let answer = self.watchdog.attempt(&mut helper.thread, call);
        turn.into_iter().for_each(MutexGuard::unlock_fair);
        if let Err(Unheard::BeganToHang) = answer {
            tracing::warn!("the disk tier hangs; carrying on without it until it answers");
            let mut ledger = self.ledger.lock();
            ledger.counters.disk_errors += 1;
            for version in ledger.versions.values().filter(|version| version.on_disk().is_some()) {
                let _ = ledger.losses.send(version.model.digest);
            }
        }
        answer.ok()
    }

    /// A chunk of `source` has failed its checksum, or has gone.
    fn report_rot(&self, source: &Arc<Replica>, id: ChunkId) {
        self.drop_chunk(source, id, move |source| source.forget(id));
    }

    fn drop_chunk(
        &self,
        source: &Arc<Replica>,
        id: ChunkId,
        drop: impl FnOnce(&Replica) -> bool + Send + 'static,
    ) {
        let forget = |source: Arc<Replica>| self.ask(move || drop(&source)) == Some(true);
        // Unless it was only evicted under our feet.
        if self.ledger.lock().find(source.id).is_none() || !forget(source.clone()) {
            return;
        }
        // Or it went with its disk, which has been unmounted.
        if !source.home().is_stale() {
            tracing::warn!(model = %source.model().short(), tier = %source.layout.home, chunk = id, "dropping a corrupt chunk");
            self.ledger.lock().counters.rotten_chunks += 1;
        }
        let _ = self.ledger.lock().losses.send(source.manifest.digest());
    }

    /// Blocks, for seconds at most if the disk hangs. A rotten chunk is forgotten. A peer learns of one at each try,
    /// and waits longer after each, so a replica that has shown more than one is checked from end to end.
    pub fn read_verified(&self, replica: &Arc<Replica>, id: ChunkId) -> Option<VerifiedChunk> {
        let verified = self.verify(replica, id, &mut DiskThread::default());
        let was_rotten = verified.is_none() && !replica.held().contains(id);
        if was_rotten && replica.rot_met.fetch_add(1, Relaxed) == 1 {
            let (disk, replica) = (self.clone(), replica.clone());
            _ = thread::Builder::new().name("cache-scrub".into()).spawn(move || disk.verify_all(&replica));
        }
        verified
    }

    fn verify_all(&self, replica: &Arc<Replica>) {
        let mut helper = DiskThread::default();
        for id in replica.held().iter() {
            // Neither sound nor forgotten: the copy was evicted, or the disk hangs.
            if self.verify(replica, id, &mut helper).is_none() && replica.held().contains(id) {
                break;
            }
        }
        replica.rot_met.store(0, Relaxed);
    }

    /// Forgets the chunk if it is rotten. A mismatch in a slot does not show that, since root can write there.
    pub fn verify(
        &self,
        replica: &Arc<Replica>,
        id: ChunkId,
        helper: &mut DiskThread,
    ) -> Option<VerifiedChunk> {
        let chunk = replica.manifest.chunk(id);
        let bytes = self.read(replica, id, helper, Vec::with_capacity(chunk.len as usize)).ok()??;
        let verified = VerifiedChunk::check(bytes, chunk.hash).ok();
        if verified.is_none() {
            self.report_rot(replica, id);
        }
        verified
    }

    /// Blocks. Or the page cache would answer for the disk.
    pub fn uncache(&self, replica: &Arc<Replica>, id: ChunkId, helper: &mut DiskThread) {
        let source = replica.clone();
        self.ask_through(helper, move || {
            let extent = source.extent(id).ok()?;
            fadvise(&extent.file, extent.offset, u64::from(extent.len).try_into().ok(), Advice::DontNeed).ok()
        });
    }

    /// Blocks. For a prefetch.
    pub fn create(&self, replica: Arc<Replica>, part: Arc<Part>) -> io::Result<()> {
        let is_part_empty = part.chunks().is_empty();
        let (disk, made) = (self.clone(), replica.clone());
        let create = move || {
            let ledger = &disk.ledger;
            let rank =
                ledger.lock().ranking.of_load(made.manifest.digest(), Placement::Only(Tier::Disk), &part);
            disk.make_real_room(&made, Some(Asker::Prefetch(rank)))?;
            let staged = ledger.lock().find(made.id).map(|(_, entry)| entry.staged_part.clone());
            let note = || Staged::write(made.home(), &made.manifest, staged.as_ref().unwrap_or(&made.whole));
            let created = made.create().inspect(|()| _ = note());
            let mut keeper = made.on_disk.iter().filter(|_| is_part_empty);
            let created = created.and_then(|()| keeper.try_for_each(|it| it.stage_empty_part()));
            // It was given up on, and removed before it was made.
            let is_removed = ledger.lock().find(made.id).is_none();
            if is_removed && !made.home().is_stale() {
                let _ = fs::remove_dir_all(made.home());
            }
            created
        };
        self.announcing_losses(&replica, || self.ask(create).ok_or_else(hangs)?)
    }

    /// Blocks. Fails if the disk could not remove a copy, so it is due before any is evicted: a read-only disk would
    /// otherwise lose one after another. Also finds a hang that only removals and backups have met, which wait for ever.
    pub fn probe(&self) -> io::Result<()> {
        let Some(root) = self.root() else { return Ok(()) };
        let helper = &mut DiskThread::with_timeout(SYNC_TIMEOUT);
        self.ask_through(helper, move || probe_removal(&root)).ok_or_else(hangs)?
    }

    /// For work that may find that chunks have gone.
    pub fn announcing_losses<T>(&self, replica: &Replica, work: impl FnOnce() -> T) -> T {
        let (held, outcome) = (replica.held(), work());
        if !held.is_subset(&replica.held()) {
            _ = self.ledger.lock().losses.send(replica.manifest.digest());
        }
        outcome
    }
}

/// Blocks, perhaps for ever. A full disk can still remove files, and another probe may have removed this one's.
pub(crate) fn probe_removal(root: &TierPath) -> io::Result<()> {
    use io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
    match probe_granule(root) {
        Err(error) if !matches!(error.kind(), NotFound | QuotaExceeded | StorageFull) => Err(error),
        _ => Ok(()),
    }
}

/// Does work that may wait for a disk on a thread of its own. It runs to its end even if this is dropped.
pub async fn apart<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    let (done, outcome) = oneshot::channel();
    thread::Builder::new().name("cache-disk".into()).spawn(move || _ = done.send(work()))?;
    outcome.await.map_err(io::Error::other)
}

/// Takes a lock whose holder may hang on the disk. It is waited for while `headway` changes.
pub(crate) fn await_turn<H: PartialEq>(
    lock: &Mutex<()>,
    timeout: Duration,
    headway: impl Fn() -> H,
) -> io::Result<MutexGuard<'_, ()>> {
    loop {
        let before = headway();
        match Patience::of(timeout).find_map(|step| lock.try_lock_for(step)) {
            Some(turn) => return Ok(turn),
            None if headway() == before => return Err(hangs()),
            None => {}
        }
    }
}
