//! A manifest is held whole before its digest can be checked. So all that a process is reading share one allowance.
//!
//! Bytes are charged as they arrive, and nobody waits: a read that finds no room fails, and is tried again.

use std::io;

use tokio::sync::{Semaphore, SemaphorePermit};

/// Enough for a model of 100 GB, so that most never compete.
const FREE_BYTES: usize = 1 << 20;
/// Enough for a model of 2 TB. Up to here, a manifest does not compete with the largest.
const USUAL_BYTES: usize = 16 << 20;

static USUAL: Semaphore = Semaphore::const_new(256 << 20);
/// Two of the largest.
static LARGE: Semaphore = Semaphore::const_new(480 << 20);

#[derive(Default)]
pub struct ManifestBuffer {
    bytes: Vec<u8>,
    usual: Option<SemaphorePermit<'static>>,
    large: Option<SemaphorePermit<'static>>,
}

impl ManifestBuffer {
    /// Makes room for `len` bytes in all, so that a read which cannot end is not begun.
    pub fn reserve(&mut self, len: usize) -> io::Result<()> {
        raise(&mut self.large, &LARGE, len.saturating_sub(USUAL_BYTES))?;
        raise(&mut self.usual, &USUAL, len.min(USUAL_BYTES).saturating_sub(FREE_BYTES))
    }

    pub fn push(&mut self, piece: &[u8]) -> io::Result<()> {
        self.reserve(self.bytes.len() + piece.len())?;
        self.bytes.extend_from_slice(piece);
        Ok(())
    }
}

impl std::ops::Deref for ManifestBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

fn raise(held: &mut Option<SemaphorePermit<'static>>, pool: &'static Semaphore, to: usize) -> io::Result<()> {
    let more = to.saturating_sub(held.as_ref().map_or(0, SemaphorePermit::num_permits));
    let more = u32::try_from(more).ok().and_then(|more| pool.try_acquire_many(more).ok());
    let more = more.ok_or_else(|| io::Error::other("too many large manifests are being read at once"))?;
    match held {
        Some(held) => held.merge(more),
        None => *held = Some(more),
    }
    Ok(())
}
