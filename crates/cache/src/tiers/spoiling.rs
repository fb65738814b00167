//! Which of a replica's readers must be told that they cannot go on, and why.

use std::{io, sync::atomic::Ordering::Relaxed};

use chainload_model::{ChunkId, Part};

use super::{
    files::{FILE_MODE, is_own, own_file, stamp, stat},
    readers_view::{Flaw, find_plain_flaw},
    replica::Replica,
    tracking::Observed,
};
use crate::ledger::backend::StoredReplica;

impl Replica {
    /// Readies a file to be hashed. That takes one of the wrong shape from its readers, so they are told.
    pub(crate) fn observe_afresh(&self, file: usize) -> io::Result<Option<Observed>> {
        let was_shown = self.holds_file(file) && self.folders.is_in_model(file);
        let look = || {
            if was_shown
                && let Ok(Some(flaw)) = find_plain_flaw(&self.manifest, file, &self.folders.in_model(file))
            {
                self.tell_readers(file, flaw);
            }
        };
        look();
        self.model_dir.tracker.watcher.catch_up();
        self.tell_readers_of_a_write(file);
        let observed = self.model_dir.observe_afresh(file);
        look();
        observed
    }

    /// They may have read what was written, whatever the file holds now.
    pub(crate) fn tell_readers_of_a_write(&self, file: usize) {
        if self.model_dir.tracker.finished(file).is_some_and(|(_, watch)| watch.take_write()) {
            self.tell_readers(file, Flaw::Written);
        }
    }

    /// Gives the files that 0.3.0 left their version's time, once no reader could take that for a write. `checking` is held.
    pub(crate) fn migrate_times(&self) {
        let tracker = &self.model_dir.tracker;
        if !tracker.has_old_times.load(Relaxed) || self.is_leased() {
            return;
        }
        tracker.has_old_times.store(false, Relaxed);
        for file in self.layout.files().filter(|&file| tracker.is_finished(file)) {
            let place = self.folders.in_model(file);
            let restamp = || {
                self.immutable.lifted(&self.model_dir, &place, || stamp(&place, FILE_MODE, tracker.file_time))
            };
            if own_file(&place).is_some_and(|it| it.st_mtime == chainload_paths::FOLDER_TIME)
                && let Err(error) = tracker.excuse_stamping(file, &place, restamp)
            {
                tracing::warn!(?place, %error, "a file keeps the date that an older agent gave it");
            }
        }
    }

    /// Tells everyone who has a lease on the file now that they must not go on.
    pub(crate) fn tell_readers(&self, file: usize, flaw: Flaw) {
        self.tell(|part| part.uses(&self.manifest, file), file, flaw);
    }

    /// They have a chunk whether or not its file is whole.
    pub(super) fn tell_readers_of_ranges(&self, id: ChunkId) {
        let file = self.manifest.chunk(id).file;
        let has_it = |part: &Part| part.chunks().contains(id) && part.place_of(file).is_none();
        self.tell(has_it, file, Flaw::Changed(id));
    }

    fn tell(&self, is_hit: impl Fn(&Part) -> bool, file: usize, flaw: Flaw) {
        let cause = format!("{} {flaw}", self.manifest.files()[file].path);
        let hit = self.part_folders().filter(|folder| is_hit(&folder.part));
        let readers: usize = hit.map(|folder| folder.leases().spoil(&cause)).sum();
        if readers > 0 {
            tracing::error!(model = %self.model().short(), readers, cause, "ending the readers of a corrupt copy");
        }
    }

    /// The same for a chunk that is about to be forgotten, if they may have had it.
    pub(crate) fn tell_readers_of_rot(&self, id: ChunkId) {
        self.flaw_for_readers(id).inspect(|&flaw| self.tell_readers(self.manifest.chunk(id).file, flaw));
    }

    /// What readers would see of a chunk that is about to be forgotten. They keep a file that root has given away,
    /// and the sentinel hashes that.
    pub(super) fn flaw_for_readers(&self, id: ChunkId) -> Option<Flaw> {
        let file = self.manifest.chunk(id).file;
        let may_have_had_it = || self.folders.is_in_model(file) || self.is_lost_since_last_agent(file);
        (self.holds_file(file) && may_have_had_it()).then_some(())?;
        let place = self.folders.in_model(file);
        let is_given_away = stat(&place).is_ok_and(|found| !is_own(&found));
        let plain = find_plain_flaw(&self.manifest, file, &place).ok().flatten();
        plain.or((!is_given_away).then_some(Flaw::Changed(id)))
    }

    fn is_lost_since_last_agent(&self, file: usize) -> bool {
        !*self.is_created.lock() && stat(&self.folders.in_filling(file)).is_err()
    }
}
