//! Finds rot in what the node holds: a chunk at a time while the node is idle, and whenever a chunk is
//! read from disk for a peer. A peer learns of one rotten chunk at each try, and waits longer after each, so
//! a disk replica that has shown more than one is checked from end to end.

use std::{
    io::Write,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use chainload_model::{ChunkId, Digest, VerifiedChunk};
use rustix::fs::{Advice, fadvise};

use crate::{
    Cache,
    ledger::contents::ReplicaId,
    recovery::{disk::DiskThread, reverify::is_sound},
    tiers::replica::Replica,
};

/// Some 3% of a core, or of an NVMe drive. A version of 640 GB takes just under two hours.
const MAX_BYTES_PER_SECOND: f64 = 100e6;
/// So that a cache that has grown is not left waiting at the pace of a tiny one.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// Goes round and round all the chunks in all the tiers.
pub struct Scrubber {
    cache: Cache,
    period: Duration,
    next: (ReplicaId, ChunkId),
}

impl Scrubber {
    /// One round takes `period`, or longer if there is too much to check at a gentle rate.
    pub fn new(cache: Cache, period: Duration) -> Self {
        Self { cache, period, next: (0, 0) }
    }

    /// Blocks. Checks one chunk, and returns how long to pause. `None` if there is none, or a tier is being filled.
    pub fn step(&mut self) -> Option<Duration> {
        let ledger = self.cache.ledger();
        if ledger.entries().any(|(_, entry)| entry.is_claimed() && !entry.replica.is_complete()) {
            return None;
        }
        let mut replicas: Vec<_> = ledger.entries().map(|(_, entry)| entry.replica.clone()).collect();
        drop(ledger);
        replicas.sort_by_key(|replica| replica.id);
        let first_from = |(from, chunk): (ReplicaId, ChunkId)| {
            replicas.iter().filter(|replica| replica.id >= from).find_map(|replica| {
                let start = if replica.id == from { chunk } else { 0 };
                Some((replica, replica.chunks.lock().held.range(start..).next()?))
            })
        };
        let (replica, id) = first_from(self.next).or_else(|| first_from((0, 0)))?;
        self.next = (replica.id, id + 1);
        self.check(replica, id);

        let bytes = f64::from(replica.manifest.chunk(id).len);
        let all_bytes: u64 = replicas.iter().map(|replica| replica.manifest.total_bytes()).sum();
        let share = self.period.mul_f64(bytes / all_bytes as f64).min(MAX_PAUSE);
        Some(share.max(Duration::from_secs_f64(bytes / MAX_BYTES_PER_SECOND)))
    }

    fn check(&self, replica: &Arc<Replica>, id: ChunkId) {
        if replica.is_on_disk() {
            // Or the page cache would answer for the disk.
            let source = replica.clone();
            self.cache.ask_disk(move || {
                let extent = source.extent(id).ok()?;
                fadvise(&extent.file, extent.offset, u64::from(extent.len).try_into().ok(), Advice::DontNeed)
                    .ok()
            });
            self.cache.verify_on_disk(replica, id);
        } else {
            if is_sound(replica, id).is_ok_and(|sound| !sound) {
                replica.suspects.lock().insert(id);
            }
            let _ = self.cache.reverify(replica);
        }
    }
}

impl Cache {
    /// Blocks, for seconds at most if the disk hangs. A rotten chunk is forgotten.
    pub fn chunk_from_disk(&self, version: Digest, id: ChunkId) -> Option<VerifiedChunk> {
        self.verify_on_disk(&self.holder_of(version, id, true)?, id)
    }

    fn verify_on_disk(&self, replica: &Arc<Replica>, id: ChunkId) -> Option<VerifiedChunk> {
        let verified = self.verify(replica, id, &mut DiskThread::default());
        let was_rotten = verified.is_none() && !replica.held().contains(id);
        if was_rotten && replica.rot_met.fetch_add(1, Relaxed) == 1 {
            let (cache, replica) = (self.clone(), replica.clone());
            _ = thread::Builder::new().name("cache-scrub".into()).spawn(move || cache.scrub(&replica));
        }
        verified
    }

    fn scrub(&self, replica: &Arc<Replica>) {
        let mut helper = DiskThread::default();
        for id in replica.held().iter() {
            // Neither sound nor forgotten: the copy was evicted, or the disk hangs.
            if self.verify(replica, id, &mut helper).is_none() && replica.held().contains(id) {
                break;
            }
        }
        replica.rot_met.store(0, Relaxed);
    }

    fn verify(&self, replica: &Arc<Replica>, id: ChunkId, helper: &mut DiskThread) -> Option<VerifiedChunk> {
        let chunk = replica.manifest.chunk(id);
        let mut bytes = Vec::with_capacity(chunk.len as usize);
        self.read_disk(replica, id, helper, |piece| bytes.write_all(piece)).ok()?.then_some(())?;
        let verified = VerifiedChunk::check(bytes, chunk.hash).ok();
        if verified.is_none() {
            self.report_rot(replica, id);
        }
        verified
    }
}
