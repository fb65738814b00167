//! How a version that lies in both memory tiers, or a part of it, gets into the accelerator if that has no room for a
//! second copy: the files that are there already pass to the new copy, with their charge. No I/O.

use std::sync::Arc;

use chainload_model::Part;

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
        let (manifest, mut chunks) = (&replica.manifest, part.chunks().clone());
        let moves = |&file: &usize| {
            replica.holds_file(file) && chunks.range_cardinality(manifest.chunks_of_file(file)) > 0
        };
        let files = Vec::from_iter(replica.layout.files_in(Accel).filter(moves));
        files.iter().for_each(|&file| _ = chunks.insert_range(manifest.chunks_of_file(file)));
        let part = match chunks == *part.chunks() {
            true => part.clone(),
            false => Part::new(manifest, part.files().iter().copied(), chunks).into(),
        };
        let sizes = Sizes::of(manifest, &part, self.tiers.granules());
        let space = space_of(&sizes, &files);
        (sizes, files, space)
    }
}

fn space_of(sizes: &Sizes, files: &[usize]) -> Space {
    files.iter().map(|&file| sizes.file(file, Accel, Accel)).sum()
}
