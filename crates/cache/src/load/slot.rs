//! The only way for bytes into a tier, and so the home of promise 1: a chunk is held, and can be served,
//! only once [`Slot::commit`] has matched it against the manifest.

use std::{io, sync::Arc};

use chainload_hash::{Hasher, STEP_BYTES};
use chainload_model::{Chunk, ChunkId, Digest};

use crate::{
    Window, crash,
    disk::{Disk, DiskThread, hangs},
    recovery::reverify::Verifier,
    shared::{Claim, SharedLedger},
    tiers::coded::{DiskWindow, Sink},
};

/// What is decoded and hashed at a time. It stays in a core's own cache.
const STAGE_BYTES: usize = chainload_codec::BLOCK_BYTES;
const LINE_BYTES: usize = 64;

/// The one writer of a chunk. Dropping it gives the chunk up.
pub struct Slot {
    /// Opened by whichever thread writes the first byte, since readying memory costs as much as filling it.
    /// Dropped before `writer`, so that the next writer never overlaps it.
    window: Option<Box<dyn Window>>,
    writer: Writer,
    /// It has 2 KB, and a slot is moved often on its way to a stream.
    hasher: Box<Hasher>,
    filled: usize,
    /// Empty until it is needed.
    stage: Vec<u8>,
    /// The room that was last given out is in `stage`.
    is_staging: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum SlotError {
    #[error("the chunk is already held")]
    Present,
    #[error("the chunk is being written")]
    Busy,
    #[error("its space is still being freed")]
    NoRoomYet,
}

#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error("the bytes do not match their checksum")]
    Mismatch,
    #[error("cannot write to its tier: {0}")]
    Io(#[from] io::Error),
}

/// Gathers a chunk where nobody else can write, for a window that is all ready.
struct PrivateWindow {
    bytes: Vec<u8>,
    target: Box<dyn Window>,
}

struct Writer {
    claim: Arc<Claim>,
    id: ChunkId,
    verifier: Verifier,
    /// Set if the chunk is for the disk, and its writer must not hang with that.
    watched_by: Option<Disk>,
}

impl Slot {
    pub(crate) fn open(ledger: &SharedLedger, claim: &Arc<Claim>, id: ChunkId) -> Result<Self, SlotError> {
        if !claim.0.holds(id) && !ledger.lock().draw(&claim.0, id) {
            return Err(SlotError::NoRoomYet);
        }
        let mut chunks = claim.0.chunks.lock();
        if chunks.held.contains(id) {
            return Err(SlotError::Present);
        }
        if !chunks.writing.insert(id) {
            return Err(SlotError::Busy);
        }
        drop(chunks);
        let verifier = Verifier { ledger: ledger.clone() };
        Ok(Self {
            window: None,
            writer: Writer { claim: claim.clone(), id, verifier, watched_by: None },
            hasher: Hasher::new(claim.0.manifest.chunk(id).len).into(),
            filled: 0,
            stage: Vec::new(),
            is_staging: false,
        })
    }

    pub(crate) fn watched_by(mut self, disk: &Disk) -> Self {
        self.writer.watched_by = self.writer.claim.0.is_on_disk().then(|| disk.clone());
        self
    }

    /// Where the next bytes go. Empty when the chunk is all there. Fails if the tier is full.
    pub fn spare(&mut self) -> io::Result<&mut [u8]> {
        self.at_least(1)
    }

    /// The same, for a writer that will fill all that it is given. That may be one block of our own memory,
    /// which goes to the tier as it is hashed, so that the writer never waits for the tier's memory.
    pub fn spare_blocks(&mut self) -> io::Result<&mut [u8]> {
        let len = self.at_least(STAGE_BYTES)?.len().min(STAGE_BYTES);
        if !self.hasher.copies_for_free() || !self.is_exposed() {
            return self.spare();
        }
        self.stage.resize(STAGE_BYTES + LINE_BYTES, 0);
        self.is_staging = true;
        Ok(&mut aligned(&mut self.stage)[..len])
    }

    /// The same, with room for all the rest of the chunk.
    pub fn spare_whole(&mut self) -> io::Result<&mut [u8]> {
        self.at_least(self.writer.chunk().len as usize)
    }

    /// Like [`Self::spare`], with room for `len` bytes or for the rest of the chunk.
    fn at_least(&mut self, len: usize) -> io::Result<&mut [u8]> {
        self.is_staging = false;
        let end = (self.filled + len).min(self.writer.chunk().len as usize);
        let failed = |error: &io::Error| self.writer.claim.0.handle_write_error(error);
        let window = match &mut self.window {
            Some(window) => window,
            unopened => unopened.insert(self.writer.open_window().inspect_err(failed)?),
        };
        while window.bytes().len() < end {
            window.grow().inspect_err(failed)?;
        }
        Ok(&mut window.bytes()[self.filled..])
    }

    /// Takes in the first `count` bytes of the room last given, and hashes them while the CPU has them cached.
    pub fn advance(&mut self, count: usize) -> io::Result<()> {
        let bytes = self.window.as_mut().map(|window| window.bytes()).unwrap_or_default();
        let is_staged = std::mem::take(&mut self.is_staging);
        if count > bytes.len() - self.filled || is_staged && count > STAGE_BYTES {
            return Err(too_many_bytes());
        }
        let new = self.filled..self.filled + count;
        let is_last = new.end == self.writer.chunk().len as usize;
        let due = self.hasher.count()..if is_last { new.end } else { new.end - new.end % STEP_BYTES };
        self.filled = new.end;
        if is_staged {
            let staged = &aligned(&mut self.stage)[..count];
            if due == new {
                self.hasher.update_and_copy(staged, &mut bytes[new]);
                return Ok(());
            }
            bytes[new].copy_from_slice(staged);
        }
        self.hasher.update(&bytes[due]);
        Ok(())
    }

    /// Takes in bytes that are in a buffer already. The hash's own pass over them takes them to the tier.
    pub fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (room, past_step) = (self.spare()?.len().min(bytes.len()), self.filled % STEP_BYTES);
            if room == 0 {
                return Err(too_many_bytes());
            }
            let is_fused = past_step == 0 && room >= STEP_BYTES && self.is_exposed();
            let count = match past_step {
                0 if is_fused => room - room % STEP_BYTES,
                0 => room,
                _ => room.min(STEP_BYTES - past_step),
            };
            let (piece, window) = (&bytes[..count], self.window.as_mut().expect("it gave room"));
            let place = &mut window.bytes()[self.filled..][..count];
            if is_fused {
                self.hasher.update_and_copy(piece, place);
                self.filled += count;
            } else {
                place.copy_from_slice(piece);
                self.advance(count)?;
            }
            bytes = &bytes[count..];
        }
        Ok(())
    }

    /// Whether a mismatch could be root's doing, and so says nothing about the chunk's source.
    pub fn is_exposed(&self) -> bool {
        self.window.as_ref().is_some_and(|window| window.is_exposed())
    }

    /// Whether the chunk is for the disk, and so is gathered in our own memory.
    pub fn is_for_disk(&self) -> bool {
        self.writer.claim.0.is_on_disk()
    }

    /// Keeps the chunk out of root's reach until it is verified, which costs a copy. Due before the first byte.
    pub fn make_private(&mut self) -> io::Result<()> {
        let len = self.writer.chunk().len as usize;
        while self.spare()?.len() < len
            && let Some(window) = self.window.as_mut().filter(|window| window.is_exposed())
        {
            window.grow().inspect_err(|error| self.writer.claim.0.handle_write_error(error))?;
        }
        if let Some(target) = self.window.take_if(|window| window.is_exposed()) {
            self.window = Some(Box::new(PrivateWindow { bytes: vec![0; len], target }));
        }
        Ok(())
    }

    /// Forgets all that has been written.
    pub fn rewind(&mut self) {
        (*self.hasher, self.filled) = (Hasher::new(self.writer.chunk().len), 0);
    }

    /// If the chunk is all there and wrong, forgets it and returns true. The slot is then no longer exposed.
    pub fn begin_again_if_wrong(&mut self) -> bool {
        let is_wrong = self.is_full() && !self.is_right();
        let Some(target) = self.window.take_if(|_| is_wrong) else { return false };
        self.window = Some(Box::new(PrivateWindow { bytes: vec![0; self.filled], target }));
        self.rewind();
        true
    }

    /// [`Self::commit`] for async code, whose thread must not wait for a disk.
    pub async fn land(self) -> Result<(), CommitError> {
        match self.writer.watched_by.clone() {
            Some(disk) => disk.in_turn(move || self.commit()).await?,
            None => self.commit(),
        }
    }

    /// For a load into the disk tier, this blocks: it writes to the page cache, and fails if that hangs.
    pub fn commit(self) -> Result<(), CommitError> {
        let is_right = self.is_right();
        let mut window = self.window.filter(|_| is_right).ok_or(CommitError::Mismatch)?;
        let (replica, id) = (self.writer.claim.0.clone(), self.writer.id);
        // If this is left behind and ends late, it only repeats what the chunk's next writer does.
        let unready = self.writer.watch(move || {
            window.flush().inspect_err(|error| replica.handle_write_error(error))?;
            drop(window);
            crash::point("chunk written");
            replica.mark(id)
        })?;
        if let Some(file) = unready {
            self.writer.verifier.ready_soon(&self.writer.claim, file);
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.filled == self.writer.chunk().len as usize
    }

    /// Whether the chunk is all there, and matches its checksum.
    pub fn is_right(&self) -> bool {
        self.is_full() && Digest::from(self.hasher.finalize()) == self.writer.chunk().hash
    }
}

impl Sink for Slot {
    fn take(&mut self, len: usize, write: impl FnOnce(&mut [u8])) -> io::Result<()> {
        let room = if len == STAGE_BYTES { self.spare_blocks() } else { self.at_least(len) };
        write(room?.get_mut(..len).ok_or_else(too_many_bytes)?);
        self.advance(len)
    }
}

impl Window for PrivateWindow {
    fn bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    fn flush(&mut self) -> io::Result<()> {
        self.target.bytes().copy_from_slice(&self.bytes);
        self.target.flush()
    }
}

impl Writer {
    fn chunk(&self) -> Chunk {
        self.claim.0.manifest.chunk(self.id)
    }

    fn watch<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Some(disk) = &self.watched_by else { return call() };
        let mut helper = DiskThread::for_bytes(self.chunk().len);
        disk.ask_through(&mut helper, call).ok_or_else(hangs)?
    }

    fn open_window(&self) -> io::Result<Box<dyn Window>> {
        let replica = &self.claim.0;
        let chunk = replica.manifest.chunk(self.id);
        // A failing disk under a mapping would be a SIGBUS.
        let window = if let Some(copy) = &replica.on_disk {
            DiskWindow::open(copy.clone(), self.id, chunk)?
        } else {
            let region = replica.region(chunk.file)?;
            self.require_room()?;
            region.window(chunk.offset, chunk.len)?
        };
        crash::point("slot opened");
        Ok(window)
    }

    fn require_room(&self) -> io::Result<()> {
        let replica = &self.claim.0;
        let folders = replica.model_dir.tree.folders_set_aside();
        let has_extras = !folders.is_empty() || replica.model_dir.orphans.may_exist();
        if !has_extras || !self.verifier.ledger.lock().is_crowded_out(replica.id) {
            return Ok(());
        }
        if folders.is_empty() {
            let cause = "it is full of files that were deleted or replaced under the version's readers, so restart those";
            return Err(io::Error::other(cause));
        }
        let folders = crate::request::join(&folders, " ", |folder| folder.display().to_string());
        Err(io::Error::other(format!(
            "it is full of files that were taken from the agent, as by `chown -R`, so root must delete {folders}"
        )))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.claim.0.chunks.lock().writing.remove(self.id);
    }
}

/// A vector that straddles two of the cache's lines costs twice as much.
fn aligned(stage: &mut [u8]) -> &mut [u8] {
    let start = stage.as_ptr().align_offset(LINE_BYTES);
    &mut stage[start..]
}

fn too_many_bytes() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, "more bytes than the chunk has")
}
