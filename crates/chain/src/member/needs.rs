//! What a load still has to fetch, shared by all the sources that it fetches from.

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet, Manifest};

use super::{jam::Jam, window::Window};
use crate::{Action, Source, talk::Lines};

pub struct Needs {
    pub manifest: Arc<Manifest>,
    pub have: ChunkSet,
    /// Neither held nor in flight. Taking a chunk from here is what makes it move only once.
    pub wanted: ChunkSet,
    /// In our domain already, so not to be fetched from another.
    pub covered: ChunkSet,
    /// Coming from our own disk, so not to be read from storage.
    pub restoring: ChunkSet,
    pub jam: Jam,
}

impl Needs {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        let (have, wanted, covered, restoring) = Default::default();
        let jam = Jam::new(manifest.chunk_bytes());
        Self { manifest, have, wanted, covered, restoring, jam }
    }

    pub fn left(&self) -> u32 {
        self.manifest.chunk_count() - self.have.len() as u32
    }

    pub fn is_complete(&self) -> bool {
        self.left() == 0
    }

    /// Whether a node with `left` chunks to go trails one with `other` by more than chains' own delays.
    pub fn is_behind(&self, left: u32, other: u32) -> bool {
        left > other.saturating_add((self.manifest.chunk_count() / 64).max(8))
    }

    pub fn fetch(&mut self, chunk: ChunkId, source: Source, window: &mut Window, lines: &mut Lines) -> u32 {
        assert!(self.wanted.remove(chunk), "a chunk is fetched from one source at a time");
        let len = self.manifest.chunk(chunk).len;
        window.start(chunk, len, lines.now);
        lines.act(Action::Fetch(source, chunk));
        len
    }
}

#[cfg(test)]
impl Needs {
    /// Of a version with this many chunks of 1 KiB.
    pub fn of_chunks(count: usize) -> Self {
        use chainload_model::{Digest, FileEntry};

        let files = vec![FileEntry { path: "weights".to_owned(), size: (count as u64) << 10 }];
        Self::new(Arc::new(Manifest::new(1 << 10, files, vec![Digest::of(b""); count]).unwrap()))
    }
}
