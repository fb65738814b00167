//! Which tier each file of a version goes to, and all that it will occupy there. No I/O.

use std::{cmp::Reverse, sync::Arc};

use chainload_model::Manifest;

use crate::{
    Placement,
    Tier::{self, Accel, Disk, Ram},
    ledger::links::link_pages,
    space::Space,
};

/// On disk a version is one file, in which each of its files starts at a multiple of this.
pub(crate) const DISK_ALIGN_BYTES: u64 = 4096;
/// Kept after the marks, for each file in memory.
pub(crate) const FINGERPRINT_BYTES: u64 = 8;
/// What the kernel keeps for a file or folder in a tmpfs, even an empty one.
const INODE_BYTES: u64 = 1024;
/// So few are not worth counting.
const FREE_INODES: u64 = 64;

#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    /// The tier with the bookkeeping and the model's directory, which links to files in the other one.
    pub home: Tier,
    pub files: Vec<Tier>,
    /// An upper bound on what the version occupies once it is all there.
    pub space: Space,
}

/// A version's sizes, rounded as each tier rounds them.
pub(crate) struct Sizes {
    manifest: Arc<Manifest>,
    granules: Space,
    bookkeeping: Space,
    whole: Space,
}

impl Sizes {
    pub fn new(manifest: &Arc<Manifest>, granules: Space) -> Self {
        let mut sizes = Self {
            manifest: manifest.clone(),
            granules,
            bookkeeping: Space::default(),
            whole: Space::default(),
        };
        let chunks = u64::from(manifest.chunk_count());
        let mark_bytes = chunks + manifest.files().len() as u64 * FINGERPRINT_BYTES;
        let inode_bytes = count_inodes(manifest).saturating_sub(FREE_INODES) * INODE_BYTES;
        let early_pages: u64 =
            manifest.files().iter().enumerate().map(|(at, it)| link_pages(at, &it.path)).sum();
        for tier in Tier::ALL {
            let round = |bytes: u64| bytes.next_multiple_of(granules[tier]);
            // A disk also spends blocks on the folder, and on the list of the data file's extents.
            let file_system = if tier == Disk {
                round(1) + round(16 * chunks + 1)
            } else {
                round(inode_bytes) + early_pages * round(1)
            };
            sizes.bookkeeping[tier] =
                round(most_record_bytes(manifest, tier)) + round(mark_bytes) + file_system;
            let files: u64 = (0..manifest.files().len()).map(|file| sizes.size(file, tier)).sum();
            sizes.whole[tier] = sizes.bookkeeping[tier] + files;
        }
        sizes
    }

    /// What it takes to hold all of the version in one tier.
    pub fn whole(&self, tier: Tier) -> Space {
        Space::only(tier, self.whole[tier])
    }

    pub fn all_in(&self, tier: Tier) -> Layout {
        Layout { home: tier, files: vec![tier; self.manifest.files().len()], space: self.whole(tier) }
    }

    pub fn layout(&self, home: Tier, files: Vec<Tier>) -> Layout {
        let mut space = Space::only(home, self.bookkeeping[home]);
        for (file, &tier) in files.iter().enumerate() {
            space[tier] += self.size(file, tier);
            if tier != home {
                // A long symbolic link takes a page.
                space[home] += self.granules[home];
            }
        }
        if let Some(&away) = files.iter().find(|&&tier| tier != home) {
            // For its link to the leases.
            space[away] += self.granules[away];
        }
        Layout { home, files, space }
    }

    pub fn place(&self, placement: Placement, room: Space) -> Option<Layout> {
        let all_in = |tier| self.whole(tier).fits_in(room).then(|| self.all_in(tier));
        match placement {
            Placement::Only(tier) => all_in(tier),
            Placement::Memory => all_in(Accel).or_else(|| self.spread(room)).or_else(|| all_in(Ram)),
        }
    }

    /// Largest files first, into the accelerator while they fit. The exact answer is a subset sum;
    /// trying again with RAM first catches most of what that misses.
    fn spread(&self, room: Space) -> Option<Layout> {
        let count = self.manifest.files().len();
        if room[Accel].saturating_add(room[Ram]) < self.manifest.total_bytes() {
            return None;
        }
        let mut largest_first: Vec<usize> = (0..count).collect();
        largest_first.sort_by_key(|&file| Reverse(self.manifest.files()[file].size));
        let links = count as u64 * self.granules[Ram];
        let ram_room = room[Ram].saturating_sub(self.bookkeeping[Ram] + links);
        let accel_room = room[Accel].saturating_sub(self.granules[Accel]);
        [(Accel, accel_room, Ram), (Ram, ram_room, Accel)].into_iter().find_map(
            |(first, mut left, second)| {
                let mut files = vec![second; count];
                for &file in &largest_first {
                    match self.size(file, first) {
                        0 => files[file] = Ram,
                        size if size <= left => (files[file], left) = (first, left - size),
                        _ => {}
                    }
                }
                Some(self.layout(Ram, files)).filter(|layout| layout.space.fits_in(room))
            },
        )
    }

    fn size(&self, file: usize, tier: Tier) -> u64 {
        self.manifest.files()[file].size.next_multiple_of(self.granules[tier].max(DISK_ALIGN_BYTES))
    }
}

/// Its files and folders. Paths are sorted, so what a path shares with any earlier one it shares with the last.
fn count_inodes(manifest: &Manifest) -> u64 {
    let mut last = "";
    let new_parts = manifest.files().iter().map(|file| {
        let earlier = std::mem::replace(&mut last, &file.path);
        let shared = earlier.bytes().zip(file.path.bytes()).take_while(|(a, b)| a == b).count();
        1 + file.path.bytes().skip(shared).filter(|&byte| byte == b'/').count() as u64
    });
    new_parts.sum()
}

impl Layout {
    pub fn satisfies(&self, placement: Placement) -> bool {
        match placement {
            Placement::Memory | Placement::Only(Ram) => self.home != Disk,
            Placement::Only(tier) => self.home == tier,
        }
    }

    pub fn tiers(&self) -> impl Iterator<Item = Tier> {
        Tier::ALL.into_iter().filter(|&tier| self.space[tier] > 0)
    }
}

/// An upper bound on a replica's record, without encoding the manifest.
fn most_record_bytes(manifest: &Manifest, home: Tier) -> u64 {
    let files: usize = manifest.files().iter().map(|file| file.path.len() + 16).sum();
    ((512 + files + manifest.header_bytes() + 32 * manifest.chunk_count() as usize) * record_copies(home))
        as u64
}

pub(crate) fn record_copies(home: Tier) -> usize {
    if home == Tier::Disk { 2 } else { 1 }
}
