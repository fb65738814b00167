use std::{
    fmt,
    ops::{Deref, DerefMut},
};

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{ChunkId, MAX_CHUNKS};

/// Some of one version's chunks. It travels as runs, so that "all" and "these three" are both tiny.
#[derive(Clone, Default, PartialEq)]
pub struct ChunkSet(RoaringBitmap);

impl ChunkSet {
    /// Every chunk of a version that has `count` of them.
    pub fn all(count: u32) -> Self {
        let mut set = RoaringBitmap::new();
        set.insert_range(0..count);
        Self(set)
    }

    /// The most memory that a set of so many chunks' version takes, however it was decoded, added to and taken from.
    pub fn most_bytes(count: u32) -> usize {
        // A bitmap and a header for each 65,536.
        count.div_ceil(1 << 16).max(1) as usize * ((8 << 10) + 32)
    }

    pub fn add_all(&mut self, other: &Self) {
        if other.is_empty() {
            return;
        }
        self.0 |= &other.0;
        self.compact();
    }

    pub fn remove_all(&mut self, other: &Self) {
        if other.is_empty() {
            return;
        }
        self.0 -= &other.0;
        self.compact();
    }

    pub fn without(&self, other: &Self) -> Self {
        Self(&self.0 - &other.0)
    }

    pub fn common(&self, other: &Self) -> Self {
        Self(&self.0 & &other.0)
    }

    /// Quick if either is small, where `is_disjoint` walks through both.
    pub fn meets(&self, other: &Self) -> bool {
        let (few, many) = if self.len() <= other.len() { (self, other) } else { (other, self) };
        let Some((least, most)) = many.min().zip(many.max()).filter(|_| few.len() <= 16) else {
            return !few.is_disjoint(many);
        };
        few.range(least..=most).any(|chunk| many.contains(chunk))
    }

    /// Removes and returns the lowest `count` chunks.
    pub fn take_first(&mut self, count: usize) -> Self {
        let taken = self.iter().take(count).collect();
        self.remove_all(&taken);
        taken
    }

    /// Removes and returns the highest `count` chunks.
    pub fn take_last(&mut self, count: usize) -> Self {
        let taken = self.iter().rev().take(count).collect();
        self.remove_all(&taken);
        taken
    }

    /// Likewise, but any of `spared` only if there are too few others.
    pub fn take_last_sparing(&mut self, count: usize, spared: &Self) -> Self {
        let mut taken = self.without(spared).take_last(count);
        self.remove_all(&taken);
        taken.add_all(&self.take_last(count - taken.len() as usize));
        taken
    }

    /// For a set that gains and loses single chunks, and is counted after each. To count runs, one must walk through them.
    pub fn prepare_for_churn(&mut self) {
        self.remove_run_compression();
    }

    /// Kept as runs, every other chunk would take sixteen times as much as in a bitmap.
    fn compact(&mut self) {
        if self.max().is_some_and(|last| self.serialized_size() > Self::most_bytes(last.saturating_add(1))) {
            // Copied, since a list that has shrunk keeps its room.
            self.optimize();
            self.0 = self.0.clone();
        }
    }
}

/// As runs, so that a trace shows every chunk.
impl fmt::Debug for ChunkSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (mut chunks, mut gap) = (self.iter(), "");
        f.write_str("<")?;
        while let Some(run) = chunks.next_range() {
            match run.into_inner() {
                (first, last) if first == last => write!(f, "{gap}{first}")?,
                (first, last) => write!(f, "{gap}{first}-{last}")?,
            }
            gap = " ";
        }
        f.write_str(">")
    }
}

impl Deref for ChunkSet {
    type Target = RoaringBitmap;

    fn deref(&self) -> &RoaringBitmap {
        &self.0
    }
}

impl DerefMut for ChunkSet {
    fn deref_mut(&mut self) -> &mut RoaringBitmap {
        &mut self.0
    }
}

impl FromIterator<ChunkId> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = ChunkId>>(chunks: I) -> Self {
        Self(chunks.into_iter().collect())
    }
}

impl Serialize for ChunkSet {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut gaps_and_lengths: Vec<(u32, u32)> = Vec::new();
        let (mut chunks, mut next) = (self.iter(), 0);
        while let Some(run) = chunks.next_range() {
            gaps_and_lengths.push((run.start() - next, run.end() - run.start() + 1));
            next = run.end() + 1;
        }
        gaps_and_lengths.serialize(to)
    }
}

impl<'de> Deserialize<'de> for ChunkSet {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (mut set, mut next) = (RoaringBitmap::new(), 0u32);
        for (gap, length) in Vec::<(u32, u32)>::deserialize(from)? {
            let start = next.saturating_add(gap);
            next = start.saturating_add(length);
            if next > MAX_CHUNKS {
                return Err(D::Error::custom("a chunk number is out of range"));
            }
            // A short run is appended, which needs no search.
            if length > 8 {
                set.insert_range(start..next);
            } else {
                (start..next).for_each(|chunk| _ = set.try_push(chunk));
            }
        }
        let mut set = Self(set);
        set.compact();
        Ok(set)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn sets_meet_unless_they_are_disjoint(sets in [0..40usize, 0..40].map(|len| proptest::collection::vec(0..300u32, len))) {
            let [one, other] = sets.map(ChunkSet::from_iter);
            assert_eq!(one.meets(&other), !one.is_disjoint(&other));
        }

        #[test]
        fn a_set_survives_the_wire(chunks in proptest::collection::vec(0..300u32, 0..300)) {
            let set: ChunkSet = chunks.into_iter().collect();
            let bytes = postcard::to_stdvec(&set).unwrap();
            assert_eq!(postcard::from_bytes::<ChunkSet>(&bytes).unwrap(), set);
        }
    }

    #[test]
    fn long_runs_and_ragged_stretches_travel_as_gaps_and_lengths() {
        let set: ChunkSet = (5..200_000).chain((200_001..260_000).step_by(2)).collect();
        let runs = [vec![(5u32, 199_995u32)], vec![(1, 1); 30_000]].concat();
        assert_eq!(postcard::to_stdvec(&set).unwrap(), postcard::to_stdvec(&runs).unwrap());
    }

    #[test]
    fn a_ragged_set_takes_no_more_than_a_bitmap() {
        let (ragged, most) = (ChunkSet::from_iter((0..160_000).step_by(2)), ChunkSet::most_bytes(160_000));
        let runs = postcard::to_stdvec(&vec![(1u32, 3u32); 40_000]).unwrap();
        let (decoded, mut left) = (postcard::from_bytes::<ChunkSet>(&runs).unwrap(), ChunkSet::all(160_000));
        let mut gathered = ChunkSet::all(3);
        for few in Vec::from_iter(ragged.iter()).chunks(1000).map(|few| few.iter().copied().collect()) {
            left.remove_all(&few);
            gathered.add_all(&few);
        }
        assert_eq!([decoded.len(), left.len(), gathered.len()], [120_000, 80_000, 80_001]);
        assert_eq!([decoded, left, gathered].map(|set| set.serialized_size() <= most), [true; 3]);
    }

    #[test]
    fn a_run_past_the_largest_version_is_refused() {
        let bytes = postcard::to_stdvec(&vec![(7u32, u32::MAX)]).unwrap();
        assert!(postcard::from_bytes::<ChunkSet>(&bytes).is_err());
    }
}
