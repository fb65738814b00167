//! Copies on disk that the ledger takes up one at a time: those that have lost their record, and those that someone
//! has restored from a backup under a running agent.

use std::{collections::BTreeMap, io, sync::Arc};

use chainload_model::{Digest, Manifest};

use super::restart::{DiskFolder, Found};
use crate::{
    Tier,
    disk::Disk,
    ledger::{backend::PendingRemoval, contents::ReplicaId, layout::Sizes},
    pins::Pins,
    shared::Ledger,
    tiers::{
        disk_copy::WRITTEN,
        record::{BOOT, Record},
        removal::Removal,
        root::{TierPath, replica_folders},
    },
};

/// How large each unknown copy was at the last look.
pub(crate) type Sightings = BTreeMap<ReplicaId, (u64, u64)>;

/// A copy with no record is of use again once its manifest is at hand. Its record is then written anew, as if it had
/// been lost under this agent. Blocks, but not for long.
pub(crate) fn revive(disk: &Disk, name: &str, manifest: &Arc<Manifest>) -> Option<()> {
    let (digest, ledger) = (manifest.digest(), disk.ledger.lock());
    let root = ledger.tiers.root(Tier::Disk).filter(|_| is_unread(&ledger, digest))?.clone();
    drop(ledger);
    let mut folder = disk.ask(move || {
        let names = root.names().ok()?;
        let copies = Vec::from_iter(replica_folders(&root, &names).filter(|((_, of), _)| *of == digest));
        let [((id, _), dir)] = <[_; 1]>::try_from(copies).ok()?;
        DiskFolder::look_at(id, digest, dir).ok()?.filter(DiskFolder::lacks_only_its_record)
    })??;
    let files = vec![Tier::Disk; manifest.files().len()];
    folder.record =
        Ok(Record { name: name.into(), boot: BOOT.clone(), files, digest, manifest: manifest.encode() });
    let (id, mut ledger) = (folder.id, disk.ledger.lock());
    (is_unread(&ledger, digest) && !is_on_disk(&ledger, digest) && !folder.dir.is_stale()).then_some(())?;
    folder.occupied += Sizes::new(manifest, ledger.tiers.granules).bookkeeping(Tier::Disk)[Tier::Disk];
    ledger.unread.retain(|(of, removal)| *of != digest || !uses_disk(removal));
    take_up(&mut ledger, folder);
    let copy = ledger.find(id)?.1.replica.on_disk.clone()?;
    drop(ledger);
    disk.ask(move || copy.check())?.ok()
}

pub(crate) fn is_unread(ledger: &Ledger, digest: Digest) -> bool {
    ledger.unread.iter().any(|(of, removal)| *of == digest && uses_disk(removal))
}

/// Takes up the unknown copies that have all their files, and have not grown since the last look. Only a pinned one
/// displaces a copy that was here, and their chunks are read back before they count as saved. Blocks, perhaps for ever.
pub(crate) fn take_up_restored(
    disk: &Disk,
    pins: &Pins,
    root: &TierPath,
    before: &Sightings,
) -> io::Result<Sightings> {
    let is_unknown = |ledger: &Ledger, id, digest| {
        !root.is_stale()
            && ledger.find(id).is_none()
            && !is_unread(ledger, digest)
            && !ledger.removals.iter().any(uses_disk)
    };
    let mut sightings = Sightings::new();
    for ((id, digest), dir) in replica_folders(root, &root.names()?) {
        if !is_unknown(&disk.ledger.lock(), id, digest) {
            continue;
        }
        let Some(mut folder) = DiskFolder::look_at(id, digest, dir)? else { continue };
        let size = (folder.data_bytes, folder.occupied);
        let Some(marks) = folder.marks.as_mut().filter(|it| !it.is_empty() && size.0 > 0) else { continue };
        marks.iter_mut().for_each(|mark| *mark = (*mark).min(WRITTEN));
        let is_ready = folder.record.is_ok() && before.get(&id) == Some(&size);
        if is_ready && !is_on_disk(&disk.ledger.lock(), digest) {
            // Even if it fits, since more may be on their way.
            super::sparse::shrink_to(0, std::slice::from_mut(&mut folder), &disk.watchdog);
        }
        let mut ledger = disk.ledger.lock();
        // It may have what that one lacks. The next start keeps the better of the two.
        let has_partial_twin = is_on_disk(&ledger, digest)
            && ledger.versions[&digest].on_disk().is_some_and(|it| !it.replica.is_safely_whole());
        if !is_ready || has_partial_twin || !is_unknown(&ledger, id, digest) {
            sightings.insert(id, size);
        } else if pins.view.lock().list.has_evicted(id, digest) {
            tracing::warn!(dir = ?folder.dir, "removing a restored copy of a version that has been evicted since");
            ledger.removals.push(folder.removal());
        } else if is_on_disk(&ledger, digest)
            || folder.occupied > ledger.free()[Tier::Disk]
                && !ledger.may_be_pinned(digest, folder.removal().space())
        {
            tracing::warn!(dir = ?folder.dir, "removing a restored copy that repeats another, or has no room");
            ledger.removals.push(folder.removal());
        } else {
            tracing::info!(dir = ?folder.dir, "taking up a restored copy");
            take_up(&mut ledger, folder);
        }
    }
    Ok(sightings)
}

fn take_up(ledger: &mut Ledger, folder: DiskFolder) {
    let (digest, mut found) = (folder.digest, Found::default());
    found.take_from_disk(ledger, folder);
    found.hand_over(ledger);
    _ = ledger.losses.send(digest);
}

fn is_on_disk(ledger: &Ledger, digest: Digest) -> bool {
    ledger.versions.get(&digest).is_some_and(|it| it.on_disk().is_some())
}

fn uses_disk(removal: &Removal) -> bool {
    removal.space()[Tier::Disk] > 0
}
