//! The model's directory as readers see it, and how a change to it is noticed.
//!
//! A file is private until all its chunks are verified. Then it becomes read-only, and so do its folders once
//! the version is whole. That stops every accident but root's. So each also gets one fixed modification time,
//! which any write replaces, and no reader is given the directory until every one of them shows it again.

use std::{
    collections::BTreeSet,
    fs::{self, Metadata},
    io,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, CWD, RenameFlags, Timespec, Timestamps},
    process::geteuid,
};

use super::{
    files::{FILE_MODE, make_dirs, open_for_mending, open_for_writing, remove_tree, set_mode, with_parents},
    replica::Replica,
    root::TierPath,
};
use crate::{Tier, ledger::links::MODEL};

/// The start of 2000. Some archive formats cannot hold a time before 1980.
const STAMP: Timespec = Timespec { tv_sec: 946_684_800, tv_nsec: 0 };
const FOLDER_MODE: u32 = 0o555;

impl Replica {
    /// Gives readers a file whose chunks are all verified.
    pub(crate) fn finish(&self, file: usize) -> io::Result<()> {
        let (entry, (path, _)) = (&self.manifest.files()[file], self.locate(file));
        match fs::symlink_metadata(&path) {
            Ok(found) if found.len() != entry.size => open_for_mending(&path, entry.size).map(drop)?,
            Err(_) if entry.size == 0 => with_parents(&path, open_for_writing).map(drop)?,
            found => found.map(drop)?,
        }
        if self.layout.files[file] != self.layout.home {
            match with_parents(&self.model_dir().join(&entry.path), |link| symlink(path.shown(), link)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                linked => linked?,
            }
        }
        // Last, because it says that the file is finished.
        stamp(&path, FILE_MODE)?;
        crate::crash::point("file made read-only");
        Ok(())
    }

    /// Whether readers may have the file open.
    pub(crate) fn is_exposed(&self, file: usize) -> bool {
        fs::symlink_metadata(self.locate(file).0).is_ok_and(|found| found.mode() & 0o044 != 0)
    }

    /// Whether nothing has written the file since it was finished.
    pub(crate) fn is_untouched(&self, file: usize) -> bool {
        let size = self.manifest.files()[file].size;
        fs::symlink_metadata(self.locate(file).0)
            .is_ok_and(|it| it.len() == size && is_stamped(&it, FILE_MODE))
    }

    /// Whether all of the directory is as [`Self::close_folders`] left it.
    pub(crate) fn is_sealed(&self) -> bool {
        let is_closed =
            |tier| self.folders(tier).iter().all(|folder| is_closed(&self.in_model(tier, folder)));
        self.layout.tiers().all(is_closed) && (0..self.layout.files.len()).all(|file| self.is_untouched(file))
    }

    /// Makes the folders that have changed writable, and removes from them whatever is not the version's.
    pub(crate) fn open_folders(&self) -> io::Result<()> {
        for tier in self.layout.tiers() {
            let (folders, mut resists) = (self.folders(tier), false);
            for folder in folders.iter().filter(|folder| !is_closed(&self.in_model(tier, folder))) {
                let path = self.in_model(tier, folder);
                make_dirs(&path).and_then(|()| set_mode(&path, 0o755))?;
                for entry in fs::read_dir(&path)? {
                    let entry = entry?;
                    let (name, found) = (folder.join(entry.file_name()), entry.metadata()?);
                    let belongs = found.is_dir() && folders.contains(&*name)
                        || self.is_own_file(tier, &name, found.file_type());
                    if belongs && found.uid() == geteuid().as_raw() {
                        continue;
                    }
                    let stray = self.in_model(tier, &name);
                    tracing::warn!(?stray, "removing what a reader left in a model's directory");
                    resists |= remove_tree(&stray).is_err();
                }
            }
            if resists {
                self.replace_folders(tier)?;
            }
        }
        Ok(())
    }

    /// A folder that root has made and filled cannot be removed, or even moved. So the version's files are
    /// linked into new folders, which take the place of the old in one step. Those go with the replica.
    fn replace_folders(&self, tier: Tier) -> io::Result<()> {
        let (model, other) =
            (self.dir(tier).join(MODEL), self.dir(tier).join(chainload_paths::unguessable()?));
        self.folders(tier).iter().try_for_each(|folder| make_dirs(&other.join(folder)))?;
        for file in self.manifest.files() {
            match fs::hard_link(model.join(&file.path), other.join(&file.path)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(rustix::fs::renameat_with(CWD, &*other, CWD, &*model, RenameFlags::EXCHANGE)?)
    }

    /// Every file is whole and untouched.
    pub(crate) fn close_folders(&self) -> io::Result<()> {
        let linked = (0..self.layout.files.len()).filter(|&file| self.layout.files[file] != self.layout.home);
        let lacks_link =
            |&file: &usize| !self.model_dir().join(&self.manifest.files()[file].path).is_symlink();
        linked.filter(lacks_link).try_for_each(|file| self.finish(file))?;
        self.layout.tiers().try_for_each(|tier| {
            self.folders(tier).iter().try_for_each(|folder| stamp(&self.in_model(tier, folder), FOLDER_MODE))
        })
    }

    fn in_model(&self, tier: Tier, path: &Path) -> TierPath {
        self.dir(tier).join(Path::new(MODEL).iter().chain(path).collect::<PathBuf>())
    }

    /// The model's folders in one tier, each before those inside it.
    fn folders(&self, tier: Tier) -> BTreeSet<&Path> {
        let files = self.manifest.files().iter().zip(&self.layout.files);
        let here = files.filter(|&(_, &place)| place == tier || tier == self.layout.home);
        here.flat_map(|(file, _)| Path::new(&file.path).ancestors().skip(1)).collect()
    }

    fn is_own_file(&self, tier: Tier, name: &Path, kind: fs::FileType) -> bool {
        let Some(file) = name.to_str().and_then(|name| self.manifest.find(name)) else { return false };
        match self.layout.files[file] == tier {
            true => kind.is_file(),
            false => {
                fs::read_link(self.in_model(tier, name)).is_ok_and(|to| to == self.locate(file).0.shown())
            }
        }
    }
}

fn stamp(path: &Path, mode: u32) -> io::Result<()> {
    set_mode(path, mode)?;
    let times = Timestamps { last_access: STAMP, last_modification: STAMP };
    Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::empty())?)
}

fn is_stamped(found: &Metadata, mode: u32) -> bool {
    (found.mtime(), found.mtime_nsec(), found.mode() & 0o7777) == (STAMP.tv_sec, 0, mode)
}

fn is_closed(folder: &Path) -> bool {
    fs::symlink_metadata(folder).is_ok_and(|found| is_stamped(&found, FOLDER_MODE))
}
