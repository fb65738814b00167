//! A lease on a part keeps only that part's files. The replica's others are *trimmed* when their room is needed, or a
//! reader that has one part could wait for ever for a second. No I/O.
//!
//! Only whole files go, and only by unlinking. A hole would read as zeros to whoever still maps it.

use crate::{
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        entry::Entry,
        layout::Sizes,
    },
    space::Space,
};

pub(crate) struct Trim {
    pub id: ReplicaId,
    pub freed: Space,
    files: Vec<usize>,
}

impl<M: TierBackend> Ledger<M> {
    /// What a replica in memory can do without. Files that hold nothing but what is `wanted` stay too.
    pub(crate) fn find_trim(&self, id: ReplicaId, wanted: &[&Sizes]) -> Option<Trim> {
        let (version, entry @ Entry { replica, .. }) = self.find(id)?;
        let in_use = entry.parts_in_use();
        let is_kept = self.may_be_pinned(version.model.digest, entry.charge)
            || entry.credit.is_some()
            || entry.is_shrinking();
        (!is_kept && !replica.is_on_disk() && !in_use.iter().any(|part| part.is_whole())).then_some(())?;
        let (manifest, written) = (&replica.manifest, replica.written());
        let own = wanted.iter().find(|it| it.manifest.digest() == manifest.digest());
        let spare = own.map_or_else(|| written.clone(), |it| written.without(it.part.chunks()));
        let goes = |&file: &usize| {
            spare.range_cardinality(manifest.chunks_of_file(file)) > 0
                && !in_use.iter().any(|part| part.uses(manifest, file))
        };
        let (files, mut left) = (Vec::from_iter(replica.layout.files().filter(goes)), written.clone());
        files.iter().for_each(|&file| _ = left.remove_range(manifest.chunks_of_file(file)));
        let freed = replica.layout.space_for(manifest, &written) - replica.layout.space_for(manifest, &left);
        (!files.is_empty()).then(|| Trim { id, freed: freed.least(entry.charge), files })
    }

    /// The files stay charged until they have gone.
    pub(crate) fn trim(&mut self, Trim { id, files, .. }: Trim) {
        let entry = self.entry_mut(id).expect("found under the same lock");
        let replica = entry.replica.clone();
        for &file in &files {
            replica.chunks.lock().begun.insert_range(replica.manifest.chunks_of_file(file));
            entry.writable.remove_range(replica.manifest.chunks_of_file(file));
            replica.set_file_held(file, false);
        }
        let busy = entry.begin_trim();
        tracing::info!(model = %replica.model().short(), files = files.len(), "evicted files that no reader uses");
        _ = self.losses.send(replica.manifest.digest());
        replica.unlink(files, busy);
    }
}
