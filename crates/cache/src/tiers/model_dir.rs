//! The model's directory as readers see it, and how it is put right when root has changed it.
//!
//! A file is private until all its chunks are verified. Then it becomes read-only, and so do its folders once
//! the version is whole. That stops every accident but root's, and [`super::tracking`] notices those.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, RenameFlags, Stat, Timespec, Timestamps};

use super::{
    device::{Device, ExposedFile, Region},
    files::{
        FILE_MODE, hard_link, is_own, kind, make_dirs, make_link, make_way, open_for_mending,
        open_for_writing, own_file, remove, remove_tree, set_mode, stat,
    },
    folders::Folders,
    root::TierPath,
    tracking::{Doubt, Observed, Tracker, fingerprint},
};
use crate::{
    Tier,
    ledger::{contents::Contents, links::MODEL},
};

/// What is finished has this modification time, which a write replaces however coarse the kernel's clock is.
/// It is the start of 2000: some archive formats cannot hold a time before 1980.
const STAMP: Timespec = Timespec { tv_sec: 946_684_800, tv_nsec: 0 };
const FOLDER_MODE: u32 = 0o555;
/// A child that the agent is starting has copies of its descriptors until it runs its program, and so looks
/// like a writer. That takes a millisecond, or on a crowded machine far longer.
const SPAWN_GRACE: Duration = Duration::from_millis(500);
/// A second name for a file, for the moment in which it is opened.
const SCRATCH: &str = "scratch";

/// A replica's files in memory.
pub(crate) struct ModelDir {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    pub tracker: Tracker,
    /// The fingerprint of the model's folders, as they were last sealed.
    closed_folders: Mutex<Option<u64>>,
}

impl ModelDir {
    pub fn new(contents: Arc<Contents>, folders: Arc<Folders>, tracker: Tracker) -> Self {
        Self { contents, folders, tracker, closed_folders: Mutex::default() }
    }

    pub fn path(&self) -> TierPath {
        self.folders.home().join(MODEL)
    }

    pub fn place(&self, file: usize) -> TierPath {
        self.folders.locate(file).0
    }

    /// Goes on tracking an earlier agent's files. Returns those that have been deleted or cut short.
    pub fn adopt(&self, marks: &[u8]) -> Vec<usize> {
        self.folders.all().for_each(|dir| _ = fs::remove_file(dir.join(SCRATCH)));
        let files = self.contents.manifest.files();
        let begun = (0..files.len()).filter(|&file| self.contents.has_begun(file));
        let tracked = begun.inspect(|&file| self.tracker.adopt(file, &self.place(file), marks));
        tracked
            .filter(|&file| {
                own_file(&self.place(file)).is_none_or(|it| (it.st_size as u64) < files[file].size)
            })
            .collect()
    }

    /// Passes if nobody else has changed the file, or still can.
    pub fn check(&self, file: usize) -> Result<(), Doubt> {
        self.tracker.check(file, &self.place(file), Duration::ZERO)
    }

    /// The same, for a file that the agent has only just closed.
    pub fn is_intact_once_closed(&self, file: usize) -> bool {
        self.tracker.check(file, &self.place(file), SPAWN_GRACE).is_ok()
    }

    /// Opens a file to be filled. One thread at a time.
    pub fn open_region(&self, file: usize, device: &dyn Device) -> io::Result<Arc<dyn Region>> {
        let (size, place) = (self.contents.manifest.files()[file].size, self.place(file));
        let found = self.reclaim(file)?;
        if found.as_ref().is_some_and(is_exposed) {
            self.tracker.abandon(file);
            return Ok(Arc::new(ExposedFile(open_for_mending(&place, size)?.into())));
        }
        // Opened by a name outside the watched folders, so that our own writes go unreported.
        let scratch = self.folders.of(self.contents.layout.files[file]).join(SCRATCH);
        remove(&scratch)?;
        let region = match found {
            Some(_) => hard_link(&place, &scratch).and_then(|()| device.allocate(&scratch, size)),
            None => device.allocate(&scratch, size).and_then(|it| hard_link(&scratch, &place).map(|()| it)),
        };
        remove(&scratch)?;
        if region.is_ok() && self.tracker.is_unopened(file) {
            self.tracker.begin(file, self.tracker.observe(file, &place)?);
        }
        region
    }

    /// Gives a file that nobody is filling its proper shape, ready to be hashed. `None` if it has gone.
    pub fn observe_afresh(&self, file: usize) -> io::Result<Option<Observed>> {
        let (size, place) = (self.contents.manifest.files()[file].size, self.place(file));
        self.tracker.abandon(file);
        self.in_own_folders(self.contents.layout.files[file], || make_way(&place))?;
        // Another name for it may be outside the tier, so such a file is taken as it is or not at all.
        if !own_file(&place).is_some_and(|found| found.st_size as u64 == size && is_exposed(&found)) {
            match self.reclaim(file)? {
                Some(found) if is_exposed(&found) => drop(open_for_mending(&place, size)?),
                Some(_) => set_mode(&place, 0o600).and_then(|()| open_for_writing(&place)?.set_len(size))?,
                None if size == 0 => drop(open_for_writing(&place)?),
                None => return Ok(None),
            }
        }
        self.tracker.observe_closed(file, &place).map(Some)
    }

    /// Gives readers a file whose chunks are all verified.
    pub fn finish(&self, file: usize) -> io::Result<()> {
        let place = self.place(file);
        if self.contents.layout.files[file] != self.contents.layout.home {
            let link = self.path().join(&self.contents.manifest.files()[file].path);
            self.in_own_folders(self.contents.layout.home, || make_link(&place.shown(), &link))?;
        }
        if self.tracker.is_finished(file) {
            return Ok(());
        }
        if stat(&place)?.st_nlink == 1 {
            stamp(&place, FILE_MODE)?;
        }
        crate::crash::point("file made read-only");
        self.tracker.finish(file, &place)
    }

    /// Whether nothing has written the file since it was finished.
    pub fn is_untouched(&self, file: usize) -> bool {
        self.tracker.is_finished(file) && self.check(file).is_ok()
    }

    /// Whether all of the directory is as [`Self::close_folders`] left it.
    pub fn is_sealed(&self) -> bool {
        self.are_folders_closed() && (0..self.contents.layout.files.len()).all(|file| self.is_untouched(file))
    }

    /// If the folders have changed, makes them writable, and removes whatever is not the version's.
    pub fn open_folders(&self) -> io::Result<()> {
        if self.are_folders_closed() {
            return Ok(());
        }
        self.contents
            .layout
            .tiers()
            .try_for_each(|tier| self.in_own_folders(tier, || self.remove_strays_in(tier)))
    }

    /// Every file is finished.
    pub fn close_folders(&self) -> io::Result<()> {
        if !self.are_folders_closed() {
            self.all_folders().try_for_each(|folder| stamp(&folder, FOLDER_MODE))?;
            *self.closed_folders.lock() = self.fingerprint_folders();
        }
        Ok(())
    }

    fn are_folders_closed(&self) -> bool {
        let closed = *self.closed_folders.lock();
        closed.is_some() && closed == self.fingerprint_folders()
    }

    fn fingerprint_folders(&self) -> Option<u64> {
        self.all_folders().map(|folder| stat(&folder)).collect::<io::Result<Vec<_>>>().ok().map(fingerprint)
    }

    /// Leaves in a file's place either nothing, or a plain file of ours that has no other name.
    fn reclaim(&self, file: usize) -> io::Result<Option<Stat>> {
        let place = self.place(file);
        self.in_own_folders(self.contents.layout.files[file], || {
            make_way(&place)?;
            match own_file(&place).filter(|found| found.st_nlink == 1) {
                None => remove(&place).map(|()| None),
                found => Ok(found),
            }
        })
    }

    fn remove_strays_in(&self, tier: Tier) -> io::Result<()> {
        let folders = self.folders_in(tier);
        for folder in &folders {
            let path = self.in_model(tier, folder);
            make_dirs(&path).and_then(|()| set_mode(&path, 0o755))?;
            for entry in fs::read_dir(&path)? {
                let name = folder.join(entry?.file_name());
                let found = stat(&self.in_model(tier, &name))?;
                let belongs = kind(&found).is_dir() && folders.contains(&*name)
                    || self.is_in_its_place(tier, &name, &found);
                if !(belongs && is_own(&found)) {
                    let stray = self.in_model(tier, &name);
                    tracing::warn!(?stray, "removing what a reader left in a model's directory");
                    remove_tree(&stray)?;
                }
            }
        }
        Ok(())
    }

    /// A folder that root has made and filled cannot be removed, or even moved. If one is in the way of `work`,
    /// all the folders are replaced.
    fn in_own_folders<T>(&self, tier: Tier, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match work() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                self.replace_folders(tier).and_then(|()| work())
            }
            outcome => outcome,
        }
    }

    /// The version's files are linked into new folders, which take the place of the old in one step. Those
    /// go with the replica, and until then lead to the new ones, since a reader may be working in them.
    fn replace_folders(&self, tier: Tier) -> io::Result<()> {
        let (model, other) =
            (self.folders.of(tier).join(MODEL), self.folders.of(tier).join(chainload_paths::unguessable()?));
        self.folders_in(tier).iter().try_for_each(|folder| make_dirs(&other.join(folder)))?;
        let is_ours = |path: &&str| {
            let place = model.join(path);
            make_way(&place).is_ok() && stat(&place).is_ok_and(|it| is_own(&it) && !kind(&it).is_dir())
        };
        let kept: Vec<_> =
            self.contents.manifest.files().iter().map(|file| &*file.path).filter(is_ours).collect();
        kept.iter().try_for_each(|path| fs::hard_link(model.join(path), other.join(path)))?;
        rustix::fs::renameat_with(CWD, &*other, CWD, &*model, RenameFlags::EXCHANGE)?;
        kept.into_iter().try_for_each(|path| {
            let (up, draft) = ("../".repeat(path.split('/').count()), other.with_extension("link"));
            symlink(format!("{up}{MODEL}/{path}"), &draft).and_then(|()| fs::rename(draft, other.join(path)))
        })
    }

    fn in_model(&self, tier: Tier, path: &Path) -> TierPath {
        self.folders.of(tier).join(Path::new(MODEL).iter().chain(path).collect::<PathBuf>())
    }

    fn all_folders(&self) -> impl Iterator<Item = TierPath> {
        self.contents
            .layout
            .tiers()
            .flat_map(|tier| self.folders_in(tier).into_iter().map(move |it| (tier, it)))
            .map(|(tier, folder)| self.in_model(tier, folder))
    }

    /// The model's folders in one tier, each before those inside it.
    fn folders_in(&self, tier: Tier) -> BTreeSet<&Path> {
        let files = self.contents.manifest.files().iter().zip(&self.contents.layout.files);
        let here = files.filter(|&(_, &place)| place == tier || tier == self.contents.layout.home);
        here.flat_map(|(file, _)| Path::new(&file.path).ancestors().skip(1)).collect()
    }

    fn is_in_its_place(&self, tier: Tier, name: &Path, found: &Stat) -> bool {
        let Some(file) = name.to_str().and_then(|name| self.contents.manifest.find(name)) else {
            return false;
        };
        match self.contents.layout.files[file] == tier {
            true => kind(found).is_file(),
            false => fs::read_link(self.in_model(tier, name)).is_ok_and(|to| to == self.place(file).shown()),
        }
    }
}

/// Whether readers may have the file open.
fn is_exposed(found: &Stat) -> bool {
    found.st_mode & FILE_MODE == FILE_MODE
}

fn stamp(path: &TierPath, mode: u32) -> io::Result<()> {
    let (root, path) = path.at();
    rustix::fs::chmodat(root, path, Mode::from_raw_mode(mode), AtFlags::empty())?;
    let times = Timestamps { last_access: STAMP, last_modification: STAMP };
    Ok(rustix::fs::utimensat(root, path, &times, AtFlags::empty())?)
}
