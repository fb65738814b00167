//! Lets a load begin while its victims are still being unlinked, which for 640 GB of small pages takes 37 s.
//!
//! The load is charged at its whole size, so that nobody else can take the space, and owes the part that is
//! not free yet. Until that is paid, it draws each page before writing it, and is refused those that would
//! pass the cap. Nothing is free while anything is owed, so a tier has one debtor at most.

use std::collections::HashSet;

use chainload_model::{ChunkId, Manifest};

use crate::{
    Tier,
    ledger::{
        Ledger,
        backend::{PendingRemoval, TierBackend},
        contents::Contents,
        layout::Layout,
    },
    space::Space,
};

/// A load waits until it can write this part of itself. With less, it would only stall its chain.
const HEAD_START_DIVISOR: u64 = 64;

pub(crate) struct Credit {
    pub owed: Space,
    /// What its writes may have taken.
    drawn: Space,
    /// By file and number. Any write may bring in a whole huge page.
    pages: HashSet<(usize, u64)>,
}

impl<M: TierBackend> Ledger<M> {
    /// The credit on which a replica could begin, if it lacks `growth` and only `free` is there for it.
    pub(crate) fn offer_credit(
        &self,
        manifest: &Manifest,
        layout: &Layout,
        growth: Space,
        free: Space,
    ) -> Option<Credit> {
        let sizes = manifest
            .files()
            .iter()
            .zip(&layout.files)
            .map(|(file, &tier)| Space::only(tier, file.size))
            .sum();
        let freeing =
            self.removals.iter().filter(|removal| removal.is_under_way()).map(PendingRemoval::space).sum();
        // What it holds already, and all that is not the bytes of its files.
        let drawn = (layout.space - growth) + (layout.space - sizes);
        let owed = growth - free;
        let has_head_start = |tier: Tier| {
            owed[tier] == 0 || (layout.space - owed - drawn)[tier] > layout.space[tier] / HEAD_START_DIVISOR
        };
        (owed[Tier::Disk] == 0 && owed.fits_in(freeing) && Tier::ALL.into_iter().all(has_head_start))
            .then(|| Credit { owed, drawn, pages: HashSet::new() })
    }

    /// Whether a chunk may be written now.
    pub(crate) fn draw(&mut self, replica: &Contents, id: ChunkId) -> bool {
        match self.find(replica.id) {
            // A copy on disk was whole when it was claimed, and has rotted since. Its prefetch must ask again.
            Some((version, entry)) if !entry.is_writable() => {
                version.preempt.send_replace(());
                return false;
            }
            Some((_, entry)) if entry.credit.is_some() => {}
            _ => return true,
        }
        self.collect_freed();
        let (page_bytes, chunk) = (self.tiers.huge_page_bytes(), replica.manifest.chunk(id));
        let Some(credit) = self.entry_mut(replica.id).and_then(|entry| entry.credit.as_mut()) else {
            return true;
        };
        let (tier, size) = (replica.layout.files[chunk.file], replica.manifest.files()[chunk.file].size);
        let pages = chunk.offset / page_bytes..(chunk.offset + u64::from(chunk.len)).div_ceil(page_bytes);
        let new = pages.clone().filter(|&page| !credit.pages.contains(&(chunk.file, page)));
        let bytes: u64 = new.map(|page| page_bytes.min(size - page * page_bytes)).sum();
        let drawn = credit.drawn + Space::only(tier, bytes);
        if credit.owed[tier] == 0 || (drawn + credit.owed)[tier] <= replica.layout.space[tier] {
            credit.drawn = drawn;
            credit.pages.extend(pages.map(|page| (chunk.file, page)));
            return true;
        }
        // A victim that cannot be removed after all is made up for by others.
        if !(self.charged() - self.imminent()).fits_in(self.tiers.caps()) {
            self.shrink_to_caps();
        }
        false
    }

    /// Moves removals on, and pays off what they have freed.
    pub(super) fn collect_freed(&mut self) {
        self.removals.retain_mut(PendingRemoval::poll);
        let excess = self.charged() - self.tiers.caps();
        for entry in self.versions.values_mut().flat_map(|version| &mut version.entries) {
            entry.credit.take_if(|credit| {
                credit.owed = credit.owed.least(excess);
                credit.owed == Space::default()
            });
        }
    }

    pub(super) fn owed(&self) -> Space {
        self.entries().filter_map(|(_, entry)| entry.credit.as_ref()).map(|credit| credit.owed).sum()
    }
}
