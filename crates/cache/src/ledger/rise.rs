//! How a version that lies in both memory tiers gets wholly into the accelerator, if that has no room for a second
//! copy: the files that are there already pass to the new copy, with their charge. No I/O.

use std::sync::Arc;

use crate::{
    Tier::{Accel, Ram},
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        entry::{Claim, Purpose},
        layout::Sizes,
    },
    space::Space,
};

/// Move `files`, and copy the rest. Then drop this, and refresh the ledger.
pub struct Rise<R: StoredReplica> {
    pub source: Arc<Claim<R>>,
    pub target: Arc<Claim<R>>,
    /// The source no longer holds them, so no reader is given it meanwhile.
    pub files: Vec<usize>,
}

impl<M: TierBackend> Ledger<M> {
    /// Whether it is whole and spread, and the accelerator is about to have room for the rest of it.
    pub(crate) fn can_rise(&self, id: ReplicaId) -> bool {
        self.find(id).is_some_and(|(_, entry)| {
            let (replica, (sizes, _, moved)) = (&entry.replica, self.part_in_accel(&entry.replica));
            replica.layout.home == Ram
                && replica.is_complete()
                && entry.demoted_bytes.is_some()
                && (sizes.whole(Accel) - moved).fits_in(self.free() + self.imminent())
        })
    }

    /// For a replica that [`Self::can_rise`], and that nothing holds. `None` until the room is free.
    pub(crate) fn reserve_rise(&mut self, id: ReplicaId) -> Option<Rise<M::Replica>> {
        let replica = self.find(id)?.1.replica.clone();
        let (sizes, files, moved) = self.part_in_accel(&replica);
        sizes.whole(Accel).fits_in(self.tiers.caps() - (self.charged() - moved)).then_some(())?;
        let entry = self.entry_mut(id)?;
        (entry.charge, entry.demoted_bytes) = (entry.charge - moved, None);
        let source = entry.claim(Purpose::Rise, &replica.whole);
        files.iter().for_each(|&file| replica.set_file_held(file, false));
        let target = self.reserve(&replica.name, &sizes, sizes.all_in(Accel), None);
        Some(Rise { source, target: target.claim(Purpose::Rise, &replica.whole), files })
    }

    /// The source has these files. If that makes it whole, it may move another time.
    pub(crate) fn undo_rise(&mut self, source: &M::Replica, files: &[usize]) {
        let sizes = Sizes::new(&source.manifest, self.tiers.granules());
        self.regrow(source.id, &source.whole, space_of(&sizes, files), None);
        files.iter().for_each(|&file| source.set_file_held(file, true));
        let entry = self.entry_mut(source.id).expect("it is claimed");
        entry.demoted_bytes = source.is_complete().then(|| sizes.whole(Ram)[Ram]);
    }

    /// Without the empty files, which every copy makes for itself.
    fn part_in_accel(&self, replica: &M::Replica) -> (Sizes, Vec<usize>, Space) {
        let sizes = Sizes::new(&replica.manifest, self.tiers.granules());
        let is_there = |&file: &usize| replica.layout.tier_of(file) == Accel && sizes.size(file, Accel) > 0;
        let files = Vec::from_iter((0..sizes.file_count()).filter(is_there));
        let space = space_of(&sizes, &files);
        (sizes, files, space)
    }
}

fn space_of(sizes: &Sizes, files: &[usize]) -> Space {
    files.iter().map(|&file| sizes.file(file, Accel, Accel)).sum()
}
