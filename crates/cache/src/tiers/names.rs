//! The same files may be published under several names, and storage is searched by name. A copy's record has one.
//! Each other that the version was asked for under is an empty file `name.NAME` in the copy's home folder.

use std::{io, thread, time::SystemTime};

use crate::{
    disk::Disk,
    shared::Ledger,
    tiers::{
        files::{open_for_writing, remove_in_tier},
        replica::Replica,
        root::TierPath,
    },
};

const PREFIX: &str = "name.";

/// Blocks. The oldest comes first.
pub(crate) fn read(folder: &TierPath) -> Vec<String> {
    let made = |entry: &String| folder.join(entry).symlink_metadata().and_then(|it| it.modified()).ok();
    let parse = |entry: &String| entry.strip_prefix(PREFIX).map(|name| (made(entry), name.replace('+', "/")));
    let mut names = Vec::from_iter(folder.names().unwrap_or_default().iter().filter_map(parse));
    names.sort();
    names.into_iter().map(|(_, name)| name).collect()
}

/// Brings each copy up to date with the ledger: in memory at once, and on disk soon. What fails is left to the next call.
pub(crate) fn keep(ledger: &Ledger, disk: &Disk) {
    for (version, entry) in ledger.entries() {
        let replica = entry.replica.clone();
        let mut wanted = Vec::from_iter(version.names.iter().filter(|&name| *name != replica.name).cloned());
        wanted.sort_by_key(|name| !version.first_names.contains(name));
        if wanted.iter().all(|name| replica.other_names.lock().contains(name)) {
            continue;
        }
        if !replica.is_on_disk() {
            _ = write(&replica, wanted);
        } else if !disk.watchdog.is_hanging() {
            let disk = disk.clone();
            _ = thread::Builder::new()
                .name("cache-names".into())
                .spawn(move || disk.ask(move || write(&replica, wanted)));
        }
    }
}

fn write(replica: &Replica, wanted: Vec<String>) -> io::Result<()> {
    let path = |name: &String| replica.home().join(format!("{PREFIX}{}", name.replace('/', "+")));
    let found = read(replica.home());
    found.iter().filter(|it| !wanted.contains(it)).try_for_each(|name| remove_in_tier(&path(name)))?;
    // The kernel's own stamps are too coarse to keep their order.
    wanted
        .iter()
        .filter(|it| !found.contains(it))
        .try_for_each(|name| open_for_writing(&path(name))?.set_modified(SystemTime::now()))?;
    *replica.other_names.lock() = wanted;
    Ok(())
}
