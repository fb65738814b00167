//! Who has been in a directory's fleet, and which fleet that is.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::LazyLock,
    time::Duration,
};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::{new_draft, paths_in};
use crate::{FleetId, Labels, Peer, Roster, Trace, escape, publisher::Reporter, roster::LATELY};

const RENEW_EVERY: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Mark {
    #[serde(flatten)]
    peer: Peer,
    #[serde(default)]
    labels: Labels,
    home: Option<String>,
}

/// Leaves a mark that outlasts us, or renews it if that is due.
pub fn mark(root: &Path, me: &Peer, reporter: &Reporter, is_joining: bool) -> io::Result<()> {
    let folder = folder(root, me);
    let path = folder.join(me.addr.to_string());
    if !is_joining && age(&path)?.is_some_and(|age| age < RENEW_EVERY) {
        return Ok(());
    }
    let (draft, mut file) = new_draft(&folder)?;
    let mark = Mark { peer: me.clone(), labels: reporter.labels.clone(), home: Some(reporter.home.clone()) };
    let written = file.write_all(&serde_json::to_vec(&mark)?).and_then(|()| fs::rename(&draft, path));
    written.inspect_err(|_| _ = fs::remove_file(draft))
}

/// An agent that is running makes its mark again.
pub fn forget(root: &Path, peer: &Peer) -> io::Result<()> {
    match fs::remove_file(folder(root, peer).join(peer.addr.to_string())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn folder(root: &Path, peer: &Peer) -> PathBuf {
    root.join("recent").join(escape(&peer.domain)).join(escape(&peer.node))
}

/// All who have a mark, as if they were absent.
pub fn list(root: &Path) -> io::Result<Roster> {
    let within = |folders: Vec<PathBuf>| {
        folders
            .iter()
            .filter(|it| it.is_dir())
            .map(|it| paths_in(it))
            .collect::<io::Result<Vec<_>>>()
            .map(|it| it.concat())
    };
    let mut roster = Roster::default();
    for path in within(within(paths_in(&root.join("recent"))?)?)? {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            read => read?,
        };
        let trace = if age(&path)?.is_some_and(|age| age < LATELY) { Trace::Stopped } else { Trace::Away };
        if let Ok(Mark { peer, labels, home }) = serde_json::from_slice(&bytes) {
            roster.homes.extend(home.map(|home| (peer.clone(), home)));
            roster.labels.insert(peer.clone(), labels);
            roster.absent.push((peer, trace));
        }
    }
    Ok(roster)
}

/// `None` if it is not there.
fn age(path: &Path) -> io::Result<Option<Duration>> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found?.modified()?.elapsed().unwrap_or_default())),
    }
}

/// The fleet is those who have this very folder, on this machine.
pub fn fleet_id(root: &Path) -> io::Result<FleetId> {
    static BOOT: LazyLock<String> =
        LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());
    let folder = root.metadata()?;
    let hash = Digest::of(format!("{} {} {}", *BOOT, folder.dev(), folder.ino()).as_bytes());
    Ok(FleetId(u64::from_str_radix(&hash.short(), 16).expect("twelve hexadecimal digits")))
}
