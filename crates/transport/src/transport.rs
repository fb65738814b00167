//! All that a load knows of how chunks travel.

use crate::job::Job;

/// A way to one peer's chunks of one version. Dropping it aborts its fetches.
pub trait Transport: Send + Sync {
    /// Fetches the job's chunk into its slot. It never waits, and the job reports its own outcome.
    /// `is_contested` says that others' traffic fills the path.
    fn fetch(&mut self, job: Job, is_contested: bool);

    /// Whether it has no fetch and no connection, so that nothing is lost by dropping it.
    fn is_closed(&self) -> bool;
}
