//! Files that readers were given, and that root has since deleted or replaced. One stays in memory for as long as
//! a reader has it open or mapped, so it is charged beside the file that takes its place.
//!
//! The watch on its inode tells when it has really gone. Without one, it is charged until the leases of that time
//! have ended. An empty file `orphan.FILE.INODE` in the home folder tells the next agent.
//!
//! Another, `given.SUM`, sums up the inodes that readers have. If the next agent finds the same, none was replaced.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use chainload_model::Digest;
use parking_lot::Mutex;
use rustix::fs::Stat;

use super::{
    files::{kind, open_for_writing, remove, rename, stat},
    folders::{Folders, MARKS},
    root::TierPath,
    watcher::{FileWatch, FileWatcher},
};
use crate::{
    ledger::{backend::LeaseId, contents::Contents},
    space::Space,
};

const PREFIX: &str = "orphan.";
const GIVEN_PREFIX: &str = "given.";
/// For the inode of one that went while no agent ran.
const UNKNOWN: u64 = 0;

pub(crate) struct Orphans {
    contents: Arc<Contents>,
    folders: Arc<Folders>,
    watcher: Arc<FileWatcher>,
    granules: Space,
    /// What readers were last given for each file.
    given: Mutex<HashMap<usize, Given>>,
    /// Of the [`fingerprint`]s of those. It is changed under their lock.
    sum: AtomicU64,
    orphans: Mutex<Vec<Orphan>>,
}

struct Given {
    inode: u64,
    /// Less than the file's size if it was seen cut short.
    bytes: u64,
    watch: Arc<FileWatch>,
}

struct Orphan {
    note: TierPath,
    space: Space,
    watch: Arc<FileWatch>,
    /// Those that were alive at the first look after it lost its place.
    leases: Option<Vec<LeaseId>>,
}

impl Orphans {
    pub fn new(
        contents: Arc<Contents>,
        folders: Arc<Folders>,
        watcher: Arc<FileWatcher>,
        granules: Space,
    ) -> Self {
        Self {
            contents,
            folders,
            watcher,
            granules,
            given: Mutex::default(),
            sum: 0.into(),
            orphans: Mutex::default(),
        }
    }

    /// Whatever an earlier agent had whole, it may have given to readers.
    pub fn adopt(&self) {
        let (home, files) = (self.folders.home(), self.contents.layout.files());
        let parse = |name: &String| {
            let (file, inode) = name.strip_prefix(PREFIX)?.split_once('.')?;
            Some((file.parse().ok().filter(|it| files.contains(it))?, inode.parse().ok()?))
        };
        let charge =
            |file, inode| self.charge(file, Given { inode, bytes: self.size(file), watch: Arc::default() });
        let names = home.names().unwrap_or_default();
        let noted: Vec<_> = names.iter().filter_map(parse).collect();
        noted.iter().for_each(|&(file, inode)| charge(file, inode));
        let found = files.filter(|&file| self.contents.holds_file(file));
        let found = Vec::from_iter(found.map(|file| (file, self.found_for(file).next().map(|it| it.st_ino))));
        let sum =
            found.iter().fold(0, |sum, &(file, inode)| sum ^ fingerprint(file, inode.unwrap_or(UNKNOWN)));
        let is_as_given = names.contains(&name_of_sum(sum));
        // Otherwise, one that was made after the last mark has replaced the one that readers have.
        let marked = home.join(MARKS).metadata().and_then(|it| it.modified()).ok();
        let is_newer = |file| {
            let made = self.folders.in_model(file).symlink_metadata().and_then(|it| it.created());
            made.ok().zip(marked).is_some_and(|(made, marked)| made > marked)
        };
        let mut given = self.given.lock();
        for (file, inode) in found {
            match inode.filter(|_| is_as_given || !is_newer(file)) {
                Some(inode) => {
                    _ = given.insert(file, Given { inode, bytes: self.size(file), watch: Arc::default() })
                }
                None if noted.contains(&(file, UNKNOWN)) => {}
                None => charge(file, UNKNOWN),
            }
        }
        let sum = given.iter().fold(0, |sum, (&file, it)| sum ^ fingerprint(file, it.inode));
        self.change_sum(sum);
        let stale = names.iter().filter(|it| it.starts_with(GIVEN_PREFIX) && **it != name_of_sum(sum));
        stale.for_each(|name| _ = remove(&home.join(name)));
    }

    pub fn give(&self, file: usize, inode: u64, watch: Arc<FileWatch>) {
        let mut given = self.given.lock();
        let earlier = given.insert(file, Given { inode, bytes: self.size(file), watch });
        self.change_sum(
            fingerprint(file, inode) ^ earlier.as_ref().map_or(0, |it| fingerprint(file, it.inode)),
        );
        earlier.filter(|it| it.inode != inode).into_iter().for_each(|it| self.charge(file, it));
    }

    /// No lease covers it, so it goes as an evicted file does.
    pub fn take_back(&self, file: usize) {
        let mut given = self.given.lock();
        self.change_sum(given.remove(&file).map_or(0, |it| fingerprint(file, it.inode)));
    }

    /// Due whenever the file may have lost its place, or be about to.
    pub fn look_for(&self, file: usize) {
        let mut all = self.given.lock();
        let Entry::Occupied(mut given) = all.entry(file) else { return };
        match self.found_for(file).find(|it| it.st_ino == given.get().inode) {
            Some(found) => given.get_mut().bytes = found.st_size as u64,
            None => {
                let change = fingerprint(file, given.get().inode);
                self.charge(file, given.remove());
                self.change_sum(change);
            }
        }
    }

    pub fn may_exist(&self) -> bool {
        !self.orphans.lock().is_empty()
    }

    /// Of those that readers may still have. It checks leases, so it needs the ledger's lock.
    pub fn space(&self, leases: impl FnOnce() -> Vec<LeaseId>) -> Space {
        let mut orphans = self.orphans.lock();
        if !orphans.is_empty() {
            self.watcher.catch_up();
            let alive = leases();
            let has_gone = |it: &mut Orphan| {
                let then = it.leases.get_or_insert_with(|| alive.clone());
                let may_hold_it = |id: &LeaseId| *id == 0 || then.contains(&0) || then.contains(id);
                it.watch.has_lost_inode() || !alive.iter().any(may_hold_it)
            };
            orphans.extract_if(.., has_gone).for_each(|it| _ = remove(&it.note));
        }
        orphans.iter().map(|it| it.space).sum()
    }

    fn charge(&self, file: usize, Given { inode, bytes, watch }: Given) {
        let tier = self.contents.layout.tier_of(file);
        let space = Space::only(tier, bytes.next_multiple_of(self.granules[tier]));
        let note = self.folders.home().join(format!("{PREFIX}{file}.{inode}"));
        _ = open_for_writing(&note);
        self.orphans.lock().push(Orphan { note, space, watch, leases: None });
    }

    /// A note that is lost or stale only leaves the next agent to go by times.
    fn change_sum(&self, change: u64) {
        let before = self.sum.fetch_xor(change, Relaxed);
        let [from, to] = [before, before ^ change].map(|sum| self.folders.home().join(name_of_sum(sum)));
        if change != 0 && rename(&from, &to).is_err() {
            _ = open_for_writing(&to);
        }
    }

    fn found_for(&self, file: usize) -> impl Iterator<Item = Stat> {
        let places = [self.folders.in_model(file), self.folders.in_filling(file)];
        places.into_iter().flat_map(|it| stat(&it)).filter(|it| kind(it).is_file())
    }

    fn size(&self, file: usize) -> u64 {
        self.contents.manifest.files()[file].size
    }
}

fn fingerprint(file: usize, inode: u64) -> u64 {
    let hash = Digest::of([file as u64, inode].map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
}

fn name_of_sum(sum: u64) -> String {
    format!("{GIVEN_PREFIX}{sum:016x}")
}
