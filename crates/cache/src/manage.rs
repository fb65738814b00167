//! What an operator can see and do.

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use chainload_model::{ChunkSet, Digest, ModelRef};
use chainload_watchdog::Patience;
use parking_lot::MutexGuard;

use crate::{
    Capacity, Counters, Holder, ManageError, Obstacle, Outlook, Request, Tier, TierUsage, VersionStatus,
    admission::ticket::POLL_INTERVAL,
    disk::{Disk, DiskThread, SYNC_TIMEOUT},
    leases::closing,
    ledger::{backend::PendingRemoval, version::Backup},
    load::backup::lacks_disk_copy,
    pins::{
        Pins,
        list::{Here, List, Time},
    },
    recovery::remount::follow_disk,
    shared::{Entry, Ledger, SharedLedger, Version},
    tiers::{removal::Removal, replica::Replica, root::TierPath, withdrawal::withdraw_each},
};

/// For the disk to let go of a version that is being evicted. A busy one may take seconds to sync it.
const EVICT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Manager {
    pub(crate) ledger: SharedLedger,
    pub(crate) disk: Disk,
    pub(crate) pins: Arc<Pins>,
}

impl Manager {
    /// Like [`Self::list`], but quick: it does not say who holds the leases.
    pub fn versions(&self) -> Vec<VersionStatus> {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        shown(&ledger).map(status).chain(ledger.absent_pins().map(absent)).collect()
    }

    /// In order of name. Finding who holds the leases may take a search of all processes.
    pub fn list(&self) -> Vec<VersionStatus> {
        closing::settle(|| crate::shared::look_at_leases(&self.ledger));
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        let mut found: Vec<_> = shown(&ledger).map(|version| (status(version), version.replicas())).collect();
        found.extend(ledger.absent_pins().map(|model| (absent(model), Vec::new())));
        drop(ledger);
        found.sort_by(|(a, _), (b, _)| a.model.cmp(&b.model));
        let with_holders = |(status, replicas): (VersionStatus, Vec<_>)| VersionStatus {
            holders: if status.leased { holders(&replicas) } else { Vec::new() },
            ..status
        };
        found.into_iter().map(with_holders).collect()
    }

    /// Of the tiers that are on.
    pub fn usage(&self) -> Vec<TierUsage> {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        let (caps, used) = (ledger.tiers.caps + ledger.tiers.fences, ledger.used());
        let on = Tier::ALL.into_iter().filter(|&tier| ledger.tiers.caps[tier] > 0);
        on.map(|tier| TierUsage { tier, cap_bytes: caps[tier], used_bytes: used[tier] }).collect()
    }

    /// The disk tier's usage with its file system's room for a cap, if that was less when a copy was last to be written.
    pub fn short_disk(&self) -> Option<TierUsage> {
        let room = self.ledger.lock().tiers.disk_room?;
        let disk = self.usage().into_iter().find(|it| it.tier == Tier::Disk && room < it.cap_bytes)?;
        Some(TierUsage { cap_bytes: room, ..disk })
    }

    pub fn capacity(&self) -> Capacity {
        let tiers = &self.ledger.lock().tiers;
        Capacity { caps: tiers.caps.0, granules: tiers.granules.0, can_spread: tiers.can_spread }
    }

    pub fn outlook(&self, request: &Request) -> Outlook {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        Outlook::of(&ledger, request)
    }

    pub fn counters(&self) -> Counters {
        self.ledger.lock().counters
    }

    /// The versions in memory that are not on disk, nor on their way there, though the node has a disk tier.
    pub fn not_on_disk(&self) -> Vec<ModelRef> {
        let ledger = self.ledger.lock();
        let is_out = ledger.tiers.disk_trouble.is_some()
            || self.disk.watchdog.is_hanging()
            || ledger.tiers.root(Tier::Disk).is_some_and(TierPath::is_stale);
        let is_stuck = |it: &Version| is_out || matches!(it.backup, Backup::NoRoom | Backup::Failed { .. });
        shown(&ledger).filter(|it| is_stuck(it) && lacks_disk_copy(it)).map(|it| it.model.clone()).collect()
    }

    /// Why the disk tier is off, though it was asked for.
    pub fn disk_trouble(&self) -> Option<String> {
        self.ledger.lock().tiers.disk_trouble.clone()
    }

    /// Whether the listings from now on show the copies of every disk that this node has had.
    pub fn sees_every_copy(&self) -> bool {
        let are_here = {
            let view = self.pins.view.lock();
            view.list.require_disks(&view.here).is_ok()
        };
        are_here && !self.ledger.lock().tiers.root(Tier::Disk).is_some_and(TierPath::is_stale)
    }

    /// Whether a reboot would lose the pins.
    pub fn pins_are_volatile(&self) -> bool {
        self.pins.view.lock().is_volatile
    }

    /// Why `pin` and `unpin` would fail.
    pub fn pins_trouble(&self) -> Option<ManageError> {
        self.pins.trouble()
    }

    /// What the agent has kept with the pins under this name.
    pub fn note(&self, name: &str) -> Option<String> {
        self.pins.view.lock().list.note(name).cloned()
    }

    /// It lasts just as the pins do. Blocks, but not for long.
    pub fn set_note(&self, name: &'static str, text: String) -> Result<(), ManageError> {
        self.pins.change(move |list, _, _| _ = list.notes.insert(name.into(), text))
    }

    /// Why the node may have pins, leases or copies that a later call of [`Self::versions`] leaves out.
    pub fn cannot_vouch(&self) -> Option<String> {
        if let Some(trouble) = self.pins_trouble() {
            return Some(trouble.to_string());
        }
        if let Some(cause) = self.disk_trouble() {
            return Some(format!("its disk tier is off ({cause}); it is used again once it is repaired"));
        }
        self.pins.hold_in(&mut self.ledger.lock());
        let view = self.pins.view.lock();
        let path = view.list.require_tiers(&view.here).err()?;
        Some(format!(
            "its tier in {path} is off or not mounted; bring that back, or run `chainload forget` on that node if it \
             has gone for good"
        ))
    }

    /// All that it cannot vouch for is a memory tier that is off. That fails no `evict`.
    pub fn lacks_only_memory(&self) -> bool {
        self.pins_trouble().is_none() && self.disk_trouble().is_none() && {
            let view = self.pins.view.lock();
            view.list.require_disks(&view.here).is_ok() && view.list.require_tiers(&view.here).is_err()
        }
    }

    /// Keeps a version in the tiers where it is, or is later loaded, until it is unpinned. Blocks, but not for long.
    pub fn pin(&self, digest: Digest) -> Result<(), ManageError> {
        self.pin_for(digest, None)
    }

    /// The same, for the fleet's `order` with this number, if any.
    pub fn pin_for(&self, digest: Digest, order: Option<u64>) -> Result<(), ManageError> {
        self.pin_with(digest, move |list, name, now| list.pin(digest, name, order, now))
    }

    /// The same, but it is among [`Self::declared_pins`] unless [`Self::pin`] is called for it, before or after.
    pub fn pin_as_declared(&self, digest: Digest) -> Result<(), ManageError> {
        self.pin_with(digest, move |list, name, now| list.pin_as_declared(digest, name, now))
    }

    /// Puts back a pin that was confirmed before the list was lost, though there may be no copy by now.
    pub fn pin_again(&self, ModelRef { name, digest }: ModelRef, order: u64) -> Result<(), ManageError> {
        self.change_pins(move |list, _, now| list.pin(digest, name, Some(order), now))
            .map(|()| self.pins.hold_in(&mut self.ledger.lock()))
    }

    /// Those that are stored, and that more than a declaration has asked for.
    pub fn operators_pins(&self) -> BTreeSet<Digest> {
        let list = &self.pins.view.lock().list;
        &BTreeSet::from_iter(list.pins().map(|it| it.0)) - &list.declared_pins().collect()
    }

    pub fn declared_pins(&self) -> Vec<Digest> {
        self.pins.view.lock().list.declared_pins().collect()
    }

    fn pin_with(
        &self,
        digest: Digest,
        edit: impl FnOnce(&mut List, String, Time) + Send + 'static,
    ) -> Result<(), ManageError> {
        self.require_pins()?;
        if self.pins_are_volatile() && !self.pins.files.may_be_volatile {
            return Err(ManageError::StateIsVolatile(self.pins.files.list.clone()));
        }
        let mut ledger = self.ledger.lock();
        let was_pinned = ledger.pins.contains_key(&digest);
        // First, or it might be evicted while the list is written.
        let model = ledger.set_pinned(digest, true).ok_or(ManageError::NotCached)?;
        drop(ledger);
        let written = self.change_pins(move |list, _, now| edit(list, model.name, now));
        written
            .map(|()| self.pins.hold_in(&mut self.ledger.lock()))
            .inspect_err(|_| _ = self.ledger.lock().set_pinned(digest, was_pinned))
    }

    /// Blocks, but not for long.
    pub fn unpin(&self, digest: Digest) -> Result<(), ManageError> {
        self.require_pins()?;
        let is_cached = self.ledger.lock().versions.contains_key(&digest);
        self.change_pins(move |list, here, now| {
            if is_cached || list.has_pin(digest) || list.may_have_more_than(here) {
                list.command(digest, None, now);
            }
        })?;
        self.ledger.lock().set_pinned(digest, false).map(drop).ok_or(ManageError::NotCached)
    }

    /// The last [`Self::unpin`] of it was given on this node, so it holds even if the state turns up only later.
    pub fn note_unpinned_here(&self, digest: Digest) {
        _ = self.pins.change(move |list, _, _| list.note_unpinned_here(digest));
    }

    /// Gives up the tier folders that are away, and the list of pins if that is lost. Blocks, but not for long.
    pub fn forget(&self) -> Result<(), ManageError> {
        if self.disk.root().is_none() {
            self.pins.view.lock().here.remove(&Tier::Disk);
        }
        self.change_pins(List::forget_all_but).map(|()| self.pins.hold_in(&mut self.ledger.lock()))
    }

    /// Whether [`Self::evict`] could reach every folder. Blocks, but not for long.
    pub fn check_reach(&self) -> Result<(), ManageError> {
        _ = follow_disk(&self.disk, &self.pins);
        self.require_pins()?;
        self.with_disk(TierPath::require_fresh)?;
        let view = self.pins.view.lock();
        view.list.require_disks(&view.here).map_err(ManageError::DiskAway)
    }

    /// Removes a version from every tier, for good. Blocks until its files are gone, and fails if that takes long.
    pub fn evict(&self, digest: Digest) -> Result<(), ManageError> {
        _ = follow_disk(&self.disk, &self.pins);
        self.require_pins()?;
        closing::settle(|| crate::shared::look_at_leases(&self.ledger));
        let (mut ledger, mut patience) =
            (self.ledger.lock(), Patience::in_steps(EVICT_TIMEOUT, POLL_INTERVAL));
        let mut pause = |ledger: &mut MutexGuard<Ledger>| {
            patience.next().map(|step| MutexGuard::unlocked(ledger, || thread::sleep(step))).is_some()
        };
        let disk = ledger.tiers.root(Tier::Disk).cloned();
        let mut all = [vec![digest], ledger.differences_of(digest)].concat();
        let was_cached = all.iter().any(|it| ledger.versions.contains_key(it))
            || ledger.unread.iter().any(|it| it.0 == digest)
            || ledger.removals.iter().any(|it| it.has_files_of(digest));
        let began = Instant::now();
        loop {
            match ledger.evict_with_differences(digest) {
                Ok(true) => break,
                Ok(false) if pause(&mut ledger) => {}
                Ok(false) => return Err(ManageError::StillOnDisk),
                Err(Obstacle::Pinned | Obstacle::PinsUnknown) => return Err(ManageError::Pinned),
                Err(Obstacle::Loading | Obstacle::Staged) => return Err(ManageError::Loading),
                Err(Obstacle::Immutable) => return Err(ManageError::FilesRemain),
                Err(Obstacle::Leased) => {
                    let replicas = ledger.versions[&digest].replicas();
                    drop(ledger);
                    return Err(ManageError::Leased(holders(&replicas)));
                }
            }
        }
        all.retain(|it| !ledger.versions.contains_key(it));
        let versions = all.clone();
        ledger.give_up_unread(|it, _| it == digest);
        let later_ids = ledger.next_id;
        // Whatever the ledger knew: an earlier eviction may have failed, or not be durable yet.
        let withdraw = move |root: &TierPath| {
            let was_there = withdraw_each(root, |id, of| all.contains(&of) && id < later_ids)?;
            root.sync_root().map(|()| was_there)
        };
        let withdrawn = MutexGuard::unlocked(&mut ledger, || self.with_disk(withdraw));
        let is_left = |removal: &Removal| versions.iter().any(|&it| removal.has_files_of(it));
        let is_worth_waiting_for = |removal: &Removal| {
            (was_cached && removal.is_under_way() || is_left(removal) && !removal.has_failed_since(began))
                && !(removal.space()[Tier::Disk] > 0 && self.disk.watchdog.is_hanging())
        };
        ledger.refresh();
        while ledger.removals.iter().any(is_worth_waiting_for) && pause(&mut ledger) {
            ledger.refresh();
        }
        let has_gone = !ledger.removals.iter().any(is_left);
        drop(ledger);
        let was_here = withdrawn? || was_cached;
        self.change_pins(move |list, here, now| list.evict(digest, later_ids, here, now))?
            .map_err(ManageError::DiskAway)?;
        // A disk that came meanwhile may have been taken up before the list had this.
        disk.iter().try_for_each(TierPath::require_fresh)?;
        has_gone.then_some(()).ok_or(ManageError::FilesRemain)?;
        was_here.then_some(()).ok_or(ManageError::NotCached)
    }

    /// The list may just have come back.
    fn require_pins(&self) -> Result<(), ManageError> {
        _ = self.pins.settle();
        self.pins.hold_in(&mut self.ledger.lock());
        self.pins.trouble().filter(|it| !matches!(it, ManageError::StateFails(..))).map_or(Ok(()), Err)
    }

    fn change_pins<T: Send + 'static>(
        &self,
        edit: impl FnOnce(&mut List, &Here, Time) -> T + Send + 'static,
    ) -> Result<T, ManageError> {
        let pins = self.pins.clone();
        self.pins.change(edit).inspect(|_| _ = self.with_disk(move |_| Ok(pins.stamp(Tier::Disk))))
    }

    /// `work` is given the disk's root. It is left out if a flag has turned that tier off.
    fn with_disk<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(&TierPath) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ManageError> {
        if let Some(cause) = self.disk_trouble() {
            return Err(ManageError::DiskFails(format!("off since the start: {cause}")));
        }
        let Some(root) = self.disk.root() else { return Ok(T::default()) };
        let work = move || root.renew_root().and_then(|()| work(&root));
        let done = self.disk.ask_through(&mut DiskThread::with_timeout(SYNC_TIMEOUT), work);
        done.ok_or(ManageError::DiskHangs)?.map_err(|error| ManageError::DiskFails(error.to_string()))
    }
}

fn shown(ledger: &Ledger) -> impl Iterator<Item = &Version> {
    ledger.versions.values().filter(|it| !it.is_difference())
}

fn absent(model: &ModelRef) -> VersionStatus {
    let (total_bytes, part_bytes, tiers, ready, loading, leased, holders, other_names) = Default::default();
    VersionStatus {
        model: model.clone(),
        other_names,
        total_bytes,
        part_bytes,
        tiers,
        ready,
        loading,
        pinned: true,
        leased,
        holders,
    }
}

fn status(version: &Version) -> VersionStatus {
    let has_place_in =
        |tier: &Tier| version.entries.iter().any(|entry| entry.replica.layout.space[*tier] > 0);
    let (ready, mut in_parts) =
        (version.in_memory().any(|entry| entry.replica.is_complete()), ChunkSet::default());
    version
        .in_memory()
        .filter(|_| !ready)
        .flat_map(Entry::ready_parts)
        .for_each(|it| in_parts.add_all(it.chunks()));
    VersionStatus {
        model: version.model.clone(),
        other_names: version.names.iter().filter(|&it| *it != version.model.name).cloned().collect(),
        total_bytes: version.manifest.total_bytes(),
        tiers: Tier::ALL
            .into_iter()
            .filter(has_place_in)
            .map(|tier| (tier, bytes_in(version, tier)))
            .collect(),
        ready,
        part_bytes: version.manifest.bytes_of(&in_parts),
        loading: version.entries.iter().any(Entry::is_loading),
        pinned: version.pinned,
        leased: version.in_memory().any(Entry::is_leased),
        holders: Vec::new(),
    }
}

/// A chunk counts once, however many copies have it. It is all of the version only if one copy safely has all of it there.
fn bytes_in(version: &Version, tier: Tier) -> u64 {
    let (manifest, total_bytes) = (&version.manifest, version.manifest.total_bytes());
    let copies = version.entries.iter().map(|it| (&it.replica, it.replica.chunks.lock().bytes[tier]));
    let copies = Vec::from_iter(copies.filter(|&(_, bytes)| bytes > 0));
    let bytes = if let [(_, bytes)] = copies[..] {
        bytes
    } else {
        let mut chunks = ChunkSet::default();
        for (copy, _) in &copies {
            chunks.add_all(
                &copy
                    .held()
                    .iter()
                    .filter(|&id| copy.layout.tier_of(manifest.chunk(id).file) == tier)
                    .collect(),
            );
        }
        manifest.bytes_of(&chunks)
    };
    let is_whole = copies.iter().any(|&(copy, bytes)| bytes == total_bytes && copy.is_safely_whole());
    if is_whole { bytes } else { bytes.min(total_bytes.saturating_sub(1)) }
}

fn holders(replicas: &[Arc<Replica>]) -> Vec<Holder> {
    replicas.iter().flat_map(|replica| replica.holders()).collect()
}
