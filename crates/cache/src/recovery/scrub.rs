//! Finds rot in what the node holds, a chunk at a time while the node is idle.

use std::{io, sync::Arc, time::Duration};

use chainload_model::{ChunkId, Digest};

use crate::{
    disk::{Disk, DiskThread},
    ledger::contents::ReplicaId,
    recovery::reverify::{Verifier, is_sound},
    shared::SharedLedger,
    tiers::{files::stat, replica::Replica},
};

/// Some 3% of a core, or of an NVMe drive. A version of 640 GB takes just under two hours.
const MAX_BYTES_PER_SECOND: f64 = 100e6;
/// So that a cache that has grown is not left waiting at the pace of a tiny one.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// Goes round and round all the chunks in all the tiers.
pub struct Scrubber {
    ledger: SharedLedger,
    disk: Disk,
    verifier: Verifier,
    period: Duration,
    next: (ReplicaId, ChunkId),
}

impl Scrubber {
    pub(crate) fn new(ledger: SharedLedger, disk: Disk, verifier: Verifier, period: Duration) -> Self {
        Self { ledger, disk, verifier, period, next: (0, 0) }
    }

    /// Blocks. Checks one chunk, and returns how long to pause. `None` if there is none.
    pub fn step(&mut self) -> Option<Duration> {
        let mut replicas: Vec<_> =
            self.ledger.lock().entries().map(|(_, entry)| entry.replica.clone()).collect();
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

    /// Blocks. Finds what has been deleted or cut short from a version's copies, without reading them.
    pub(crate) fn look_for_deletions(&self, digest: Digest) {
        let ledger = self.ledger.lock();
        let entries = ledger.versions.get(&digest).into_iter().flat_map(|version| &version.entries);
        let replicas = Vec::from_iter(entries.map(|it| it.replica.clone()));
        drop(ledger);
        for replica in replicas {
            if let Some(copy) = replica.on_disk.clone() {
                self.disk.announcing_losses(&replica, || self.disk.ask(move || copy.check()));
                continue;
            }
            let is_lost = |&file: &usize| match stat(&replica.model_dir.place(file)) {
                Ok(found) => (found.st_size as u64) < replica.manifest.files()[file].size,
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            };
            let mut lost = replica.layout.files().filter(|&file| replica.has_begun(file)).filter(is_lost);
            // One rotten chunk has all the others checked.
            if let Some(id) =
                lost.find_map(|file| replica.manifest.chunks_of_file(file).rfind(|&id| replica.holds(id)))
            {
                self.check(&replica, id);
            }
        }
    }

    fn check(&self, replica: &Arc<Replica>, id: ChunkId) {
        if replica.is_on_disk() {
            self.disk.uncache(replica, id, &mut DiskThread::default());
            self.disk.read_verified(replica, id);
        } else {
            if is_sound(replica, id).is_ok_and(|sound| !sound) {
                replica.suspects.lock().insert(id);
            }
            let _ = self.verifier.reverify(replica);
        }
    }
}
