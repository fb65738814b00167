//! Restores a version from its disk copy while peers send it too.
//!
//! A chunk's slot is opened only once the disk has answered, so the quicker source fills it, and a disk that
//! is slow or hangs holds up no fetch. Each node reads in an order of its own, so that when a whole fleet
//! restarts, its disks read different chunks first and its links pass them on.

use std::{io, sync::Arc};

use chainload_model::{ChunkId, ChunkSet, Manifest};
use rustix::fs::{Advice, fadvise};

use crate::{
    Cache, CommitError, Fill, Slot,
    cache::Claim,
    load::{
        fill::CancelOnDrop,
        restore::{in_parallel, threads_for},
    },
    recovery::disk::DiskThread,
    tiers::replica::Replica,
};

/// The order is shuffled within runs of this many chunks. That is 40 times what a 100 Gb/s link has in flight,
/// so sources seldom pick the same chunk, and at 17 GB it still lets files arrive roughly in order of name.
const RUN_CHUNKS: usize = 4096;

impl Fill {
    /// The missing chunks that the version's copy on disk holds, unless the disk hangs.
    pub fn on_disk(&self) -> ChunkSet {
        self.disk_copy().map(|copy| copy.held().without(&self.claim.0.held())).unwrap_or_default()
    }

    /// Goes once through [`Self::on_disk`], leaving out what others have written or are writing. `on_landed`
    /// hears of each chunk that it lands. Only the target's errors are errors. Drop the future to stop.
    pub async fn race(&self, on_landed: impl Fn(ChunkId) + Send + Sync + 'static) -> io::Result<()> {
        let chunks = self.on_disk();
        let Some(source) = self.disk_copy().filter(|_| !chunks.is_empty()) else { return Ok(()) };
        let cancel = CancelOnDrop::default();
        let (cache, claim, cancelled) = (self.cache.clone(), self.claim.clone(), cancel.0.clone());
        tokio::task::spawn_blocking(move || {
            let _unhurried = cache.stop_read_ahead(&source, &chunks);
            let order = reading_order(&source.manifest, &chunks);
            in_parallel(&order, threads_for(order.len(), &source.manifest), |&id, helper| {
                if cache.await_room(&claim, id, &cancelled) && cache.race_for(&source, &claim, id, helper)? {
                    cache.ledger().counters.restored_bytes += u64::from(source.manifest.chunk(id).len);
                    on_landed(id);
                }
                Ok(())
            })
        })
        .await?
    }

    fn disk_copy(&self) -> Option<Arc<Replica>> {
        let (ledger, target) = (self.cache.ledger(), &self.claim.0);
        let copy = &ledger.versions.get(&target.manifest.digest())?.on_disk()?.replica;
        (copy.id != target.id && !self.cache.watchdog.is_hanging()).then(|| copy.clone())
    }
}

impl Cache {
    /// The kernel would read ahead into chunks that peers are about to send. It does not while this is held.
    fn stop_read_ahead(&self, source: &Arc<Replica>, chunks: &ChunkSet) -> Option<impl Sized + use<>> {
        let (source, any) = (source.clone(), chunks.min()?);
        let file = self.ask_disk(move || source.extent(any))?.ok()?.file;
        fadvise(&file, 0, None, Advice::Random).ok().map(|()| file)
    }

    /// Returns whether the disk won.
    fn race_for(
        &self,
        source: &Arc<Replica>,
        claim: &Arc<Claim>,
        id: ChunkId,
        helper: &mut DiskThread,
    ) -> io::Result<bool> {
        if claim.0.holds(id) || claim.0.chunks.lock().writing.contains(id) {
            return Ok(false);
        }
        let mut slot = None;
        let was_read = self.read_disk(source, id, helper, |piece| {
            slot.get_or_insert_with(|| Slot::open(self, claim, id))
                .iter_mut()
                .try_for_each(|slot| slot.write(piece))
        })?;
        match slot.and_then(Result::ok).filter(|_| was_read).map(Slot::commit) {
            None => Ok(false),
            Some(Ok(())) => Ok(true),
            Some(Err(CommitError::Io(error))) => Err(error),
            Some(Err(CommitError::Mismatch)) => {
                self.report_rot(source, id);
                Ok(false)
            }
        }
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
