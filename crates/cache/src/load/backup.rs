//! The ways down: accelerator to RAM when its space is wanted, and memory to disk behind every load.
//!
//! Both copy first and leave the dropping to the ledger, so a crash part-way loses nothing. Nothing
//! waits on the disk for long, and its errors end here: a bad disk costs the disk tier, never a load.

use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
    thread,
};

use chainload_model::Digest;

use crate::{
    Placement, Tier,
    admission::ticket::POLL_INTERVAL,
    ledger::{
        contents::ReplicaId,
        layout::Sizes,
        plan::{Need, Spot, Step},
        version::{Backup, Purpose, held_by},
    },
    load::restore::{Copier, Pace},
    shared::{Claim, Demotion, Entry, Ledger, SharedLedger, Version},
};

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
            let copied =
                claim.0.create().and_then(|()| copier.restore(&claim, Pace::Urgent, &AtomicBool::new(false)));
            let mut ledger = ledger.lock();
            match copied {
                Ok(_) => {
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
    pub fn back_up(&self, ledger: &mut Ledger, digest: Digest) {
        let Some(version) = ledger.versions.get_mut(&digest) else { return };
        let is_done = !is_behind(version) && !version.in_memory().any(Entry::is_loading);
        if is_done || version.backup == Backup::Running || ledger.tiers.root(Tier::Disk).is_none() {
            return;
        }
        let (backups, thread) = (self.clone(), thread::Builder::new().name("cache-backup".into()));
        let work = move || {
            let Err(error) = backups.run_backup(digest) else { return };
            tracing::warn!(version = digest.short(), %error, "not kept on disk");
            let mut ledger = backups.ledger.lock();
            ledger.counters.disk_errors += 1;
            set_backup(&mut ledger, digest, Backup::GaveUp);
        };
        version.backup = if thread.spawn(work).is_ok() { Backup::Running } else { Backup::GaveUp };
    }

    /// Would evicting this memory replica now lose chunks that the disk is about to have?
    pub fn is_on_its_way_to_disk(&self, ledger: &mut Ledger, id: ReplicaId) -> bool {
        let in_memory = ledger.find(id).filter(|(_, entry)| !entry.replica.is_on_disk());
        let Some((digest, backup)) = in_memory.map(|(version, _)| (version.model.digest, version.backup))
        else {
            return false;
        };
        if backup == Backup::Idle {
            self.back_up(ledger, digest);
        }
        ledger.versions[&digest].backup == Backup::Running && is_behind(&ledger.versions[&digest])
    }

    fn run_backup(&self, digest: Digest) -> io::Result<()> {
        let Some(claim) = self.reserve_disk(digest) else { return Ok(()) };
        claim.0.create()?;
        let mut synced = false;
        loop {
            if self.ledger.lock().find(claim.0.id).is_some_and(|(_, entry)| entry.is_writable()) {
                synced &= self.copier.restore(&claim, Pace::Background, &AtomicBool::new(false))? == 0;
            } else if !claim.0.is_complete() && self.reserve_disk(digest).is_none() {
                // It was whole, has rotted, and there is no room to mend it.
                return Ok(());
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
                claim.0.sync()?;
                synced = true;
            }
        }
    }

    /// `None` if the version is gone, or the disk has no room that can be had.
    fn reserve_disk(&self, digest: Digest) -> Option<Arc<Claim>> {
        loop {
            let mut ledger = self.ledger.lock();
            ledger.refresh();
            let version = ledger.versions.get(&digest)?;
            let (name, manifest) = (version.model.name.clone(), version.manifest.clone());
            let partial = version.on_disk().map(|entry| (entry.replica.id, entry.growth()));
            let sizes = Sizes::new(&manifest, ledger.tiers.granules);
            // A version that is waiting for memory is about to be read from its disk replica.
            let is_queued =
                |id| ledger.find(id).is_some_and(|(version, _)| ledger.queue.wants(version.model.digest));
            let plan = ledger.plan(true, false).among(|candidate| !is_queued(candidate.id));
            let free = ledger.free();
            let need =
                Need { sizes: &sizes, cached: partial, held: partial.filter(|&(id, _)| !plan.may_evict(id)) };
            match plan.admit(&[need], Placement::Only(Tier::Disk)) {
                Step::Place(mut spots) => match spots.remove(0) {
                    Spot::New(layout) if layout.space.fits_in(free) => {
                        return Some(ledger.reserve(&name, &manifest, layout, None).claim(Purpose::Backup));
                    }
                    Spot::Cached(id) if partial.is_some_and(|(_, growth)| growth.fits_in(free)) => {
                        ledger.regrow(id, partial?.1, None);
                        return Some(ledger.entry_mut(id)?.claim(Purpose::Backup));
                    }
                    Spot::New(_) | Spot::Cached(_) => {}
                },
                Step::Evict(victims) => {
                    for id in victims {
                        ledger.evict(id);
                    }
                }
                Step::Wait { .. } | Step::Demote(_) | Step::Preempt(_) => {
                    set_backup(&mut ledger, digest, Backup::GaveUp);
                    return None;
                }
            }
            drop(ledger);
            thread::sleep(POLL_INTERVAL);
        }
    }
}

fn is_behind(version: &Version) -> bool {
    !held_by(version.in_memory()).is_subset(&held_by(version.on_disk().into_iter()))
}

fn set_backup(ledger: &mut Ledger, digest: Digest, backup: Backup) {
    if let Some(version) = ledger.versions.get_mut(&digest) {
        version.backup = backup;
    }
}
