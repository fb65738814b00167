//! A disk can hang as well as fail. So whatever a load or a peer needs of it goes through a watchdog, on a
//! thread that holds no slot and no claim. While it hangs, the disk's chunks count as absent.

use std::{
    fs,
    io::{self, Write},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use chainload_model::{ChunkId, VerifiedChunk};
use chainload_watchdog::{Unheard, Watchdog};
use memmap2::MmapRaw;

use crate::{
    shared::SharedLedger,
    tiers::{
        coded::{Unpacked, Unpacker, read_place},
        files::is_shortage,
        folders::DATA,
        replica::Replica,
    },
};

/// For one piece. With eight readers, a disk is given up on below 8 x 4 MiB / 5 s = 7 MB/s.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 4 << 20;
/// For one piece: 128 MiB / 20 s = 7 MB/s, as for reads. A busy disk may take seconds to sync even a small file.
const SYNC_TIMEOUT: Duration = Duration::from_secs(20);
const SYNC_PIECE_BYTES: usize = 128 << 20;

/// One caller's way to the disk.
pub(crate) struct DiskThread {
    pub thread: chainload_watchdog::Helper,
    buffer: Vec<u8>,
}

impl Default for DiskThread {
    fn default() -> Self {
        Self::with_timeout(STALL_TIMEOUT)
    }
}

impl DiskThread {
    pub fn with_timeout(timeout: Duration) -> Self {
        Self { thread: chainload_watchdog::Helper::with_patience(timeout), buffer: Vec::new() }
    }
}

/// The disk tier, for callers that must not hang with it.
#[derive(Clone)]
pub(crate) struct Disk {
    pub ledger: SharedLedger,
    pub watchdog: Arc<Watchdog>,
}

impl Disk {
    /// Blocks, and must not be called under the ledger's lock. `None` if the disk did not answer.
    pub fn ask<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.ask_through(&mut DiskThread::default(), call)
    }

    pub fn ask_through<T: Send + 'static>(
        &self,
        helper: &mut DiskThread,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let answer = self.watchdog.attempt(&mut helper.thread, call);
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

    /// A chunk of `source` could not be read, or failed its checksum.
    pub fn report_rot(&self, source: &Arc<Replica>, id: ChunkId) {
        let forget = |source: Arc<Replica>| self.ask(move || source.forget(id)) == Some(true);
        // Unless it was only evicted under our feet.
        if self.ledger.lock().find(source.id).is_none() || !forget(source.clone()) {
            return;
        }
        tracing::warn!(model = %source.model().short(), tier = %source.layout.home, chunk = id, "dropping a rotten chunk");
        let mut ledger = self.ledger.lock();
        ledger.counters.rotten_chunks += 1;
        let _ = ledger.losses.send(source.manifest.digest());
    }

    /// Hands `take` the raw, unverified bytes of a disk replica's chunk, and returns whether it had them all.
    /// Only `take`'s errors are errors.
    pub fn read(
        &self,
        replica: &Arc<Replica>,
        id: ChunkId,
        helper: &mut DiskThread,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let chunk = replica.manifest.chunk(id);
        let (len, mut unpacker) = (chunk.len as usize, Unpacker::new(chunk));
        for start in (0..len).step_by(PIECE_BYTES) {
            let (source, mut piece) = (replica.clone(), std::mem::take(&mut helper.buffer));
            piece.resize(PIECE_BYTES.min(len - start), 0);
            let read = move || {
                let extent = source.extent(id)?;
                read_place(&extent.file, extent.offset + start as u64, &mut piece).map(|()| piece)
            };
            match self.ask_through(helper, read) {
                Some(Ok(piece)) => helper.buffer = piece,
                Some(Err(error)) if !is_shortage(&error) => break,
                Some(Err(_)) | None => return Ok(false),
            }
            match unpacker.feed(&helper.buffer, &mut take)? {
                Unpacked::Partly => {}
                Unpacked::Wholly => return Ok(true),
                Unpacked::Malformed => break,
            }
        }
        self.report_rot(replica, id);
        Ok(false)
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

    fn verify(&self, replica: &Arc<Replica>, id: ChunkId, helper: &mut DiskThread) -> Option<VerifiedChunk> {
        let chunk = replica.manifest.chunk(id);
        let mut bytes = Vec::with_capacity(chunk.len as usize);
        self.read(replica, id, helper, |piece| bytes.write_all(piece)).ok()?.then_some(())?;
        let verified = VerifiedChunk::check(bytes, chunk.hash).ok();
        if verified.is_none() {
            self.report_rot(replica, id);
        }
        verified
    }

    pub fn create(&self, replica: Arc<Replica>) -> io::Result<()> {
        let ledger = self.ledger.clone();
        let create = move || {
            let created = replica.create();
            // It was given up on, and removed before it was made.
            if ledger.lock().find(replica.id).is_none() {
                let _ = fs::remove_dir_all(replica.home());
            }
            created
        };
        self.ask(create).ok_or_else(hangs)?
    }

    /// In pieces, since a sound disk may need minutes for the whole.
    pub fn sync(&self, replica: Arc<Replica>) -> io::Result<()> {
        let (helper, path) = (&mut DiskThread::with_timeout(SYNC_TIMEOUT), replica.home().join(DATA));
        // A mapping is how a range is synced. Its pages are never touched.
        let map = move || MmapRaw::map_raw(&fs::File::options().read(true).write(true).open(path)?);
        // Where there can be none, the last step does it all.
        if let Ok(map) = self.ask_through(helper, map).ok_or_else(hangs)?.map(Arc::new) {
            for start in (0..map.len()).step_by(SYNC_PIECE_BYTES) {
                let (map, len) = (map.clone(), SYNC_PIECE_BYTES.min(map.len() - start));
                self.ask_through(helper, move || map.flush_range(start, len)).ok_or_else(hangs)??;
            }
        }
        self.ask_through(helper, move || replica.sync()).ok_or_else(hangs)?
    }
}

pub(crate) fn hangs() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk hangs")
}
