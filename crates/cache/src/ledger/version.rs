//! One version in the ledger: its replicas, their charges, and what keeps each in place. No I/O.

use std::sync::{Arc, Weak};

use chainload_model::{ChunkSet, Manifest, ModelRef};
use tokio::sync::watch;

use crate::{
    Obstacle, Tier,
    ledger::{backend::StoredReplica, credit::Credit, plan::Hold},
    space::Space,
};

/// For this long after a prefetch, its copy on disk is not spare. It is a rollout's default lifetime.
pub(crate) const STAGED_SECONDS: u64 = 24 * 3600;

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

pub(crate) struct Entry<R: StoredReplica> {
    pub replica: Arc<R>,
    /// The whole layout while it may be written. Afterwards it is what the replica really occupies, which is
    /// less if it is unfinished, or lies coded on disk.
    pub charge: Space,
    /// Charged on top of that: [`StoredReplica::set_aside`], as it was last seen.
    pub set_aside: Space,
    /// Set while part of the charge is not free yet.
    pub credit: Option<Credit>,
    /// The charge has not been reviewed since the last claim.
    reserved: bool,
    /// What it would take in RAM. `None` if it has no part in the accelerator, or a demotion has failed.
    pub demoted_bytes: Option<u64>,
    /// Counted down from [`STAGED_SECONDS`], if it is on disk.
    pub staged_seconds_left: u64,
    claims: [Weak<Claim<R>>; 5],
    opened: Weak<Opened<R>>,
}

/// Keeps a replica, and its reservation, in place. Only a claim's holder writes chunks.
pub struct Claim<R: StoredReplica>(pub Arc<R>, #[expect(dead_code, reason = "a guard")] Arc<Opened<R>>);

/// Shared by a replica's claims, so that the last of them closes it.
struct Opened<R: StoredReplica>(Arc<R>);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Reader,
    Prefetch,
    Demotion,
    Rise,
    Backup,
}

impl<R: StoredReplica> Drop for Opened<R> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl<R: StoredReplica> Entry<R> {
    pub fn new(replica: R, demoted_bytes: Option<u64>) -> Self {
        let charge = replica.layout.space;
        Self {
            set_aside: replica.set_aside(),
            replica: Arc::new(replica),
            charge,
            credit: None,
            reserved: true,
            demoted_bytes,
            staged_seconds_left: 0,
            claims: Default::default(),
            opened: Weak::new(),
        }
    }

    pub fn claim(&mut self, purpose: Purpose) -> Arc<Claim<R>> {
        self.reserved = true;
        if purpose == Purpose::Prefetch {
            self.staged_seconds_left = STAGED_SECONDS;
        }
        let opened = self.opened.upgrade().unwrap_or_else(|| Arc::new(Opened(self.replica.clone())));
        self.opened = Arc::downgrade(&opened);
        let claim = self.claims[purpose as usize].upgrade();
        let claim = claim.unwrap_or_else(|| Arc::new(Claim(self.replica.clone(), opened)));
        self.claims[purpose as usize] = Arc::downgrade(&claim);
        claim
    }

    pub fn is_claimed_for(&self, purpose: Purpose) -> bool {
        self.claims[purpose as usize].strong_count() > 0
    }

    pub fn is_claimed(&self) -> bool {
        self.claims.iter().any(|claim| claim.strong_count() > 0)
    }

    /// A reader or a prefetch is waiting for chunks of it.
    pub fn is_loading(&self) -> bool {
        (self.is_claimed_for(Purpose::Reader) || self.is_claimed_for(Purpose::Prefetch))
            && !self.replica.is_complete()
    }

    pub fn is_leased(&self) -> bool {
        self.replica.is_leased()
    }

    /// A reader that started early waits for the rest. Its lease keeps the whole reservation.
    pub fn is_awaited(&self) -> bool {
        !self.replica.is_complete() && self.is_writable() && self.is_leased()
    }

    /// All of its layout is reserved.
    pub fn is_writable(&self) -> bool {
        self.charge == self.replica.layout.space
    }

    /// The space that it needs before it can be completed.
    pub fn growth(&self) -> Space {
        if self.replica.is_complete() { Space::default() } else { self.replica.layout.space - self.charge }
    }

    pub fn give_back_unused(&mut self) {
        self.set_aside = self.replica.set_aside();
        if !self.reserved || self.is_claimed() || self.is_awaited() {
            return;
        }
        if !self.replica.is_complete() || self.replica.is_on_disk() {
            let Some(real) = self.replica.measure() else { return };
            self.charge = Space(Tier::ALL.map(|tier| self.charge[tier].min(real[tier])));
        }
        (self.reserved, self.credit) = (false, None);
    }
}

impl<R: StoredReplica> Version<R> {
    pub fn note_name(&mut self, name: &str) {
        self.names.retain(|it| it != name);
        self.names.push(name.to_owned());
        if self.names.len() > MOST_NAMES {
            self.names.remove(usize::from(self.names[0] == self.model.name));
        }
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
        } else if [Purpose::Reader, Purpose::Demotion, Purpose::Rise, Purpose::Backup]
            .into_iter()
            .any(used_for)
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
            && (held.is_empty() && !replica.is_complete() && !replica.is_in_doubt()
                || replica.is_deleted()
                || !replica.is_on_disk() && self.in_memory().any(covers_it))
    }
}

pub(crate) fn held_by<'a, R: StoredReplica + 'a>(entries: impl Iterator<Item = &'a Entry<R>>) -> ChunkSet {
    let mut held = ChunkSet::default();
    entries.for_each(|entry| held.add_all(&entry.replica.chunks.lock().held));
    held
}
