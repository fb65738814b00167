//! A node's tiers, leases, admission and eviction.
//!
//! A load is [`Cache::admit`], which reserves the whole version; [`Fill::restore`], which copies what
//! the node already has; a [`Slot`] for each chunk still missing; and [`Fill::seal`], which gives the
//! directory and the lease file. `docs/tiers.md` has the rules, and what a crash does at each step.

mod admission;
mod backup;
mod cache;
mod contents;
mod crash;
mod device;
mod disk_prefetch;
mod drain;
mod extent;
mod fill;
mod layout;
mod lease;
mod ledger;
mod medium;
mod plan;
pub mod policy;
mod queue;
mod record;
mod recovery;
mod removal;
mod replica;
mod request;
mod restore;
mod scrub;
mod slot;
mod status;
#[cfg(test)]
mod tests;
mod tier;
mod version;
mod watchdog;

/// Accounting, admission and eviction without their I/O. [`Cache`] runs them on files, and the simulator
/// on a model.
pub mod books {
    pub use crate::{
        admission::{POLL_INTERVAL, Ticket, Verdict},
        contents::Contents,
        ledger::{Demotion, Ledger},
        medium::{Medium, Remains, Stored},
        replica::ReplicaId,
        tier::Space,
        version::Claim,
    };
}

pub use cache::{Cache, Parts};
pub use device::{Device, Region, SharedMemory, Window};
pub use extent::Extent;
pub use fill::{Fill, Sealed};
pub use request::{AdmitError, Obstacle, Placement, Priority, Request, WaitingFor};
pub use slot::{CommitError, Slot, SlotError};
pub use status::{Counters, Holder, ManageError, TierUsage, VersionStatus};
pub use tier::{Config, OpenError, Tier, TierConfig};
