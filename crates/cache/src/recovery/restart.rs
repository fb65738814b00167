//! Takes up what an earlier agent left in the tiers. It reads no chunk, so it is quick at any size.

use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc};

use chainload_model::{Digest, Manifest};
use chainload_watchdog::{Unheard, Watchdog};

use crate::{
    Tier,
    disk::DiskThread,
    leases::Leases,
    ledger::{contents::Contents, layout::Sizes},
    shared::Ledger,
    space::Space,
    tiers::{
        files::{self, measure, unless_shortage},
        open::{Tiers, probe_granule},
        record::{BOOT, RECORD, Record},
        removal::Removal,
        replica::{MARKS, Replica},
        root::TierPath,
    },
};

/// Fails if it is short of descriptors or memory, since what it cannot see it cannot charge.
pub(crate) fn recover(ledger: &mut Ledger) -> io::Result<()> {
    let mut found: BTreeMap<_, Vec<(Tier, TierPath)>> = BTreeMap::new();
    for tier in Tier::ALL {
        let Some(root) = ledger.tiers.root(tier) else { continue };
        let entries = unless_shortage(fs::read_dir(root))?.into_iter().flatten().flatten();
        for entry in entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())) {
            let Some((id, digest)) = entry.file_name().to_str().and_then(parse_name) else { continue };
            ledger.next_id = ledger.next_id.max(id.saturating_add(1));
            found.entry((id, digest)).or_default().push((tier, root.join(entry.file_name())));
        }
    }
    let (mut replicas, mut removals) = (Vec::new(), Vec::new());
    for ((id, _), dirs) in found {
        let read = |(home, dir): &(Tier, TierPath)| -> io::Result<_> {
            let (record, marks) = (Record::read(&dir.join(RECORD), *home)?, files::read(&dir.join(MARKS))?);
            Ok(rebuild(&ledger.tiers, id, *home, dir, record, &replicas).map(|replica| (replica, marks)))
        };
        match dirs
            .iter()
            .find_map(|it| unless_shortage(read(it)).map(Option::flatten).transpose())
            .transpose()?
        {
            Some((replica, marks)) => {
                let pinned = replica.adopt(&marks);
                replicas.push((replica, pinned));
            }
            // Half made, half removed, or beyond our reading. A reader may still lease it.
            None => {
                let space = dirs
                    .iter()
                    .map(|(tier, dir)| Ok(Space::only(*tier, measure(dir)?)))
                    .sum::<io::Result<_>>()?;
                if dirs.iter().any(|(_, dir)| Leases(dir).are_held_elsewhere()) {
                    tracing::warn!(
                        ?dirs,
                        "kept while readers may hold it through the tier that `home` in it links to"
                    );
                }
                removals.push(Removal::new(dirs, ledger.tiers.links().cloned(), space, Arc::default()));
            }
        }
    }
    // An unfinished replica that cannot be looked into would be taken for an early reader's, and given room.
    for (replica, _) in replicas.iter().filter(|(replica, _)| !replica.is_complete()) {
        replica.layout.tiers().try_for_each(|tier| measure(replica.folders.of(tier)).map(drop))?;
    }
    ledger.take_up(replicas, removals);
    Ok(())
}

fn rebuild(
    tiers: &Tiers,
    id: u64,
    home: Tier,
    dir: &TierPath,
    record: Record,
    earlier: &[(Replica, bool)],
) -> Option<Replica> {
    let mut earlier = earlier.iter().map(|(replica, _)| replica);
    let mut siblings = earlier.clone().filter(|other| other.manifest.digest() == record.digest).peekable();
    let manifest = match siblings.peek() {
        Some(sibling) => sibling.manifest.clone(),
        None => Arc::new(Manifest::decode(&record.manifest, record.digest).ok()?),
    };
    let is_sound = record.files.len() == manifest.files().len()
        && record.files.iter().all(|&tier| tiers.root(tier).is_some())
        && earlier.all(|other| other.id != id)
        && match home {
            Tier::Disk => !siblings.any(|sibling| sibling.is_on_disk()),
            Tier::Accel | Tier::Ram => record.boot == *BOOT,
        };
    is_sound.then_some(())?;
    let layout = Sizes::new(&manifest, tiers.granules).layout(home, record.files);
    let replica = Replica::new(Contents::new(id, &record.name, manifest.clone(), layout), false, tiers);
    (**replica.home() == **dir).then_some(replica)
}

/// Does to the disk under `dir` what opening its tier is about to, to find out whether that would hang.
/// Mere errors are left for the real thing to report.
pub(crate) fn probe_disk(dir: &Path, watchdog: &Watchdog) -> Result<(), Unheard> {
    let (dir, mut helper) = (dir.to_owned(), DiskThread::default().thread);
    let folders = watchdog.attempt(&mut helper, move || -> io::Result<Vec<_>> {
        let root = TierPath::open_root(&dir, Tier::Disk)?;
        root.unlock_root();
        let _ = probe_granule(&root);
        fs::read_dir(&root)?.map(|entry| Ok(root.join(entry?.file_name()))).collect()
    })?;
    for folder in folders.into_iter().flatten() {
        watchdog.attempt(&mut helper, move || {
            drop([RECORD, MARKS].map(|name| files::read(&folder.join(name))))
        })?;
    }
    Ok(())
}

/// A folder with any other name is not ours to remove.
fn parse_name(name: &str) -> Option<(u64, Digest)> {
    let (digest, id) = name.split_once('.')?;
    Some((id.parse().ok()?, digest.parse().ok()?))
}
