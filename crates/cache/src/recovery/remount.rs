//! Takes up the copies of a disk that has been mounted under a running agent, as a restart would.
//!
//! Nothing that the ledger knew of the old folder holds for the new one. Its copies are [stale](TierPath::is_stale):
//! they are dropped, and no file goes with them. Nothing is written or removed until the new folder has been read.

use std::{io, sync::Arc, thread};

use chainload_watchdog::Patience;

use super::restart::{DiskFolder, Found};
use crate::{
    Tier,
    admission::ticket::POLL_INTERVAL,
    disk::{Disk, DiskThread, SYNC_TIMEOUT, hangs},
    pins::Pins,
    tiers::{
        open::probe_granule,
        root::{TierPath, replica_folders},
    },
};

/// Blocks, but not for long. For a command, which cannot wait for the next review. Its own calls meet a bad disk.
pub(crate) fn follow_disk(disk: &Disk, pins: &Arc<Pins>) -> io::Result<()> {
    let Some(root) = disk.root() else { return Ok(()) };
    if disk.ask(move || root.renew_root().is_ok() && root.is_stale()) != Some(true) {
        return Ok(());
    }
    let helper = &mut DiskThread::with_timeout(SYNC_TIMEOUT);
    for pause in Patience::in_steps(SYNC_TIMEOUT, POLL_INTERVAL) {
        let (taker, pins) = (disk.clone(), pins.clone());
        match disk.ask_through(helper, move || take_up_disk(&taker, &pins)).ok_or_else(hangs)? {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => thread::sleep(pause),
            outcome => return outcome,
        }
    }
    Err(io::Error::other("the disk tier's folder has been replaced, and the old one is still in use"))
}

/// Blocks, perhaps for ever. If a disk that failed at the start takes a write, it is taken up like a new one.
pub(crate) fn try_disk_again(disk: &Disk) -> Option<()> {
    let dir = disk.ledger.lock().tiers.disk_config.clone()?.dir;
    let root = TierPath::open_root(&dir, Tier::Disk).ok()?;
    let granule = probe_granule(&root).ok()?;
    disk.ledger.lock().tiers.offer_disk(&root, granule);
    Some(())
}

/// Blocks, perhaps for ever. If it is `Interrupted`, try again.
pub(crate) fn take_up_disk(disk: &Disk, pins: &Arc<Pins>) -> io::Result<()> {
    let Some(root) = let_go_of_old_root(disk)? else { return Ok(()) };
    pins.look(Tier::Disk, &root)?;
    _ = pins.settle();
    pins.catch_up(Tier::Disk, &root)?;
    let names = root.names()?;
    let folders = replica_folders(&root, &names)
        .filter_map(|((id, digest), dir)| DiskFolder::look_at(id, digest, dir).transpose());
    let mut folders = folders.collect::<io::Result<Vec<_>>>()?;
    let cap_bytes = disk.ledger.lock().tiers.disk_config.as_ref().map_or(0, |it| it.cap_bytes);
    let fence_bytes = root.fence_bytes();
    super::sparse::shrink_to(cap_bytes.saturating_sub(fence_bytes), &mut folders, &disk.watchdog);

    let (mut ledger, mut found) = (disk.ledger.lock(), Found::default());
    if !ledger.tiers.root(Tier::Disk).is_some_and(TierPath::is_stale) {
        // Another thread was quicker.
        return Ok(());
    }
    if root.is_stale() || ledger.versions.values().any(|it| it.on_disk().is_some()) {
        return Err(io::ErrorKind::Interrupted.into());
    }
    tracing::warn!(dir = ?root, "the disk tier's folder has been deleted or replaced; using the new one");
    ledger.tiers.move_disk_to(root, fence_bytes);
    ledger.unread.retain(|(_, removal)| !removal.is_stale());
    ledger.removals.retain(|removal| !removal.is_stale());
    pins.hold_in(&mut ledger);
    folders.into_iter().for_each(|folder| found.take_from_disk(&mut ledger, folder));
    found.hand_over(&mut ledger);
    for version in ledger.versions.values().filter(|it| it.on_disk().is_some()) {
        _ = ledger.losses.send(version.model.digest);
    }
    Ok(())
}

/// Returns the new root, if there is one, once the old one's copies have left the ledger. Backups let go by themselves.
fn let_go_of_old_root(disk: &Disk) -> io::Result<Option<TierPath>> {
    let mut ledger = disk.ledger.lock();
    let Some(root) = ledger.tiers.root(Tier::Disk).filter(|it| it.is_stale()).map(TierPath::afresh) else {
        return Ok(None);
    };
    ledger.refresh();
    let claimed = ledger.versions.values().filter(|it| it.on_disk().is_some());
    match claimed.map(|it| it.preempt.send_replace(())).count() {
        0 => Ok(Some(root)),
        _ => Err(io::ErrorKind::Interrupted.into()),
    }
}
