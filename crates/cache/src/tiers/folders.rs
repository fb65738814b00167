//! Where a replica lies: a folder `<digest>.<id>` in each tier that it uses.

use std::{io, sync::Arc};

use crate::{
    Tier,
    ledger::{contents::Contents, layout::DISK_ALIGN_BYTES, links::MODEL},
    tiers::{open::Tiers, root::TierPath},
};

/// On disk, all the files end to end.
pub(crate) const DATA: &str = "data";

pub(crate) struct Folders {
    contents: Arc<Contents>,
    dirs: [Option<TierPath>; 3],
    /// Where each file starts in [`DATA`].
    starts: Vec<u64>,
}

impl Folders {
    pub fn new(contents: Arc<Contents>, tiers: &Tiers) -> Self {
        let Contents { id, manifest, layout, .. } = &*contents;
        let mut dirs = [None, None, None];
        for tier in layout.tiers() {
            dirs[tier as usize] =
                tiers.root(tier).map(|root| root.join(format!("{}.{id}", manifest.digest())));
        }
        let sizes = manifest.files().iter().map(|file| file.size.next_multiple_of(DISK_ALIGN_BYTES));
        let starts = sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size))).collect();
        Self { contents, dirs, starts }
    }

    pub fn of(&self, tier: Tier) -> &TierPath {
        self.dirs[tier as usize].as_ref().expect("a layout uses only tiers that are on")
    }

    pub fn all(&self) -> impl Iterator<Item = &TierPath> {
        self.dirs.iter().flatten()
    }

    pub fn home(&self) -> &TierPath {
        self.of(self.contents.layout.home)
    }

    /// Due before files are checked for a reader, who finds them by path and not by the agent's handles.
    pub fn renew_roots(&self) -> io::Result<()> {
        self.all().try_for_each(TierPath::renew_root)
    }

    pub fn start_in_data(&self, file: usize) -> u64 {
        self.starts[file]
    }

    /// Where a file's bytes are, and at what offset they start.
    pub fn locate(&self, file: usize) -> (TierPath, u64) {
        match self.contents.layout.files[file] {
            Tier::Disk => (self.home().join(DATA), self.starts[file]),
            tier => (self.of(tier).join(MODEL).join(&self.contents.manifest.files()[file].path), 0),
        }
    }
}
