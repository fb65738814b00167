//! The folders of `model/`, and how they are put right when root has changed them.
//!
//! Once the version is whole they are read-only, and hold its files and nothing else.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Arc,
};

use chainload_gate::MODEL;
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, Stat};

use super::{
    early::{ARRIVED, EARLY},
    files::{
        is_own, kind, make_dirs, make_way, measure_whole, read_link, remove_tree, set_mode, stamp, stat,
    },
    folders::{FILLING, Folders},
    root::TierPath,
    tracking::{differs_only_in_flags, fingerprint},
};
use crate::{Tier, ledger::contents::Contents, space::Space};

const FOLDER_MODE: u32 = 0o555;

pub(crate) struct ModelTree {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    /// The fingerprint of the folders, as they were last closed.
    closed: Mutex<Option<u64>>,
    /// Earlier trees that could not be put right, and what they occupy.
    set_aside: Mutex<Vec<(Tier, TierPath, u64)>>,
}

/// Where a link leads that stands for a file until that is verified: nowhere, even for one who would create it.
pub(crate) fn placeholder() -> &'static Path {
    Path::new(".chainload/not-verified-yet")
}

impl ModelTree {
    pub fn new(contents: Arc<Contents>, folders: Arc<Folders>) -> Self {
        Self { contents, folders, closed: Mutex::default(), set_aside: Mutex::default() }
    }

    /// Finds what an earlier agent set aside.
    pub fn adopt(&self) {
        for tier in self.contents.layout.tiers() {
            for entry in fs::read_dir(self.folders.of(tier)).into_iter().flatten().flatten() {
                let is_known = [MODEL, FILLING, EARLY, ARRIVED].iter().any(|&it| it == entry.file_name());
                if !is_known && entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                    self.record_set_aside(tier, self.folders.of(tier).join(entry.file_name()));
                }
            }
        }
    }

    /// Finds them closed, if they are immutable and just as closing leaves them.
    pub fn adopt_as_closed(&self) {
        let is_stamped =
            |it: Stat| it.st_mtime == chainload_paths::FOLDER_TIME && it.st_mode & 0o7777 == FOLDER_MODE;
        if self.all_folders().all(|it| stat(&it).is_ok_and(is_stamped) && super::files::is_immutable(&it)) {
            _ = self.close();
        }
    }

    /// If the folders have changed, makes them ours again, and removes whatever is not the version's.
    pub fn open(&self) -> io::Result<()> {
        if self.is_closed() {
            return Ok(());
        }
        self.contents
            .layout
            .tiers()
            .try_for_each(|tier| self.in_own_folders(tier, || self.remove_strays_in(tier)))
    }

    /// Every file is finished. Returns false if the folders have been changed since they were opened.
    pub fn close(&self) -> io::Result<bool> {
        if self.is_closed() {
            return Ok(true);
        }
        self.all_folders()
            .try_for_each(|folder| stamp(&folder, FOLDER_MODE, chainload_paths::FOLDER_TIME))?;
        // In this order, so that a change shows either in the listing or in the next fingerprint.
        let closed = self.fingerprint();
        for tier in self.contents.layout.tiers() {
            let (folders, mut entries) = (self.model_folders(), 0);
            for folder in &folders {
                let (own, strays) = self.list(tier, folder, &folders)?;
                if !strays.is_empty() {
                    return Ok(false);
                }
                entries += own;
            }
            if entries + 1 != folders.len() + self.paths_in(tier).count() {
                return Ok(false);
            }
        }
        *self.closed.lock() = closed;
        Ok(closed.is_some())
    }

    /// `flag` sets or clears the folders' immutable flags, which leaves them closed if they were.
    pub fn excuse_flagging(&self, flag: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let look = || Vec::from_iter(self.all_folders().flat_map(|folder| stat(&folder)));
        let (before, was_closed) = (look(), self.is_closed());
        flag()?;
        let now = self.fingerprint();
        if was_closed
            && before.iter().zip(&look()).all(|(before, after)| differs_only_in_flags(before, after))
        {
            *self.closed.lock() = now;
        }
        Ok(())
    }

    pub fn is_closed(&self) -> bool {
        let closed = *self.closed.lock();
        closed.is_some() && closed == self.fingerprint()
    }

    /// A folder that root has made and filled cannot be removed, or even moved. If one is in the way of `work`,
    /// all the folders are replaced.
    pub fn in_own_folders<T>(&self, tier: Tier, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match work() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                self.replace_folders(tier).and_then(|()| work())
            }
            outcome => outcome,
        }
    }

    /// What replaced folders still hold. No layout has room for it.
    pub fn space_set_aside(&self) -> Space {
        self.set_aside.lock().iter().map(|(tier, _, bytes)| Space::only(*tier, *bytes)).sum()
    }

    pub fn folders_set_aside(&self) -> Vec<PathBuf> {
        self.set_aside.lock().iter().filter(|(.., bytes)| *bytes > 0).map(|(_, it, _)| it.shown()).collect()
    }

    /// Root may have deleted some.
    pub fn measure_set_aside(&self) {
        self.set_aside.lock().retain_mut(|(_, folder, bytes)| {
            *bytes = measure_whole(folder).unwrap_or(*bytes);
            *bytes > 0
        });
    }

    fn record_set_aside(&self, tier: Tier, folder: TierPath) {
        let bytes = measure_whole(&folder).unwrap_or(self.contents.layout.space[tier]);
        self.set_aside.lock().push((tier, folder, bytes));
    }

    fn fingerprint(&self) -> Option<u64> {
        self.all_folders().map(|place| stat(&place)).collect::<io::Result<Vec<_>>>().ok().map(fingerprint)
    }

    fn remove_strays_in(&self, tier: Tier) -> io::Result<()> {
        let folders = self.model_folders();
        for folder in &folders {
            let path = self.in_model(tier, folder);
            make_dirs(&path)?;
            // One that is in order is left alone, since it may be immutable.
            if stat(&path)?.st_mode & FOLDER_MODE != FOLDER_MODE {
                set_mode(&path, 0o755)?;
            }
            for stray in self.list(tier, folder, &folders)?.1 {
                tracing::warn!(?stray, "removing what a reader left in a model's directory");
                set_mode(&path, 0o755).and_then(|()| remove_tree(&stray))?;
            }
        }
        Ok(())
    }

    /// How many of a folder's entries are the version's, and which are not.
    fn list(&self, tier: Tier, folder: &Path, all: &BTreeSet<&Path>) -> io::Result<(usize, Vec<TierPath>)> {
        let (mut own, mut strays) = (0, Vec::new());
        for entry in fs::read_dir(self.in_model(tier, folder))? {
            let name = folder.join(entry?.file_name());
            let found = match stat(&self.in_model(tier, &name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                found => found?,
            };
            // 0.2.0 linked to the other tier's files. Only its readers look here, and they may still be running.
            if kind(&found).is_symlink() && self.tier_of(&name).is_some_and(|it| it != tier) {
                continue;
            }
            let belongs =
                kind(&found).is_dir() && all.contains(&*name) || self.is_in_its_place(tier, &name, &found);
            if belongs && is_own(&found) { own += 1 } else { strays.push(self.in_model(tier, &name)) }
        }
        Ok((own, strays))
    }

    /// The version's files are linked into new folders, which take the place of the old in one step. Those
    /// go with the replica, and until then lead to the new ones, since a reader may be working in them.
    fn replace_folders(&self, tier: Tier) -> io::Result<()> {
        let (model, other) =
            (self.folders.of(tier).join(MODEL), self.folders.of(tier).join(chainload_paths::unguessable()?));
        // Not one that is immutable.
        let is_linked = |path: &&str| {
            let place = model.join(path);
            make_way(&place).is_ok()
                && stat(&place).is_ok_and(|it| is_own(&it) && !kind(&it).is_dir())
                && fs::hard_link(place, other.join(path)).is_ok()
        };
        let replace = || -> io::Result<_> {
            self.model_folders().iter().try_for_each(|folder| make_dirs(&other.join(folder)))?;
            let (kept, lost): (Vec<_>, Vec<_>) = self.paths_in(tier).partition(is_linked);
            lost.iter().try_for_each(|path| symlink(placeholder(), other.join(path)))?;
            rustix::fs::renameat_with(CWD, &*other, CWD, &*model, RenameFlags::EXCHANGE)?;
            Ok((kept, lost))
        };
        let (kept, lost) = replace().inspect_err(|_| _ = remove_tree(&other))?;
        let redirect = |path: &str| {
            let (up, draft) = ("../".repeat(path.split('/').count()), other.with_extension("link"));
            symlink(format!("{up}{MODEL}/{path}"), &draft)?;
            fs::rename(&draft, other.join(path)).inspect_err(|_| _ = fs::remove_file(&draft))
        };
        let outcome = kept.into_iter().try_for_each(redirect);
        // Only an agent that is root can free these.
        let is_in_the_tier = |path: &&str| {
            other.join(path).folders_above().all(|folder| stat(&folder).is_ok_and(|it| kind(&it).is_dir()))
        };
        lost.into_iter().filter(is_in_the_tier).for_each(|path| _ = redirect(path));
        self.record_set_aside(tier, other);
        outcome
    }

    fn in_model(&self, tier: Tier, path: &Path) -> TierPath {
        self.folders.of(tier).join(Path::new(MODEL).iter().chain(path).collect::<PathBuf>())
    }

    /// Each before those inside it.
    pub fn all_folders(&self) -> impl Iterator<Item = TierPath> {
        self.contents
            .layout
            .tiers()
            .flat_map(|tier| self.model_folders().into_iter().map(move |it| (tier, it)))
            .map(|(tier, folder)| self.in_model(tier, folder))
    }

    /// Of the files that are in one tier.
    fn paths_in(&self, tier: Tier) -> impl Iterator<Item = &str> {
        self.contents.layout.files_in(tier).map(|file| &*self.contents.manifest.files()[file].path)
    }

    /// The model's folders, each before those inside it.
    fn model_folders(&self) -> BTreeSet<&Path> {
        self.contents
            .manifest
            .files()
            .iter()
            .flat_map(|file| Path::new(&file.path).ancestors().skip(1))
            .collect()
    }

    fn tier_of(&self, name: &Path) -> Option<Tier> {
        Some(self.contents.layout.tier_of(self.contents.manifest.find(name.to_str()?)?))
    }

    /// A link there stands for a file that is late or withdrawn, which may take its place at any moment.
    fn is_in_its_place(&self, tier: Tier, name: &Path, found: &Stat) -> bool {
        let is_foreign = |to: PathBuf| to != placeholder() && Some(to.as_os_str()) != name.file_name();
        self.tier_of(name) == Some(tier)
            && (kind(found).is_file()
                || kind(found).is_symlink() && !read_link(&self.in_model(tier, name)).is_ok_and(is_foreign))
    }
}
