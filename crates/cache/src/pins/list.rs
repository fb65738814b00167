//! The list of pins, and of the tier folders that a node has used. No I/O, and no clock.
//!
//! Only the list says what is pinned, so no folder that comes back can undo a `pin` or an `unpin`. It could bring an
//! evicted copy back. So `evict` fails while a listed disk is off or not mounted, and any other folder that is out of
//! reach is told what it missed when it returns. A folder is stamped once it is listed, so a lost list is noticed.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use chainload_model::{Digest, Tier};
use serde::{Deserialize, Serialize};

/// Of one tier. Each wipe leaves one behind, so the one that has been away longest is forgotten.
const MOST_FOLDERS: usize = 8;
/// A folder that has missed so many evictions is taken to have missed every one. This keeps the list under 2 MB.
pub(crate) const MOST_MISSED: usize = 1000;
/// For how many revisions a `pin` or `unpin` is remembered as such.
const RECENT: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct List {
    id: u64,
    /// Goes up with each change, so that the later of two copies is known.
    revision: u64,
    /// With their names.
    pub pins: BTreeMap<Digest, String>,
    /// The revision at which each version was last pinned or unpinned, if that is recent.
    commanded: BTreeMap<Digest, u64>,
    /// The folders that the last agent had.
    last_with: BTreeSet<u64>,
    /// The one that was in use last comes last. With each, the evictions that it has missed.
    folders: Vec<(Folder, BTreeSet<Digest>)>,
    /// 0.2.0 kept each pin in every tier. It counts only the first time that it is found, or if a rollback made it again.
    imported: BTreeSet<Digest>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Folder {
    pub id: u64,
    pub tier: Tier,
    pub path: String,
    /// Where its file system was mounted.
    pub mount: String,
    /// A folder in memory ends with this boot.
    pub boot: String,
}

/// The folder that a tier has now.
#[derive(Clone, Debug)]
pub(crate) struct Seen {
    pub folder: Folder,
    pub is_stamped: bool,
    /// The list that stamped it had pins.
    pub has_pins: bool,
    /// Its copies have been taken up, and may have been asked for again.
    pub is_in_use: bool,
    /// Those of 0.2.0, with a name unless they were undone.
    pub old_pins: BTreeMap<Digest, Option<String>>,
}

impl List {
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// What counts, given the list that this agent `held` and one that it has `found` in a file.
    pub fn latest(held: Option<Self>, found: Self, seen: &[Seen]) -> Self {
        match held {
            Some(held) if held.id != found.id => found.joined_by(held, seen),
            Some(held) if held.revision >= found.revision => held.with_commands_of(found),
            held => found.joined_by(Self::default(), seen).with_commands_of(held.unwrap_or_default()),
        }
    }

    /// The list in force, given the [latest](Self::latest) of all that were found. `None` if it is lost.
    pub fn in_force(latest: Option<Self>, seen: &[Seen], new_id: u64) -> Option<Self> {
        let mut list = latest.or(seen.iter().all(|it| !it.is_stamped).then(|| Self::new(new_id)))?;
        let own = Vec::from_iter(seen.iter().filter(|it| !it.hides_pins(Some(&list))).cloned());
        list.revise(|list| list.meet(&own));
        Some(list)
    }

    /// Every change goes through this.
    pub fn revise<T>(&mut self, edit: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.clone();
        let answer = edit(self);
        self.revision += u64::from(*self != before);
        self.commanded.retain(|_, at| *at + RECENT > self.revision);
        answer
    }

    /// Pins a version under this name, or with none unpins it.
    pub fn command(&mut self, digest: Digest, name: Option<String>) {
        self.set(digest, name, self.revision + 1);
    }

    fn set(&mut self, digest: Digest, name: Option<String>, at: u64) {
        self.commanded.insert(digest, at);
        self.pins.remove(&digest);
        self.pins.extend(name.map(|name| (digest, name)));
    }

    /// The earlier copy may have been written while this one was away.
    fn with_commands_of(mut self, mut earlier: Self) -> Self {
        self.revise(|list| {
            for (digest, at) in earlier.commanded {
                if at + RECENT > list.revision && Some(&at) > list.commanded.get(&digest) {
                    list.set(digest, earlier.pins.remove(&digest), at);
                }
            }
        });
        self
    }

    /// A list that comes into sight late removes nothing from a folder that is in use by then.
    fn joined_by(mut self, other: Self, seen: &[Seen]) -> Self {
        let is_in_use = |id| seen.iter().any(|it| it.is_in_use && it.folder.id == id);
        self.revise(|list| {
            list.folders.retain(|(it, _)| !other.knows(it.id));
            list.folders.iter_mut().filter(|(it, _)| is_in_use(it.id)).for_each(|(_, missed)| missed.clear());
            list.folders.extend(other.folders);
            list.pins.extend(other.pins);
            list.imported.extend(other.imported);
        });
        self
    }

    fn meet(&mut self, seen: &[Seen]) {
        for Seen { folder, .. } in seen {
            let known = self.folders.extract_if(.., |(it, _)| it.id == folder.id).last();
            self.folders.retain(|(it, _)| it.tier == Tier::Disk || it.boot == folder.boot);
            self.folders.push((folder.clone(), known.map(|(_, missed)| missed).unwrap_or_default()));
            if self.folders.iter().filter(|(it, _)| it.tier == folder.tier).count() > MOST_FOLDERS {
                self.folders.extract_if(.., |(it, _)| it.tier == folder.tier).next();
            }
        }
        self.last_with = seen.iter().map(|it| it.folder.id).collect();
        let known = BTreeSet::from_iter(self.imported.iter().chain(self.commanded.keys()).copied());
        for folder in seen {
            let is_after_rollback = folder.is_stamped && !folder.is_in_use;
            let new =
                folder.old_pins.iter().filter(|(digest, _)| is_after_rollback || !known.contains(digest));
            self.pins.extend(new.filter_map(|(&digest, name)| Some((digest, name.clone()?))));
            self.imported.extend(folder.old_pins.keys());
        }
    }

    /// A list goes on knowing a folder that another agent has taken over, so that is not enough to claim it.
    pub fn was_last_with(&self, folder: &Folder) -> bool {
        self.last_with.contains(&folder.id)
    }

    pub fn knows(&self, id: u64) -> bool {
        self.folders.iter().any(|(it, _)| it.id == id)
    }

    /// A disk that the operator could bring back, by turning the tier on or by mounting it.
    pub fn disk_away(&self, here: &[Folder]) -> Option<&Folder> {
        let disk = here.iter().find(|it| it.tier == Tier::Disk);
        let is_mounted = |it: &Folder, now: &Folder| Path::new(&now.mount).starts_with(&it.mount);
        let is_away = |it: &Folder| disk.is_none_or(|now| now.id != it.id && !is_mounted(it, now));
        self.folders.iter().map(|(it, _)| it).find(|it| it.tier == Tier::Disk && is_away(it))
    }

    /// The version has left the folders that are `here`.
    pub fn evict(&mut self, digest: Digest, here: &[Folder]) -> Result<(), Folder> {
        self.disk_away(here).cloned().map_or(Ok(()), Err)?;
        for (folder, missed) in &mut self.folders {
            if missed.len() < MOST_MISSED && here.iter().all(|it| it.id != folder.id) {
                missed.insert(digest);
            }
        }
        Ok(())
    }

    pub fn is_behind(&self, id: u64) -> bool {
        self.folders.iter().any(|(it, missed)| it.id == id && !missed.is_empty())
    }

    /// Whether a folder that has come back must give up its copy of this version.
    pub fn has_missed(&self, id: u64, digest: Digest) -> bool {
        let mut missed = self.folders.iter().filter(|(it, _)| it.id == id).map(|(_, missed)| missed);
        missed.any(|it| it.len() >= MOST_MISSED || it.contains(&digest)) && !self.pins.contains_key(&digest)
    }

    pub fn note_caught_up(&mut self, id: u64) {
        self.folders.iter_mut().filter(|(it, _)| it.id == id).for_each(|(_, missed)| missed.clear());
    }

    /// From now on, these are the node's only folders.
    pub fn forget_all_but(&mut self, seen: &[Seen]) {
        self.folders.clear();
        self.meet(seen);
    }
}

impl Seen {
    /// Whether a list that is not at hand may pin its copies. None of them may be evicted then.
    pub fn hides_pins(&self, list: Option<&List>) -> bool {
        match list {
            Some(list) => self.has_pins && !list.knows(self.folder.id),
            None => self.has_pins || self.old_pins.values().any(Option::is_some),
        }
    }
}
