//! What `/proc` and record locks tell of the processes that hold leases.

pub mod keeper_locks;
mod process;

pub use process::{Process, time_without_a_core};

/// The name of the process that holds a `run`'s leases for its descendants.
pub const KEEPER: &str = "lease-keeper";
