//! A node's state is one synced file in the state folder, with [`spares`]. [`list`] has the rules, and this runs them on files.
//!
//! The folder has one [`owner`]. A change is written before it counts, so a crash loses nothing that was confirmed.

mod file;
mod import;
pub(crate) mod list;
mod old_lists;
mod owner;
mod spares;
mod stamp;

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use chainload_model::{Digest, ModelRef, Tier};
use parking_lot::Mutex;

pub use self::file::{is_emptied_at_boot, is_in_memory, is_lost_in_a_reboot};
use self::{
    list::{Here, List, Time},
    spares::Spares,
};
use crate::{
    ManageError, PinFiles,
    disk::{STALL_TIMEOUT, SYNC_TIMEOUT, hangs},
    leases::Leases,
    shared::{Ledger, SharedLedger},
    tiers::{open::Tiers, part_folder::owner_of, root::TierPath, withdrawal::withdraw_each},
};

/// Between looks at a list that has no pins, unpins or trouble. Any other is looked at every tick.
const IDLE_TICKS: u64 = 10;

pub(crate) struct Pins {
    pub files: PinFiles,
    memory: Vec<(Tier, TierPath)>,
    spares: Spares,
    /// Held for I/O, which may hang. It has the file as it was last written.
    turn: Mutex<Arc<Vec<u8>>>,
    /// Never held for I/O.
    pub view: Mutex<View>,
}

#[derive(Default)]
pub(crate) struct View {
    pub list: List,
    pub here: Here,
    /// What the folders had of 0.2.0's pins. It is added to whichever list is taken.
    imported: List,
    /// The folders that have caught up, and so may be stamped.
    caught_up: BTreeMap<Tier, TierPath>,
    /// Of the copies of each version that the folders had when they were taken up.
    lowest_ids: BTreeMap<Digest, u64>,
    /// Those of a list that another has replaced, until the ledger has heard of that.
    former_pins: Vec<Digest>,
    /// Why the last look at the file failed.
    trouble: Option<Trouble>,
    /// A reboot would lose the file.
    pub is_volatile: bool,
    ticks: u64,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Trouble {
    /// The folder's owner is another agent.
    Foreign(String),
    /// The file is missing, old or damaged.
    Lost(String),
    /// Nothing has changed. With the error's number.
    Fails(String, Option<i32>),
    /// A change may have been written.
    Unsure(String),
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        let is_damage = error.kind() == io::ErrorKind::InvalidData;
        if is_damage {
            Self::Lost(error.to_string())
        } else {
            Self::Fails(error.to_string(), error.raw_os_error())
        }
    }
}

impl View {
    fn give_way_to(&mut self, true_one: List) {
        self.former_pins.extend(self.list.pins().map(|it| it.0));
        self.list.give_way_to(true_one);
    }

    /// The state folder's copy may have parted from ours, if one has lain beneath the other's mount.
    fn take_up(&mut self, found: List) {
        let own = self.list.clone();
        self.take_if_newer(found.clone());
        for other in [own, found].iter().filter(|it| !it.is_blank()) {
            let pins = Vec::from_iter(self.list.pins().map(|it| it.0));
            if self.list.take_later_commands(other) {
                self.former_pins.extend(pins);
            }
        }
    }

    /// One that was begun after ours is from before a late mount, or else ours is a backup from before a rebuild.
    fn take_spare(&mut self, found: List) {
        if self.list.was_begun_before(&found) { self.take_up(found) } else { self.take_if_newer(found) }
    }

    fn take_if_newer(&mut self, found: List) {
        let mut own = std::mem::take(&mut self.list);
        // What was imported alone is no list yet.
        if own.is_blank() && !found.is_blank() {
            own = List::default();
        }
        let pins = Vec::from_iter(own.pins().map(|it| it.0));
        if own.take_if_newer(found, &self.here) {
            own.join(self.imported.clone());
            self.former_pins.extend(pins);
        }
        self.list = own;
    }

    /// Two threads may take up one disk, and the slower must then leave it alone.
    fn has_caught_up(&self, tier: Tier) -> bool {
        self.caught_up.get(&tier).is_some_and(|root| !root.is_stale())
    }
}

impl Pins {
    pub fn new(files: PinFiles, tiers: &Tiers) -> Arc<Self> {
        let memory = Tier::MEMORY.into_iter().filter_map(|it| Some((it, tiers.root(it)?.clone()))).collect();
        Arc::new(Self {
            spares: Spares::new(&files),
            files,
            memory,
            turn: Mutex::default(),
            view: Mutex::default(),
        })
    }

    /// The first step in taking up a folder. Then [`Self::settle`], and [`Self::catch_up`]. Blocks, on a disk for ever.
    pub fn look(&self, tier: Tier, root: &TierPath) -> io::Result<()> {
        let names = root.names()?;
        let (seen, mut old_pins) = (stamp::read(tier, root, &names), Default::default());
        if seen.heard == 0 {
            old_pins = import::read(tier, root, &names, &self.files.old_notes, &self.memory)?;
        }
        let mut view = self.view.lock();
        if root.is_stale() || view.has_caught_up(tier) {
            return root.require_fresh();
        }
        for (digest, (at, name)) in old_pins {
            view.imported.import(digest, at, name.clone());
            view.list.import(digest, at, name);
        }
        for (id, digest) in names.iter().filter_map(|it| owner_of(it)) {
            view.lowest_ids.entry(digest).and_modify(|it| *it = id.min(*it)).or_insert(id);
        }
        view.caught_up.remove(&tier);
        view.here.insert(tier, seen);
        Ok(())
    }

    /// Reads the list, and lists the folders that have been seen. Blocks, but not for long.
    pub fn settle(self: &Arc<Self>) -> Result<(), Trouble> {
        self.rewrite_within(STALL_TIMEOUT, |_, _, _| ())
    }

    /// Withdraws the copies that were evicted while the folder was away, but none that is leased. Blocks, on a disk for ever.
    pub fn catch_up(&self, tier: Tier, root: &TierPath) -> io::Result<()> {
        let names = if tier == Tier::Disk { Vec::new() } else { root.names()? };
        withdraw_each(root, |id, digest| {
            let view = self.view.lock();
            let has_missed = !view.has_caught_up(tier)
                && view.here.get(&tier).is_some_and(|it| view.list.has_missed(it, id, digest));
            drop(view);
            let mut folders =
                names.iter().filter(|it| owner_of(it) == Some((id, digest))).map(|it| root.join(it));
            has_missed && !folders.any(|it| Leases(&it).are_held() || Leases(&it).are_held_elsewhere())
        })?;
        let mut view = self.view.lock();
        root.require_fresh().map(|()| _ = view.caught_up.insert(tier, root.clone()))?;
        drop(view);
        self.stamp(tier);
        Ok(())
    }

    /// Blocks, on a disk for ever. A failure is left to the next tick.
    pub fn stamp(&self, tier: Tier) -> Option<()> {
        let view = self.view.lock();
        let root = view.caught_up.get(&tier).filter(|_| view.trouble.is_none())?.clone();
        let id = view.here.get(&tier)?.id;
        let heard = view.list.folders.get(&id)?.0;
        let has_pins = view.list.pins().next().is_some();
        drop(view);
        root.renew_root().and_then(|()| stamp::write(&root, id, heard, has_pins)).ok()
    }

    /// Makes a change durable. If it fails, it has changed nothing, unless it says that it may have. Blocks, but not for long.
    pub fn change<T: Send + 'static>(
        self: &Arc<Self>,
        edit: impl FnOnce(&mut List, &Here, Time) -> T + Send + 'static,
    ) -> Result<T, ManageError> {
        self.rewrite_within(SYNC_TIMEOUT, edit).map_err(|trouble| match trouble {
            Trouble::Unsure(cause) => ManageError::OutcomeUnknown(self.files.list.clone(), cause),
            trouble => self.failure(trouble),
        })
    }

    /// What an operator should hear of.
    pub fn trouble(&self) -> Option<ManageError> {
        let cause = self.view.lock().trouble.clone();
        cause.map(|it| self.failure(it))
    }

    /// Tells the ledger what to keep. Only an `unpin` takes a pin from it, never a list that lacks one.
    pub fn hold_in(&self, ledger: &mut Ledger) {
        let View { list, here, former_pins, .. } = &mut *self.view.lock();
        former_pins
            .drain(..)
            .filter(|&it| list.has_unpin(it))
            .for_each(|it| _ = ledger.set_pinned(it, false));
        ledger.pins_unknown =
            Tier::ALL.map(|tier| here.get(&tier).is_some_and(|it| it.has_pins && list.is_behind(it)));
        ledger.next_id = ledger.next_id.max(list.first_free_id());
        ledger.declared_pins = list.declared_pins().collect();
        list.pins().for_each(|(digest, name)| ledger.add_pin(ModelRef { name: name.clone(), digest }));
    }

    /// Finds a list that has come back, and puts back one that was deleted. It waits for nothing.
    pub fn tick(self: &Arc<Self>, ledger: &SharedLedger) {
        let mut view = self.view.lock();
        view.ticks += 1;
        let is_idle = view.trouble.is_none() && !view.list.has_any_to_give();
        if (!is_idle || view.ticks.is_multiple_of(IDLE_TICKS)) && !self.turn.is_locked() {
            let (pins, ledger) = (self.clone(), ledger.clone());
            _ = thread::Builder::new().name("cache-pins".into()).spawn(move || {
                _ = pins.settle();
                pins.hold_in(&mut ledger.lock());
            });
        }
    }

    fn failure(&self, trouble: Trouble) -> ManageError {
        let (View { list, here, .. }, path) = (&*self.view.lock(), self.files.list.clone());
        let is_behind = here.values().any(|it| list.is_behind(it));
        match trouble {
            Trouble::Foreign(owner) => ManageError::StateIsAnothers(path.with_file_name(owner::OWNER), owner),
            Trouble::Fails(cause, _) | Trouble::Unsure(cause) if !is_behind => {
                ManageError::StateFails(path, cause)
            }
            Trouble::Lost(cause) | Trouble::Fails(cause, _) | Trouble::Unsure(cause) => {
                ManageError::PinsUnknown(path, cause)
            }
        }
    }

    /// Work that is given up on keeps its turn until it ends, so it cannot undo later work.
    fn rewrite_within<T: Send + 'static>(
        self: &Arc<Self>,
        timeout: Duration,
        edit: impl FnOnce(&mut List, &Here, Time) -> T + Send + 'static,
    ) -> Result<T, Trouble> {
        let pins = self.clone();
        let work = move || pins.rewrite(&mut *pins.turn.try_lock_for(timeout / 2).ok_or_else(hangs)?, edit);
        let outcome = chainload_watchdog::within(timeout, work)
            .unwrap_or_else(|| Err(Trouble::Unsure(hangs().to_string())));
        let trouble = outcome.as_ref().err().cloned();
        let is_news = std::mem::replace(&mut self.view.lock().trouble, trouble.clone()) != trouble;
        if let Some(error) = self.trouble().filter(|_| is_news) {
            tracing::warn!("{error}");
        }
        _ = Tier::MEMORY.map(|tier| self.stamp(tier));
        outcome
    }

    fn rewrite<T>(
        &self,
        written: &mut Arc<Vec<u8>>,
        edit: impl FnOnce(&mut List, &Here, Time) -> T,
    ) -> Result<T, Trouble> {
        let PinFiles { list: path, owner: me, .. } = &self.files;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Time;
        let (is_volatile, here) = (is_lost_in_a_reboot(path), self.view.lock().here.clone());
        self.view.lock().is_volatile = is_volatile || self.files.is_only_in_a_tier;

        let folder = file::folder_id(path);
        let owner = owner::claim(file::folder_of(path), me);
        let is_ours = owner.as_ref().is_ok_and(|it| it == me);
        let found = if is_ours { file::read_bytes(path) } else { Ok(None) };
        let mut is_unchanged = matches!(&found, Ok(Some(it)) if *it == **written && !it.is_empty());
        let mut stored = found.and_then(|bytes| {
            let Some(bytes) = bytes.filter(|_| !is_unchanged) else { return Ok(()) };
            let found = file::decode(path, &bytes)?;
            let mut view = self.view.lock();
            // The state folder has been mounted late.
            match found.was_begun_before(&view.list) {
                true => view.give_way_to(found),
                false => view.take_up(found),
            }
            if written.is_empty() {
                (*written, is_unchanged) = (bytes.into(), true);
            }
            Ok(())
        });
        if is_ours || owner.is_err() {
            self.spares.read(written.clone()).into_iter().for_each(|it| self.view.lock().take_spare(it));
        }
        // Before any failure below, so that these pins hold meanwhile.
        let migrated = self.migrate(&here, &mut stored);
        if !is_ours {
            return Err(Trouble::Foreign(owner?));
        }

        let view = self.view.lock();
        // After a failure, what is stored may not have been synced.
        let (mut list, is_sound, imported) =
            (view.list.clone(), view.trouble.is_none(), view.imported.clone());
        drop(view);
        let answer = edit(&mut list, &here, now);
        match stored {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && !list.is_blank() => {}
            stored => stored?,
        }
        if let Some(seen) = here.values().find(|it| list.is_behind(it)) {
            let path = &seen.folder.path;
            let hint = self
                .spares
                .anothers()
                .map(|it| format!(" (if this node was renamed, delete {})", it.display()));
            let hint = hint.unwrap_or_default();
            return Err(Trouble::Lost(format!(
                "it is missing, or not the one that {path} was last used with{hint}"
            )));
        }
        list.meet(&here, now);
        list.give_ids_to_evictions(&self.view.lock().lowest_ids, &here);
        let mut bytes = file::encode(&list);
        let is_news = bytes != **written;
        if is_news {
            list.number += 1;
            bytes = file::encode(&list);
        }
        if is_news || !is_sound || !is_unchanged {
            file::write(path, folder, &bytes, true)?;
            *written = bytes.into();
        }
        let mut view = self.view.lock();
        // A disk may have brought more of 0.2.0's pins meanwhile.
        if view.imported == imported {
            view.imported = List::default();
        }
        list.join(view.imported.clone());
        view.list = list;
        drop(view);
        let lasts = (is_news || !self.spares.all_have(written)) && self.spares.write(written.clone());
        if !is_volatile || lasts {
            migrated.into_iter().for_each(|it| old_lists::remove(it));
        }
        Ok(answer)
    }

    /// Takes up the lists of 0.3.0, and returns those that are this node's own. A disk that comes late may bring one.
    fn migrate(&self, here: &Here, stored: &mut io::Result<()>) -> Vec<&PathBuf> {
        let (paths, view, mut migrated) = (&self.files.old_lists, self.view.lock(), Vec::new());
        let is_new = view.list.is_blank() && stored.is_ok();
        let is_due = is_new || here.values().any(|it| !view.list.explains(it));
        drop(view);
        if is_due {
            let read = |path| file::read(path).map(|found| self.view.lock().list.join(found));
            let [_spare, old] = paths.each_ref().map(|it| read(it).map(|()| migrated.push(it)));
            if is_new {
                let has_none = self.view.lock().list.is_blank();
                for found in old_lists::under_other_names(paths, here, has_none) {
                    self.view.lock().list.join(found);
                }
                if self.view.lock().list.is_blank() {
                    *stored = old;
                }
            }
        }
        migrated
    }
}
