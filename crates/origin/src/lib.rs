//! Where a version comes from when no peer holds it: storage, or a lender's link to it. Each read is one attempt,
//! and `chainload-chain` decides who makes it and when. A crash loses only what was remembered of storage's faults.
//!
//! An agent has one [`Storage`] and one [`Lender`], and each load has an [`Origin`].

mod attempt;
mod crew;
mod filling;
pub mod lending;
pub mod loose;
pub mod manifests;
mod pack;
mod reads;
pub mod recheck;
mod retired;
mod storage;
mod trouble;
mod verified_names;
mod whereabouts;

pub use filling::fill;
pub use lending::Lender;
pub use reads::Origin;
pub use storage::Storage;
pub use trouble::{StorageFault, StorageTrouble};
