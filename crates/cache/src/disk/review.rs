//! Keeps what the ledger believes of the disk true, since nothing that a disk has said is its last word.
//!
//! Files may be deleted or spoilt, the tier's folder may be replaced or mounted over, and an error may pass. So the
//! disk is asked again and again. What the ledger finds missing here, [`crate::load::backup`] writes again.

use std::{collections::HashMap, sync::Arc, thread};

use parking_lot::Mutex;

use super::{Disk, DiskThread};
use crate::{
    Manager, Tier,
    ledger::{backend::PendingRemoval, contents::ReplicaId, version::Backup},
    recovery::{
        remount::{take_up_disk, try_disk_again},
        strays::{Sightings, take_up_restored},
    },
    tiers::{replica::Replica, root::TierPath},
};

/// Between checks of the copies. Each reads their records: 10 MB for a version of 640 GB.
const CHECK_TICKS: u64 = 60;
/// Between looks for restored copies. One that has not grown for so long is taken to be all there.
const RESTORE_TICKS: u64 = 10;
/// Without headway for this long, work that has no time limit has the disk probed.
const STALL_TICKS: u64 = 5;
/// The longest pause before chunks that stay unreadable are tried again.
const MOST_RETRY_TICKS: u64 = 64;

#[derive(Clone, Default)]
pub(crate) struct Review(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    ticks: u64,
    /// Since the tier's folder changed, while the new one has not been taken up.
    stale_ticks: u64,
    look: Option<thread::JoinHandle<Looked>>,
    retries: HashMap<ReplicaId, Retry>,
    stall: Stall,
}

/// What one look leaves for the next.
#[derive(Default)]
struct Looked {
    checked_tick: u64,
    sighted_tick: u64,
    sightings: Sightings,
}

/// Of one copy's unreadable chunks.
#[derive(Default)]
struct Retry {
    /// Since any last came back.
    ticks: u64,
    /// It returns whether any did.
    thread: Option<thread::JoinHandle<bool>>,
}

/// Finds a hang that only backups, removals or this review have met. They wait for ever, so nobody would hear of it.
#[derive(Default)]
struct Stall {
    steps: u64,
    ticks: u64,
    probe: Option<thread::JoinHandle<()>>,
}

impl Review {
    /// Due every second. It waits for nothing, and starts no work while the last of its kind goes on.
    pub fn tick(&self, manager: Manager) {
        let Some(root) = manager.disk.root() else { return self.tick_while_off(manager) };
        if manager.disk.watchdog.is_hanging() {
            return;
        }
        let (mut doubted, mut state) = (copies(&manager.disk), self.0.lock());
        doubted.retain(|it| it.on_disk.as_ref().is_some_and(|copy| !copy.unreadable().is_empty()));
        state.retries.retain(|&id, _| doubted.iter().any(|it| it.id == id));
        for replica in doubted {
            state.retries.entry(replica.id).or_default().tick(&manager.disk, replica);
        }
        state.ticks += 1;
        state.stale_ticks = if root.is_stale() { state.stale_ticks + 1 } else { 0 };
        if state.stale_ticks == STALL_TICKS {
            let cause = "the old one hangs, or the new one cannot be read";
            tracing::warn!(dir = ?root, "nothing is kept on disk since the tier's folder changed: {cause}");
        }
        let is_looking = state.look.as_ref().is_some_and(|it| !it.is_finished());
        state.stall.tick(&manager.disk, is_looking);
        if !is_looking {
            let (tick, last) = (state.ticks, state.look.take().and_then(|it| it.join().ok()));
            state.look = spawn(move || look(&manager, &root, last.unwrap_or_default(), tick));
        }
    }

    fn tick_while_off(&self, manager: Manager) {
        let is_wanted = manager.disk_trouble().is_some() && !manager.disk.watchdog.is_hanging();
        let mut state = self.0.lock();
        if is_wanted && state.look.as_ref().is_none_or(|it| it.is_finished()) {
            state.look = spawn(move || {
                try_disk_again(&manager.disk);
                Looked::default()
            });
        }
    }
}

impl Stall {
    fn tick(&mut self, disk: &Disk, is_looking: bool) {
        let steps = copies(disk).iter().flat_map(|it| &it.on_disk).map(|copy| copy.steps()).sum();
        let ledger = disk.ledger.lock();
        let is_busy = is_looking
            || ledger.versions.values().any(|it| it.backup == Backup::Running)
            || ledger.removals.iter().any(|it| it.is_under_way() && it.space()[Tier::Disk] > 0);
        drop(ledger);
        self.ticks = if is_busy && steps == self.steps { self.ticks + 1 } else { 0 };
        self.steps = steps;
        if self.ticks >= STALL_TICKS && self.probe.as_ref().is_none_or(|it| it.is_finished()) {
            let disk = disk.clone();
            (self.ticks, self.probe) = (0, spawn(move || _ = disk.probe()));
        }
    }
}

impl Retry {
    /// The pauses double, since each read of a bad sector may hold up the disk.
    fn tick(&mut self, disk: &Disk, replica: Arc<Replica>) {
        if let Some(ended) = self.thread.take_if(|it| it.is_finished())
            && ended.join().unwrap_or(false)
        {
            self.ticks = 0;
        }
        self.ticks += 1;
        let is_due = self.ticks.is_power_of_two() || self.ticks.is_multiple_of(MOST_RETRY_TICKS);
        if is_due && self.thread.is_none() {
            let disk = disk.clone();
            self.thread = spawn(move || read_again(&disk, &replica));
        }
    }
}

/// Blocks, perhaps for ever. The watchdog would take a busy disk for one that hangs, and nobody waits for this.
fn look(manager: &Manager, root: &TierPath, mut last: Looked, tick: u64) -> Looked {
    _ = root.renew_root();
    manager.pins.stamp(Tier::Disk);
    if root.is_stale() {
        // Or loads would count on them, for as long as the new root cannot be taken up.
        check_copies(&manager.disk);
        _ = take_up_disk(&manager.disk, &manager.pins);
    }
    if tick >= last.sighted_tick + RESTORE_TICKS {
        last.sightings =
            take_up_restored(&manager.disk, &manager.pins, root, &last.sightings).unwrap_or_default();
        last.sighted_tick = tick;
    }
    if tick >= last.checked_tick + CHECK_TICKS {
        check_copies(&manager.disk);
        last.checked_tick = tick;
    }
    last
}

fn check_copies(disk: &Disk) {
    // One that has no chunks may be in the making.
    for replica in copies(disk).iter().filter(|it| !it.held().is_empty()) {
        let Some(copy) = &replica.on_disk else { continue };
        copy.uncache_record();
        _ = disk.announcing_losses(replica, || copy.check());
    }
}

/// Blocks. Returns whether any chunk came back. It stops at an error, so it starts anywhere: a bad sector at the front
/// would otherwise hide all the rest.
fn read_again(disk: &Disk, replica: &Arc<Replica>) -> bool {
    let Some(copy) = &replica.on_disk else { return false };
    let (mut ids, mut chunks) = (Vec::from_iter(copy.unreadable().iter()), 0);
    let (start, helper) = (fastrand::usize(..ids.len().max(1)), &mut DiskThread::default());
    ids.rotate_left(start);
    for id in ids.into_iter().filter(|&id| !replica.holds(id)) {
        match disk.verify(replica, id, helper) {
            Some(_) => chunks += u32::from(copy.take_back(id)),
            None if copy.unreadable().contains(id) => break,
            None => {}
        }
    }
    if chunks > 0 {
        tracing::info!(model = %replica.model().short(), chunks, "chunks on disk can be read again");
        _ = disk.ledger.lock().losses.send(replica.manifest.digest());
    }
    chunks > 0
}

fn copies(disk: &Disk) -> Vec<Arc<Replica>> {
    let ledger = disk.ledger.lock();
    ledger.versions.values().filter_map(|it| it.on_disk()).map(|it| it.replica.clone()).collect()
}

/// If it cannot, a later tick tries again.
fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<thread::JoinHandle<T>> {
    thread::Builder::new().name("cache-review".into()).spawn(work).ok()
}
