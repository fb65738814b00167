//! A replica's files in memory, from their first chunk until readers have them, and back if they go bad.
//!
//! A file is filled as `filling/N`, where no reader's path leads. It is moved to `model/` only once all its
//! chunks are verified, and moved out again as soon as one is found rotten. In `model/` it is read-only. That
//! stops every accident but root's, and [`super::tracking`] notices those.

use std::{io, path::Path, sync::Arc};

use chainload_gate::MODEL;
use chainload_model::{ChunkSet, Part};
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, SeekFrom, Stat, seek};

use super::{
    device::{Device, ExposedFile, Region},
    files::{
        FILE_MODE, Linker, hard_link, is_beneath_own_folders, is_own, kind, make_link, make_way,
        open_for_mending, open_for_reading, open_for_writing, own_file, remove, remove_in_tier, remove_tree,
        rename, set_mode, stat,
    },
    folders::unshare,
    folders::{Folders, OPENING},
    model_tree::{ModelTree, placeholder},
    open::Tiers,
    orphans::Orphans,
    root::TierPath,
    stable_path::View,
    tracking::{Doubt, Observed, Tracker},
};
use crate::ledger::contents::Contents;

/// Such files stay watched by inode, so that [`Orphans`] hears when they go. A watch takes a kilobyte.
const LARGE_BYTES: u64 = 1 << 20;
const FEW_FILES: usize = 256;

pub(crate) struct ModelDir {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    pub tree: ModelTree,
    pub tracker: Tracker,
    pub orphans: Orphans,
    /// Held from deciding that a file belongs in `model/`, or does not, until it has been moved.
    moving: Mutex<()>,
}

impl ModelDir {
    pub fn new(contents: Arc<Contents>, folders: Arc<Folders>, tiers: &Tiers) -> Self {
        let tracker = Tracker::new(tiers.watcher.clone(), contents.manifest.clone(), folders.clone());
        let orphans = Orphans::new(contents.clone(), folders.clone(), tiers.watcher.clone(), tiers.granules);
        let tree = ModelTree::new(contents.clone(), folders.clone());
        Self { contents, folders, tree, tracker, orphans, moving: Mutex::default() }
    }

    pub fn path(&self) -> TierPath {
        self.folders.home().join(MODEL)
    }

    /// The same of each part.
    pub fn part_paths(&self) -> Vec<TierPath> {
        self.folders.parts().iter().map(|dir| dir.join(MODEL)).collect()
    }

    pub fn place(&self, file: usize) -> TierPath {
        self.folders.locate(file).0
    }

    pub fn is_complete(&self) -> bool {
        self.contents.is_complete()
    }

    /// Whether it is whole, and where readers find it.
    pub fn is_shown(&self, file: usize) -> bool {
        self.contents.holds_file(file) && self.folders.is_in_model(file)
    }

    /// Where readers would find them.
    pub fn held_files(&self) -> impl Iterator<Item = TierPath> {
        let held = self.contents.layout.files().filter(|&file| self.contents.holds_file(file));
        held.map(|file| self.folders.in_model(file))
    }

    /// Finds an earlier agent's files, and trusts none. Returns those that have been deleted or cut short.
    pub fn adopt(&self) -> Vec<usize> {
        self.folders.all().for_each(|dir| _ = remove_tree(&dir.join(OPENING)));
        self.tree.adopt();
        self.orphans.adopt();
        let is_lost = |&file: &usize| {
            if stat(&self.folders.in_model(file)).is_ok_and(|found| kind(&found).is_file()) {
                _ = self.folders.relocate(file, true, || remove_in_tier(&self.folders.in_filling(file)));
                // Agents before 0.2 filled files there.
                if !self.contents.holds_file(file) {
                    _ = self.withdraw(file);
                }
            }
            self.contents.has_begun(file) && {
                self.tracker.abandon(file);
                own_file(&self.place(file)).is_none_or(|it| (it.st_size as u64) < self.size(file))
            }
        };
        self.contents.layout.files().filter(is_lost).collect()
    }

    /// The chunks that an earlier agent began to write, whether or not it marked them. It says yes when in doubt.
    pub fn find_begun(&self) -> ChunkSet {
        let (manifest, mut begun) = (&self.contents.manifest, self.contents.held());
        for file in self.contents.layout.files().filter(|&file| !self.contents.holds_file(file)) {
            let opened = open_for_reading(&self.place(file));
            begun.extend(manifest.chunks_of_file(file).filter(|&id| match (&opened, manifest.chunk(id)) {
                (Ok(opened), chunk) => match seek(opened, SeekFrom::Data(chunk.offset)) {
                    Ok(data) => data < chunk.offset + u64::from(chunk.len),
                    Err(error) => error != rustix::io::Errno::NXIO,
                },
                (Err(error), _) => error.kind() != io::ErrorKind::NotFound,
            }));
        }
        begun
    }

    /// Passes if nobody else has changed the file, or still can.
    pub fn check(&self, file: usize) -> Result<(), Doubt> {
        self.tracker.check(file, &self.place(file))
    }

    /// Opens a file to be filled. One thread at a time.
    pub fn open_region(&self, file: usize, device: &dyn Device) -> io::Result<Arc<dyn Region>> {
        if self.folders.is_in_model(file) {
            self.withdraw(file)?;
        }
        // Only now does a file that is no longer ours have to give up its space.
        if stat(&self.folders.in_model(file)).map_or_else(is_unseen, |found| !kind(&found).is_symlink()) {
            self.stand_in_for(file, &Linker::default())?;
        }
        let (size, place, found) = (self.size(file), self.place(file), self.reclaim(file)?);
        self.orphans.look_for(file);
        if found.as_ref().is_some_and(is_exposed) {
            self.tracker.abandon(file);
            return Ok(Arc::new(ExposedFile(open_for_mending(&place, size)?)));
        }
        // Opened by a name of its own, so that our writes are not taken for another's.
        let own = self.folders.make_opening(file)?;
        let allocate = || device.allocate(&own, size, self.contents.manifest.chunk_bytes());
        let region = self.tracker.open_for_filling(file, [&place, &own], || {
            remove(&own)?;
            let region = match found {
                Some(_) => hard_link(&place, &own).and_then(|()| allocate()),
                None => allocate().and_then(|it| hard_link(&own, &place).map(|()| it)),
            };
            remove(&own).and(region)
        })?;
        // Whoever opens it from now on is heard.
        if !self.folders.without_openers(|| region.can_vouch()) {
            self.tracker.abandon(file);
        }
        Ok(region)
    }

    pub fn close_region(&self, file: usize, region: Arc<dyn Region>) {
        self.tracker.close(file, &self.place(file), region);
    }

    /// Gives a file that nobody is filling its proper shape, ready to be hashed. `None` if it has gone.
    pub fn observe_afresh(&self, file: usize) -> io::Result<Option<Observed>> {
        let (size, place) = (self.size(file), self.place(file));
        self.tracker.abandon(file);
        if self.folders.is_in_model(file) {
            if !is_beneath_own_folders(&place) {
                self.tree.in_own_folders(self.contents.layout.tier_of(file), || make_way(&place))?;
            }
            // Another name for it may be outside the tier, so such a file is taken as it is or not at all.
            match own_file(&place).filter(|found| found.st_size as u64 == size) {
                Some(found) if is_exposed(&found) => {}
                Some(found) if self.folders.has_only_our_names(file, &found) => set_mode(&place, FILE_MODE)?,
                _ => self.withdraw(file)?,
            }
        }
        let place = self.place(file);
        if !self.folders.is_in_model(file) {
            match self.reclaim(file)? {
                Some(found) if is_exposed(&found) => drop(open_for_mending(&place, size)?),
                Some(_) => open_for_writing(&place)?.set_len(size)?,
                None if size == 0 => drop(open_for_writing(&place)?),
                None => return Ok(None),
            }
        }
        self.tracker.observe_closed(file, &place).map(Some)
    }

    /// Gives readers a file whose chunks are all verified, unless it has been changed since. Returns whether it did.
    pub fn finish(&self, file: usize) -> io::Result<bool> {
        let _moving = self.moving.lock();
        let (from, to) = (self.place(file), self.folders.in_model(file));
        if !self.tracker.is_finished(file) {
            let must_move = !self.folders.is_in_model(file);
            if must_move {
                self.tree.in_own_folders(self.contents.layout.tier_of(file), || {
                    make_way(&to)?;
                    if stat(&to).is_ok_and(|it| kind(&it).is_dir()) { remove_tree(&to) } else { Ok(()) }
                })?;
            }
            let is_worth_a_watch =
                self.size(file) >= LARGE_BYTES || self.contents.layout.files().len() <= FEW_FILES;
            self.tracker.finish(file, is_worth_a_watch, [&from, &to], || {
                if must_move { self.folders.relocate(file, true, || rename(&from, &to)) } else { Ok(()) }
            })?;
            if let Some((inode, watch)) = self.tracker.finished(file) {
                self.orphans.give(file, inode, watch);
            }
        }
        Ok(self.tracker.is_finished(file))
    }

    /// Stops trusting a file, and takes it out of `model/`. It stays listed there, but does not open. One that
    /// is no longer ours, as after `chown`, may well be sound, so its readers keep it until it is fetched again.
    pub fn withdraw(&self, file: usize) -> io::Result<()> {
        let _moving = self.moving.lock();
        self.tracker.abandon(file);
        self.orphans.look_for(file);
        let taken =
            self.folders.parts().iter().map(|dir| unshare(&self.folders, dir, file)).collect::<Vec<_>>();
        self.move_out(file).and(taken.into_iter().collect())
    }

    fn move_out(&self, file: usize) -> io::Result<()> {
        if !self.folders.is_in_model(file) {
            return Ok(());
        }
        let (from, to) = (self.folders.in_model(file), self.folders.in_filling(file));
        let knot = knot(&from);
        if own_file(&from).is_none() {
            if stat(&from).is_err() && is_beneath_own_folders(&from) {
                _ = make_link(knot, &from);
            }
            return self.folders.relocate(file, false, || Ok(()));
        }
        self.folders.make_filling(file)?;
        self.tree.in_own_folders(self.contents.layout.tier_of(file), || {
            make_way(&from)?;
            if own_file(&from).is_none_or(|found| found.st_nlink > 1) {
                return self.folders.relocate(file, false, || make_link(knot, &from));
            }
            // Readers may have it open, whatever root has made of its mode.
            set_mode(&from, FILE_MODE).and_then(|()| make_link(knot, &to))?;
            let exchange = || Ok(rustix::fs::renameat_with(CWD, &*from, CWD, &*to, RenameFlags::EXCHANGE)?);
            self.folders.relocate(file, false, exchange)
        })
    }

    /// No file is finished or withdrawn meanwhile.
    pub fn without_changes<T>(&self, work: impl FnOnce() -> T) -> T {
        let _moving = self.moving.lock();
        work()
    }

    /// Frees a file that is no longer held.
    pub fn discard(&self, file: usize) -> io::Result<()> {
        self.orphans.take_back(file);
        self.withdraw(file)?;
        crate::crash::point("trimmed file withdrawn");
        self.stand_in_for(file, &Linker::default())?;
        remove_in_tier(&self.folders.in_filling(file))
    }

    /// Whether readers still find a file that has been withdrawn.
    pub fn is_left_to_readers(&self, file: usize) -> bool {
        let _moving = self.moving.lock();
        !self.folders.is_in_model(file)
            && stat(&self.folders.in_model(file)).is_ok_and(|it| kind(&it).is_file())
    }

    /// For a file that has proved wrong, and that [`Self::withdraw`] would leave.
    pub fn discard_if_given_away(&self, file: usize) -> io::Result<()> {
        let (_moving, place) = (self.moving.lock(), self.folders.in_model(file));
        if stat(&place).is_ok_and(|found| !is_own(&found)) {
            self.tree
                .in_own_folders(self.contents.layout.tier_of(file), || make_link(knot(&place), &place))?;
        }
        Ok(())
    }

    /// Moves a file here from another copy, and does not trust it.
    pub fn take(&self, source: &Self, file: usize) -> io::Result<()> {
        self.tracker.abandon(file);
        self.folders.make_filling(file)?;
        source.withdraw(file)?;
        let from = source.place(file);
        own_file(&from).ok_or(io::ErrorKind::NotFound)?;
        rename(&from, &self.place(file))
    }

    /// Lists the files that are not there yet, for an early reader that has no gate.
    pub fn list_missing(&self, part: &Part) -> io::Result<()> {
        let linker = Linker::default();
        part.files().iter().try_for_each(|&file| self.stand_in_for(file, &linker))
    }

    /// Whether the file can be checked and finished without replacing anything that readers may be using.
    pub fn is_within_reach(&self, file: usize) -> bool {
        own_file(&self.place(file)).is_some()
            && (!self.folders.is_in_model(file) || is_beneath_own_folders(&self.place(file)))
    }

    /// Whether a load could put back what is missing without replacing anything that root has put there or given away.
    pub fn is_all_ours(&self, part: &Part) -> bool {
        part.files().iter().map(|&file| self.folders.in_model(file)).all(|place| {
            is_beneath_own_folders(&place) && stat(&place).ok().is_none_or(|found| is_own(&found))
        })
    }

    /// Whether nothing has written the file since it was finished.
    pub fn is_untouched(&self, file: usize) -> bool {
        self.tracker.is_finished(file) && self.check(file).is_ok()
    }

    /// Whether all of the directory is as its last seal left it.
    pub fn is_sealed(&self) -> bool {
        self.tree.is_closed() && self.contents.layout.files().all(|file| self.is_untouched(file))
    }

    /// The same, but passes what cannot be watched, and for an early reader what is not finished.
    pub fn is_unchanged(&self, part: &Part, view: View) -> bool {
        let is_unchanged = |file| match self.tracker.is_finished(file) {
            true => matches!(self.check(file), Ok(()) | Err(Doubt::Unwatchable)),
            false => view == View::Early,
        };
        (view == View::Early || !part.is_whole() || self.tree.is_closed())
            && part.files().iter().copied().all(is_unchanged)
    }

    /// Puts a placeholder in `model/`, unless the file is there.
    fn stand_in_for(&self, file: usize, linker: &Linker) -> io::Result<()> {
        let (_moving, tier) = (self.moving.lock(), self.contents.layout.tier_of(file));
        if self.folders.is_in_model(file) {
            return Ok(());
        }
        self.tree.in_own_folders(tier, || linker.make(placeholder(), &self.folders.in_model(file)))
    }

    /// Leaves in `filling/` either nothing, or a plain file of ours that has no other name, and that we can open.
    fn reclaim(&self, file: usize) -> io::Result<Option<Stat>> {
        let place = self.folders.in_filling(file);
        self.folders.make_filling(file)?;
        // Regrowing it would show zeros to whoever has it open.
        let is_cut_short = |found: &Stat| is_exposed(found) && (found.st_size as u64) < self.size(file);
        match own_file(&place).filter(|found| found.st_nlink == 1 && !is_cut_short(found)) {
            None => remove(&place).map(|()| None),
            Some(found) if is_exposed(&found) || found.st_mode & 0o600 == 0o600 => Ok(Some(found)),
            found => set_mode(&place, 0o600).map(|()| found),
        }
    }

    fn size(&self, file: usize) -> u64 {
        self.contents.manifest.files()[file].size
    }
}

/// A link to itself gives ELOOP, where ENOENT would tell a reader with no gate that the model has no such file.
fn knot(place: &TierPath) -> &Path {
    Path::new(place.file_name().expect("a file has a name"))
}

fn is_unseen(error: io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
}

/// Whether readers may have the file open.
fn is_exposed(found: &Stat) -> bool {
    found.st_mode & FILE_MODE == FILE_MODE
}
