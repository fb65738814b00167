//! Reading a chunk from disk for a peer. A peer learns of one rotten chunk at each try, and waits longer
//! after each, so a copy that has shown more than one is checked from end to end.

use std::{
    io::Write,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use chainload_model::{ChunkId, Digest, VerifiedChunk};

use crate::{
    Cache,
    tiers::{replica::Replica, watchdog::Helper},
};

impl Cache {
    /// Blocks, for seconds at most if the disk hangs. A rotten chunk is forgotten.
    pub fn chunk_from_disk(&self, version: Digest, id: ChunkId) -> Option<VerifiedChunk> {
        let replica = self.holder_of(version, id, true)?;
        let verified = self.verify(&replica, id, &mut Helper::default());
        let was_rotten = verified.is_none() && !replica.held().contains(id);
        if was_rotten && replica.rot_met.fetch_add(1, Relaxed) == 1 {
            let cache = self.clone();
            _ = thread::Builder::new().name("cache-scrub".into()).spawn(move || cache.scrub(&replica));
        }
        verified
    }

    fn scrub(&self, replica: &Arc<Replica>) {
        let mut helper = Helper::default();
        for id in replica.held().iter() {
            // Neither sound nor forgotten: the copy was evicted, or the disk hangs.
            if self.verify(replica, id, &mut helper).is_none() && replica.held().contains(id) {
                break;
            }
        }
        replica.rot_met.store(0, Relaxed);
    }

    fn verify(&self, replica: &Arc<Replica>, id: ChunkId, helper: &mut Helper) -> Option<VerifiedChunk> {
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
