//! Where a replica lies: a folder `<digest>.<id>` in each tier that it uses.

use std::{
    io,
    sync::{Arc, Weak},
};

use chainload_gate::MODEL;
use chainload_model::Part;
use parking_lot::{Mutex, RwLock};
use rustix::fs::Stat;

use crate::{
    Tier,
    ledger::{contents::Contents, layout::DISK_ALIGN_BYTES},
    tiers::{
        files::{
            is_beneath_own_folders, is_same_file, kind, make_dirs, make_link, make_way, rename, set_mode,
            stat,
        },
        open::Tiers,
        root::TierPath,
    },
};

pub(crate) const MARKS: &str = "marks";
/// An empty file in a folder on disk that a prefetch has asked for. Its time says when.
pub(crate) const PREFETCHED: &str = "prefetched";
/// An empty file. A part with no bytes has been staged, so the copy is of use even with no chunks.
pub(crate) const EMPTY_PART: &str = "empty-part";
/// On disk, all the files end to end.
pub(crate) const DATA: &str = "data";
/// In memory, the files that readers must not have yet, by their places in the manifest.
pub(crate) const FILLING: &str = "filling";
/// Where each of those has a second name, for the moment in which it is opened for writing.
pub(crate) const OPENING: &str = "opening";
const PRIVATE_MODE: u32 = 0o700;

pub(crate) struct Folders {
    contents: Arc<Contents>,
    dirs: [Option<TierPath>; 3],
    /// Where each file starts in [`DATA`].
    starts: Vec<u64>,
    /// For each file in memory, whether it is in [`MODEL`] rather than in [`FILLING`].
    is_in_model: RwLock<Vec<bool>>,
    /// The [folders of its parts](super::part_links), which have other names for its files.
    parts: Mutex<Vec<(Weak<TierPath>, Arc<Part>)>>,
}

impl Folders {
    pub fn new(contents: Arc<Contents>, tiers: &Tiers) -> Self {
        let Contents { id, manifest, layout, .. } = &*contents;
        let mut dirs = [None, None, None];
        for tier in layout.tiers() {
            dirs[tier as usize] =
                tiers.root(tier).map(|root| root.join(format!("{}.{id}", manifest.digest())));
        }
        let starts = starts_in_data(manifest);
        let is_in_model = RwLock::new(vec![false; layout.files().len()]);
        Self { contents, dirs, starts, is_in_model, parts: Mutex::default() }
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
        self.while_in_place(file, |path, start| (path, start))
    }

    /// The same, and keeps the file from being moved until `open` has opened it.
    pub fn while_in_place<T>(&self, file: usize, open: impl FnOnce(TierPath, u64) -> T) -> T {
        if self.contents.is_on_disk() {
            return open(self.home().join(DATA), self.starts[file]);
        }
        let is_in_model = self.is_in_model.read();
        open(if is_in_model[file] { self.in_model(file) } else { self.in_filling(file) }, 0)
    }

    /// Keeps the agent's own threads from opening any file meanwhile.
    pub fn without_openers<T>(&self, work: impl FnOnce() -> T) -> T {
        let _all = self.is_in_model.write();
        work()
    }

    /// Keeps every file where it is meanwhile. A walk would miss one that moved to where it has already been.
    pub fn without_moves<T>(&self, work: impl FnOnce() -> T) -> T {
        let _all = self.is_in_model.read();
        work()
    }

    pub fn is_in_model(&self, file: usize) -> bool {
        self.is_in_model.read()[file]
    }

    pub fn are_all_in_model(&self) -> bool {
        !self.is_in_model.read().contains(&false)
    }

    /// `work` moves the file.
    pub fn relocate(
        &self,
        file: usize,
        to_model: bool,
        work: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut is_in_model = self.is_in_model.write();
        work().map(|()| is_in_model[file] = to_model)
    }

    pub fn in_model(&self, file: usize) -> TierPath {
        self.beside(file).join(MODEL).join(&self.contents.manifest.files()[file].path)
    }

    /// It counts as a part's folder for as long as the result is kept.
    pub fn add_part(&self, dir: &TierPath, part: Arc<Part>) -> Arc<TierPath> {
        let mut parts = self.parts.lock();
        parts.retain(|it| it.0.strong_count() > 0 && it.1 != part);
        let dir = Arc::new(dir.clone());
        parts.push((Arc::downgrade(&dir), part));
        dir
    }

    pub fn parts(&self) -> Vec<Arc<TierPath>> {
        self.parts.lock().iter().filter_map(|it| it.0.upgrade()).collect()
    }

    /// Those that list the file.
    pub fn parts_with(&self, file: usize) -> Vec<Arc<TierPath>> {
        self.parts
            .lock()
            .iter()
            .filter(|it| it.1.place_of(file).is_some())
            .filter_map(|it| it.0.upgrade())
            .collect()
    }

    pub fn in_part(&self, dir: &TierPath, file: usize) -> TierPath {
        dir.join(MODEL).join(&self.contents.manifest.files()[file].path)
    }

    /// Whether it has no name but one of ours, and those in the folders of parts.
    pub fn has_only_our_names(&self, file: usize, found: &Stat) -> bool {
        let has_it =
            |dir: &&Arc<TierPath>| stat(&self.in_part(dir, file)).is_ok_and(|it| is_same_file(&it, found));
        found.st_nlink == 1
            || found.st_nlink as usize == 1 + self.parts_with(file).iter().filter(has_it).count()
    }

    pub fn in_filling(&self, file: usize) -> TierPath {
        self.beside(file).join(FILLING).join(file.to_string())
    }

    /// Makes the folder of [`Self::in_filling`].
    pub fn make_filling(&self, file: usize) -> io::Result<()> {
        make_private(&self.beside(file).join(FILLING))
    }

    /// Makes [`OPENING`], and returns the file's name there. A reader who could open it could flood its watch.
    pub fn make_opening(&self, file: usize) -> io::Result<TierPath> {
        let folder = self.beside(file).join(OPENING);
        make_private(&folder).map(|()| folder.join(file.to_string()))
    }

    fn beside(&self, file: usize) -> &TierPath {
        self.of(self.contents.layout.tier_of(file))
    }
}

fn make_private(folder: &TierPath) -> io::Result<()> {
    make_dirs(folder)?;
    if stat(folder)?.st_mode & 0o777 == PRIVATE_MODE { Ok(()) } else { set_mode(folder, PRIVATE_MODE) }
}

/// Where each file starts in [`DATA`].
pub(crate) fn starts_in_data(manifest: &chainload_model::Manifest) -> Vec<u64> {
    let sizes = manifest.files().iter().map(|file| file.size.next_multiple_of(DISK_ALIGN_BYTES));
    sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size))).collect()
}

/// In a part's folder, a link has this name until it replaces another.
pub(super) const DRAFT: &str = "new-link";

/// If the part in `dir` has a hard link to the file, puts a symbolic one in its place.
pub(super) fn unshare(folders: &Folders, dir: &TierPath, file: usize) -> io::Result<()> {
    let (name, draft) = (folders.in_part(dir, file), dir.join(DRAFT));
    if !stat(&name).is_ok_and(|it| kind(&it).is_file()) || !is_beneath_own_folders(&name) {
        return Ok(());
    }
    make_link(&folders.in_model(file).shown(), &draft)?;
    make_way(&name).and_then(|()| rename(&draft, &name))
}
