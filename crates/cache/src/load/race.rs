//! Restores a version from its disk copy while peers send it too.
//!
//! A chunk's slot is opened only once the disk has answered, so the quicker source fills it, and a disk that
//! is slow or hangs holds up no fetch. Each node reads in an order of its own, so that when a whole fleet
//! restarts, its disks read different chunks first and its links pass them on.

use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
};

use chainload_model::{ChunkId, ChunkSet, Manifest};
use rustix::fs::{Advice, fadvise};

use crate::{
    CommitError, Slot, SlotError,
    disk::DiskThread,
    disk::{READERS, in_parallel},
    load::restore::{Copier, threads_for},
    shared::{Claim, SharedLedger},
    tiers::coded::Sink,
    tiers::replica::Replica,
};

/// The order is shuffled within runs of this many chunks. That is 40 times what a 100 Gb/s link has in flight,
/// so sources seldom pick the same chunk, and at 17 GB it still lets files arrive roughly in order of name.
const RUN_CHUNKS: usize = 4096;

/// A replica that is being filled, and its version's copy on disk.
pub(crate) struct Race {
    copier: Copier,
    source: Arc<Replica>,
    target: Arc<Claim>,
}

impl Race {
    /// `None` if there is no copy on disk, or the disk hangs.
    pub fn new(copier: &Copier, target: &Arc<Claim>) -> Option<Self> {
        let source =
            copier.ledger.lock().versions.get(&target.0.manifest.digest())?.on_disk()?.replica.clone();
        (source.id != target.0.id && !copier.disk.watchdog.is_hanging()).then(|| Self {
            copier: copier.clone(),
            source,
            target: target.clone(),
        })
    }

    pub fn chunks(&self) -> ChunkSet {
        self.source.held().common(&self.target.missing())
    }

    /// Blocks.
    pub fn run(&self, cancelled: &AtomicBool, on_landed: impl Fn(ChunkId) + Sync) -> io::Result<()> {
        let (chunks, manifest) = (self.chunks(), &self.source.manifest);
        let _unhurried = self.stop_read_ahead(&chunks);
        let order = reading_order(manifest, &chunks);
        in_parallel(&order, threads_for(order.len(), manifest).min(READERS), |&id, helper| {
            if self.copier.await_room(&self.target, id, cancelled) && self.read(id, helper)? {
                self.copier.ledger.lock().counters.restored_bytes += u64::from(manifest.chunk(id).len);
                on_landed(id);
            }
            Ok(())
        })
    }

    /// The kernel would read ahead into chunks that peers are about to send. It does not while this is held.
    fn stop_read_ahead(&self, chunks: &ChunkSet) -> Option<impl Sized + use<>> {
        let (source, any) = (self.source.clone(), chunks.min()?);
        let file = self.copier.disk.ask(move || source.extent(any))?.ok()?.file;
        fadvise(&file, 0, None, Advice::Random).ok().map(|()| file)
    }

    /// Returns whether the disk won.
    fn read(&self, id: ChunkId, helper: &mut DiskThread) -> io::Result<bool> {
        let Self { copier: Copier { ledger, disk, .. }, source, target } = self;
        if target.0.holds(id) || target.0.chunks.lock().writing.contains(id) {
            return Ok(false);
        }
        let entry = Entry { ledger: ledger.clone(), target: target.clone(), id, slot: None };
        let filled = match disk.read(source, id, helper, entry) {
            Err(error) if error.get_ref().is_some_and(|cause| cause.is::<SlotError>()) => None,
            filled => filled?.and_then(|entry| entry.slot),
        };
        match filled.map(Slot::commit) {
            None => Ok(false),
            Some(Ok(())) => Ok(true),
            Some(Err(CommitError::Io(error))) => Err(error),
            Some(Err(CommitError::Mismatch)) => {
                disk.verify(source, id, helper);
                Ok(false)
            }
        }
    }
}

/// Asks for the chunk's slot only once the disk has answered, so that a peer can win meanwhile.
struct Entry {
    ledger: SharedLedger,
    target: Arc<Claim>,
    id: ChunkId,
    slot: Option<Slot>,
}

impl Sink for Entry {
    fn take(&mut self, len: usize, write: impl FnOnce(&mut [u8])) -> io::Result<()> {
        match &mut self.slot {
            Some(slot) => slot,
            none => none.insert(Slot::open(&self.ledger, &self.target, self.id).map_err(io::Error::other)?),
        }
        .take(len, write)
    }
}

/// Weights go last, since an engine can start on the other files.
fn reading_order(manifest: &Manifest, chunks: &ChunkSet) -> Vec<ChunkId> {
    let first = chunks.common(&manifest.chunks_besides_weights());
    let shuffled = |part: &ChunkSet| {
        let mut order: Vec<_> = part.iter().collect();
        order.chunks_mut(RUN_CHUNKS).for_each(fastrand::shuffle);
        order
    };
    [shuffled(&first), shuffled(&chunks.without(&first))].concat()
}

#[cfg(test)]
mod tests {
    use chainload_model::{Digest, FileEntry};

    use super::*;

    #[test]
    fn two_disks_start_on_different_weights_near_the_front() {
        let file = |path: &str, chunks: u64| FileEntry { path: path.into(), size: chunks << 10 };
        let files = vec![file("model.safetensors", 10_000), file("tokenizer.json", 1)];
        let manifest = Manifest::new(1 << 10, files, vec![Digest::of(b""); 10_001]).unwrap();
        let all = ChunkSet::all(10_001);
        let [one, other] = [(); 2].map(|()| reading_order(&manifest, &all));
        assert_eq!((one[0], one.len(), one.iter().copied().collect::<ChunkSet>()), (10_000, 10_001, all));
        assert!(one[1..100].iter().all(|&id| (id as usize) < RUN_CHUNKS));
        assert!(one[1..100].iter().filter(|id| other[1..100].contains(id)).count() < 30);
    }
}
