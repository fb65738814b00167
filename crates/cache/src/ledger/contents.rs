//! What one copy of a version is, and which of its chunks are verified. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use chainload_model::{ChunkId, ChunkSet, Manifest, ModelRef, Part};
use parking_lot::Mutex;

use crate::{Placement, Tier, ledger::layout::Layout, space::Space};

/// Later replicas have higher ids.
pub type ReplicaId = u64;

pub struct Contents {
    pub id: ReplicaId,
    pub name: String,
    /// Those that its folder records besides.
    pub(crate) other_names: Mutex<BTreeSet<String>>,
    pub manifest: Arc<Manifest>,
    pub whole: Arc<Part>,
    pub layout: Layout,
    pub(crate) chunks: Mutex<Chunks>,
}

#[derive(Default)]
pub(crate) struct Chunks {
    pub held: ChunkSet,
    /// Those that a slot is writing.
    pub writing: ChunkSet,
    /// In memory, those that may have pages though they are not held.
    pub begun: ChunkSet,
    /// Verified bytes.
    pub bytes: Space,
}

impl Contents {
    pub fn new(id: ReplicaId, name: &str, manifest: Arc<Manifest>, layout: Layout) -> Self {
        Self {
            id,
            name: name.to_owned(),
            other_names: Mutex::default(),
            whole: Arc::new(Part::whole(&manifest)),
            manifest,
            layout,
            chunks: Mutex::default(),
        }
    }

    pub fn model(&self) -> ModelRef {
        ModelRef { name: self.name.clone(), digest: self.manifest.digest() }
    }

    pub fn is_on_disk(&self) -> bool {
        self.layout.home == Tier::Disk
    }

    pub fn held(&self) -> ChunkSet {
        self.chunks.lock().held.clone()
    }

    pub fn missing(&self) -> ChunkSet {
        ChunkSet::all(self.manifest.chunk_count()).without(&self.chunks.lock().held)
    }

    /// Those that may take room in memory.
    pub(crate) fn written(&self) -> ChunkSet {
        let chunks = self.chunks.lock();
        let mut written = chunks.held.clone();
        written.add_all(&chunks.begun);
        written
    }

    /// The file has gone.
    pub fn forget_writes(&self, file: usize) {
        self.chunks.lock().begun.remove_range(self.manifest.chunks_of_file(file));
    }

    pub fn holds(&self, id: ChunkId) -> bool {
        self.chunks.lock().held.contains(id)
    }

    pub fn holds_part(&self, part: &Part) -> bool {
        let held = &self.chunks.lock().held;
        held.len() >= part.chunks().len() && (part.is_whole() || part.chunks().is_subset(held))
    }

    pub(crate) fn holds_any_of(&self, part: &Part) -> bool {
        !self.chunks.lock().held.is_disjoint(part.chunks())
    }

    /// Whether the part's place in it is one that was asked for.
    pub fn serves(&self, part: &Part, placement: Placement) -> bool {
        if placement == Placement::Only(Tier::Accel) {
            self.is_in_accel(part)
        } else {
            self.layout.satisfies(placement)
        }
    }

    /// A spread copy may have all of a part's files there.
    pub(crate) fn is_in_accel(&self, part: &Part) -> bool {
        let has_bytes_in = |tier| {
            self.layout
                .files_in(tier)
                .any(|it| part.chunks().range_cardinality(self.manifest.chunks_of_file(it)) > 0)
        };
        self.layout.home == Tier::Accel
            || !part.is_whole() && has_bytes_in(Tier::Accel) && !has_bytes_in(Tier::Ram)
    }

    pub fn holds_file(&self, file: usize) -> bool {
        self.chunks.lock().held.contains_range(self.manifest.chunks_of_file(file))
    }

    /// It is empty, or some of it is held.
    pub fn has_begun(&self, file: usize) -> bool {
        let chunks = self.manifest.chunks_of_file(file);
        chunks.is_empty() || self.chunks.lock().held.range_cardinality(chunks) > 0
    }

    pub fn is_complete(&self) -> bool {
        self.chunks.lock().held.len() == u64::from(self.manifest.chunk_count())
    }

    pub fn set_file_held(&self, file: usize, held: bool) {
        self.manifest.chunks_of_file(file).for_each(|id| _ = self.set_held(id, held));
    }

    /// Returns whether that changed anything.
    pub fn set_held(&self, id: ChunkId, held: bool) -> bool {
        self.set_held_in(&mut self.chunks.lock(), id, held)
    }

    /// For a chunk that no slot has brought. Returns whether that changed anything.
    pub(crate) fn hold_unless_writing(&self, id: ChunkId) -> bool {
        let mut chunks = self.chunks.lock();
        !chunks.writing.contains(id) && self.set_held_in(&mut chunks, id, true)
    }

    fn set_held_in(&self, chunks: &mut Chunks, id: ChunkId, held: bool) -> bool {
        let chunk = self.manifest.chunk(id);
        let bytes = Space::only(self.layout.tier_of(chunk.file), chunk.len.into());
        let changed = if held { chunks.held.insert(id) } else { chunks.held.remove(id) };
        if changed {
            chunks.bytes = if held { chunks.bytes + bytes } else { chunks.bytes - bytes };
        }
        changed
    }
}

pub(crate) type PartOfCopy = (ReplicaId, Arc<chainload_model::Part>);
