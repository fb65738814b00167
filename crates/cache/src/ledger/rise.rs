//! How a version that lies in both memory tiers, or a part of it, gets into the accelerator if that has no room for a
//! second copy: the files that are there already pass to the new copy, with their charge. They return in the
//! same way, if the old copy is wanted again and there is no room to copy them. No I/O.

use std::sync::Arc;

use chainload_model::{ChunkSet, Manifest, Part};

use crate::{
    Tier::{Accel, Ram},
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        entry::{Claim, Entry, Purpose},
        layout::Sizes,
    },
    space::Space,
};

/// Move `files`, and copy the rest. Then give this back to the ledger.
pub struct Rise<R: StoredReplica> {
    pub source: Arc<Claim<R>>,
    pub target: Arc<Claim<R>>,
    /// The source no longer holds them, so no reader is given it meanwhile.
    pub files: Vec<usize>,
}

impl<M: TierBackend> Ledger<M> {
    /// Whether it holds the part, and the accelerator is about to have room for what it lacks of that, once so much
    /// more is `freed`.
    pub(crate) fn has_room_to_rise(&self, replica: &M::Replica, part: &Arc<Part>, freed: Space) -> bool {
        replica.layout.home == Ram && replica.holds_part(part) && {
            let (sizes, _, moved) = self.part_in_accel(replica, part);
            (sizes.whole(Accel) - moved).fits_in(self.free() + self.imminent() + freed)
        }
    }

    pub(crate) fn can_rise(&self, entry: &Entry<M::Replica>, part: &Arc<Part>) -> bool {
        self.has_room_to_rise(&entry.replica, part, Space::default())
            && match part.is_whole() {
                true => entry.demoted_bytes.is_some(),
                false => !self.part_in_accel(&entry.replica, part).1.is_empty(),
            }
    }

    /// For a replica that [`Self::can_rise`], and that nothing holds. `None` until the room is free.
    pub(crate) fn reserve_rise(&mut self, id: ReplicaId, part: &Arc<Part>) -> Option<Rise<M::Replica>> {
        let replica = self.find(id)?.1.replica.clone();
        let (sizes, files, moved) = self.part_in_accel(&replica, part);
        sizes.whole(Accel).fits_in(self.tiers.caps() - (self.charged() - moved)).then_some(())?;
        let entry = self.entry_mut(id)?;
        (entry.charge, entry.demoted_bytes) = (entry.charge - moved, None);
        let source = entry.claim(Purpose::Rise, &replica.whole);
        files.iter().for_each(|&file| replica.set_file_held(file, false));
        let target = self.reserve(&replica.name, &sizes, sizes.all_in(Accel), None);
        Some(Rise { source, target: target.claim(Purpose::Rise, &sizes.part), files })
    }

    /// For `target`, which has lost files to `source` by a rise. If those are all that it lacks of the part: the part that
    /// it would then hold, the files, and their space.
    pub(crate) fn plan_return(
        &self,
        source: &M::Replica,
        target: &Entry<M::Replica>,
        part: &Arc<Part>,
    ) -> Option<(Arc<Part>, Vec<usize>, Space)> {
        let (replica, manifest) = (&target.replica, &source.manifest);
        ([source.layout.home, replica.layout.home] == [Accel, Ram] && !target.is_claimed()).then_some(())?;
        let (mut taken, mut returning) = (replica.written(), ChunkSet::default());
        taken.add_all(&target.writable);
        let has_some = |chunks: &ChunkSet, file| chunks.range_cardinality(manifest.chunks_of_file(file)) > 0;
        let returns =
            |&it: &usize| source.holds_file(it) && has_some(part.chunks(), it) && !has_some(&taken, it);
        let files = Vec::from_iter(replica.layout.files_in(Accel).filter(returns));
        files.iter().for_each(|&file| _ = returning.insert_range(manifest.chunks_of_file(file)));
        (!files.is_empty() && part.chunks().without(&replica.held()).is_subset(&returning)).then_some(())?;
        let part = with_whole_files(manifest, part, &files);
        let moved = space_of(&Sizes::new(manifest, self.tiers.granules()), &files);
        target
            .growth(&part)
            .fits_in(self.tiers.caps() - (self.charged() - moved))
            .then_some((part, files, moved))
    }

    /// For a source that nothing holds.
    pub(crate) fn reserve_return(
        &mut self,
        [from, to]: [ReplicaId; 2],
        part: &Arc<Part>,
    ) -> Option<Rise<M::Replica>> {
        let replica = self.find(from)?.1.replica.clone();
        let (part, files, moved) = self.plan_return(&replica, self.find(to)?.1, part)?;
        let entry = self.entry_mut(from)?;
        entry.charge = entry.charge - moved;
        let source = entry.claim(Purpose::Rise, &replica.whole);
        files.iter().for_each(|&file| replica.set_file_held(file, false));
        let target = self.entry_mut(to)?;
        target.widen(&part, target.growth(&part));
        Some(Rise { source, target: target.claim(Purpose::Rise, &part), files })
    }

    /// The source has these files. If that makes it whole, it may move another time.
    pub(crate) fn undo_rise(&mut self, source: &M::Replica, files: &[usize]) {
        let sizes = Sizes::new(&source.manifest, self.tiers.granules());
        self.regrow(source.id, &source.whole, space_of(&sizes, files), None);
        files.iter().for_each(|&file| source.set_file_held(file, true));
        let entry = self.entry_mut(source.id).expect("it is claimed");
        entry.demoted_bytes = source.is_complete().then(|| sizes.whole(Ram)[Ram]);
    }

    /// In one step, since the source's claim covers files for which it has no room. If that copy stays, the files that
    /// have left it count as trimmed.
    pub(crate) fn end_rise(&mut self, Rise { source, target, mut files }: Rise<M::Replica>) {
        let replica = source.0.clone();
        drop((source, target));
        self.refresh();
        files.retain(|&file| !replica.holds_file(file));
        if !files.is_empty() && self.find(replica.id).is_some() {
            self.unlink(replica.id, files);
        }
    }

    /// The new copy's sizes, and the files that move to it, with their space. A file moves whole, though the part may
    /// have only a range of it. Every copy makes the empty ones for itself.
    fn part_in_accel(&self, replica: &M::Replica, part: &Arc<Part>) -> (Sizes, Vec<usize>, Space) {
        let (manifest, chunks) = (&replica.manifest, part.chunks());
        let moves = |&file: &usize| {
            replica.holds_file(file) && chunks.range_cardinality(manifest.chunks_of_file(file)) > 0
        };
        let files = Vec::from_iter(replica.layout.files_in(Accel).filter(moves));
        let part = with_whole_files(manifest, part, &files);
        let sizes = Sizes::of(manifest, &part, self.tiers.granules());
        let space = space_of(&sizes, &files);
        (sizes, files, space)
    }
}

fn with_whole_files(manifest: &Manifest, part: &Arc<Part>, files: &[usize]) -> Arc<Part> {
    let mut chunks = part.chunks().clone();
    files.iter().for_each(|&file| _ = chunks.insert_range(manifest.chunks_of_file(file)));
    match chunks == *part.chunks() {
        true => part.clone(),
        false => Part::new(manifest, part.files().iter().copied(), chunks).into(),
    }
}

fn space_of(sizes: &Sizes, files: &[usize]) -> Space {
    files.iter().map(|&file| sizes.file(file, Accel, Accel)).sum()
}
