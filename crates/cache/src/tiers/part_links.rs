//! A part's `model/`: read-only folders, with a hard link to each of its files and nothing else. So any copy or
//! mount of it has the files themselves.
//!
//! A file that is late, withdrawn or in the other tier has a symbolic link instead, and readers then see the part through
//! a [gate](super::gate). Such links are absolute, so they lead to the same files from beneath that.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use chainload_gate::{Gate, MODEL};
use chainload_model::Part;
use parking_lot::Mutex;

use super::{
    files::{
        Linker, hard_link, is_immutable, is_same_file, make_dirs, read_link, remove, remove_tree, rename,
        set_mode, stamp, stat,
    },
    folders::{DRAFT, Folders, unshare},
    immutable::flag,
    replica::Replica,
    root::TierPath,
    tracking::fingerprint,
};
use crate::{leases::Leases, ledger::contents::Contents};

pub(crate) struct PartLinks {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    part: Arc<Part>,
    dir: Arc<TierPath>,
    /// The fingerprint of the folders, as they were last seen to be right.
    closed: Mutex<Option<u64>>,
    /// From when the folder was chosen for removal, until it is emptied or asked for again.
    is_unwanted: AtomicBool,
    /// As the last [`Self::set_immutable`] left them.
    is_flagged: AtomicBool,
}

impl PartLinks {
    pub fn new(contents: Arc<Contents>, folders: Arc<Folders>, part: Arc<Part>, dir: &TierPath) -> Self {
        let dir = folders.add_part(dir, part.clone());
        Self {
            contents,
            folders,
            part,
            dir,
            closed: Mutex::default(),
            is_unwanted: false.into(),
            is_flagged: false.into(),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.closed.lock().is_some_and(|closed| Some(closed) == self.fingerprint())
    }

    /// Makes them, or puts them right. Returns false if they have been changed meanwhile. `checking` is held.
    pub fn close(&self, replica: &Replica) -> io::Result<bool> {
        self.keep();
        replica.model_dir.without_changes(|| {
            if self.is_closed() && self.unshared(replica).next().is_none() {
                return Ok(true);
            }
            *self.closed.lock() = None;
            self.tell_readers_of_a_change();
            self.remake(replica)
        })
    }

    /// Sets or clears the immutable flag on its folders. `model/` gets it first, and loses it last.
    pub fn set_immutable(&self, gate: &Gate, on: bool) -> io::Result<()> {
        let outcome = self.flag_folders(gate, on);
        self.is_flagged.store(on && outcome.is_ok(), SeqCst);
        outcome
    }

    /// Touches no file.
    pub fn was_left_immutable(&self) -> bool {
        self.is_flagged.load(SeqCst)
    }

    fn flag_folders(&self, gate: &Gate, on: bool) -> io::Result<()> {
        let mut folders = self.all_folders();
        if folders.iter().all(|it| is_immutable(it) == on) {
            return Ok(());
        }
        if !on {
            folders.reverse();
        }
        let was_closed = self.is_closed();
        gate.require_answers().and_then(|()| folders.iter().try_for_each(|it| flag(gate, it, on)))?;
        if was_closed { self.note_if_right().map(drop) } else { Ok(()) }
    }

    fn remake(&self, replica: &Replica) -> io::Result<bool> {
        // As an earlier agent has left them, whose flag this one may be unable to lift.
        if self.all_folders().iter().all(is_immutable)
            && self.unshared(replica).next().is_none()
            && self.note_if_right()?
        {
            return Ok(true);
        }
        self.set_immutable(&replica.immutable.gate, false)?;
        match self.make() {
            // What root has made can be moved aside, if not removed.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                fs::rename(self.dir.join(MODEL), self.dir.join(chainload_paths::unguessable()?))?;
                self.make()
            }
            made => made,
        }?;
        self.unshared(replica).try_for_each(|file| self.share(replica, file))?;
        self.all_folders()
            .iter()
            .try_for_each(|folder| stamp(folder, 0o555, chainload_paths::FOLDER_TIME))?;
        self.note_if_right()
    }

    fn note_if_right(&self) -> io::Result<bool> {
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
        let mut others = self.files().filter(|&file| !self.is_shared(file));
        others.try_for_each(|file| linker.make(&self.folders.in_model(file).shown(), &self.name(file)))
    }

    fn first_wrong(&self) -> Option<&str> {
        let leads_to_it = |file| read_link(&self.name(file)) == Ok(self.folders.in_model(file).shown());
        // In this order, since the file may be withdrawn meanwhile.
        let wrong = self.files().find(|&file| !self.is_shared(file) && !leads_to_it(file));
        wrong.map(|file| &*self.contents.manifest.files()[file].path)
    }

    /// The files that could have hard links here, and have none.
    fn unshared(&self, replica: &Replica) -> impl Iterator<Item = usize> {
        let layout = &self.contents.layout;
        self.files().filter(|&file| {
            layout.tier_of(file) == layout.home
                && replica.model_dir.tracker.is_finished(file)
                && !self.is_shared(file)
        })
    }

    fn is_shared(&self, file: usize) -> bool {
        stat(&self.name(file))
            .is_ok_and(|ours| stat(&self.folders.in_model(file)).is_ok_and(|it| is_same_file(&ours, &it)))
    }

    fn share(&self, replica: &Replica, file: usize) -> io::Result<()> {
        let draft = self.dir.join(DRAFT);
        relink(replica, file, || {
            remove(&draft)?;
            hard_link(&self.folders.in_model(file), &draft)?;
            rename(&draft, &self.name(file)).inspect_err(|_| _ = remove(&draft))
        })
    }

    pub fn has_files(&self) -> bool {
        self.files().any(|file| self.is_shared(file))
    }

    /// While the part has neither claims nor readers. Returns false if [`Self::empty`] is due already.
    pub fn give_up(&self) -> bool {
        !self.is_unwanted.swap(true, SeqCst)
    }

    /// Removes the hard links, unless the part has been asked for since [`Self::give_up`]. `checking` is held.
    pub fn empty(&self, replica: &Replica) {
        if self.is_unwanted.load(SeqCst) {
            let take = |file| relink(replica, file, || unshare(&self.folders, &self.dir, file));
            _ = replica.model_dir.without_changes(|| {
                self.set_immutable(&replica.immutable.gate, false)?;
                self.files().filter(|&it| self.is_shared(it)).try_for_each(take)
            });
        }
        self.keep();
    }

    pub fn keep(&self) {
        self.is_unwanted.store(false, SeqCst);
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

    fn files(&self) -> impl Iterator<Item = usize> {
        self.part.files().iter().copied()
    }

    fn name(&self, file: usize) -> TierPath {
        self.folders.in_part(&self.dir, file)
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

/// A failure is this part's alone, so its kind must not make the replica be given up.
fn relink(replica: &Replica, file: usize, link: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let (place, path) = (replica.folders.in_model(file), &replica.manifest.files()[file].path);
    let linked = replica
        .model_dir
        .tracker
        .excuse_linking(file, &place, || replica.immutable.lifted(&replica.model_dir, &place, link));
    linked.map_err(|cause| match cause.kind() {
        io::ErrorKind::PermissionDenied => io::Error::other(format!("cannot link to {path}: {cause}")),
        kind => io::Error::new(kind, format!("cannot link to {path}: {cause}")),
    })
}
