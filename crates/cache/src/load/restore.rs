//! Fills a replica from what the node already has: the same version in another tier, and any other
//! version's chunks with the same hash. Everything passes through a slot, so everything is verified.

use std::{
    collections::HashMap,
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use chainload_model::{ChunkId, ChunkSet, Manifest};

use crate::{
    CommitError, Slot,
    admission::ticket::POLL_INTERVAL,
    disk::{Disk, DiskThread, READERS, STALL_TIMEOUT, await_turn, in_parallel},
    recovery::reverify::Verifier,
    shared::{Claim, SharedLedger},
    tiers::replica::Replica,
};

/// Those beyond the disk's [`READERS`] help only with what is in memory. Each copies over 1 GB/s.
const MAX_THREADS: usize = 24;
/// Less than this is not worth another thread.
const BYTES_PER_THREAD: u64 = 32 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pace {
    /// Someone is waiting: many threads, and every source.
    Urgent,
    /// One thread, from the same version in memory.
    Background,
}

/// A chunk of the source, and the chunk of the target that has the same hash.
pub(super) struct Pair {
    from: ChunkId,
    to: ChunkId,
}

/// Copies chunks between this node's replicas.
#[derive(Clone)]
pub(crate) struct Copier {
    pub ledger: SharedLedger,
    pub disk: Disk,
    pub verifier: Verifier,
}

impl Copier {
    /// Blocks. Returns the bytes copied. Only the target's errors are errors; a bad source is skipped,
    /// even one on a disk that hangs.
    pub fn restore(&self, claim: &Arc<Claim>, pace: Pace, cancelled: &AtomicBool) -> io::Result<u64> {
        self.restore_except(claim, &ChunkSet::default(), pace, cancelled)
    }

    pub fn restore_except(
        &self,
        claim: &Arc<Claim>,
        spared: &ChunkSet,
        pace: Pace,
        cancelled: &AtomicBool,
    ) -> io::Result<u64> {
        let target = &claim.0;
        let is_prefetch = target.is_on_disk() && pace == Pace::Urgent;
        // A backup has no time limit, so it is waited for only while chunks land.
        let _copying = match is_prefetch {
            true => await_turn(&target.copying, STALL_TIMEOUT, || target.held())?,
            false => target.copying.lock(),
        };
        let is_other_version = |source: &Replica| source.manifest.digest() != target.manifest.digest();
        let mut sources: Vec<_> =
            self.ledger.lock().entries().map(|(_, entry)| entry.replica.clone()).collect();
        sources.retain(|source| {
            source.id != target.id
                && (pace == Pace::Urgent || !(source.is_on_disk() || is_other_version(source)))
        });
        sources.sort_by_key(|source| (source.is_on_disk(), is_other_version(source)));
        let (mut copied, besides_weights) = (0, target.manifest.chunks_besides_weights());
        for source in sources {
            let missing = claim.missing();
            if missing.is_empty() {
                break;
            }
            // What is spared the disk is still worth copying from memory.
            let missing = if source.is_on_disk() { missing.without(spared) } else { missing };
            let mut pairs = if is_other_version(&source) {
                shared_chunks(&source, target, &missing)
            } else {
                source.held().common(&missing).iter().map(|id| Pair { from: id, to: id }).collect()
            };
            // An engine can start on the other files.
            pairs.sort_by_key(|pair| !besides_weights.contains(pair.to));
            copied += self.copy_all(&source, claim, &pairs, pace, cancelled)?;
        }
        Ok(copied)
    }

    fn copy_all(
        &self,
        source: &Arc<Replica>,
        claim: &Arc<Claim>,
        pairs: &[Pair],
        pace: Pace,
        cancelled: &AtomicBool,
    ) -> io::Result<u64> {
        let threads = if pace == Pace::Urgent { threads_for(pairs.len(), &claim.0.manifest) } else { 1 };
        // Writes to the disk take no turns.
        let threads = if claim.0.is_on_disk() { threads.min(READERS) } else { threads };
        let copied = AtomicU64::new(0);
        in_parallel(pairs, threads, |pair, helper| {
            if self.await_room(claim, pair.to, cancelled) {
                copied.fetch_add(self.copy(source, claim, pair, pace, helper)?, Relaxed);
            }
            Ok(())
        })?;
        Ok(copied.into_inner())
    }

    /// Blocks while the chunk's space is still being freed. Returns false if cancelled.
    pub fn await_room(&self, claim: &Claim, id: ChunkId, cancelled: &AtomicBool) -> bool {
        while !cancelled.load(Relaxed) {
            if claim.0.holds(id) || self.ledger.lock().draw(&claim.0, id) {
                return true;
            }
            thread::sleep(POLL_INTERVAL);
        }
        false
    }

    fn copy(
        &self,
        source: &Arc<Replica>,
        claim: &Arc<Claim>,
        pair: &Pair,
        pace: Pace,
        helper: &mut DiskThread,
    ) -> io::Result<u64> {
        let mut slot = match Slot::open(&self.ledger, claim, pair.to) {
            Ok(slot) if pace == Pace::Urgent => slot.watched_by(&self.disk),
            Ok(slot) => slot,
            Err(_) => return Ok(0),
        };
        let filled = match source.is_on_disk() {
            true => self.disk.read(source, pair.from, helper, slot)?,
            false => self.read_memory(source, pair.from, &mut slot)?.then_some(slot),
        };
        match filled.map(Slot::commit) {
            None => Ok(0),
            Some(Ok(())) => Ok(source.manifest.chunk(pair.from).len.into()),
            Some(Err(CommitError::Io(error))) => Err(error),
            Some(Err(CommitError::Mismatch)) => {
                match source.is_on_disk() {
                    true => _ = self.disk.verify(source, pair.from, helper),
                    false => self.verifier.suspect(source, pair.from),
                }
                Ok(0)
            }
        }
    }

    /// Returns whether the chunk's file could be opened.
    fn read_memory(&self, source: &Arc<Replica>, id: ChunkId, slot: &mut Slot) -> io::Result<bool> {
        let extent = match source.extent(id) {
            Ok(extent) => extent,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.verifier.suspect(source, id);
                return Ok(false);
            }
            Err(_) => return Ok(false),
        };
        let mut offset = extent.offset;
        while let Ok(count @ 1..) = extent.file.read_at(slot.spare()?, offset) {
            slot.advance(count)?;
            offset += count as u64;
        }
        Ok(true)
    }
}

pub(super) fn threads_for(chunks: usize, manifest: &Manifest) -> usize {
    match (chunks as u64 * u64::from(manifest.chunk_bytes()) / BYTES_PER_THREAD) as usize {
        few @ ..=READERS => few,
        many => many.min(thread::available_parallelism().map_or(1, usize::from).clamp(READERS, MAX_THREADS)),
    }
}

pub(super) fn shared_chunks(source: &Replica, target: &Replica, missing: &ChunkSet) -> Vec<Pair> {
    let key = |replica: &Replica, id| {
        let chunk = replica.manifest.chunk(id);
        (chunk.hash, chunk.len)
    };
    let by_hash: HashMap<_, _> = source.held().iter().map(|id| (key(source, id), id)).collect();
    missing.iter().filter_map(|to| Some(Pair { from: *by_hash.get(&key(target, to))?, to })).collect()
}
