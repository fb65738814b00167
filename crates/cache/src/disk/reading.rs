//! Reading one chunk. The thread that reads also decodes and hashes, since the bytes are then in its core's cache.
//!
//! That thread may hang in the kernel, so it only borrows the sink between reads, and the caller can always have it back.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_model::{ChunkId, ReadBuffer};
use parking_lot::Mutex;

use super::{Disk, DiskThread, threads::PIECE_BYTES};
use crate::tiers::{
    coded::{Sink, Unpacked, Unpacker},
    files::is_shortage,
    replica::Replica,
};

/// In bytes a second, for one reader. The page cache gives several times as much.
const QUICK: f64 = 1e9;
/// A quick source is read by as much as stays in a core's own cache, and any other by as much as keeps it busy.
const QUICK_READ_BYTES: usize = 272 << 10;

/// Goes to the disk's thread, and back.
struct Reading<S> {
    sink: Arc<Mutex<Option<S>>>,
    unpacker: Unpacker,
    buffer: ReadBuffer,
    is_quick: bool,
}

impl Disk {
    /// Hands `sink` the raw, unverified bytes of a disk replica's chunk, and returns it if it had them all.
    /// Only the sink's errors are errors.
    pub fn read<S: Sink>(
        &self,
        replica: &Arc<Replica>,
        id: ChunkId,
        helper: &mut DiskThread,
        sink: S,
    ) -> io::Result<Option<S>> {
        let lent = Arc::new(Mutex::new(Some(sink)));
        let is_whole = self.read_lent(replica, id, helper, lent.clone());
        let sink = lent.lock().take();
        is_whole.map(|is_whole| sink.filter(|_| is_whole))
    }

    fn read_lent(
        &self,
        replica: &Arc<Replica>,
        id: ChunkId,
        helper: &mut DiskThread,
        sink: Arc<Mutex<Option<impl Sink>>>,
    ) -> io::Result<bool> {
        let (unpacker, buffer) =
            (Unpacker::new(replica.manifest.chunk(id)), std::mem::take(&mut helper.buffer));
        let mut reading = Reading { sink, unpacker, buffer, is_quick: helper.is_quick };
        loop {
            let source = replica.clone();
            let Some((outcome, back)) =
                self.ask_through(helper, move || (reading.go_on(&source, id), reading))
            else {
                return Ok(false);
            };
            (helper.is_quick, reading) = (back.is_quick, back);
            match outcome {
                Ok(unpacked) => match unpacked? {
                    Unpacked::Partly => continue,
                    Unpacked::Wholly => {
                        helper.buffer = reading.buffer;
                        return Ok(true);
                    }
                    Unpacked::Malformed => self.report_rot(replica, id),
                },
                Err(error) if error.kind() == io::ErrorKind::NotFound => self.report_rot(replica, id),
                Err(error) if is_shortage(&error) => {}
                Err(_) => self
                    .drop_chunk(replica, id, move |it| it.on_disk.as_ref().is_some_and(|it| it.put_off(id))),
            }
            return Ok(false);
        }
    }
}

impl<S: Sink> Reading<S> {
    /// Blocks, for a piece at most. The outer error is the disk's, and the inner one the sink's.
    fn go_on(&mut self, source: &Replica, id: ChunkId) -> io::Result<io::Result<Unpacked>> {
        let (extent, most) = (source.extent(id)?, if self.is_quick { QUICK_READ_BYTES } else { PIECE_BYTES });
        let (mut bytes, mut waited) = (0, Duration::ZERO);
        for _ in 0..PIECE_BYTES / most {
            let began = Instant::now();
            let mut read = || self.unpacker.read(&extent.file, extent.offset, most, &mut self.buffer);
            // An error may be a passing one, and is about to cost the chunk.
            read().or_else(|_| read())?;
            (bytes, waited) = (bytes + self.buffer.last().len(), waited + began.elapsed());
            self.is_quick = bytes as f64 > waited.as_secs_f64() * QUICK;
            match self.sink.lock().as_mut().map(|sink| self.unpacker.feed(self.buffer.last(), sink)) {
                Some(Ok(Unpacked::Partly)) => {}
                Some(end) => return Ok(end),
                None => break,
            }
        }
        Ok(Ok(Unpacked::Partly))
    }
}
