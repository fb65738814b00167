//! The ways down: accelerator to RAM when its space is wanted, and memory to disk behind every load.
//!
//! Both copy first and leave the dropping to the ledger, so a crash part-way loses nothing. Nothing
//! waits on the disk for long, and its errors end here: a bad disk costs the disk tier, never a load.
//! A backup that found no room, failed or was displaced is made later, by [`Backups::catch_up`].

use std::{
    cell::OnceCell,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};

use chainload_model::{Digest, Part};

use crate::{
    Placement, Tier,
    admission::{
        room::{Cut, Room},
        ticket::POLL_INTERVAL,
    },
    disk::probe_removal,
    ledger::{
        contents::ReplicaId,
        entry::Purpose,
        layout::Sizes,
        need::Asker,
        plan::{Hold, Need, RoomPlan, Spot, Step},
        version::{Backup, held_by},
    },
    load::restore::{Copier, Pace, shared_chunks},
    shared::{Claim, Demotion, Entry, Ledger, SharedLedger, Version},
    space::Space,
    tiers::{replica::Replica, root::TierPath},
};

/// A minute, so that a disk that goes on failing is not written without pause.
const FAILED: Backup = Backup::Failed { ticks_left: 60 };

/// Starts and runs the threads that copy versions down.
#[derive(Clone)]
pub(crate) struct Backups {
    pub ledger: SharedLedger,
    pub copier: Copier,
}

impl Backups {
    /// Starts copying an accelerator replica to RAM.
    pub fn demote(&self, Demotion { source, claim }: Demotion) {
        let Self { ledger, copier } = self.clone();
        let work = move || {
            let copied = claim
                .0
                .create_with(&claim.0.folder_of(claim.part()))
                .and_then(|()| copier.restore(&claim, Pace::Urgent, &AtomicBool::new(false)));
            let mut ledger = ledger.lock();
            match copied {
                Ok(_) => {
                    // A pin may keep the source, which can then be demoted another time.
                    if let Some(entry) = ledger.entry_mut(source.id).filter(|_| claim.is_complete()) {
                        entry.demoted_bytes = Some(entry.sizes_of_a_copy().whole(Tier::Ram)[Tier::Ram]);
                    }
                    ledger.counters.demotions += 1;
                    tracing::info!(model = %source.model().short(), "demoted to RAM");
                }
                Err(error) => tracing::warn!(model = %source.model().short(), %error, "cannot demote to RAM"),
            }
            drop(claim);
            ledger.refresh();
        };
        if let Err(error) = thread::Builder::new().name("cache-demote".into()).spawn(work) {
            tracing::warn!(%error, "cannot start a demotion");
        }
    }

    /// Keeps the disk's copy of a version up with memory's, until that stops growing.
    /// Only one that is on its way to its first reader displaces others freely. Otherwise, as when it is being mended,
    /// it goes by the rules of [`Self::catch_up`].
    pub fn back_up(&self, ledger: &mut Ledger, digest: Digest) {
        let Some(version) = ledger.versions.get(&digest).filter(|it| !it.is_difference()) else { return };
        let is_whole = version.in_memory().any(|it| it.replica.is_complete());
        let asker = match !is_whole && version.in_memory().any(Entry::is_loading) {
            true if version.in_memory().any(Entry::is_leased) => Asker::LaterBackup,
            true => Asker::FirstBackup,
            false if !is_behind(version) => return,
            false if version.in_memory().any(Entry::is_ready) && is_in_use(ledger, version) => {
                Asker::LaterBackup
            }
            false => Asker::IdleBackup,
        };
        self.start(ledger, digest, move |backups| backups.run_backup(digest, asker));
    }

    /// Due every second. Syncs what was left unsynced, and writes the versions that the disk has room for by now.
    pub fn catch_up(&self) {
        let mut ledger = self.ledger.lock();
        if ledger.tiers.root(Tier::Disk).is_none() || self.copier.disk.watchdog.is_hanging() {
            return;
        }
        let mut due = Vec::new();
        for (&digest, version) in &mut ledger.versions {
            for entry in &mut version.entries {
                entry.staged_seconds_left = entry.staged_seconds_left.saturating_sub(1);
            }
            version.chosen_for_disk.take_if(|_| version.backup != Backup::Running);
            match &mut version.backup {
                Backup::Running => {}
                Backup::Failed { ticks_left: ticks_left @ 1.. } => *ticks_left -= 1,
                _ => due.push(digest),
            }
        }
        due.retain(|digest| !ledger.versions[digest].is_difference());
        // One a tick, since each changes what the next would find.
        // None while a prefetch or a backup makes room, which would have to evict it again.
        let mut has_started =
            ledger.queue.is_making_room_on_disk() || ledger.versions.values().any(is_making_room);
        let spare = OnceCell::new();
        for digest in due {
            let version = &ledger.versions[&digest];
            let unsynced = version
                .on_disk()
                .filter(|it| !it.is_claimed() && !is_synced(it))
                .map(|it| it.replica.clone());
            if let Some(replica) = unsynced {
                self.start(&mut ledger, digest, move |backups| backups.sync_left_over(&replica));
            } else if !lacks_disk_copy(version) {
                set_backup(&mut ledger, digest, Backup::Idle);
            } else if !has_room(&ledger, version, &spare) && !has_room_for_less(&mut ledger, digest) {
                handle_no_room(&mut ledger, digest);
            } else if !std::mem::replace(&mut has_started, true) {
                self.start(&mut ledger, digest, move |backups| {
                    backups.run_backup(digest, Asker::LaterBackup)
                });
            }
        }
    }

    /// `work` ends the backup itself, unless it fails.
    fn start(
        &self,
        ledger: &mut Ledger,
        digest: Digest,
        work: impl FnOnce(&Self) -> io::Result<()> + Send + 'static,
    ) {
        let Some(root) = ledger.tiers.root(Tier::Disk).cloned() else { return };
        if ledger.versions[&digest].backup == Backup::Running {
            return;
        }
        let (backups, thread) = (self.clone(), thread::Builder::new().name("cache-backup".into()));
        let work = move || {
            let Err(error) = work(&backups) else { return };
            if root.is_stale() {
                return set_backup(&mut backups.ledger.lock(), digest, Backup::Idle);
            }
            tracing::warn!(version = digest.short(), %error, "not kept on disk");
            let mut ledger = backups.ledger.lock();
            match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ledger.counters.disk_full += 1,
                _ => ledger.counters.disk_errors += 1,
            }
            set_backup(&mut ledger, digest, FAILED);
        };
        set_backup(ledger, digest, if thread.spawn(work).is_ok() { Backup::Running } else { FAILED });
    }

    /// It takes no claim, so the copy may be evicted meanwhile. A load that begins meanwhile finds its backup running.
    fn sync_left_over(&self, replica: &Arc<Replica>) -> io::Result<()> {
        let (synced, digest) = (self.copier.disk.sync_in_background(replica), replica.manifest.digest());
        let mut ledger = self.ledger.lock();
        if ledger.find(replica.id).is_some() {
            synced?;
        }
        set_backup(&mut ledger, digest, Backup::Idle);
        self.back_up(&mut ledger, digest);
        Ok(())
    }

    /// Would evicting this memory replica now lose chunks that the disk is about to have?
    pub fn is_on_its_way_to_disk(&self, ledger: &mut Ledger, id: ReplicaId) -> bool {
        if self.copier.disk.watchdog.is_hanging() {
            return false;
        }
        let in_memory = ledger.find(id).filter(|(_, entry)| !entry.replica.is_on_disk());
        let Some((digest, backup)) = in_memory.map(|(version, _)| (version.model.digest, version.backup))
        else {
            return false;
        };
        if backup == Backup::Idle && is_behind(&ledger.versions[&digest]) {
            let is_ready = ledger.versions[&digest].in_memory().any(Entry::is_ready);
            let asker = if is_ready { Asker::LaterBackup } else { Asker::IdleBackup };
            self.start(ledger, digest, move |backups| backups.run_backup(digest, asker));
        }
        ledger.versions[&digest].backup == Backup::Running && is_behind(&ledger.versions[&digest])
    }

    fn run_backup(&self, digest: Digest, asker: Asker) -> io::Result<()> {
        let Some(mut claim) = self.reserve_disk(digest, asker)? else { return Ok(()) };
        let disk = &self.copier.disk;
        disk.announcing_losses(&claim.0, || claim.0.create())?;
        let mut synced = false;
        loop {
            claim.0.home().require_fresh()?;
            let ledger = self.ledger.lock();
            let (version, entry) = ledger.find(claim.0.id).expect("it is claimed");
            let lacking = version.wanted_on_disk().without(&claim.0.held());
            let has_room =
                lacking.is_subset(claim.part().chunks()) && claim.part().chunks().is_subset(&entry.writable);
            drop(ledger);
            if has_room {
                synced &= self.copier.restore(&claim, Pace::Background, &AtomicBool::new(false))? == 0;
            } else if !lacking.is_empty() {
                // Memory has widened, or the copy was whole and has rotted.
                let Some(wider) = self.reserve_disk(digest, asker)? else { return Ok(()) };
                claim = wider;
            }
            let mut ledger = self.ledger.lock();
            let version = &ledger.versions[&digest];
            if is_behind(version) || version.in_memory().any(Entry::is_loading) {
                drop(ledger);
                thread::sleep(2 * POLL_INTERVAL);
            } else if synced {
                drop(claim);
                set_backup(&mut ledger, digest, Backup::Idle);
                return Ok(());
            } else {
                drop(ledger);
                disk.sync_in_background(&claim.0)?;
                synced = true;
            }
        }
    }

    /// `None` if the version is gone, or the disk has no room that can be had.
    fn reserve_disk(&self, digest: Digest, asker: Asker) -> io::Result<Option<Arc<Claim>>> {
        let Some(claim) = self.reserve_within_cap(digest, asker)? else { return Ok(None) };
        let ledger = self.ledger.lock();
        // As in `has_room`, so that no two take turns.
        let displaces = matches!(asker, Asker::FirstBackup) || is_in_use(&ledger, &ledger.versions[&digest]);
        drop(ledger);
        self.copier.disk.make_real_room(&claim.0, displaces.then_some(asker))?;
        Ok(Some(claim))
    }

    fn reserve_within_cap(&self, digest: Digest, asker: Asker) -> io::Result<Option<Arc<Claim>>> {
        let (mut probed, mut bases) = (false, Vec::new());
        loop {
            let may_evict = std::mem::take(&mut probed);
            let mut ledger = self.ledger.lock();
            ledger.tiers.root(Tier::Disk).into_iter().try_for_each(TierPath::require_fresh)?;
            ledger.refresh();
            let Some(version) = ledger.versions.get(&digest) else { return Ok(None) };
            let (name, sizes) = (version.model.name.clone(), sizes_on_disk(&ledger, version));
            let (mut plan, need) = plan_for(&ledger, &sizes, asker);
            // A base goes after the other idle copies, and still before any that is in use.
            let is_wanted = |id| ledger.find(id).is_some_and(|(version, _)| is_in_use(&ledger, version));
            if !bases.is_empty() {
                plan.candidates.sort_by_cached_key(|it| (is_wanted(it.id), bases.contains(&it.id)));
            }
            let free = ledger.free();
            let step = plan.admit(&[need], Placement::Only(Tier::Disk));
            if !matches!(step, Step::Wait { .. }) && ledger.make_way([&sizes], Placement::Only(Tier::Disk)) {
                continue;
            }
            if matches!(step, Step::Wait { .. })
                && !ledger.is_trimming_the_disk()
                && want_less(&mut ledger, digest)
            {
                continue;
            }
            let idle =
                matches!(step, Step::Wait { .. }).then(|| find_idle_files(&ledger, &sizes, asker)).flatten();
            match step {
                _ if ledger.is_trimming_the_disk() => {}
                // Or that one's next victim might be this load's base.
                Step::Place(_)
                    if is_restoring(&ledger.versions[&digest]) && is_an_idle_one_making_room(&ledger) => {}
                Step::Place(mut spots) => match spots.remove(0) {
                    Spot::New(layout) if layout.space.fits_in(free) => {
                        return Ok(Some(
                            ledger.reserve(&name, &sizes, layout, None).claim(Purpose::Backup, &sizes.part),
                        ));
                    }
                    Spot::Cached(id)
                        if let Some((_, growth)) = need.cached.filter(|it| it.1.fits_in(free)) =>
                    {
                        let entry = ledger.entry_mut(id).expect("found under the same lock");
                        // What it holds may lie coded, so that gives it no right to write.
                        if !entry.replica.holds_part(&sizes.part) {
                            entry.widen(&sizes.part, growth);
                        }
                        return Ok(Some(entry.claim(Purpose::Backup, &sizes.part)));
                    }
                    Spot::New(_) | Spot::Cached(_) => {}
                },
                // A victim may be a base that some load has yet to copy from. A version in use can wait for that.
                Step::Evict(_)
                    if is_in_use(&ledger, &ledger.versions[&digest])
                        && ledger.versions.values().any(is_restoring) => {}
                // One that may be evicted meanwhile waits only for the victim's own next version.
                Step::Evict(victims) if victims.iter().any(|&id| is_name_restoring(&ledger, id)) => {}
                // Idle files may be a base too.
                Step::Wait { .. } if idle.is_some() && ledger.versions.values().any(is_restoring) => {}
                Step::Evict(victims) if may_evict => {
                    victims.into_iter().for_each(|id| _ = ledger.evict(id, asker))
                }
                Step::Wait { .. } if may_evict && let Some((id, files)) = &idle => {
                    ledger.trim(*id, files.clone(), asker)
                }
                _ if matches!(step, Step::Evict(_)) || idle.is_some() => {
                    let root = ledger.tiers.root(Tier::Disk).cloned();
                    drop(ledger);
                    root.iter().try_for_each(probe_removal)?;
                    (probed, bases) = (true, find_bases(&self.ledger));
                    continue;
                }
                _ => {
                    handle_no_room(&mut ledger, digest);
                    return Ok(None);
                }
            }
            drop(ledger);
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// It is ready in memory, whole or in part, and a reboot would lose some of that.
pub(crate) fn lacks_disk_copy(version: &Version) -> bool {
    let mut ready = version.in_memory().flat_map(Entry::ready_parts);
    ready.any(|part| {
        (part.is_whole() || part.bytes() > 0)
            && !version.on_disk().is_some_and(|it| it.replica.safely_holds(part))
    })
}

fn sizes_on_disk(ledger: &Ledger, version: &Version) -> Sizes {
    let part = Part::of_chunks(&version.manifest, version.wanted_on_disk());
    Sizes::of(&version.manifest, &part.into(), ledger.tiers.granules)
}

fn plan_for<'a>(ledger: &Ledger, sizes: &'a Sizes, asker: Asker) -> (RoomPlan, Need<'a>) {
    let (digest, mut plan) = (sizes.manifest.digest(), ledger.plan(Placement::Only(Tier::Disk), asker));
    plan.used = plan.used - ledger.spare_unread(&[digest]);
    let cached =
        ledger.versions[&digest].on_disk().map(|entry| (entry.replica.id, entry.growth(&sizes.part)));
    let held = cached.filter(|&(id, _)| !plan.may_evict(id));
    (plan, Need { sizes, cached, held })
}

/// The next files to trim beside a staged part, where whole copies cannot make room. `None` unless it fits in the end.
fn find_idle_files(ledger: &Ledger, sizes: &Sizes, asker: Asker) -> Option<(ReplicaId, Vec<usize>)> {
    let (plan, need) = plan_for(ledger, sizes, asker);
    let room = Room { ledger, plan: &plan, needs: &[need], placement: Placement::Only(Tier::Disk), asker };
    let Cut::Trim(id, files) = room.cut_into_kept()? else { return None };
    Some((id, files))
}

fn is_in_use(ledger: &Ledger, version: &Version) -> bool {
    version.pinned || version.is_in_use() || ledger.queue.wants(version.model.digest)
}

/// Only a version that is in use displaces others, and only those that are not, so no two take turns.
fn has_room(ledger: &Ledger, version: &Version, spare_room: &OnceCell<(Space, bool)>) -> bool {
    let sizes = sizes_on_disk(ledger, version);
    let needed = version.on_disk().map_or(sizes.whole(Tier::Disk), |entry| entry.growth(&sizes.part));
    let on_disk = || ledger.entries().filter(|(_, entry)| entry.replica.is_on_disk());
    let is_free = |it| ledger.hold(it, Asker::LaterBackup) == Hold::Free;
    let spare = || on_disk().filter(|&it| is_free(it)).map(|(_, entry)| entry.charge).sum();
    let is_trimmable = |it| {
        !is_free(it)
            && ledger.find_spare(it, Asker::LaterBackup, false).is_some_and(|it| !it.files.is_empty())
    };
    needed.fits_in(ledger.free())
        || is_in_use(ledger, version) && sizes.whole(Tier::Disk).fits_in(ledger.tiers.caps) && {
            let &(space, has_idle_files) = spare_room.get_or_init(|| (spare(), on_disk().any(is_trimmable)));
            needed.fits_in(ledger.free() + space)
                || has_idle_files && find_idle_files(ledger, &sizes, Asker::LaterBackup).is_some()
        }
}

fn has_room_for_less(ledger: &mut Ledger, digest: Digest) -> bool {
    want_less(ledger, digest) && has_room(ledger, &ledger.versions[&digest], &OnceCell::new())
}

fn want_less(ledger: &mut Ledger, digest: Digest) -> bool {
    ledger.versions.get_mut(&digest).is_some_and(Version::want_less_on_disk)
}

fn handle_no_room(ledger: &mut Ledger, digest: Digest) {
    let (free_bytes, version) = (ledger.free()[Tier::Disk], ledger.versions.get_mut(&digest));
    if let Some(version) = version.filter(|version| version.backup != Backup::NoRoom) {
        let fate = "it is written once there is, and until then a reboot loses it";
        tracing::warn!(model = %version.model.short(), free_bytes, "no room on the disk tier; {fate}");
        version.backup = Backup::NoRoom;
    }
}

/// Its backup has begun, and has yet to reserve all that it needs.
fn is_making_room(version: &Version) -> bool {
    let has_room = |it: &Entry| version.wanted_on_disk().without(&it.replica.held()).is_subset(&it.writable);
    version.backup == Backup::Running && !version.on_disk().is_some_and(has_room)
}

fn is_an_idle_one_making_room(ledger: &Ledger) -> bool {
    ledger.versions.values().any(|it| is_making_room(it) && !is_in_use(ledger, it))
}

/// The copies on disk that some load has yet to copy from. Manifests are compared without the ledger's lock.
fn find_bases(ledger: &SharedLedger) -> Vec<ReplicaId> {
    let ledger = ledger.lock();
    let loads = ledger.versions.values().filter(|it| is_restoring(it)).flat_map(Version::in_memory);
    let loads = Vec::from_iter(loads.map(|it| (it.replica.clone(), it.writable.without(&it.replica.held()))));
    let copies =
        Vec::from_iter(ledger.versions.values().filter_map(|it| Some(it.on_disk()?.replica.clone())));
    drop(ledger);
    let is_base =
        |copy: &Replica| loads.iter().any(|(to, missing)| !shared_chunks(copy, to, missing).is_empty());
    copies.iter().filter(|it| is_base(it)).map(|it| it.id).collect()
}

fn is_restoring(version: &Version) -> bool {
    let may_copy = |it: &Replica| !it.is_restored.load(Relaxed) || it.rebuilders.load(Relaxed) > 0;
    version.in_memory().any(|entry| entry.is_loading() && may_copy(&entry.replica))
}

fn is_name_restoring(ledger: &Ledger, id: ReplicaId) -> bool {
    let mut names = ledger.versions.values().filter(|it| is_restoring(it)).flat_map(|it| &it.names);
    ledger.find(id).is_some_and(|(version, _)| names.any(|name| version.names.contains(name)))
}

fn is_synced(entry: &Entry) -> bool {
    entry.replica.on_disk.as_ref().is_none_or(|copy| copy.is_synced())
}

fn is_behind(version: &Version) -> bool {
    !held_by(version.in_memory())
        .common(&version.wanted_on_disk())
        .is_subset(&held_by(version.on_disk().into_iter()))
}

fn set_backup(ledger: &mut Ledger, digest: Digest, backup: Backup) {
    if let Some(version) = ledger.versions.get_mut(&digest) {
        version.backup = backup;
    }
}
