//! What a load still has to fetch, shared by all the sources that it fetches from.

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet, Manifest};

use super::window::Window;
use crate::{
    Action, Part, Source, Time, Traffic,
    talk::Lines,
    timing::{BEAT, IDLE_BEAT},
};

/// Chains' own delays put a node up to this share of a load behind another, or this many chunks.
const LEVEL: (u32, u32) = (64, 8);
/// A load chooses what to fetch about so many times at most, however many chunks it has.
const CHOICES: u32 = 2048;

pub struct Needs {
    pub manifest: Arc<Manifest>,
    pub part: Part,
    pub have: ChunkSet,
    /// In the part, and neither held nor in flight. Taking a chunk from here is what makes it move only once.
    pub wanted: ChunkSet,
    /// In our domain already, so not to be fetched from another.
    pub covered: ChunkSet,
    /// Coming from our own disk, so not to be read from storage.
    pub restoring: ChunkSet,
    /// Set while a reader takes files as they land: these come first, and then the rest in order.
    pub first: Option<ChunkSet>,
    /// All but the weights. A head reads these first even for a plain load, since an early one may join it.
    pub small: ChunkSet,
}

impl Needs {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        let (part, have, wanted, covered, restoring, first) = Default::default();
        Self {
            small: manifest.chunks_besides_weights(),
            manifest,
            part,
            have,
            wanted,
            covered,
            restoring,
            first,
        }
    }

    pub fn left(&self) -> u32 {
        self.part.lacking(&self.have, self.manifest.chunk_count())
    }

    /// How many chunks the load has, held or not.
    pub fn size(&self) -> u32 {
        self.part.len(self.manifest.chunk_count())
    }

    /// How many chunks are chosen at once. A choice costs more with the size of the version, so it must last longer too.
    pub fn stride(&self) -> usize {
        (self.size() / CHOICES).max(1) as usize
    }

    pub fn lacks(&self, chunk: ChunkId) -> bool {
        self.part.contains(chunk) && !self.have.contains(chunk)
    }

    pub fn is_complete(&self) -> bool {
        self.left() == 0
    }

    /// On a swamped link, chunks come one at a time. Side by side they would land late, and lose each other's packets.
    pub fn has_room(&self, lines: &Lines) -> bool {
        !lines.is_swamped() || u64::from(self.left()) <= self.wanted.len()
    }

    /// Whether a node with `left` chunks to go trails one with `other` by more than is worth waiting for.
    pub fn is_behind(&self, left: u32, other: u32) -> bool {
        let delays = (self.size() / LEVEL.0).max(LEVEL.1);
        left > other.saturating_add(delays)
    }

    /// How many chunks move in this time, at so many bytes a second.
    pub fn chunks_in(&self, time: Time, rate: f64) -> f64 {
        rate * time.as_secs_f64() / self.mean_chunk_bytes()
    }

    /// How long the rest takes on our link.
    pub fn time_left(&self, traffic: &Traffic) -> Time {
        let rate = traffic.capacity.max(traffic.peaks.link as f64);
        Time::try_from_secs_f64(f64::from(self.left()) * self.mean_chunk_bytes() / rate).unwrap_or(Time::MAX)
    }

    /// How much time a slow node may cost before anything is done about it: a hiccup, and a hundredth of what is left.
    pub fn patience(&self, traffic: &Traffic) -> Time {
        BEAT + (self.time_left(traffic) / 100).min(IDLE_BEAT)
    }

    pub fn mean_chunk_bytes(&self) -> f64 {
        (self.manifest.total_bytes() / u64::from(self.manifest.chunk_count().max(1))).max(1) as f64
    }

    pub fn fetch(&mut self, chunk: ChunkId, source: Source, window: &mut Window, lines: &mut Lines) -> u32 {
        lines.act(Action::Fetch(source, chunk));
        self.begin(chunk, window, lines.now)
    }

    /// Returns its length.
    pub fn begin(&mut self, chunk: ChunkId, window: &mut Window, now: Time) -> u32 {
        assert!(self.wanted.remove(chunk), "a chunk is fetched from one source at a time");
        let len = self.manifest.chunk(chunk).len;
        window.start(chunk, len, now);
        len
    }
}

#[cfg(test)]
impl Needs {
    /// Of a version with this many chunks of 1 KiB.
    pub fn of_chunks(count: usize) -> Self {
        use chainload_model::{Digest, FileEntry};

        let files = vec![FileEntry { path: "weights".to_owned(), size: (count as u64) << 10 }];
        let manifest = Manifest::new(1 << 10, files, vec![Digest::of(b""); count]).unwrap();
        Self { wanted: ChunkSet::all(count as u32), ..Self::new(manifest.into()) }
    }
}
