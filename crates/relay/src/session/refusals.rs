//! What an agent can tell an inquirer without asking storage. Every load of a bad source asks dozens of agents before it
//! fails, and storage would otherwise be read once for each pair.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use chainload_chain::{Failure, Reason};
use chainload_model::{ChunkId, ChunkSet, ModelRef};

/// More than a head and its borrowers have in flight.
const MAX_FAILURES: usize = 256;
/// Less than a hopeless load takes to ask, so that no load fails on what storage said before it began.
const MEMORY: Duration = Duration::from_secs(1);
/// For what our own loads want, and so try again by themselves.
const OWN_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Refusals {
    /// What our own loads want. They may never get to a chunk, if another file hangs.
    wanted: Vec<(ModelRef, ChunkSet)>,
    /// What they are fetching. Their planner hears how that goes.
    coming: ChunkSet,
    failures: VecDeque<(ModelRef, Failure, Instant)>,
}

impl Refusals {
    pub fn set_wanted(&mut self, wanted: Vec<(ModelRef, ChunkSet)>) {
        self.wanted = wanted;
    }

    pub fn set_coming(&mut self, coming: ChunkSet) {
        self.coming = coming;
    }

    pub fn note(&mut self, model: &ModelRef, failure: &Failure) {
        self.failures.push_front((model.clone(), failure.clone(), Instant::now()));
        self.failures.truncate(MAX_FAILURES);
    }

    /// Why our storage has lately refused the chunk.
    pub fn reason(&self, chunk: ChunkId) -> Option<Reason> {
        self.failures.iter().take_while(|(.., at)| at.elapsed() < OWN_MEMORY).find_map(|(_, failure, _)| {
            match failure {
                Failure::BadSource(it, why) if *it == chunk => Some(why.clone()),
                _ => None,
            }
        })
    }

    /// When our storage last refused one of these.
    pub fn latest(&self, chunks: &ChunkSet) -> Option<Instant> {
        let is_of_them =
            |failure: &Failure| matches!(*failure, Failure::BadSource(it, _) if chunks.contains(it));
        self.failures.iter().find(|(_, failure, _)| is_of_them(failure)).map(|&(.., at)| at)
    }

    /// With no chunk, the inquiry is for the manifest.
    pub fn refuses(&self, model: &ModelRef, chunk: Option<ChunkId>) -> bool {
        let is_wanted =
            self.wanted.iter().any(|(name, part)| name == model && chunk.is_none_or(|it| part.contains(it)));
        let memory = if is_wanted { OWN_MEMORY } else { MEMORY };
        let mut recent = self.failures.iter().take_while(|(.., at)| at.elapsed() < memory);
        let spares = |failure: &Failure| matches!(*failure, Failure::BadSource(it, _) if Some(it) != chunk);
        recent.any(|(name, failure, _)| name == model && !spares(failure))
            || (is_wanted && chunk.is_none_or(|it| self.coming.contains(it)))
    }
}

#[test]
fn a_chunk_that_we_want_is_refused_only_while_it_is_coming() {
    let model = ModelRef { name: "m".into(), digest: chainload_model::Digest::of(b"") };
    let mut refusals = Refusals::default();
    refusals.set_wanted(vec![(model.clone(), ChunkSet::all(2))]);
    refusals.set_coming(ChunkSet::all(1));
    assert_eq!([0, 1].map(|it| refusals.refuses(&model, Some(it))), [true, false]);
}
