//! All that the ledger asks of the machine. The agent answers from files and kernel locks, and the
//! simulator from a model of them. All of it is asked under the ledger's lock, so none of it may touch a disk.

use std::{ops::Deref, sync::Arc};

use chainload_model::Part;

use crate::{admission::real_room::FileSystem, ledger::contents::Contents, space::Space};

/// Tells a lease from the others on its replica, and from earlier ones.
pub type LeaseId = u64;

/// Room under the caps that evicted files still take, since other processes have them open.
#[derive(Clone, Copy, Default)]
pub struct Withheld {
    pub all: Space,
    /// Of that, what is not worth waiting for.
    pub lasting: Space,
}

/// Files of a replica that other processes have open or mapped.
#[derive(Clone)]
pub struct Opened {
    pub part: Arc<Part>,
    /// It has a weak lease. Otherwise they stay only because evicting them would gain no memory.
    pub is_released: bool,
}

/// The tiers of one node.
pub trait TierBackend {
    type Replica: StoredReplica;

    fn caps(&self) -> Space;

    fn withheld(&self) -> Withheld {
        Withheld::default()
    }

    /// Those of the memory tiers that have a limit.
    fn file_systems(&self) -> Vec<FileSystem> {
        Vec::new()
    }

    /// What a file's size is rounded up to.
    fn granules(&self) -> Space;

    /// The most that writing one byte can bring into memory.
    fn huge_page_bytes(&self) -> u64;

    /// Whether a version that lies in both memory tiers can be shown to readers as one folder.
    fn can_spread(&self) -> bool {
        true
    }

    /// Whether the gate that this takes could be had a moment ago.
    fn gate_answers(&self) -> bool {
        true
    }

    /// Gives a new replica its place. It takes no space yet.
    fn place(&self, contents: Contents) -> Self::Replica;
}

/// A replica where it lies.
pub trait StoredReplica: Deref<Target = Contents> {
    type Removal: PendingRemoval;

    fn is_leased(&self) -> bool;

    /// Those that it has folders for, besides the whole version.
    fn parts(&self) -> Vec<Arc<Part>> {
        Vec::new()
    }

    /// Whether a reader has asked for just that part.
    fn is_leased_for(&self, part: &Part) -> bool {
        part.is_whole() && self.is_leased()
    }

    /// The leases that may be alive. This costs more than [`Self::is_leased`].
    fn lease_ids(&self) -> Vec<LeaseId>;

    /// Those of just that part.
    fn lease_ids_for(&self, part: &Part) -> Vec<LeaseId>;

    /// Only the answer for a victim is exact. Any other may miss what was opened since it last was one.
    fn opened(&self, _is_victim: bool) -> Option<Opened> {
        None
    }

    /// One process is known to hold all its leases.
    fn has_one_reader(&self) -> bool {
        false
    }

    /// If nobody holds a lease, makes sure that nobody ever will, and returns true.
    fn end_leases(&self) -> bool;

    /// Someone has removed it behind the ledger's back.
    fn is_deleted(&self) -> bool;

    /// The agent has been forbidden to write it, so every later load of it would fail too.
    fn is_unwritable(&self) -> bool {
        false
    }

    /// It may have the immutable flag, which must be cleared before any of it can go.
    fn is_immutable(&self) -> bool {
        false
    }

    /// The same, and this agent will never be able to clear that.
    fn is_immutable_for_good(&self) -> bool {
        false
    }

    /// A load has found its file system full, below the cap.
    fn has_run_out(&self) -> bool {
        false
    }

    /// That load has been undone.
    fn forget_running_out(&self) {}

    /// It may have chunks that it does not hold, since reading them has failed.
    fn is_in_doubt(&self) -> bool {
        false
    }

    /// It is on disk, where a part with no bytes has been staged. Its readers need the copy's manifest.
    fn has_empty_part(&self) -> bool {
        false
    }

    /// The version's stable path leads to it.
    fn has_the_path(&self) -> bool {
        false
    }

    /// What it really occupies. `None` if that cannot be told just now.
    fn measure(&self) -> Option<Space>;

    /// What it occupies beyond its layout and its measure: files that root has put beyond the agent's removing,
    /// or has deleted while readers hold them.
    fn set_aside(&self) -> Space {
        Space::default()
    }

    /// Starts to free files that it no longer holds. It is left alone until it drops `busy`.
    fn unlink(self: Arc<Self>, files: Vec<usize>, _busy: Arc<()>) {
        files.into_iter().for_each(|file| self.forget_writes(file));
    }

    /// Nobody is filling it any more.
    fn close(&self);

    /// Starts to give back the space that it was charged.
    fn remove(&self, charge: Space) -> Self::Removal;
}

/// What is left of a removed replica. It counts as used until it is really free.
pub trait PendingRemoval {
    fn space(&self) -> Space;

    /// Is its space worth waiting for?
    fn is_imminent(&self) -> bool;

    /// Does it wait for an operator, and not for a lease to end?
    fn is_stuck(&self) -> bool;

    /// Has it met an immutable flag that it could not clear?
    fn is_immutable(&self) -> bool {
        false
    }

    /// The same, and this agent never will.
    fn is_immutable_for_good(&self) -> bool {
        false
    }

    /// Is its space coming free, file by file, just now?
    fn is_under_way(&self) -> bool;

    /// Moves on as far as it can without blocking. Returns whether anything is left to do.
    fn poll(&mut self) -> bool;
}
