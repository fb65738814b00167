//! What the ledger asks of a real replica: its leases, its size and its removal.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use chainload_model::Part;

use super::{
    extent::LINGER_TIMEOUT, files::measure_whole, gate::see_off, removal::Removal, replica::Replica,
    stable_path::remove_link_to,
};
use crate::{
    Tier,
    leases::Leases,
    ledger::{
        backend::{Opened, StoredReplica},
        layout::extent_list_bytes,
    },
    space::Space,
};

impl StoredReplica for Replica {
    type Removal = Removal;

    fn is_leased(&self) -> bool {
        self.part_folders().any(|folder| folder.is_leased())
    }

    fn parts(&self) -> Vec<Arc<Part>> {
        self.part_folders().skip(1).map(|folder| folder.part.clone()).collect()
    }

    fn is_leased_for(&self, part: &Part) -> bool {
        self.part_folders().any(|folder| *folder.part == *part && folder.is_leased())
    }

    fn lease_ids(&self) -> Vec<u64> {
        self.part_folders().flat_map(|folder| folder.leases().ids()).collect()
    }

    fn lease_ids_for(&self, part: &Part) -> Vec<u64> {
        self.part_folders().filter(|it| *it.part == *part).flat_map(|it| it.leases().ids()).collect()
    }

    fn opened(&self, is_victim: bool) -> Option<Opened> {
        if is_victim {
            self.part_folders().for_each(|folder| folder.look_again());
        }
        self.find_opened(is_victim)
    }

    fn has_one_reader(&self) -> bool {
        self.holders().len() == 1
    }

    fn end_leases(&self) -> bool {
        self.is_on_disk()
            || !self.part_folders().skip(1).any(|it| it.leases().are_held()) && Leases(self.home()).end()
    }

    fn is_deleted(&self) -> bool {
        self.home().is_stale() || !self.is_on_disk() && Leases(self.home()).have_ended()
    }

    fn is_unwritable(&self) -> bool {
        self.is_forbidden.load(Relaxed)
    }

    fn is_immutable(&self) -> bool {
        self.immutable.may_be_set()
    }

    fn is_immutable_for_good(&self) -> bool {
        self.is_immutable() && !self.immutable.gate.may_change_flags()
    }

    fn has_run_out(&self) -> bool {
        self.ran_out.load(Relaxed)
    }

    fn forget_running_out(&self) {
        self.ran_out.store(false, Relaxed);
    }

    fn is_in_doubt(&self) -> bool {
        self.on_disk.as_ref().is_some_and(|copy| !copy.unreadable().is_empty())
    }

    fn has_empty_part(&self) -> bool {
        self.on_disk.as_ref().is_some_and(|copy| copy.has_empty_part())
    }

    fn has_the_path(&self) -> bool {
        self.part_folders().next().is_some_and(|whole| whole.stable_path().leads_here())
    }

    fn measure(&self) -> Option<Space> {
        if let Some(copy) = &self.on_disk {
            let occupied = copy.occupied(!self.watchdog.is_hanging())?;
            // A disk may not count its list of extents until it has written them.
            let most = self.layout.space_for(&self.manifest, &self.held())[Tier::Disk].max(occupied);
            return Some(Space::only(Tier::Disk, most.min(occupied + extent_list_bytes(&self.manifest))));
        }
        let in_tier = |tier| Some(Space::only(tier, measure_whole(self.folders.of(tier))?));
        let found = self.folders.without_moves(|| self.layout.tiers().map(in_tier).sum::<Option<Space>>())?;
        let parts = self.parts().iter().map(|part| self.layout.folder_space(&self.manifest, part)).sum();
        Some(found + parts - self.model_dir.tree.space_set_aside())
    }

    fn set_aside(&self) -> Space {
        self.model_dir.tree.space_set_aside()
            + self.model_dir.orphans.space(|| self.lease_ids())
            + self.open_files.departed_space()
    }

    /// A file that withstands it stays charged, and is tried again a second later.
    fn unlink(self: Arc<Self>, files: Vec<usize>, busy: Arc<()>) {
        if let Some(copy) = self.on_disk.clone() {
            let punch = move || {
                if let Err(error) = copy.discard(&files) {
                    tracing::warn!(dir = ?self.home(), %error, "cannot evict a file");
                }
                // What stays is charged by its blocks, and goes with the whole copy.
                files.into_iter().for_each(|file| self.forget_writes(file));
                drop(busy);
            };
            return drop(std::thread::Builder::new().name("cache-unlink".into()).spawn(punch));
        }
        // No path may lead to a folder whose files have gone.
        let folders =
            self.part_folders().filter(|it| files.iter().any(|&file| it.part.uses(&self.manifest, file)));
        let folders = Vec::from_iter(folders);
        for folder in &folders {
            remove_link_to(&folder.dir, folder.stable_path().links);
        }
        let unlink = move || {
            let doomed = files.iter().map(|&file| self.folders.in_model(file));
            let seen_off = see_off(&self.immutable.gate, folders.iter().map(|it| &it.dir), doomed);
            let (_busy, turn) = (busy, self.checking.lock());
            let outcome = seen_off
                .and_then(|()| self.allow_changes(&files))
                .and_then(|()| files.into_iter().try_for_each(|file| self.discard(file)));
            drop(turn);
            self.open_files.await_senders();
            if let Err(error) = outcome {
                tracing::warn!(dir = ?self.home(), %error, "cannot evict a file");
                std::thread::sleep(LINGER_TIMEOUT);
            }
        };
        _ = std::thread::Builder::new().name("cache-unlink".into()).spawn(unlink);
    }

    fn close(&self) {
        self.end_filling();
    }

    fn remove(&self, charge: Space) -> Removal {
        let dirs = self.layout.tiers().map(|tier| (tier, self.folders.of(tier).clone()));
        let dirs =
            dirs.chain(self.part_folders().skip(1).map(|it| (self.layout.home, it.dir.clone()))).collect();
        let links = self.links.clone().filter(|_| !self.is_on_disk());
        Removal::new(dirs, links, charge + self.set_aside(), self.open_files.clone())
            .through(&self.immutable.gate, &self.still_open)
    }
}
