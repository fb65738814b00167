//! One version in the ledger: its replicas, their charges, and what keeps each in place. No I/O.

use std::sync::Arc;

use chainload_model::{ChunkSet, Manifest, ModelRef};
use tokio::sync::watch;

use crate::{
    Obstacle, Tier,
    ledger::{
        backend::StoredReplica,
        entry::{Entry, Purpose},
        plan::Hold,
    },
};

/// A version that is asked for under more keeps the first and the latest.
const MOST_NAMES: usize = 16;

/// Always has a replica: at most one on disk, and more than one in memory only while one is copied from another, or
/// the older still has readers.
pub(crate) struct Version<R: StoredReplica> {
    /// Under its first name.
    pub model: ModelRef,
    /// All that it was asked for under, the latest last.
    pub names: Vec<String>,
    pub manifest: Arc<Manifest>,
    pub entries: Vec<Entry<R>>,
    /// As the ledger's pins say.
    pub pinned: bool,
    pub backup: Backup,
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
    pub fn note_name(&mut self, name: &str) {
        self.names.retain(|it| it != name);
        self.names.push(name.to_owned());
        if self.names.len() > MOST_NAMES {
            self.names.remove(usize::from(self.names[0] == self.model.name));
        }
    }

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

    /// Apart from pins.
    pub fn hold(&self, entry: &Entry<R>) -> Hold {
        // A replica that is being filled copies from the others.
        let draws_on_it = |other: &&Entry<R>| {
            other.replica.id == entry.replica.id
                || !(other.replica.is_on_disk() || other.replica.is_complete())
        };
        let used_for =
            |purpose| self.entries.iter().filter(draws_on_it).any(|other| other.is_claimed_for(purpose));
        if entry.is_leased() {
            Hold::Kept(Obstacle::Leased)
        } else if entry.is_shrinking()
            || [Purpose::Reader, Purpose::Demotion, Purpose::Rise, Purpose::Backup].into_iter().any(used_for)
        {
            Hold::Kept(Obstacle::Loading)
        } else if used_for(Purpose::Prefetch) {
            Hold::Prefetch
        } else {
            Hold::Free
        }
    }

    /// A server with no lease may be using this copy, by the version's path.
    pub fn is_pinned_to(&self, replica: &R) -> bool {
        self.pinned && replica.is_complete() && replica.has_the_path()
    }

    /// It has no chunks, or someone has deleted it, or a promotion or demotion has left it behind.
    pub fn is_useless(&self, entry: &Entry<R>) -> bool {
        let (replica, held) = (&entry.replica, entry.replica.held());
        // Of two equal copies the later stays, but a pin keeps the path, and undoes a demotion.
        let rank =
            |it: &R| (self.is_pinned_to(it), self.pinned.then_some(it.layout.space[Tier::Accel]), it.id);
        let covers_it = |other: &Entry<R>| {
            let theirs = other.replica.held();
            other.replica.id != replica.id
                && held.is_subset(&theirs)
                && (held.len() < theirs.len() || rank(&other.replica) > rank(replica))
        };
        !entry.is_claimed()
            && (held.is_empty() && !entry.is_ready() && !replica.is_in_doubt()
                || replica.is_deleted()
                || !replica.is_on_disk() && self.in_memory().any(covers_it))
    }
}

pub(crate) fn held_by<'a, R: StoredReplica + 'a>(entries: impl Iterator<Item = &'a Entry<R>>) -> ChunkSet {
    let mut held = ChunkSet::default();
    entries.for_each(|entry| held.add_all(&entry.replica.chunks.lock().held));
    held
}
