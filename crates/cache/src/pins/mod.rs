//! Pins are one synced file in the state folder. [`list`] has the rules, and this runs them on files.
//!
//! A spare copy lies where no flag moves it, and the later of the two counts, with any command that only the other
//! has. That carries the list over a change of flags, and over a disk that comes back late, empty, old or damaged.
//!
//! A change is written before it counts, so a crash loses only a command that had not been confirmed.

mod file;
mod import;
pub(crate) mod list;
mod stamp;

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::Path,
    sync::Arc,
    thread,
    time::Duration,
};

use chainload_model::{ModelRef, Tier};
use parking_lot::Mutex;

use self::list::{Folder, List, Seen};
use crate::{
    ManageError, PinFiles,
    disk::{STALL_TIMEOUT, SYNC_TIMEOUT, hangs},
    shared::{Ledger, SharedLedger},
    tiers::{
        open::Tiers,
        root::{TierPath, replica_folders},
        withdrawal::withdraw,
    },
};

/// Between looks at a list that has no pins and no trouble. Any other is looked at every tick.
const IDLE_TICKS: u64 = 10;

pub(crate) struct Pins {
    pub files: PinFiles,
    memory: Vec<(Tier, TierPath)>,
    /// Held for I/O, which may hang.
    turn: Mutex<()>,
    /// Never held for I/O.
    view: Mutex<View>,
}

#[derive(Default)]
struct View {
    seen: BTreeMap<Tier, Seen>,
    in_force: Option<List>,
    /// It lacks what has been seen since the file could last be written.
    durable: Option<List>,
    /// Why the last look at the file failed.
    trouble: Option<String>,
    ticks: u64,
}

impl View {
    fn folders(&self) -> Vec<Seen> {
        self.seen.values().cloned().collect()
    }

    fn take_in(&mut self, found: List) {
        self.in_force = Some(List::latest(self.in_force.take(), found, &self.folders()));
    }
}

impl Pins {
    pub fn new(files: PinFiles, tiers: &Tiers) -> Arc<Self> {
        let memory = Tier::MEMORY.into_iter().filter_map(|it| Some((it, tiers.root(it)?.clone()))).collect();
        Arc::new(Self { files, memory, turn: Mutex::default(), view: Mutex::default() })
    }

    /// The first step in taking up a folder. Then [`Self::settle`], and [`Self::catch_up`]. Blocks, on a disk for ever.
    pub fn look(&self, tier: Tier, root: &TierPath) -> io::Result<()> {
        let names = root.names()?;
        let mut seen = stamp::read(tier, root, &names, fastrand::u64(..));
        if !seen.is_stamped || names.iter().any(|name| name.starts_with("pin.")) {
            let memory = Vec::from_iter(self.memory.iter().map(|(_, root)| root.clone()));
            seen.old_pins = import::read(tier, root, &names, &self.files.old_notes, &memory)?;
        }
        let mut view = self.view.lock();
        root.require_fresh().map(|()| _ = view.seen.insert(tier, seen))
    }

    /// Reads the list, and lists the folders that have been seen. Blocks, but not for long.
    pub fn settle(self: &Arc<Self>) -> io::Result<()> {
        self.within(STALL_TIMEOUT, |pins| pins.rewrite(|_| ()))
    }

    /// Withdraws the copies that were evicted while the folder was away. Blocks, on a disk for ever.
    pub fn catch_up(self: &Arc<Self>, tier: Tier, root: &TierPath) -> io::Result<()> {
        // Before the list, or a copy that a quicker thread has made way for might be taken for an old one.
        let (names, mut view) = (root.names()?, self.view.lock());
        let (list, is_saved) = (view.in_force.clone().unwrap_or_default(), view.trouble.is_none());
        let Some(seen) = view.seen.get_mut(&tier) else { return Ok(()) };
        seen.is_in_use = true;
        let id = seen.folder.id;
        drop(view);
        if list.is_behind(id) {
            let mut evicted = replica_folders(root, &names).filter(|((_, it), _)| list.has_missed(id, *it));
            evicted.try_for_each(|(_, dir)| dir.require_fresh().and_then(|()| withdraw(&dir).map(drop)))?;
            self.within(STALL_TIMEOUT, move |pins| pins.rewrite(|list| list.note_caught_up(id)))?;
        }
        if is_saved && list.knows(id) {
            import::clear(root, &names);
        }
        self.stamp(tier, root);
        Ok(())
    }

    /// Blocks, on a disk for ever. A failure is left to the next tick.
    pub fn stamp(&self, tier: Tier, root: &TierPath) {
        let view = self.view.lock();
        let listed =
            view.durable.as_ref().zip(view.seen.get(&tier)).filter(|(list, it)| list.knows(it.folder.id));
        let stamp = listed.map(|(list, seen)| (seen.folder.id, !list.pins.is_empty()));
        drop(view);
        _ = stamp.map(|(id, has_pins)| root.renew_root().and_then(|()| stamp::write(root, id, has_pins)));
    }

    /// Makes a change durable, or else does not make it. Blocks, but not for long.
    pub fn change<T: Send + 'static>(
        self: &Arc<Self>,
        edit: impl FnOnce(&mut List) -> T + Send + 'static,
    ) -> Result<T, ManageError> {
        self.within(SYNC_TIMEOUT, |pins| pins.rewrite(edit)).map_err(|it| self.failure(&it))
    }

    /// Goes on with the folders that are here, and with no pins if the list is lost. Blocks, but not for long.
    pub fn forget(self: &Arc<Self>, has_disk: bool) -> Result<(), ManageError> {
        self.within(SYNC_TIMEOUT, move |pins| {
            // The list may just have come back.
            _ = pins.rewrite(|_| ());
            let mut view = pins.view.lock();
            view.seen.retain(|&tier, _| has_disk || tier != Tier::Disk);
            view.in_force.get_or_insert_with(|| List::new(fastrand::u64(..)));
            let seen = view.folders();
            drop(view);
            pins.rewrite(|list| list.forget_all_but(&seen))
        })
        .map_err(|it| self.failure(&it))
    }

    /// Fails unless every pin is known.
    pub fn check(&self) -> Result<(), ManageError> {
        let view = self.view.lock();
        match (&view.in_force, view.seen.values().find(|it| it.hides_pins(view.in_force.as_ref()))) {
            (Some(_), None) => Ok(()),
            (Some(_), Some(seen)) => {
                Err(format!("it is not the one that {} was used with", seen.folder.path))
            }
            (None, _) => Err(view.trouble.clone().unwrap_or_default()),
        }
        .map_err(|cause| ManageError::PinsUnknown(self.files.list.clone(), cause))
    }

    /// What an operator should hear of.
    pub fn trouble(&self) -> Option<ManageError> {
        self.check().err().or_else(|| self.view.lock().trouble.as_ref().map(|it| self.failure(it)))
    }

    /// Those that the tiers have, with the disk's as it is at this moment. Blocks, on a disk for ever.
    pub fn folders(&self, disk: Option<&TierPath>) -> io::Result<Vec<Folder>> {
        let mut seen = self.view.lock().seen.clone();
        let id = seen.remove(&Tier::Disk).map(|it| it.folder.id);
        if let Some(root) = disk {
            let id = id.filter(|_| !root.is_stale()).unwrap_or_default();
            seen.insert(Tier::Disk, stamp::read(Tier::Disk, root, &root.names()?, id));
        }
        Ok(seen.into_values().map(|it| it.folder).collect())
    }

    pub fn disk_away(&self, here: &[Folder]) -> Option<Folder> {
        self.view.lock().in_force.as_ref()?.disk_away(here).cloned()
    }

    /// Tells the ledger what to keep. Only `unpin` takes a pin from it.
    pub fn hold_in(&self, ledger: &mut Ledger) {
        let view = self.view.lock();
        let list = view.in_force.as_ref();
        ledger.pins_unknown =
            Tier::ALL.map(|tier| view.seen.get(&tier).is_some_and(|it| it.hides_pins(list)));
        for (&digest, name) in list.iter().flat_map(|it| &it.pins) {
            ledger.add_pin(ModelRef { name: name.clone(), digest });
        }
    }

    /// Finds a list that has come back, and puts back one that was deleted. It waits for nothing.
    pub fn tick(self: &Arc<Self>, ledger: &SharedLedger) {
        let mut view = self.view.lock();
        view.ticks += 1;
        let is_idle = view.trouble.is_none() && view.in_force.as_ref().is_some_and(|it| it.pins.is_empty());
        if (!is_idle || view.ticks.is_multiple_of(IDLE_TICKS)) && !self.turn.is_locked() {
            let (pins, ledger) = (self.clone(), ledger.clone());
            _ = thread::Builder::new().name("cache-pins".into()).spawn(move || {
                _ = pins.settle();
                pins.hold_in(&mut ledger.lock());
            });
        }
    }

    /// Work that is given up on keeps its turn until it ends, so it cannot undo later work.
    fn within<T: Send + 'static>(
        self: &Arc<Self>,
        timeout: Duration,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let pins = self.clone();
        let work =
            move || pins.turn.try_lock_for(timeout / 2).ok_or_else(hangs).and_then(|_turn| work(&pins));
        let outcome = chainload_watchdog::within(timeout, work).unwrap_or_else(|| Err(hangs()));
        let trouble = outcome.as_ref().err().map(io::Error::to_string);
        let is_news = std::mem::replace(&mut self.view.lock().trouble, trouble.clone()) != trouble;
        if let Some(error) = self.trouble().filter(|_| is_news) {
            tracing::warn!("{error}");
        }
        outcome
    }

    fn failure(&self, cause: &impl ToString) -> ManageError {
        ManageError::StateFails(self.files.list.clone(), cause.to_string())
    }

    fn read(&self, path: &Path) -> io::Result<Option<List>> {
        file::read(path).inspect(|found| found.iter().for_each(|it| self.view.lock().take_in(it.clone())))
    }

    fn rewrite<T>(&self, edit: impl FnOnce(&mut List) -> T) -> io::Result<T> {
        let is_first = self.view.lock().durable.is_none();
        // The spare first, so that the pins are known even if the state folder hangs.
        let (spare, stored) = (self.read(&self.files.spare).ok().flatten(), self.read(&self.files.list));
        if is_first {
            let is_ours =
                |list: &List| self.view.lock().seen.values().any(|it| list.was_last_with(&it.folder));
            file::neighbours(&self.files.list).filter(is_ours).for_each(|it| self.view.lock().take_in(it));
        }
        let mut view = self.view.lock();
        let stored = match stored {
            Err(error) if error.kind() == ErrorKind::InvalidData && view.in_force.is_some() => None,
            stored => stored?,
        };
        view.in_force = List::in_force(view.in_force.take(), &view.folders(), fastrand::u64(..));
        let mut list = view.in_force.clone().ok_or_else(|| io::Error::other("it is missing"))?;
        // After a failure, what is stored may not have been synced.
        let is_sound = view.trouble.is_none();
        drop(view);
        let answer = list.revise(edit);

        let draft = |path, found: &Option<List>| {
            (!is_sound || found.as_ref() != Some(&list)).then(|| file::draft(path, &list)).transpose()
        };
        let main = draft(&self.files.list, &stored)?;
        // A node can do without a spare, but an old one would mislead the next agent.
        let spare =
            draft(&self.files.spare, &spare).or_else(|error| spare.map_or(Ok(None), |_| Err(error)))?;
        [spare, main].into_iter().flatten().try_for_each(|put_in_place| put_in_place())?;
        let mut view = self.view.lock();
        (view.in_force, view.durable) = (Some(list.clone()), Some(list));
        drop(view);
        self.memory.iter().for_each(|(tier, root)| self.stamp(*tier, root));
        Ok(answer)
    }
}
