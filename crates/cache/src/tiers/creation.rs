//! Makes a replica's folders, or takes up those that an earlier agent made.
//!
//! Its folder in its home tier holds:
//!
//! - `record`: the manifest and the layout;
//! - `marks`: a byte for each chunk, set only after the chunk is verified and written, and in memory the files' [proofs](super::proofs);
//! - the version's other [names](super::names);
//! - in memory, the leases and `model/`, with the files that lie in that tier;
//! - in each memory tier, `filling/`: the files that are not whole and verified yet, and `opening/`;
//! - if a reader has started early, a note of that, and the files of its [`super::gate`];
//! - on disk, `data`: all the files end to end.
//!
//! Beside it lies [a folder](super::part_folder) for each part that readers have asked for.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt},
};

use super::{
    files::{make_dirs, open_for_writing, remove_tree},
    folders::MARKS,
    part_folder::PartFolder,
    record::{RECORD, Record},
    replica::{REVERIFYING, Replica},
    root::TierPath,
};
use crate::{
    Tier, crash,
    leases::{FOLDER_MODE, Leases},
};

impl Replica {
    /// Makes the home folder, once, or on disk whenever it has gone. In memory the replica exists when its lease file does.
    pub fn create(&self) -> io::Result<()> {
        let mut is_created = self.is_created.lock();
        if *is_created {
            self.folders.all().filter(|_| !self.is_on_disk()).for_each(|dir| Leases(dir).unlock_folder());
            self.model_dir.tree.measure_set_aside();
            let Some(copy) = &self.on_disk else { return Ok(()) };
            copy.check()?;
            if self.home().try_exists()? {
                return Ok(());
            }
        }
        self.folders.renew_roots()?;
        self.home().require_fresh()?;
        for dir in self.folders.all() {
            fs::DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(dir)?;
        }
        for tier in self.layout.tiers().filter(|&tier| tier != self.layout.home) {
            Leases(self.folders.of(tier)).refer_to(self.home().shown_root())?;
        }
        crash::point("folder made");
        let marks = vec![0; self.manifest.chunk_count() as usize];
        open_for_writing(&self.home().join(MARKS))?.write_all_at(&marks, 0)?;
        crash::point("marks cleared");
        Record::of(self).write(&self.home().join(RECORD), self.layout.home)?;
        crash::point("record written");
        if !self.is_on_disk() {
            make_dirs(&self.model_dir.path())?;
            Leases(self.home()).begin()?;
        }
        *is_created = true;
        Ok(())
    }

    /// Makes the folder of a part's readers, and the replica's own.
    pub(crate) fn create_with(&self, folder: &PartFolder) -> io::Result<()> {
        self.create()?;
        folder.create()
    }

    /// Takes up the folders that an earlier agent made in memory. Only a shortage is an error.
    pub fn adopt(&self, marks: &[u8], dirs: &[(Tier, TierPath)]) -> io::Result<()> {
        for (_, dir) in dirs.iter().filter(|(_, dir)| dir.file_name() != self.home().file_name()) {
            if PartFolder::read(dir, self)?.map(|part| self.folder_of(&part.into())).is_none() {
                Leases(dir).spoil("its folder no longer says which part it has");
                _ = super::immutable::clear_all(&self.immutable.gate, &dir.join(chainload_gate::MODEL));
                _ = remove_tree(dir);
            }
        }
        for (id, _) in (0..self.manifest.chunk_count()).zip(marks).filter(|&(_, &mark)| mark != 0) {
            self.set_held(id, true);
        }
        self.immutable.adopt(&self.model_dir);
        for file in self.model_dir.adopt() {
            self.manifest.chunks_of_file(file).for_each(|id| _ = self.forget(id));
        }
        // Or else the next seal would lift the flag to look at the folders, and so void every proof.
        if self.immutable.may_be_on_folders() && self.is_complete() && self.folders.are_all_in_model() {
            self.model_dir.tree.adopt_as_closed();
        }
        if self.home().join(REVERIFYING).exists() {
            *self.suspects.lock() = self.held();
        }
        let begun = self.model_dir.find_begun();
        self.chunks.lock().begun = begun;
        self.part_folders().for_each(|folder| folder.gate.adopt());
        *self.is_created.lock() = true;
        Ok(())
    }

    /// The same on disk. Touches no file.
    pub(crate) fn adopt_on_disk(&self, marks: Option<&[u8]>, data_bytes: u64, occupied: u64) {
        self.on_disk.iter().for_each(|copy| copy.adopt(marks, data_bytes, occupied));
        *self.is_created.lock() = true;
    }
}
