//! A part's `model/`: read-only folders, with a link to each of its files and nothing else.
//!
//! The links are absolute, so they lead to the same files from beneath a gate. Hard links would be names that the
//! [tracker](super::tracking) does not watch, and that would keep a withdrawn file in its readers' reach.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use chainload_gate::MODEL;
use chainload_model::Part;
use parking_lot::Mutex;

use super::{
    files::{Linker, make_dirs, read_link, remove_tree, set_mode, stamp, stat},
    folders::Folders,
    root::TierPath,
    tracking::fingerprint,
};
use crate::{leases::Leases, ledger::contents::Contents};

pub(crate) struct PartLinks {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    part: Arc<Part>,
    dir: TierPath,
    /// The fingerprint of the folders, as they were last seen to be right.
    closed: Mutex<Option<u64>>,
}

impl PartLinks {
    pub fn new(contents: Arc<Contents>, folders: Arc<Folders>, part: Arc<Part>, dir: &TierPath) -> Self {
        Self { contents, folders, part, dir: dir.clone(), closed: Mutex::default() }
    }

    pub fn is_closed(&self) -> bool {
        self.closed.lock().is_some_and(|closed| Some(closed) == self.fingerprint())
    }

    /// Makes them, or puts them right. Returns false if they have been changed meanwhile. One thread at a time.
    pub fn close(&self) -> io::Result<bool> {
        if self.is_closed() {
            return Ok(true);
        }
        self.tell_readers_of_a_change();
        match self.make() {
            // What root has made can be moved aside, if not removed.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                fs::rename(self.dir.join(MODEL), self.dir.join(chainload_paths::unguessable()?))?;
                self.make()
            }
            made => made,
        }?;
        // In this order, so that a change shows either here or in the next fingerprint.
        let closed = self.fingerprint();
        let is_right = self.strays()?.is_empty() && self.first_wrong().is_none();
        *self.closed.lock() = closed.filter(|_| is_right);
        Ok(is_right)
    }

    pub fn tell_readers_of_a_change(&self) {
        if let Some(path) = (!self.is_closed()).then(|| self.first_wrong()).flatten() {
            Leases(&self.dir).spoil(&format!("{path} was deleted, moved or replaced"));
        }
    }

    fn make(&self) -> io::Result<()> {
        let (folders, linker) = (self.all_folders(), Linker::default());
        folders.iter().try_for_each(|folder| make_dirs(folder).and_then(|()| set_mode(folder, 0o755)))?;
        self.strays()?.iter().try_for_each(|stray| remove_tree(stray))?;
        self.each().try_for_each(|(path, target)| linker.make(&target, &self.place(path.as_ref())))?;
        folders.iter().try_for_each(|folder| stamp(folder, 0o555))
    }

    fn first_wrong(&self) -> Option<&str> {
        let is_wrong =
            |(path, target): &(&str, _)| read_link(&self.place(path.as_ref())).as_ref() != Ok(target);
        self.each().find(is_wrong).map(|(path, _)| path)
    }

    fn strays(&self) -> io::Result<Vec<TierPath>> {
        let (folders, mut strays) = (self.model_folders(), Vec::new());
        let find = |name: &Path| self.part.place_of(self.contents.manifest.find(name.to_str()?)?);
        for folder in &folders {
            for entry in fs::read_dir(self.place(folder))? {
                let name = folder.join(entry?.file_name());
                strays
                    .extend((!folders.contains(&*name) && find(&name).is_none()).then(|| self.place(&name)));
            }
        }
        Ok(strays)
    }

    /// Each link's path in the version, and where it leads.
    fn each(&self) -> impl Iterator<Item = (&str, PathBuf)> {
        self.paths().zip(self.part.files().iter().map(|&file| self.folders.in_model(file).shown()))
    }

    fn paths(&self) -> impl Iterator<Item = &str> {
        self.part.files().iter().map(|&file| &*self.contents.manifest.files()[file].path)
    }

    /// Each before those inside it.
    fn model_folders(&self) -> BTreeSet<&Path> {
        self.paths().flat_map(|path| Path::new(path).ancestors().skip(1)).chain([Path::new("")]).collect()
    }

    fn all_folders(&self) -> Vec<TierPath> {
        self.model_folders().into_iter().map(|folder| self.place(folder)).collect()
    }

    fn fingerprint(&self) -> Option<u64> {
        self.all_folders().iter().map(stat).collect::<io::Result<Vec<_>>>().ok().map(fingerprint)
    }

    fn place(&self, path: &Path) -> TierPath {
        self.dir.join(Path::new(MODEL).iter().chain(path).collect::<PathBuf>())
    }
}
