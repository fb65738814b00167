//! The only way for bytes into a tier, and so the home of promise 1: a chunk is held, and can be served,
//! only once [`Slot::commit`] has matched it against the manifest.

use std::{io, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use chainload_model::{ChunkId, Digest};

use crate::{Window, crash, device::open_for_writing, ledger::Claim};

/// BLAKE3 runs at full width only on aligned runs of this much.
const HASH_STEP_BYTES: usize = 16 << 10;

/// The one writer of a chunk. Dropping it gives the chunk up.
pub struct Slot {
    // Dropped before `turn`, so that the next writer never overlaps it.
    window: Box<dyn Window>,
    turn: Turn,
    hasher: blake3::Hasher,
    filled: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum SlotError {
    #[error("the chunk is already held")]
    Present,
    #[error("the chunk is being written")]
    Busy,
    #[error("cannot write to its tier: {0}")]
    Io(#[from] io::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error("the bytes do not match their checksum")]
    Mismatch,
    #[error("cannot write to its tier: {0}")]
    Io(#[from] io::Error),
}

struct Turn {
    claim: Arc<Claim>,
    id: ChunkId,
}

/// A failing disk under a mapping is a SIGBUS, so chunks for the disk are gathered and then written.
struct DiskWindow {
    bytes: Vec<u8>,
    path: PathBuf,
    offset: u64,
}

impl Slot {
    pub(crate) fn open(claim: &Arc<Claim>, id: ChunkId) -> Result<Self, SlotError> {
        let replica = &claim.0;
        let chunk = replica.manifest.chunk(id);
        let mut chunks = replica.chunks.lock();
        if chunks.held.contains(id) {
            return Err(SlotError::Present);
        }
        if !chunks.claimed.insert(id) {
            return Err(SlotError::Busy);
        }
        drop(chunks);
        let turn = Turn { claim: claim.clone(), id };
        let window = if replica.is_on_disk() {
            let (path, start) = replica.locate(chunk.file);
            Box::new(DiskWindow { bytes: vec![0; chunk.len as usize], path, offset: start + chunk.offset })
        } else {
            replica.region(chunk.file)?.window(chunk.offset, chunk.len)?
        };
        crash::point("slot opened");
        Ok(Self { window, turn, hasher: blake3::Hasher::new(), filled: 0 })
    }

    /// Where the rest of the chunk goes. Empty when it is all there.
    pub fn spare(&mut self) -> &mut [u8] {
        &mut self.window.bytes()[self.filled..]
    }

    /// Takes in the first `count` bytes of [`Self::spare`], and hashes them while the CPU has them cached.
    pub fn advance(&mut self, count: usize) -> io::Result<()> {
        if count > self.spare().len() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "more bytes than the chunk has"));
        }
        self.filled += count;
        let bytes = self.window.bytes();
        let end = if self.filled == bytes.len() {
            self.filled
        } else {
            self.filled / HASH_STEP_BYTES * HASH_STEP_BYTES
        };
        self.hasher.update(&bytes[self.hasher.count() as usize..end]);
        Ok(())
    }

    /// For a load into the disk tier, this writes to the disk's page cache.
    pub fn commit(mut self) -> Result<(), CommitError> {
        let expected = self.turn.claim.0.manifest.chunk(self.turn.id).hash;
        if !self.spare().is_empty() || Digest::from(self.hasher.finalize()) != expected {
            return Err(CommitError::Mismatch);
        }
        self.window.flush()?;
        drop(self.window);
        crash::point("chunk written");
        Ok(self.turn.claim.0.mark(self.turn.id)?)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.claim.0.chunks.lock().claimed.remove(self.id);
    }
}

impl Window for DiskWindow {
    fn bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    fn flush(&mut self) -> io::Result<()> {
        open_for_writing(&self.path)?.write_all_at(&self.bytes, self.offset)
    }
}
