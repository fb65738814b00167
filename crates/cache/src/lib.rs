//! A node's tiers, leases, admission and eviction.
//!
//! A load is [`Cache::admit`], which reserves a version or a part of one; [`Fill::restore`], which copies what
//! the node already has; a [`Slot`] for each chunk still missing; and [`Fill::seal`], which gives the
//! directory. `docs/concepts/tiers.md` has the rules, and what a crash does at each step.
//!
//! Each module imports only from those listed before it. These do no I/O: `space`, `buffers`, `request`, `status`,
//! `policy`, `queue`, `ledger` and `admission`. These work on files: `leases`, `tiers`, `shared`, `disk`,
//! `pins`, `recovery`, `load`, `manage` and `cache`.
//!
//! | word | meaning |
//! | --- | --- |
//! | replica | one copy of a version or of parts of it, whose files never change tiers. A *spread* one lies in two |
//! | part | the files and chunks that a load asks for. The whole version is the part that has them all |
//! | ledger | the list of replicas, with an *entry* for each and the space that it is *charged* |
//! | claim | keeps a replica in place while the agent works on it; a [`Fill`] is a load's claim |
//! | lease | keeps a replica in place while a reader uses it |
//! | pin | keeps a version in place until an operator lets it go |
//! | slot | the right to write one chunk |
//! | finish, seal | give readers one file, and the whole directory |
//! | restore | copy chunks that the node already has |
//! | demotion, backup | a copy from the accelerator to RAM, and from memory to disk |
//! | removal | giving a replica's space back; an *eviction* is the removal of one that was still of use |

mod admission;
mod buffers;
mod cache;
mod capacity;
mod crash;
mod disk;
mod leases;
mod ledger;
mod load;
mod manage;
mod pins;
pub mod policy;
mod queue;
mod recovery;
mod request;
mod shared;
mod space;
mod status;
#[cfg(test)]
mod tests;
mod tiers;

/// Accounting, admission and eviction without their I/O. [`Cache`] runs them on files, and the simulator
/// on a model.
pub mod decisions {
    pub use crate::{
        admission::ticket::{Admitted, Decision, POLL_INTERVAL, Ticket},
        ledger::{
            Demotion, Ledger,
            backend::{PendingRemoval, StoredReplica, TierBackend, Withheld},
            contents::{Contents, ReplicaId},
            entry::Claim,
            rise::Rise,
        },
        space::Space,
    };
}

pub use admission::outlook::Outlook;
pub use buffers::{Borrower, BufferFor, BufferShare, Buffers};
pub use cache::{Cache, Parts};
pub use capacity::Capacity;
pub use chainload_gate::Gated;
pub use chainload_model::Tier;
pub use disk::apart;
pub use leases::{Offer, closing::is_leased, is_lease};
pub use ledger::ranking::Prefetch;
pub use load::fill::{Fill, SealError};
pub use load::late_room::LateRoom;
pub use load::rebuild::SparedBases;
pub use load::slot::{CommitError, Slot, SlotError};
pub use manage::Manager;
pub use pins::{is_emptied_at_boot, is_in_memory, is_lost_in_a_reboot};
pub use recovery::prover::Prover;
pub use recovery::scrub::Scrubber;
pub use recovery::sentinel::Sentinel;
pub use request::{AdmitError, Obstacle, Placement, Priority, Request, WaitingFor};
pub use shared::TierLocks;
pub use status::{Counters, Holder, ManageError, TierUsage, VersionStatus};
pub use tiers::device::{Device, Region, SharedMemory, Window};
pub use tiers::early::Arrivals;
pub use tiers::extent::Extent;
pub use tiers::open::{Config, OpenError, PinFiles, TierConfig};
pub use tiers::root::Readers;
pub use tiers::stable_path::View;
