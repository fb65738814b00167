//! The same files may be published under several names, and storage is searched by name. A copy's record has one.
//! Each other that the version was asked for under is an empty file `name.NAME` in the copy's home folder.

use std::{collections::BTreeSet, io, thread};

use crate::{
    disk::Disk,
    shared::Ledger,
    tiers::{files::open_for_writing, replica::Replica, root::TierPath},
};

const PREFIX: &str = "name.";

/// Blocks.
pub(crate) fn read(folder: &TierPath) -> BTreeSet<String> {
    let parse = |entry: &String| entry.strip_prefix(PREFIX).map(|name| name.replace('+', "/"));
    folder.names().unwrap_or_default().iter().filter_map(parse).collect()
}

/// Brings each copy up to date with the ledger: in memory at once, and on disk soon. What fails is left to the next call.
pub(crate) fn keep(ledger: &Ledger, disk: &Disk) {
    for (version, entry) in ledger.entries() {
        let replica = entry.replica.clone();
        let wanted = Vec::from_iter(
            version.names.difference(&replica.other_names.lock()).filter(|&it| *it != replica.name).cloned(),
        );
        if wanted.is_empty() {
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
    wanted.iter().try_for_each(|name| open_for_writing(&path(name)).map(drop))?;
    replica.other_names.lock().extend(wanted);
    Ok(())
}
