//! Fills a replica from an earlier version and the differences since. Everything passes through a slot, so everything
//! is verified.
//!
//! A difference is a hidden version. It takes only free room, is the first to give that up, and is not written to disk
//! a second time. Only backups spare the base: what has gone is left for the network.

use std::{
    collections::{HashMap, VecDeque},
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use chainload_delta::{Rebuilder, Step};
use chainload_model::{ChunkId, Digest, Manifest, ReadChunks, VerifiedChunk};

use crate::{
    Cache, CommitError, Extent, Fill, Placement, Priority, Request, Slot, Tier,
    disk::{DiskThread, READERS, apart, in_parallel},
    ledger::{layout::Sizes, need::Asker},
    load::{fill::CancelOnDrop, restore::Copier},
};

/// One thread takes this much in a row, since neighbouring chunks draw on the same ones of the base.
const BATCH_BYTES: u32 = 32 << 20;
/// For a reader. Twice as many were no faster.
const MAX_THREADS: usize = 16;
/// For each version. A chunk of a difference is read by turns with its file's table.
const KEPT_CHUNKS: usize = 3;

/// One thread's way to the chunks of other versions.
struct Holdings<'a> {
    copier: &'a Copier,
    helper: &'a mut DiskThread,
    /// The latest first.
    kept: HashMap<Digest, VecDeque<(ChunkId, Held)>>,
}

enum Held {
    InMemory(Extent),
    FromDisk(VerifiedChunk),
}

/// While it lives, no backup evicts from the disk what its load may rebuild from.
pub struct SparedBases<'a>(&'a Fill);

impl Drop for SparedBases<'_> {
    fn drop(&mut self) {
        self.0.replica().rebuilders.fetch_sub(1, Relaxed);
    }
}

impl Fill {
    /// Due before [`Self::restore`], until which they are spared anyway.
    pub fn spare_bases(&self) -> SparedBases<'_> {
        self.replica().rebuilders.fetch_add(1, Relaxed);
        SparedBases(self)
    }

    /// Rebuilds every missing chunk that it can, and returns their bytes. `steps` has the newest first. Only the
    /// target's errors are errors. Drop the future to stop.
    pub async fn rebuild(&self, base: Digest, steps: Vec<Step>) -> io::Result<u64> {
        let (manifest, missing) = (self.manifest().clone(), self.missing());
        // An engine can start on the other files.
        let first = missing.common(&manifest.chunks_besides_weights());
        let order = Vec::from_iter(first.iter().chain(missing.without(&first).iter()));
        let most = if self.is_for_a_reader() { MAX_THREADS } else { READERS };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(most);
        let cancel = CancelOnDrop::default();
        let (copier, claim, cancelled) = (self.copier.clone(), self.claim.clone(), cancel.0.clone());
        let rebuilt = apart(move || {
            let batches =
                Vec::from_iter(order.chunks((BATCH_BYTES / manifest.chunk_bytes()).max(1) as usize));
            let rebuilt = AtomicU64::new(0);
            let outcome = in_parallel(&batches, threads.min(batches.len()), |batch, helper| {
                let mut holdings = Holdings { copier: &copier, helper, kept: HashMap::new() };
                let mut rebuilder = Rebuilder::new(&steps, base, &mut holdings);
                for &id in batch.iter().take_while(|&&id| copier.await_room(&claim, id, &cancelled)) {
                    let Ok(slot) = Slot::open(&copier.ledger, &claim, id) else { continue };
                    let len = manifest.chunk(id).len;
                    if rebuild_chunk(&mut rebuilder, id, len, slot.watched_by(&copier.disk))? {
                        rebuilt.fetch_add(len.into(), Relaxed);
                    }
                }
                Ok(())
            });
            outcome.map(|()| rebuilt.into_inner())
        });
        let rebuilt = rebuilt.await??;
        let mut ledger = self.copier.ledger.lock();
        ledger.counters.restored_bytes += rebuilt;
        // Peers that have no base can now be fed from here.
        _ = ledger.losses.send(self.manifest().digest());
        Ok(rebuilt)
    }
}

fn rebuild_chunk(rebuilder: &mut Rebuilder, id: ChunkId, len: u32, mut slot: Slot) -> io::Result<bool> {
    let mut offset = 0;
    while offset < len {
        let Some(count @ 1..) = rebuilder.read(id, offset, slot.spare()?) else { return Ok(false) };
        slot.advance(count)?;
        offset += count as u32;
    }
    match slot.commit() {
        Err(CommitError::Io(error)) => Err(error),
        outcome => Ok(outcome.is_ok()),
    }
}

impl Cache {
    /// `None` if no tier has that much room free, even without the differences that no load is using.
    pub async fn admit_difference(
        &self,
        name: String,
        manifest: Arc<Manifest>,
        priority: Priority,
    ) -> Option<Arc<Fill>> {
        let tier = self.tier_for_difference(&manifest).or_else(|| {
            self.differences().into_iter().for_each(|digest| self.drop_difference(digest));
            self.tier_for_difference(&manifest)
        })?;
        let request = Request {
            name,
            manifest,
            placement: Placement::Only(tier),
            priority,
            no_wait: true,
            has_lease: false,
            part: None,
        };
        self.admit(request, |_| {}).await.ok()
    }

    fn tier_for_difference(&self, manifest: &Arc<Manifest>) -> Option<Tier> {
        let ledger = self.ledger();
        let free = ledger.tiers.caps - ledger.plan(Placement::Memory, Asker::Difference).used;
        let sizes = Sizes::new(manifest, ledger.tiers.granules);
        let cached = ledger.versions.get(&manifest.digest()).map(|it| it.entries[0].replica.layout.home);
        cached.or([Tier::Ram, Tier::Accel, Tier::Disk]
            .into_iter()
            .find(|&tier| sizes.whole(tier).fits_in(free)))
    }

    pub fn differences(&self) -> Vec<Digest> {
        self.ledger().versions.values().filter(|it| it.is_difference()).map(|it| it.model.digest).collect()
    }

    /// Unless a load is using it.
    pub fn drop_difference(&self, digest: Digest) {
        let mut ledger = self.ledger();
        if ledger.versions.get(&digest).is_some_and(|it| it.is_difference()) {
            _ = ledger.evict_version(digest);
        }
    }
}

impl ReadChunks for Holdings<'_> {
    fn read(&mut self, version: Digest, id: ChunkId, offset: u32, into: &mut [u8]) -> Option<()> {
        let kept = self.kept.entry(version).or_default();
        let held = match kept.iter().position(|it| it.0 == id) {
            Some(at) => kept.remove(at)?.1,
            None => find(self.copier, self.helper, version, id)?,
        };
        kept.truncate(KEPT_CHUNKS - 1);
        kept.push_front((id, held));
        let end = offset as usize + into.len();
        match &kept[0].1 {
            Held::InMemory(extent) if end > extent.len as usize => None,
            Held::InMemory(extent) => extent.file.read_exact_at(into, extent.offset + u64::from(offset)).ok(),
            Held::FromDisk(chunk) => {
                chunk.bytes().get(offset as usize..end).map(|it| into.copy_from_slice(it))
            }
        }
    }
}

fn find(copier: &Copier, helper: &mut DiskThread, version: Digest, id: ChunkId) -> Option<Held> {
    let replicas = copier.ledger.lock().versions.get(&version)?.replicas();
    replicas.iter().filter(|it| it.holds(id)).find_map(|replica| match replica.is_on_disk() {
        true => copier.disk.verify(replica, id, helper).map(Held::FromDisk),
        false => replica.extent(id).ok().map(Held::InMemory),
    })
}
