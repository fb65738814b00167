//! Who has been in a directory's fleet, and which fleet that is.

use std::{
    collections::{HashMap, HashSet},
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
use crate::{FleetId, Labels, Peer, Roster, Trace, View, escape, publisher::Reporter, roster::LATELY};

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
    if !is_joining && age(&path(root, me))?.is_some_and(|age| age < RENEW_EVERY) {
        return Ok(());
    }
    let mark = Mark { peer: me.clone(), labels: reporter.labels.clone(), home: Some(reporter.home.clone()) };
    write(root, me, &serde_json::to_vec(&mark)?)
}

fn write(root: &Path, peer: &Peer, mark: &[u8]) -> io::Result<()> {
    let (draft, mut file) = new_draft(&folder(root, peer))?;
    let written = file.write_all(mark).and_then(|()| fs::rename(&draft, path(root, peer)));
    written.inspect_err(|_| _ = fs::remove_file(draft))
}

/// The marks of the peers that an agent has seen, which it puts back if the directory loses them.
/// With each goes whether the last look found it forgotten.
#[derive(Default)]
pub struct Remembered(HashMap<Peer, (Vec<u8>, bool)>);

impl Remembered {
    /// [`forget`] leaves the mark's folder. So does a deletion of everything, but only for a moment.
    pub fn look_after(&mut self, root: &Path, view: &View) {
        let present = HashSet::<_>::from_iter(view.members.iter().chain(&view.seats));
        self.0.retain(|peer, (mark, seemed_forgotten)| {
            let was_forgotten = std::mem::take(seemed_forgotten);
            match (!present.contains(peer)).then(|| fs::read(path(root, peer))) {
                None => {}
                Some(Ok(latest)) => *mark = latest,
                Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => {}
                Some(Err(_)) if folder(root, peer).exists() => *seemed_forgotten = true,
                Some(Err(_)) => _ = write(root, peer, mark),
            }
            !(was_forgotten && *seemed_forgotten)
        });
        for peer in present {
            if !self.0.contains_key(peer) {
                self.0.extend(fs::read(path(root, peer)).map(|mark| (peer.clone(), (mark, false))));
            }
        }
    }
}

/// An agent that is running makes its mark again.
pub fn forget(root: &Path, peer: &Peer) -> io::Result<()> {
    match fs::remove_file(path(root, peer)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn path(root: &Path, peer: &Peer) -> PathBuf {
    folder(root, peer).join(peer.addr.to_string())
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
