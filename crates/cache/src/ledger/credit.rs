//! Lets a load begin while its victims are still being unlinked, which for 640 GB of small pages takes 37 s.
//!
//! The load is charged at its whole size, so that nobody else can take the space, and owes the part that is
//! not free yet. Until that is paid, it draws each page before writing it, and is refused those that would
//! pass the cap. Nothing is free while anything is owed, so no load is admitted beside a debtor.

use std::collections::HashSet;

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Tier,
    ledger::{
        contents::Contents,
        layout::{Layout, Sizes},
    },
    space::Space,
};

/// A load waits until it can write this part of itself. With less, it would only stall its chain.
const HEAD_START_DIVISOR: u64 = 64;

pub(crate) struct Credit {
    pub owed: Space,
    /// All that it is charged.
    space: Space,
    /// What its writes may have taken.
    drawn: Space,
    /// By file and number. Any write may bring in a whole huge page.
    pages: HashSet<(usize, u64)>,
}

impl Credit {
    /// For a replica that is charged `space` with this `growth`, of which only `free` is free and at most `freeing`
    /// is coming free.
    pub fn offer(
        sizes: &Sizes,
        layout: &Layout,
        [space, growth]: [Space; 2],
        free: Space,
        freeing: Space,
    ) -> Option<Self> {
        let in_file = |file: usize| {
            let tier = layout.tier_of(file);
            Space::only(tier, sizes.size(file, tier).min(sizes.manifest.files()[file].size))
        };
        // What it holds already, and all that is not the bytes of the part's files.
        let drawn = (space - growth) + (space - layout.files().map(in_file).sum());
        let owed = growth - free;
        let has_head_start =
            |tier: Tier| owed[tier] == 0 || (space - owed - drawn)[tier] > space[tier] / HEAD_START_DIVISOR;
        (owed[Tier::Disk] == 0 && owed.fits_in(freeing) && Tier::ALL.into_iter().all(has_head_start))
            .then(|| Self { owed, space, drawn, pages: HashSet::new() })
    }

    /// For a load that the previous agent began, in a tier that is charged `excess` beyond its cap.
    pub fn resume(
        replica: &Contents,
        unwritten: &ChunkSet,
        [space, drawn]: [Space; 2],
        excess: Space,
    ) -> Option<Self> {
        let chunks = unwritten.iter().map(|id| replica.manifest.chunk(id));
        let to_come = chunks.map(|chunk| Space::only(replica.layout.tier_of(chunk.file), chunk.len.into()));
        let owed = excess.least(to_come.sum());
        (owed != Space::default()).then(|| Self { owed, space, drawn, pages: HashSet::new() })
    }

    /// Takes the pages of a chunk, unless they are still owed.
    pub fn draw(&mut self, replica: &Contents, id: ChunkId, page_bytes: u64) -> bool {
        let chunk = replica.manifest.chunk(id);
        let (tier, size) = (replica.layout.tier_of(chunk.file), replica.manifest.files()[chunk.file].size);
        let pages = chunk.offset / page_bytes..(chunk.offset + u64::from(chunk.len)).div_ceil(page_bytes);
        let new = pages.clone().filter(|&page| !self.pages.contains(&(chunk.file, page)));
        let bytes: u64 = new.map(|page| page_bytes.min(size - page * page_bytes)).sum();
        let drawn = self.drawn + Space::only(tier, bytes);
        let fits = self.owed[tier] == 0 || (drawn + self.owed)[tier] <= self.space[tier];
        if fits {
            self.drawn = drawn;
            self.pages.extend(pages.map(|page| (chunk.file, page)));
        }
        fits
    }
}
