//! The local loads that are waiting on a session.

use std::sync::Arc;

use chainload_cache::Fill;
use chainload_chain::Want;
use chainload_model::{ChunkId, ChunkSet, Manifest, ModelRef};

use crate::{
    error::RelayError,
    input::Reply,
    session::turns::{Lack, Turns},
};

#[derive(Default)]
pub struct Waiters {
    pub seekers: Vec<Reply<Arc<Manifest>>>,
    /// Their parts may overlap in any way.
    pub fills: Vec<(Arc<Fill>, ModelRef, Reply<()>)>,
}

impl Waiters {
    pub fn want(&self) -> Want {
        match (self.fills.is_empty(), self.seekers.is_empty()) {
            (false, _) => Want::Chunks,
            (true, false) => Want::Manifest,
            (true, true) => Want::Nothing,
        }
    }

    pub fn fills(&self) -> impl Iterator<Item = &Arc<Fill>> {
        self.fills.iter().map(|(fill, ..)| fill)
    }

    /// The one that the chunk is written through.
    pub fn fill_of(&self, chunk: ChunkId) -> Option<&Arc<Fill>> {
        self.fills().find(|fill| fill.part().contains(chunk))
    }

    /// What the oldest of those who want the chunk calls the version.
    pub fn name_for(&self, chunk: ChunkId) -> Option<&ModelRef> {
        self.fills.iter().find(|(fill, ..)| fill.part().contains(chunk)).map(|(_, name, _)| name)
    }

    /// What the fills want between them, and which of that they lack.
    pub fn chunks(&self) -> (ChunkSet, ChunkSet) {
        let (mut wanted, mut missing) = (ChunkSet::default(), ChunkSet::default());
        for fill in self.fills() {
            missing.add_all(&fill.missing().without(&wanted));
            wanted.add_all(fill.part());
        }
        (wanted, missing)
    }

    pub fn lacks(&self) -> Vec<Lack> {
        let lacks =
            self.fills().map(|it| Lack { chunks: it.missing(), is_for_a_reader: it.is_for_a_reader() });
        lacks.filter(|it| !it.chunks.is_empty()).collect()
    }

    /// What those who do not stand aside want between them, and what the oldest calls the version.
    pub fn served(&self, turns: &Turns) -> Option<(ChunkSet, &ModelRef)> {
        let (mut wanted, mut oldest) = (ChunkSet::default(), None);
        for (fill, name, _) in self.fills.iter().filter(|(fill, ..)| turns.serves(&fill.missing())) {
            wanted.add_all(fill.part());
            oldest.get_or_insert(name);
        }
        Some((wanted, oldest?))
    }

    /// What each of them wants.
    pub fn parts(&self, turns: &Turns) -> Vec<ChunkSet> {
        self.fills().filter(|fill| turns.serves(&fill.missing())).map(|fill| fill.part().clone()).collect()
    }

    /// Answers those who can be answered, and forgets those who left. Returns whether any went.
    pub fn settle(&mut self, manifest: Option<&Arc<Manifest>>) -> bool {
        let before = self.seekers.len() + self.fills.len();
        if let Some(manifest) = manifest {
            self.seekers.drain(..).for_each(|reply| _ = reply.send(Ok(manifest.clone())));
        }
        self.seekers.retain(|reply| !reply.is_closed());
        let done = self.fills.extract_if(.., |(fill, _, reply)| reply.is_closed() || fill.is_complete());
        done.for_each(|(.., reply)| _ = reply.send(Ok(())));
        self.seekers.len() + self.fills.len() < before
    }

    /// Parts without one of these chunks go on.
    pub fn fail_for<const N: usize>(&mut self, chunks: [ChunkId; N], error: &RelayError) {
        let failed =
            self.fills.extract_if(.., |(fill, ..)| chunks.iter().all(|&it| fill.part().contains(it)));
        failed.for_each(|(.., reply)| _ = reply.send(Err(error.clone())));
    }

    pub fn fail(&mut self, error: &RelayError) {
        self.seekers.drain(..).for_each(|reply| _ = reply.send(Err(error.clone())));
        self.fills.drain(..).for_each(|(.., reply)| _ = reply.send(Err(error.clone())));
    }
}
