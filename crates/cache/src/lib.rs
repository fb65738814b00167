//! A node's tiers, leases, admission and eviction.
//!
//! A load is [`Cache::admit`], which reserves the whole version; [`Fill::restore`], which copies what
//! the node already has; a [`Slot`] for each chunk still missing; and [`Fill::seal`], which gives the
//! directory. `docs/tiers.md` has the rules, and what a crash does at each step.

mod admission;
mod cache;
mod crash;
mod leases;
mod ledger;
mod load;
mod manage;
mod open;
pub mod policy;
mod queue;
mod recovery;
mod request;
mod space;
mod status;
#[cfg(test)]
mod tests;
mod tiers;

/// Accounting, admission and eviction without their I/O. [`Cache`] runs them on files, and the simulator
/// on a model.
pub mod books {
    pub use crate::{
        admission::ticket::{POLL_INTERVAL, Ticket, Verdict},
        ledger::{
            Demotion, Ledger,
            contents::{Contents, ReplicaId},
            medium::{Medium, Remains, Stored},
            version::Claim,
        },
        space::Space,
    };
}

pub use cache::Cache;
pub use chainload_model::Tier;
pub use leases::Offer;
pub use load::fill::{Fill, SealError};
pub use load::slot::{CommitError, Slot, SlotError};
pub use open::Parts;
pub use recovery::scrub::Scrubber;
pub use request::{AdmitError, Obstacle, Placement, Priority, Request, WaitingFor};
pub use status::{Counters, Holder, ManageError, TierUsage, VersionStatus};
pub use tiers::device::{Device, Region, SharedMemory, Window};
pub use tiers::early::Arrivals;
pub use tiers::extent::Extent;
pub use tiers::root::Readers;
pub use tiers::stable_path::View;
pub use tiers::{Config, OpenError, TierConfig};
