//! What is [needed](super::need) of a replica keeps only those files. The others are *trimmed* when their room is
//! wanted, or a reader that has one part could wait for ever for a second. No I/O.
//!
//! Only whole files go, and in memory only by unlinking. A hole would read as zeros to whoever still maps it.

use std::sync::Arc;

use chainload_model::ChunkSet;

use crate::{
    ledger::{
        Found, Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        need::{Asker, Keep, Reason},
        plan::Hold,
    },
    space::Space,
};

/// What a replica can do without.
pub(crate) struct Spare<R> {
    pub replica: Arc<R>,
    pub files: Vec<usize>,
    /// A prefetch must let go first.
    pub preempts: bool,
    /// The chunks that have room now, and those that keep it if no file goes.
    chunks: [ChunkSet; 2],
    charge: Space,
}

impl<R: StoredReplica> Spare<R> {
    /// If its first `count` files go: the space that comes free, and how much of that `wanted` would take again.
    pub fn gain(&self, count: usize, wanted: &ChunkSet) -> [Space; 2] {
        let (manifest, [before, mut left]) = (&self.replica.manifest, self.chunks.clone());
        let space = |chunks: &ChunkSet| self.replica.layout.space_for(manifest, chunks);
        self.files[..count].iter().for_each(|&file| _ = left.remove_range(manifest.chunks_of_file(file)));
        let least = space(&left);
        left.add_all(&before.common(wanted));
        [(space(&before) - least).least(self.charge), space(&left) - least]
    }
}

impl<M: TierBackend> Ledger<M> {
    pub(crate) fn find_spare(
        &self,
        found @ (version, entry): Found<M::Replica>,
        asker: Asker,
        may_preempt: bool,
    ) -> Option<Spare<M::Replica>> {
        let (replica, manifest) = (&entry.replica, &entry.replica.manifest);
        (!(replica.is_on_disk() && entry.is_claimed()) && asker.strongest_hold(found, &[]) == Hold::Free)
            .then_some(())?;
        let mut keeps = self.keeps(found);
        keeps.retain(|it| asker.hold(found, it) != Hold::Free);
        let preempts =
            may_preempt && keeps.extract_if(.., |it| asker.hold(found, it) == Hold::Prefetch).count() > 0;
        (preempts || entry.credit.is_none() && !keeps.iter().any(|it| it.part.is_whole())).then_some(())?;
        let written = replica.written();
        // The rest of the copy outlasts a trim, so two backups would take turns for ever.
        let is_backup = matches!(asker, Asker::FirstBackup | Asker::LaterBackup);
        let in_use = if is_backup { version.chunks_in_use() } else { ChunkSet::default() };
        let goes = |&file: &usize| {
            written.range_cardinality(manifest.chunks_of_file(file)) > 0
                && in_use.range_cardinality(manifest.chunks_of_file(file)) == 0
                && !keeps.iter().any(|it| it.part.uses(manifest, file))
        };
        let files = Vec::from_iter(replica.layout.files().filter(goes));
        let (mut before, mut left) = (written.clone(), written);
        if preempts {
            before.add_all(&entry.writable);
            let reserving =
                keeps.iter().filter(|it| !matches!(it.reason, Reason::Pinned | Reason::Staged(..)));
            reserving.for_each(|it| left.add_all(&it.part.chunks().common(&entry.writable)));
        }
        Some(Spare {
            replica: replica.clone(),
            files,
            preempts,
            chunks: [before, left],
            charge: entry.charge,
        })
    }

    /// No room is given out there meanwhile. Loads into memory never wait for it, since a disk may hang.
    pub(crate) fn is_trimming_the_disk(&self) -> bool {
        self.entries().any(|(_, it)| it.replica.is_on_disk() && it.is_shrinking())
    }

    pub(crate) fn trim(&mut self, id: ReplicaId, files: Vec<usize>, asker: Asker) {
        let found = self.find(id).expect("found under the same lock");
        if self.may_take(found, asker, |it| files.iter().any(|&file| it.part.uses(&found.0.manifest, file))) {
            self.unlink(id, files);
        }
    }

    /// Memory that is full would stay full if the load that filled it kept its chunks. So the files that it began go,
    /// unless another load has finished them or uses them. Neither a pin nor a rollout has ever had those.
    pub(super) fn undo_failed_load(&mut self, id: ReplicaId) {
        let found @ (version, entry) = self.find(id).expect("found under the same lock");
        let (manifest, written, mut keeps) = (&version.manifest, entry.replica.written(), self.keeps(found));
        keeps.retain(|it| !matches!(it.reason, Reason::Pinned | Reason::Staged(..)));
        let parts = Vec::from_iter(keeps.iter().map(|Keep { part, .. }| part).chain(entry.ready_parts()));
        if parts.is_empty() && entry.held_before.is_empty() {
            self.remove(id);
            return;
        }
        let has_some = |chunks: &ChunkSet, file| chunks.range_cardinality(manifest.chunks_of_file(file)) > 0;
        let goes = |&file: &usize| {
            has_some(&written, file)
                && !has_some(&entry.held_before, file)
                && !parts.iter().any(|part| part.uses(manifest, file))
        };
        let files = Vec::from_iter(entry.replica.layout.files().filter(goes));
        if !entry.is_awaited() {
            entry.replica.forget_running_out();
        }
        if !files.is_empty() {
            self.unlink(id, files);
        }
    }

    /// The files stay charged until they have gone.
    pub(super) fn unlink(&mut self, id: ReplicaId, files: Vec<usize>) {
        let entry = self.entry_mut(id).expect("found under the same lock");
        let replica = entry.replica.clone();
        for &file in &files {
            replica.chunks.lock().begun.insert_range(replica.manifest.chunks_of_file(file));
            entry.writable.remove_range(replica.manifest.chunks_of_file(file));
            entry.held_before.remove_range(replica.manifest.chunks_of_file(file));
            replica.set_file_held(file, false);
        }
        let busy = entry.begin_trim();
        tracing::info!(model = %replica.model().short(), files = files.len(), "evicted files that no reader uses");
        _ = self.losses.send(replica.manifest.digest());
        replica.unlink(files, busy);
    }
}
