//! Which prefetch gives way to which. No I/O.
//!
//! A prefetch never evicts the part of one that ranks above it, and takes the room of one below it even in mid-load.

use std::{collections::HashMap, sync::Arc};

use chainload_model::{Digest, Part};

use crate::{Placement, ledger::contents::Contents};

/// The highest is 0.
pub(crate) type Rank = usize;

/// Of all that is not listed. So a prefetch that has just been called off spares every other.
pub(crate) const LOWEST: Rank = Rank::MAX;

/// What a rollout wants of a node.
pub struct Prefetch {
    pub version: Digest,
    pub placement: Placement,
    /// Until it is known, any of the version may be meant.
    pub part: Option<Arc<Part>>,
    /// It is declared with a pin.
    pub is_pinned: bool,
}

impl From<(Digest, Placement)> for Prefetch {
    fn from((version, placement): (Digest, Placement)) -> Self {
        Self { version, placement, part: None, is_pinned: false }
    }
}

/// Each version's prefetches, the highest first.
#[derive(Default)]
pub(crate) struct Ranking(HashMap<Digest, Vec<(Rank, Prefetch)>>);

impl Ranking {
    pub fn new(highest_first: impl IntoIterator<Item = Prefetch>) -> Self {
        let mut ranking = Self::default();
        for (rank, prefetch) in highest_first.into_iter().enumerate() {
            ranking.0.entry(prefetch.version).or_default().push((rank, prefetch));
        }
        ranking
    }

    /// Those to the disk, or those to memory.
    pub fn of_version(&self, version: Digest, on_disk: bool) -> impl Iterator<Item = (Rank, &Prefetch)> {
        let all = self.0.get(&version).into_iter().flatten();
        all.filter(move |it| it.1.placement.is_disk() == on_disk).map(|(rank, it)| (*rank, it))
    }

    /// The parts that are declared with a pin. `None` unless there are some, and all are known.
    pub fn pinned_parts(&self, version: Digest) -> Option<Vec<&Arc<Part>>> {
        let pinned = self.0.get(&version)?.iter().filter(|it| it.1.is_pinned);
        pinned.map(|it| it.1.part.as_ref()).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
    }

    /// Of a load that asks for room. If it may be any of several, it has the lowest of their ranks.
    pub fn of_load(&self, version: Digest, placement: Placement, part: &Part) -> Rank {
        let with = |part| {
            let all = self.of_version(version, placement.is_disk());
            all.filter(move |(_, it)| it.placement == placement && it.part.as_deref() == part)
        };
        with(Some(part)).next().or_else(|| with(None).last()).map_or(LOWEST, |it| it.0)
    }

    /// Of a load that has its room. If it may be any of several, it has the highest.
    pub fn of_claim(&self, target: &Contents, part: &Part) -> Rank {
        let mut all = self.of_version(target.manifest.digest(), target.is_on_disk());
        all.find(|(_, it)| it.part.as_deref().is_none_or(|it| it == part)).map_or(LOWEST, |it| it.0)
    }
}
