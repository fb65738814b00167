//! One version in the ledger: its replicas, their charges, and what keeps each in place. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use chainload_model::{ChunkSet, Manifest, ModelRef};
use tokio::sync::watch;

use crate::{
    Tier,
    ledger::{backend::StoredReplica, entry::Entry},
};

/// Always has a replica: at most one on disk, and more than one in memory only while one is copied from another, or
/// the older still has readers.
pub(crate) struct Version<R: StoredReplica> {
    /// Under its first name.
    pub model: ModelRef,
    /// All that it was asked for under. A store has vouched for each, so they need no bound.
    pub names: BTreeSet<String>,
    /// It is a difference that a load was using when its version was evicted.
    pub goes_once_idle: bool,
    pub manifest: Arc<Manifest>,
    pub entries: Vec<Entry<R>>,
    /// As the ledger's pins say.
    pub pinned: bool,
    pub backup: Backup,
    /// The disk has no room for all that memory holds, so it is to have just the parts that are in use.
    /// These were when its backup began. They stay wanted until that ends, since it may have evicted for them.
    pub chosen_for_disk: Option<ChunkSet>,
    /// Tells its prefetches to let go.
    pub preempt: watch::Sender<()>,
}

/// Whether a thread is writing a version to disk.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Backup {
    Idle,
    Running,
    /// It is tried again once there is, or by the version's next load.
    NoRoom,
    /// The disk failed. It is tried again after this many calls of `tidy`, or by the version's next load.
    Failed {
        ticks_left: u32,
    },
}

impl<R: StoredReplica> Version<R> {
    pub fn is_difference(&self) -> bool {
        self.names.iter().all(|name| chainload_model::DifferenceName::parse(name).is_some())
    }

    pub fn in_memory(&self) -> impl Iterator<Item = &Entry<R>> {
        self.entries.iter().filter(|entry| !entry.replica.is_on_disk())
    }

    pub fn on_disk(&self) -> Option<&Entry<R>> {
        self.entries.iter().find(|entry| entry.replica.is_on_disk())
    }

    /// Memory first.
    pub fn replicas(&self) -> Vec<Arc<R>> {
        self.in_memory().chain(self.on_disk()).map(|entry| entry.replica.clone()).collect()
    }

    /// It is leased or claimed in memory.
    pub fn is_in_use(&self) -> bool {
        self.in_memory().any(|it| it.is_claimed() || it.is_leased())
    }

    /// Those of the parts that are leased or claimed in memory.
    pub fn chunks_in_use(&self) -> ChunkSet {
        let mut chunks = ChunkSet::default();
        for entry in self.in_memory() {
            entry
                .leased_parts()
                .chain(entry.claims().map(|it| it.1))
                .for_each(|it| chunks.add_all(it.chunks()));
        }
        chunks
    }

    /// For when the disk has no room. Returns whether less is now wanted there, of which it still lacks some.
    pub fn want_less_on_disk(&mut self) -> bool {
        let in_use = self.chunks_in_use();
        let helps = in_use.len() < self.wanted_on_disk().len()
            && !in_use.is_subset(&held_by(self.on_disk().into_iter()));
        helps && self.chosen_for_disk.replace(in_use.clone()) != Some(in_use)
    }

    /// What memory holds, or has room reserved for.
    pub fn wanted_on_disk(&self) -> ChunkSet {
        let mut chunks = held_by(self.in_memory());
        self.in_memory().for_each(|entry| chunks.add_all(&entry.writable));
        let in_use = self.chosen_for_disk.clone().map(|mut chosen| {
            chosen.add_all(&self.chunks_in_use());
            chunks.common(&chosen)
        });
        in_use.filter(|it| !it.is_empty()).unwrap_or(chunks)
    }

    /// Such a copy might keep the part that is in use off the disk for ever.
    pub fn has_another_part_on_disk(&self) -> bool {
        let (held, wanted) = (held_by(self.on_disk().into_iter()), self.wanted_on_disk());
        !held.is_subset(&wanted)
            && self.in_memory().flat_map(Entry::ready_parts).any(|it| !it.chunks().is_subset(&held))
    }

    /// A server with no lease may be using this copy, by the version's path.
    pub fn is_pinned_to(&self, replica: &R) -> bool {
        self.pinned && replica.is_complete() && replica.has_the_path()
    }

    /// Another copy in memory has taken its place, as after a promotion or a demotion.
    pub fn is_superseded(&self, entry: &Entry<R>) -> bool {
        let replica = &entry.replica;
        // Of two equal copies the higher stays unless it was demoted, or else the later. A pin keeps the path, and
        // undoes a demotion.
        let rank = |it: &Entry<R>| {
            let (copy, layout) = (&it.replica, &it.replica.layout);
            let is_high = layout.home == Tier::Accel && !it.is_demoted;
            (self.is_pinned_to(copy), self.pinned.then_some(layout.space[Tier::Accel]), is_high, copy.id)
        };
        // RAM stands in for no part in the accelerator, unless that was demoted on purpose.
        let is_as_high = |other: &R| {
            let mut high =
                replica.layout.files_in(Tier::Accel).filter(|&it| self.manifest.files()[it].size > 0);
            high.all(|it| other.layout.tier_of(it) == Tier::Accel || !replica.has_begun(it))
        };
        let covers_it = |rival @ Entry { replica: other, .. }: &Entry<R>| {
            let (held, theirs) = (replica.held(), other.held());
            held.is_subset(&theirs)
                && (held.len() < theirs.len() || rank(rival) > rank(entry))
                && (entry.is_demoted && !self.pinned
                    || entry.ready_parts().all(|it| it.is_whole())
                    || is_as_high(other))
                && !(other.is_deleted() || other.is_unwritable())
        };
        !replica.is_on_disk() && self.in_memory().any(|it| it.replica.id != replica.id && covers_it(it))
    }
}

pub(crate) fn held_by<'a, R: StoredReplica + 'a>(entries: impl Iterator<Item = &'a Entry<R>>) -> ChunkSet {
    let mut held = ChunkSet::default();
    entries.for_each(|entry| held.add_all(&entry.replica.chunks.lock().held));
    held
}
