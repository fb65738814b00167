//! Which tier each file of a version goes to, and all that it will occupy there. No I/O.

use std::{ops::Range, sync::Arc};

use chainload_model::{ChunkSet, Manifest, Part};

use crate::{
    Placement,
    Tier::{self, Disk, Ram},
    space::Space,
};

/// On disk a version is one file, in which each of its files starts at a multiple of this.
pub(crate) const DISK_ALIGN_BYTES: u64 = 4096;
/// What the kernel keeps for a file or folder in a tmpfs, even an empty one.
const INODE_BYTES: u64 = 1024;
/// So few are not worth counting.
const FREE_INODES: u64 = 64;
/// For each file in memory, after the marks.
pub(crate) const PROOF_BYTES: usize = 8;

/// Writing a byte to a file in memory may bring in a huge page. A long link takes a small one.
const HUGE_PAGE_BYTES: u64 = 2 << 20;
const LINK_BYTES: u64 = 4096;

/// One tier, or two if what was first asked for fits no one tier. It is fixed for the replica's life.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    /// The tier with the bookkeeping, and with the gate that shows the files of both.
    pub home: Tier,
    files: Vec<Tier>,
    /// An upper bound on what it occupies once it is all there. In a replica, that is of the whole version.
    pub space: Space,
    pub(crate) granules: Space,
}

/// The sizes of a part, rounded as each tier rounds them.
pub(crate) struct Sizes {
    pub manifest: Arc<Manifest>,
    pub part: Arc<Part>,
    granules: Space,
    bookkeeping: Space,
    whole: Space,
}

impl Sizes {
    /// Of the whole version.
    pub fn new(manifest: &Arc<Manifest>, granules: Space) -> Self {
        Self::of(manifest, &Arc::new(Part::whole(manifest)), granules)
    }

    pub fn of(manifest: &Arc<Manifest>, part: &Arc<Part>, granules: Space) -> Self {
        let mut sizes = Self {
            manifest: manifest.clone(),
            part: part.clone(),
            granules,
            bookkeeping: Space::default(),
            whole: Space::default(),
        };
        let (mark_bytes, proof_bytes) =
            (u64::from(manifest.chunk_count()), (PROOF_BYTES * manifest.files().len()) as u64);
        let inode_bytes =
            count_inodes(manifest, 0..manifest.files().len()).saturating_sub(FREE_INODES) * INODE_BYTES;
        for tier in Tier::ALL {
            let round = |bytes: u64| bytes.next_multiple_of(granules[tier]);
            // A disk also spends blocks on the folder, and on the list of the data file's extents.
            let file_system =
                if tier == Disk { round(1) + round(extent_list_bytes(manifest)) } else { round(inode_bytes) };
            sizes.bookkeeping[tier] = round(most_record_bytes(manifest, tier))
                + round(mark_bytes + if tier == Disk { 0 } else { proof_bytes })
                + file_system
                + folder_space(manifest, part, tier, granules)[tier];
            let files: u64 = (0..manifest.files().len()).map(|file| sizes.size(file, tier)).sum();
            sizes.whole[tier] = sizes.bookkeeping[tier] + files;
        }
        sizes
    }

    /// What it takes to hold all of it in one tier.
    pub fn whole(&self, tier: Tier) -> Space {
        Space::only(tier, self.whole[tier])
    }

    pub fn all_in(&self, tier: Tier) -> Layout {
        Layout {
            home: tier,
            files: vec![tier; self.manifest.files().len()],
            space: self.whole(tier),
            granules: self.granules,
        }
    }

    pub fn layout(&self, home: Tier, files: Vec<Tier>) -> Layout {
        let in_files: Space = files.iter().enumerate().map(|(file, &tier)| self.file(file, home, tier)).sum();
        let away = files.iter().find(|&&tier| tier != home).map(|&tier| self.away(tier)).unwrap_or_default();
        Layout { home, files, space: self.bookkeeping(home) + in_files + away, granules: self.granules }
    }

    pub fn bookkeeping(&self, home: Tier) -> Space {
        Space::only(home, self.bookkeeping[home])
    }

    /// Away from home, a file that 0.2.0 loaded has a link there too, and a long link takes a page.
    pub fn file(&self, file: usize, home: Tier, tier: Tier) -> Space {
        Space::only(tier, self.size(file, tier))
            + Space::only(home, self.granules[home] * u64::from(tier != home))
    }

    /// For having any file in a tier other than home: a link to the leases.
    pub fn away(&self, tier: Tier) -> Space {
        Space::only(tier, self.granules[tier])
    }

    pub fn file_count(&self) -> usize {
        self.manifest.files().len()
    }

    pub fn size(&self, file: usize, tier: Tier) -> u64 {
        file_bytes(&self.manifest, self.part.chunks(), file, tier, self.granules)
    }
}

/// The most that a file occupies if only these chunks are ever written.
fn file_bytes(manifest: &Manifest, chunks: &ChunkSet, file: usize, tier: Tier, granules: Space) -> u64 {
    let (ids, granule) = (manifest.chunks_of_file(file), granules[tier].max(DISK_ALIGN_BYTES));
    let whole = manifest.files()[file].size.next_multiple_of(granule);
    if chunks.contains_range(ids.clone()) {
        return whole;
    }
    let page = if tier == Disk { granule } else { granule.max(HUGE_PAGE_BYTES) };
    let (mut bytes, mut counted_to) = (0, 0);
    for chunk in chunks.range(ids).map(|id| manifest.chunk(id)) {
        let start = (chunk.offset / page * page).max(counted_to);
        counted_to = (chunk.offset + u64::from(chunk.len)).next_multiple_of(page).min(whole);
        bytes += counted_to - start;
    }
    bytes
}

/// For showing a part to its readers. The whole version needs no folder besides its own.
fn folder_space(manifest: &Manifest, part: &Part, home: Tier, granules: Space) -> Space {
    if part.is_whole() || home == Disk {
        return Space::default();
    }
    let inodes = count_inodes(manifest, part.files().iter().copied()) * INODE_BYTES;
    let note = (part.encoded_bytes() as u64).next_multiple_of(granules[home]);
    Space::only(home, note + inodes + part.files().len() as u64 * LINK_BYTES)
}

/// Its files and folders. Paths are sorted, so what a path shares with any earlier one it shares with the last.
fn count_inodes(manifest: &Manifest, files: impl Iterator<Item = usize>) -> u64 {
    let mut last = "";
    let new_parts = files.map(|file| &manifest.files()[file]).map(|file| {
        let earlier = std::mem::replace(&mut last, &file.path);
        let shared = earlier.bytes().zip(file.path.bytes()).take_while(|(a, b)| a == b).count();
        1 + file.path.bytes().skip(shared).filter(|&byte| byte == b'/').count() as u64
    });
    new_parts.sum()
}

impl Layout {
    /// By their places in the manifest.
    pub fn files(&self) -> Range<usize> {
        0..self.files.len()
    }

    pub fn files_in(&self, tier: Tier) -> impl Iterator<Item = usize> {
        self.files().filter(move |&file| self.files[file] == tier)
    }

    pub fn tier_of(&self, file: usize) -> Tier {
        self.files[file]
    }

    /// Of a replica: an upper bound on what it occupies if only these chunks are ever written.
    pub(crate) fn space_for(&self, manifest: &Manifest, chunks: &ChunkSet) -> Space {
        if chunks.len() == u64::from(manifest.chunk_count()) {
            return self.space;
        }
        let in_files = |chunks: &ChunkSet| -> Space {
            let space =
                |(file, &tier)| Space::only(tier, file_bytes(manifest, chunks, file, tier, self.granules));
            self.files.iter().enumerate().map(space).sum()
        };
        self.space - in_files(&ChunkSet::all(manifest.chunk_count())) + in_files(chunks)
    }

    pub(crate) fn folder_space(&self, manifest: &Manifest, part: &Part) -> Space {
        folder_space(manifest, part, self.home, self.granules)
    }

    /// The same places, and the space of the whole version.
    pub(crate) fn widest(self, manifest: &Arc<Manifest>) -> Self {
        Sizes::new(manifest, self.granules).layout(self.home, self.files)
    }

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

/// What a disk may spend on listing where the data file's blocks are.
pub(crate) fn extent_list_bytes(manifest: &Manifest) -> u64 {
    (16 * u64::from(manifest.chunk_count()) + 1).next_multiple_of(DISK_ALIGN_BYTES)
}

/// An upper bound on a replica's record, without encoding the manifest.
fn most_record_bytes(manifest: &Manifest, home: Tier) -> u64 {
    let files: usize = manifest.files().iter().map(|file| file.path.len() + 16).sum();
    let bytes = 512 + files + manifest.header_bytes() + 32 * manifest.chunk_count() as usize;
    (record_copy_bytes(bytes, home) * record_copies(home)) as u64
}

/// On disk, each copy is padded to whole blocks.
pub(crate) fn record_copy_bytes(bytes: usize, home: Tier) -> usize {
    if home == Tier::Disk { bytes.next_multiple_of(DISK_ALIGN_BYTES as usize) } else { bytes }
}

pub(crate) fn record_copies(home: Tier) -> usize {
    if home == Tier::Disk { 2 } else { 1 }
}
