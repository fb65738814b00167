//! What a load still has to fetch, shared by all the sources that it fetches from.

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet, Manifest};

use super::window::Window;
use crate::{Action, Source, talk::Lines};

pub struct Needs {
    pub manifest: Arc<Manifest>,
    pub have: ChunkSet,
    /// Neither held nor in flight. Taking a chunk from here is what makes it move only once.
    pub wanted: ChunkSet,
    /// Nobody downstream waits for these, so they go last. A latecomer thus relays the chunks that
    /// are flowing now, and fetches those it missed when the nodes above it have finished.
    pub deferred: ChunkSet,
    /// In our domain already, so not to be fetched from another.
    pub covered: ChunkSet,
    /// See `Plan::since`.
    pub domain_since: Option<u64>,
}

impl Needs {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        let (have, wanted, deferred, covered) = Default::default();
        Self { manifest, have, wanted, deferred, covered, domain_since: None }
    }

    pub fn is_complete(&self) -> bool {
        self.have.len() == u64::from(self.manifest.chunk_count())
    }

    pub fn fetch(&mut self, chunk: ChunkId, source: Source, window: &mut Window, lines: &mut Lines) -> u32 {
        assert!(self.wanted.remove(chunk), "a chunk is fetched from one source at a time");
        let len = self.manifest.chunk(chunk).len;
        window.start(chunk, len, lines.now);
        lines.act(Action::Fetch(source, chunk));
        len
    }
}
