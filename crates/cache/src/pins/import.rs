//! Reads what 0.2.0 left, as its own next start would have. All of this blocks, on a disk for ever.
//!
//! Its pin was an empty file `pin.DIGEST.NAME` in every tier, and `pinned` in each copy. For tiers that were off it
//! left notes, which overruled older files: `unpin.DIGEST` in memory, and `DIGEST` or `evicted-TIER/DIGEST` in a folder.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use chainload_model::{Digest, Tier};
use chainload_watchdog::Watchdog;

use super::list::Time;
use crate::{
    disk::DiskThread,
    tiers::{
        folders::PREFETCHED,
        record::{RECORD, Record},
        root::{TierPath, replica_folders, require_own},
        withdrawal::withdraw,
    },
};

const IN_COPY: &str = "pinned";
const WITNESS: &str = "pinned.witness";
const SHOWN: &str = "shown-pin.";

/// Whether this is 0.3.0's copy of a pin in its list. 0.2.0's own are empty.
fn is_shown(root: &TierPath, name: &str) -> bool {
    name.starts_with("pin.") && root.join(name).symlink_metadata().is_ok_and(|it| it.len() > 0)
}

fn parse_pin(file: &str) -> Option<(Digest, String)> {
    let (digest, name) = file.strip_prefix("pin.")?.split_once('.')?;
    Some((digest.parse().ok()?, name.replace('+', "/")))
}

/// Finishes its evictions from a folder, and returns the pins there: with a date and a name, unless they were undone.
pub(super) fn read(
    tier: Tier,
    root: &TierPath,
    names: &[String],
    notes: &Path,
    memory: &[(Tier, TierPath)],
) -> io::Result<BTreeMap<Digest, (Time, Option<String>)>> {
    let (watchdog, mut helper) = (Watchdog::default(), DiskThread::default().thread);
    let mut noted =
        |dir: PathBuf, digest| watchdog.attempt(&mut helper, move || note_in(&dir, digest)).ok()?;
    let in_copies = replica_folders(root, names).filter_map(|((_, digest), dir)| {
        let at = modified(&dir.join(IN_COPY))?;
        Some((digest, (at, Record::read(&dir.join(RECORD), tier).ok()?.name)))
    });
    let in_root = names.iter().filter_map(|file| {
        let (digest, name) = parse_pin(file)?;
        // With no stamp beside it, it may be all that is left of the list. But any command is later.
        let at = if is_shown(root, file) { Duration::ZERO } else { modified(&root.join(file))? };
        Some((digest, (at, name)))
    });
    let mut found = Vec::from_iter(in_copies.chain(in_root));
    found.sort();
    let latest = BTreeMap::from_iter(found);

    for ((id, digest), dir) in replica_folders(root, names) {
        let Some(at) = noted(notes.join(format!("evicted-{tier}")), digest) else { continue };
        let wanted = modified(&dir.join(PREFETCHED)).max(latest.get(&digest).map(|it| it.0));
        // A copy's id is about when its agent started.
        if Duration::from_micros(id) < at && wanted <= Some(at) {
            withdraw(&dir)?;
        }
    }
    let undone = names.iter().filter_map(|file| {
        Some((
            file.strip_prefix("unpin.")?.parse().ok()?,
            (modified(&root.join(file))?.as_millis() as Time, None),
        ))
    });
    let mut pins = BTreeMap::from_iter(undone);
    for (digest, (at, name)) in latest {
        let in_memory = memory.iter().filter_map(|(_, root)| modified(&root.join(format!("unpin.{digest}"))));
        let unpinned = in_memory.chain(noted(notes.into(), digest)).max();
        pins.insert(
            digest,
            if Some(at) > unpinned { (at.as_millis() as Time, Some(name)) } else { (0, None) },
        );
    }
    Ok(pins)
}

/// Due once the list has them.
pub(super) fn clear(root: &TierPath, names: &[String]) {
    let in_root = names.iter().filter(|name| ["pin.", "unpin.", SHOWN].iter().any(|it| name.starts_with(it)));
    let in_copies =
        replica_folders(root, names).flat_map(|(_, dir)| [WITNESS, IN_COPY].map(|it| dir.join(it)));
    in_root.map(|it| root.join(it)).chain(in_copies).for_each(|it| _ = fs::remove_file(it));
}

fn modified(path: &Path) -> Option<Duration> {
    path.symlink_metadata().ok()?.modified().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()
}

/// A note holds its time in nanoseconds, unless the disk was full.
fn note_in(dir: &Path, digest: Digest) -> Option<Duration> {
    let note = require_own(dir).map(|()| dir.join(digest.to_string())).ok()?;
    time_in(&note).or_else(|| modified(&note))
}

fn time_in(note: &Path) -> Option<Duration> {
    fs::read_to_string(note).ok()?.strip_suffix('\n')?.parse().ok().map(Duration::from_nanos)
}
