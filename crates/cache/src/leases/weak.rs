//! A weak lease is one that its reader holds by [another lock](keeper_locks::weaken) than the `flock`. `gc` counts it, and it keeps
//! only the files that are open. The agent moves the lease's file to the tier's root, where it outlasts
//! the replica.

use std::{collections::BTreeSet, fs, io, path::Path};

use chainload_model::Digest;
use chainload_process::keeper_locks;

use super::is_inconclusive;
use crate::{Cache, Tier, ledger::entry::Entry, tiers::part_folder::owner_of};

const PREFIX: &str = "released-";

impl Cache {
    /// The versions that have a lease of either kind, even one that has been evicted since.
    pub fn served(&self) -> io::Result<BTreeSet<Digest>> {
        let ledger = self.ledger();
        // First, since a lease may be found weak on the way.
        let leased = ledger.versions.iter().filter(|it| it.1.in_memory().any(Entry::is_leased));
        let mut served = BTreeSet::from_iter(leased.map(|it| *it.0));
        for root in Tier::MEMORY.into_iter().filter_map(|tier| ledger.tiers.root(tier)) {
            served.extend(versions_in(root)?);
        }
        Ok(served)
    }
}

/// Gives whether the lease is weak. The FUSE mount's process, whose paths name no version, leaves it for the agent.
pub(super) fn move_if_weak(lease: &Path) -> bool {
    let place = || {
        let folder = lease.parent()?;
        let (_, version) = owner_of(folder.file_name()?.to_str()?)?;
        Some(folder.with_file_name(format!("{PREFIX}{version}-{}", lease.file_name()?.display())))
    };
    let is_weak = keeper_locks::is_weak(lease).unwrap_or(false);
    if is_weak && let Some(place) = place() {
        _ = fs::rename(lease, place);
    }
    is_weak
}

/// Those with a weak lease in this tier. It clears away the leases that have ended.
pub(crate) fn versions_in(root: &Path) -> io::Result<BTreeSet<Digest>> {
    let mut versions = BTreeSet::new();
    for entry in fs::read_dir(root)? {
        let (entry, parse) = (entry?, |it: &str| it.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok());
        match entry.file_name().to_str().and_then(parse) {
            Some(version) if keeper_locks::is_weak(&entry.path()).unwrap_or_else(is_inconclusive) => {
                _ = versions.insert(version)
            }
            Some(_) => _ = fs::remove_file(entry.path()),
            None => {}
        }
    }
    Ok(versions)
}
