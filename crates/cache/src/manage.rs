//! What an operator can see and do.

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use chainload_model::{Digest, ModelRef};
use chainload_watchdog::Patience;
use parking_lot::{Mutex, MutexGuard};

use crate::{
    Counters, Holder, ManageError, Obstacle, Outlook, PinLasts, Request, Tier, TierUsage, VersionStatus,
    admission::ticket::POLL_INTERVAL,
    disk::{Disk, DiskThread, SYNC_TIMEOUT},
    leases::{Leases, untie},
    ledger::{backend::PendingRemoval, version::Backup},
    load::backup::lacks_disk_copy,
    recovery::remount::Commands,
    shared::{Entry, Ledger, SharedLedger, Version},
    space::Space,
    tiers::{
        pins::{self, remove_for_good},
        record::RECORD,
        removal::Removal,
        replica::Replica,
        root::{TierPath, parse_replica_name},
    },
};

/// For the disk to let go of a version that is being evicted. A busy one may take seconds to sync it.
const EVICT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Manager {
    pub(crate) ledger: SharedLedger,
    pub(crate) disk: Disk,
    /// Held while a tier's pins are written.
    pub(crate) pinning: Arc<[Mutex<()>; 3]>,
    pub(crate) commands: Arc<Commands>,
    /// Those of earlier agents, undone or not. They may have had tiers that this one has not.
    pub(crate) found_pins: Arc<[Digest]>,
}

impl Manager {
    /// Like [`Self::list`], but quick: it does not say who holds the leases.
    pub fn versions(&self) -> Vec<VersionStatus> {
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        ledger.versions.values().map(status).chain(ledger.absent_pins().map(absent)).collect()
    }

    /// In order of name. Finding who holds the leases may take a search of all processes.
    pub fn list(&self) -> Vec<VersionStatus> {
        untie::settle(|| untie::look(&self.ledger));
        let mut ledger = self.ledger.lock();
        ledger.refresh();
        let mut found: Vec<_> =
            ledger.versions.values().map(|version| (status(version), version.replicas())).collect();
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
        let (caps, used) = (ledger.tiers.caps, ledger.used());
        let on = Tier::ALL.into_iter().filter(|&tier| caps[tier] > 0);
        on.map(|tier| TierUsage { tier, cap_bytes: caps[tier], used_bytes: used[tier] }).collect()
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
        ledger
            .versions
            .values()
            .filter(|it| is_stuck(it) && lacks_disk_copy(it))
            .map(|it| it.model.clone())
            .collect()
    }

    /// Why the disk tier is off, though it was asked for.
    pub fn disk_trouble(&self) -> Option<String> {
        self.ledger.lock().tiers.disk_trouble.clone()
    }

    /// Keeps a version in the tiers where it is, or is later loaded, until it is unpinned. Blocks, but not for long.
    pub fn pin(&self, digest: Digest) -> Result<PinLasts, ManageError> {
        let mut ledger = self.ledger.lock();
        ledger.set_pinned(digest, true).ok_or(ManageError::NotCached)?;
        ledger.note_pin_time(digest, SystemTime::now());
        drop(ledger);
        self.record_pin(digest)?;
        self.note_for_other_tiers(digest, None)?;
        let has_disk = self.ledger.lock().tiers.root(Tier::Disk).is_some();
        Ok(if has_disk { PinLasts::ForEver } else { PinLasts::UntilReboot })
    }

    /// Blocks, but not for long. The tiers are told even if the ledger knows of no pin: an earlier try may have failed.
    pub fn unpin(&self, digest: Digest) -> Result<(), ManageError> {
        let (began, _running) = (SystemTime::now(), self.commands.begin());
        let mut ledger = self.ledger.lock();
        let is_known = ledger.set_pinned(digest, false).is_some();
        ledger.unpinned_at.extend(is_known.then_some((digest, began)));
        drop(ledger);
        let was_recorded = self.record_pin(digest)?;
        let ledger = self.ledger.lock();
        let reached_enough = ledger.tiers.root(Tier::Disk).is_some() && ledger.tiers.links().is_some();
        let may_have_missed = self.found_pins.contains(&digest) && !tiers_off(&ledger).is_empty();
        drop(ledger);
        if !reached_enough {
            if !is_known && !was_recorded {
                let unpins = self.ledger.lock().tiers.unpins.clone();
                let room = unpins.check_room(digest);
                room.map_err(|error| ManageError::StateFails(unpins.0.unwrap_or_default(), error))?;
            }
            self.note_for_other_tiers(digest, Some(began))?;
        } else if (is_known || was_recorded || may_have_missed)
            && let Err(error) = self.note_for_other_tiers(digest, Some(began))
        {
            // It matters only to a start with just the other memory tier, or to a pin on the other side of a mount.
            tracing::warn!(version = digest.short(), %error, "cannot note an unpin for the folders that it did not reach");
        }
        if is_known || was_recorded { Ok(()) } else { Err(ManageError::NotCached) }
    }

    /// Removes a version from every tier, for good. Blocks until its files are gone, or for a while if the disk is slow.
    pub fn evict(&self, digest: Digest) -> Result<(), ManageError> {
        let _running = self.commands.begin();
        untie::settle(|| untie::look(&self.ledger));
        let (mut ledger, mut patience) =
            (self.ledger.lock(), Patience::in_steps(EVICT_TIMEOUT, POLL_INTERVAL));
        let mut pause = |ledger: &mut MutexGuard<Ledger>| {
            patience.next().map(|step| MutexGuard::unlocked(ledger, || thread::sleep(step))).is_some()
        };
        let was_cached =
            ledger.versions.contains_key(&digest) || ledger.unread.iter().any(|it| it.0 == digest);
        loop {
            match ledger.evict_version(digest) {
                Ok(true) => break,
                Ok(false) if pause(&mut ledger) => {}
                Ok(false) => return Err(ManageError::StillOnDisk),
                Err(Obstacle::Pinned) => return Err(ManageError::Pinned),
                Err(Obstacle::Loading | Obstacle::Staged) => return Err(ManageError::Loading),
                Err(Obstacle::Leased) => {
                    let replicas = ledger.versions[&digest].replicas();
                    drop(ledger);
                    return Err(ManageError::Leased(holders(&replicas)));
                }
            }
        }
        ledger.give_up_unread(|it, _| it == digest);
        let later_ids = ledger.next_id;
        // Whatever the ledger knew: an earlier eviction may have failed, or not be durable yet.
        let withdrawn =
            MutexGuard::unlocked(&mut ledger, || self.on_disk(move |root| withdraw(root, digest, later_ids)));
        let is_worth_waiting_for = |removal: &Removal| {
            removal.is_under_way() && !(removal.space()[Tier::Disk] > 0 && self.disk.watchdog.is_hanging())
        };
        ledger.refresh();
        while was_cached && ledger.removals.iter().any(is_worth_waiting_for) && pause(&mut ledger) {
            ledger.refresh();
        }
        let (unpins, off) = (ledger.tiers.unpins.clone(), tiers_off(&ledger));
        drop(ledger);
        (withdrawn? || was_cached).then_some(()).ok_or(ManageError::NotCached)?;
        let note = |tier| unpins.of_evictions_from(tier).record(digest, Some(SystemTime::now()));
        // Most nodes never had those tiers, and may have no use for a state folder.
        if let Err(error) = off.into_iter().try_for_each(note) {
            tracing::warn!(version = digest.short(), %error, "cannot note an eviction for the tiers that are off");
        }
        Ok(())
    }

    /// Whoever cleans out a tier takes its pins too, and the next agent may have no others. A disk that was away may
    /// have one from before an `unpin`, whose note would undo it after a reboot. Blocks, on disk for ever.
    pub(crate) fn restore_pins(&self, tier: Tier) {
        let Some(_turn) = self.pinning[tier as usize].try_lock() else { return };
        let ledger = self.ledger.lock();
        let root = ledger.tiers.root(tier).cloned();
        let wanted = Vec::from_iter(ledger.pins.keys().filter_map(|&digest| ledger.pin(digest)));
        drop(ledger);
        let Some(root) = root else { return };
        for (pin, at) in
            wanted.iter().filter(|(pin, at)| pins::is_wanting(&root, pin, at.filter(|_| tier == Tier::Disk)))
        {
            _ = pins::write(&root, pin, *at);
        }
    }

    /// Makes every tier say what the ledger says by then, so that a late write cannot undo a later one.
    /// Returns whether a pin was removed.
    fn record_pin(&self, digest: Digest) -> Result<bool, ManageError> {
        let Self { ledger, pinning, found_pins, .. } = self.clone();
        // The other side of a mount may have the pin, and may hide the state folder's note too.
        let disk_has_changed = ledger.lock().tiers.root(Tier::Disk).is_some_and(TierPath::was_ever_renewed);
        let record = move |tier: Tier, root: &TierPath| {
            let _turn = pinning[tier as usize].lock();
            let pin = ledger.lock().pin(digest);
            if let Some((model, at)) = pin {
                return pins::write(root, &model, at).map(|()| false);
            }
            let was_there = pins::remove(root, digest)?;
            if tier != Tier::Disk && (found_pins.contains(&digest) || (was_there && disk_has_changed)) {
                pins::note_unpin(root, digest)?;
            }
            Ok(was_there)
        };
        let in_memory = Tier::MEMORY.map(|tier| {
            let root = self.ledger.lock().tiers.root(tier).cloned();
            root.map_or(Ok(false), |root| record(tier, &root))
        });
        let on_disk = self.on_disk(move |root| record(Tier::Disk, root));
        in_memory.into_iter().try_fold(on_disk?, |any, was_removed| Ok(any | was_removed?))
    }

    /// Nothing says whether a tier that is off has a pin. A pin removes the note, since the clock may have been set back.
    fn note_for_other_tiers(
        &self,
        digest: Digest,
        unpinned_at: Option<SystemTime>,
    ) -> Result<(), ManageError> {
        let unpins = self.ledger.lock().tiers.unpins.clone();
        let noted = unpins.record(digest, unpinned_at);
        noted.map_err(|error| ManageError::StateFails(unpins.0.unwrap_or_default(), error))
    }

    /// With no disk tier, the answer is false.
    fn on_disk(
        &self,
        change: impl FnOnce(&TierPath) -> io::Result<bool> + Send + 'static,
    ) -> Result<bool, ManageError> {
        let ledger = self.ledger.lock();
        let (root, trouble) = (ledger.tiers.root(Tier::Disk).cloned(), ledger.tiers.disk_trouble.clone());
        drop(ledger);
        let Some(root) = root else {
            return trouble.map_or(Ok(false), |cause| {
                Err(ManageError::DiskFails(format!("off since the start: {cause}")))
            });
        };
        let change = move || root.renew_root().and_then(|()| change(&root));
        let changed = self.disk.ask_through(&mut DiskThread::with_timeout(SYNC_TIMEOUT), change);
        changed.ok_or(ManageError::DiskHangs)?.map_err(|error| ManageError::DiskFails(error.to_string()))
    }
}

/// Makes sure that no later agent takes up the version's copies from before `later_ids`. Returns whether one would have.
pub(crate) fn withdraw(root: &TierPath, digest: Digest, later_ids: u64) -> io::Result<bool> {
    let mut had_record = false;
    for name in root.names()? {
        if parse_replica_name(&name).is_some_and(|(id, of)| of == digest && id < later_ids) {
            had_record |= remove_for_good(&root.join(name), RECORD)?;
        }
    }
    root.sync_root().map(|()| had_record)
}

fn tiers_off(ledger: &Ledger) -> Vec<Tier> {
    Tier::ALL.into_iter().filter(|&tier| ledger.tiers.root(tier).is_none()).collect()
}

fn absent(model: &ModelRef) -> VersionStatus {
    let (total_bytes, tiers, ready, loading, leased, holders) = Default::default();
    VersionStatus { model: model.clone(), total_bytes, tiers, ready, loading, pinned: true, leased, holders }
}

fn status(version: &Version) -> VersionStatus {
    let mut bytes: Space = version.entries.iter().map(|entry| entry.replica.chunks.lock().bytes).sum();
    if !version.on_disk().is_some_and(|entry| entry.replica.is_safely_whole()) {
        bytes[Tier::Disk] = bytes[Tier::Disk].min(version.manifest.total_bytes().saturating_sub(1));
    }
    let has_place_in =
        |tier: &Tier| version.entries.iter().any(|entry| entry.replica.layout.space[*tier] > 0);
    VersionStatus {
        model: version.model.clone(),
        total_bytes: version.manifest.total_bytes(),
        tiers: Tier::ALL.into_iter().filter(has_place_in).map(|tier| (tier, bytes[tier])).collect(),
        ready: version.in_memory().any(|entry| entry.replica.is_complete()),
        loading: version.entries.iter().any(Entry::is_loading),
        pinned: version.pinned,
        leased: version.in_memory().any(Entry::is_leased),
        holders: Vec::new(),
    }
}

fn holders(replicas: &[Arc<Replica>]) -> Vec<Holder> {
    replicas.iter().filter_map(|replica| replica.leases()).flat_map(Leases::holders).collect()
}
