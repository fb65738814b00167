//! A disk can hang as well as fail. So whatever a load or a peer needs of it goes through a watchdog, on a
//! thread that holds no slot and no claim. While it hangs, the disk's chunks count as absent.

use std::{io, sync::Arc, time::Duration};

use chainload_model::ChunkId;
use chainload_watchdog::Unheard;

use crate::{
    Cache,
    tiers::{
        coded::{Unpacked, Unpacker, read_place},
        files::is_shortage,
        replica::Replica,
    },
};

/// For one piece. With eight readers, a disk is given up on below 8 x 4 MiB / 5 s = 7 MB/s.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 4 << 20;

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

impl Cache {
    /// Blocks, and must not be called under the ledger's lock. `None` if the disk did not answer.
    pub(crate) fn ask_disk<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.ask_disk_through(&mut DiskThread::default(), call)
    }

    pub(crate) fn ask_disk_through<T: Send + 'static>(
        &self,
        helper: &mut DiskThread,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let answer = self.watchdog.attempt(&mut helper.thread, call);
        if let Err(Unheard::BeganToHang) = answer {
            tracing::warn!("the disk tier hangs; carrying on without it until it answers");
            let mut ledger = self.ledger();
            ledger.counters.disk_errors += 1;
            for version in ledger.versions.values().filter(|version| version.on_disk().is_some()) {
                let _ = ledger.losses.send(version.model.digest);
            }
        }
        answer.ok()
    }

    /// A chunk of `source` could not be read, or failed its checksum.
    pub(crate) fn report_rot(&self, source: &Arc<Replica>, id: ChunkId) {
        if !source.is_on_disk() {
            return self.suspect(source, id);
        }
        let forget = |source: Arc<Replica>| self.ask_disk(move || source.forget(id)) == Some(true);
        // Unless it was only evicted under our feet.
        if self.ledger().find(source.id).is_none() || !forget(source.clone()) {
            return;
        }
        tracing::warn!(model = %source.model().short(), tier = %source.layout.home, chunk = id, "dropping a rotten chunk");
        let mut ledger = self.ledger();
        ledger.counters.rotten_chunks += 1;
        let _ = ledger.losses.send(source.manifest.digest());
    }

    /// Hands `take` the raw, unverified bytes of a disk replica's chunk, and returns whether it had them all.
    /// Only `take`'s errors are errors.
    pub(crate) fn read_disk(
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
            match self.ask_disk_through(helper, read) {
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
}

pub(crate) fn hangs() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk hangs")
}
