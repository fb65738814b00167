//! What an agent can tell an inquirer without asking storage. Every load of a bad source asks dozens of agents before it
//! fails, and storage would otherwise be read once for each pair.

use std::{collections::VecDeque, time::Instant};

use chainload_chain::{Failure, Node};
use chainload_model::{ChunkId, ChunkSet, ModelRef};

/// More than a head and its borrowers have in flight.
const MAX_FAILURES: usize = 256;

#[derive(Default)]
pub struct Refusals {
    /// What our own loads want. They read it in any case, and their planner hears how that goes.
    wanted: Vec<(ModelRef, ChunkSet)>,
    /// With no chunk, it was the whole version.
    failures: VecDeque<(ModelRef, Option<ChunkId>, Instant)>,
}

impl Refusals {
    pub fn set_wanted(&mut self, wanted: Vec<(ModelRef, ChunkSet)>) {
        self.wanted = wanted;
    }

    pub fn note(&mut self, model: &ModelRef, failure: &Failure) {
        let chunk = if let Failure::BadSource(chunk, _) = failure { Some(*chunk) } else { None };
        self.failures.push_front((model.clone(), chunk, Instant::now()));
        self.failures.truncate(MAX_FAILURES);
    }

    /// With no chunk, the inquiry is for the manifest.
    pub fn refuses(&self, model: &ModelRef, chunk: Option<ChunkId>) -> bool {
        let mut recent = self.failures.iter().take_while(|(.., at)| at.elapsed() < Node::PROOF);
        recent.any(|(name, failed, _)| name == model && (failed.is_none() || *failed == chunk))
            || self
                .wanted
                .iter()
                .any(|(name, part)| name == model && chunk.is_none_or(|it| part.contains(it)))
    }
}
