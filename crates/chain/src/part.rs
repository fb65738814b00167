//! Parts of a version, and the slices into which they cut it.
//!
//! A slice is the chunks that the same nodes want. Each has its own rings and lanes, so a chunk travels only among those
//! who want it. Where everyone wants everything there is one slice, which costs nothing to name or to test.

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet};
use serde::{Deserialize, Serialize};

/// A plan costs so many rings at most. Classes of experts make two or three slices each, and files one at most.
pub const MAX_SLICES: usize = 512;

/// Some of a version's chunks. The default is all of them, however many there are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part(Option<Arc<ChunkSet>>);

impl Part {
    pub const WHOLE: Self = Self(None);

    /// Those of `chunks` that a version of `count` has.
    pub fn new(chunks: &ChunkSet, count: u32) -> Self {
        let chunks = chunks.common(&ChunkSet::all(count));
        if chunks.len() == count.into() { Self::WHOLE } else { Self::of(chunks) }
    }

    pub(crate) fn union<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = ChunkSet::default();
        let is_listed = parts.into_iter().all(|part| part.listed().inspect(|it| all.add_all(it)).is_some());
        if is_listed { Self::of(all) } else { Self::WHOLE }
    }

    /// Each of these once, in an order that is the same on every node.
    pub(crate) fn classes<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Vec<Self> {
        let mut classes = Vec::from_iter(parts.into_iter().cloned());
        classes.sort_by_cached_key(Self::key);
        classes.dedup();
        classes
    }

    /// Cuts a version of `count` chunks. Once there are many slices, a class may have only some of one. But any slice
    /// that is wanted at all lies wholly in some class.
    pub(crate) fn slices(classes: &[Self], count: u32) -> Vec<Self> {
        let (mut slices, mut rest) = (Vec::<ChunkSet>::new(), ChunkSet::all(count));
        for class in classes.iter().filter_map(Self::listed) {
            for place in 0..slices.len() {
                if slices.len() < MAX_SLICES && slices[place].meets(class) && !slices[place].is_subset(class)
                {
                    slices.push(slices[place].common(class));
                    slices[place].remove_all(class);
                }
            }
            slices.extend(Some(rest.common(class)).filter(|new| !new.is_empty()));
            rest.remove_all(class);
        }
        slices.extend(Some(rest).filter(|rest| !rest.is_empty()));
        if slices.len() > 1 { slices.into_iter().map(Self::of).collect() } else { vec![Self::WHOLE] }
    }

    /// The same for equal parts, and seldom for others.
    pub(crate) fn key(&self) -> impl Ord + use<> {
        let marks = |it: &ChunkSet| [0, 1, 2, 3, 4].map(|fifth| it.select((it.len() * fifth / 5) as u32));
        self.listed().map(|it| (marks(it), it.max(), it.len()))
    }

    /// `None` for the whole.
    pub(crate) fn listed(&self) -> Option<&ChunkSet> {
        self.0.as_deref()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.listed().is_some_and(|ours| ours.is_empty())
    }

    pub(crate) fn or_whole(self) -> Self {
        if self.is_empty() { Self::WHOLE } else { self }
    }

    pub fn contains(&self, chunk: ChunkId) -> bool {
        self.listed().is_none_or(|ours| ours.contains(chunk))
    }

    /// Those of `chunks` that lie in it.
    pub fn select(&self, mut chunks: ChunkSet) -> ChunkSet {
        self.listed().inspect(|&ours| *chunks &= &**ours);
        chunks
    }

    /// How many those are.
    pub(crate) fn count(&self, chunks: &ChunkSet) -> u64 {
        self.listed().map_or_else(|| chunks.len(), |ours| ours.intersection_len(chunks))
    }

    /// In a version of `count` chunks.
    pub(crate) fn len(&self, count: u32) -> u32 {
        self.listed().map_or(count, |ours| ours.len() as u32)
    }

    /// How many of its chunks are not among those `held`.
    pub fn lacking(&self, held: &ChunkSet, count: u32) -> u32 {
        self.len(count).saturating_sub(self.count(held) as u32)
    }

    pub(crate) fn meets(&self, other: &Self) -> bool {
        let both = self.listed().zip(other.listed());
        both.map_or_else(|| !self.is_empty() && !other.is_empty(), |(ours, theirs)| ours.meets(theirs))
    }

    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.listed().is_none_or(|ours| other.listed().is_some_and(|theirs| theirs.is_subset(ours)))
    }

    pub(crate) fn overlap(&self, other: &Self) -> Option<Self> {
        self.meets(other).then(|| match (self.listed(), other.listed()) {
            (Some(ours), Some(theirs)) => Self::of(ours.common(theirs)),
            (Some(_), None) => self.clone(),
            (None, _) => other.clone(),
        })
    }

    pub(crate) fn add(&mut self, other: &Self) {
        match (&mut self.0, other.listed()) {
            (Some(ours), Some(theirs)) => Arc::make_mut(ours).add_all(theirs),
            _ => *self = Self::WHOLE,
        }
    }

    fn of(chunks: ChunkSet) -> Self {
        Self(Some(chunks.into()))
    }
}

/// A follower compares its state after every event, and its part is then the very same one.
impl PartialEq for Part {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr) || self.0 == other.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_hold_each_chunk_once_and_each_wanted_one_lies_in_a_class() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..60 {
            let (count, share) = (rng.u32(1..3000), rng.f64());
            let mut draw = |_| Part::new(&(0..count).filter(|_| rng.f64() < share).collect(), count);
            let classes = Part::classes(&Vec::from_iter((0..count % 16).map(&mut draw)));
            let slices = Part::slices(&classes, count);
            assert_eq!(slices.iter().map(|slice| slice.len(count)).sum::<u32>(), count);
            assert_eq!(Part::union(&slices).len(count), count);
            assert!(slices.len() <= MAX_SLICES + classes.len() + 1);
            for slice in &slices {
                let takers = classes.iter().filter(|class| class.meets(slice)).count();
                let relays = classes.iter().filter(|class| class.covers(slice)).count();
                assert!(relays == takers || (relays > 0 && slices.len() >= MAX_SLICES));
            }
        }
    }
}
