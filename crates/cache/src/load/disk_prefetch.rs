//! The steps of a prefetch to disk other than writing a chunk. Each blocks, and fails if the disk hangs.
//! What is left behind holds no claim, so that a reader of the same version never waits for it.

use std::{fs, io, sync::Arc, time::Duration};

use memmap2::MmapRaw;
use parking_lot::MutexGuard;

use crate::{
    Cache,
    recovery::disk::{DiskThread, STALL_TIMEOUT, hangs},
    tiers::replica::{DATA, Replica},
};

/// For one piece: 128 MiB / 20 s = 7 MB/s, as for reads. A busy disk may take seconds to sync even a small file.
const SYNC_TIMEOUT: Duration = Duration::from_secs(20);
const SYNC_PIECE_BYTES: usize = 128 << 20;

impl Cache {
    pub(crate) fn create_on_disk(&self, replica: Arc<Replica>) -> io::Result<()> {
        let cache = self.clone();
        let create = move || {
            let created = replica.create();
            // It was given up on, and removed before it was made.
            if cache.ledger().find(replica.id).is_none() {
                let _ = fs::remove_dir_all(replica.home());
            }
            created
        };
        self.ask_disk(create).ok_or_else(hangs)?
    }

    /// In pieces, since a sound disk may need minutes for the whole.
    pub(crate) fn sync_to_disk(&self, replica: Arc<Replica>) -> io::Result<()> {
        let (helper, path) = (&mut DiskThread::with_timeout(SYNC_TIMEOUT), replica.home().join(DATA));
        // A mapping is how a range is synced. Its pages are never touched.
        let map = move || MmapRaw::map_raw(&fs::File::options().read(true).write(true).open(path)?);
        // Where there can be none, the last step does it all.
        if let Ok(map) = self.ask_disk_through(helper, map).ok_or_else(hangs)?.map(Arc::new) {
            for start in (0..map.len()).step_by(SYNC_PIECE_BYTES) {
                let (map, len) = (map.clone(), SYNC_PIECE_BYTES.min(map.len() - start));
                self.ask_disk_through(helper, move || map.flush_range(start, len)).ok_or_else(hangs)??;
            }
        }
        self.ask_disk_through(helper, move || replica.sync()).ok_or_else(hangs)?
    }
}

/// Takes the turn to copy into a disk replica. Its backup has no time limit, so is waited for only while chunks land.
pub(crate) fn await_backup(replica: &Replica) -> io::Result<MutexGuard<'_, ()>> {
    loop {
        let held = replica.held();
        match replica.copying.try_lock_for(STALL_TIMEOUT) {
            Some(turn) => return Ok(turn),
            None if replica.held() == held => return Err(hangs()),
            None => {}
        }
    }
}
