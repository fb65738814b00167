//! Where chunks come from when no peer holds them: storage, a lender's link to it, or this node's disk.

mod crew;
mod elsewhere;
pub mod lending;
pub mod lent_manifests;
pub mod names;
pub mod pack;
pub mod precheck;
pub mod recheck;
pub mod restorer;
pub mod retired;
pub mod storage;
pub mod verified_names;
mod whereabouts;
