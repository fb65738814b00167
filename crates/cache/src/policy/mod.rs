//! Which version to lose first. A policy only gives an order; leases, pins and caps are kept beneath it.

mod reuse_gap;

use chainload_model::{Digest, ModelRef};
pub use reuse_gap::ReuseGap;

pub trait Policy: Send {
    /// Called for each admitted load, whether or not the version was cached.
    fn handle_use(&mut self, model: &ModelRef);

    /// Such a version goes before the others even if a rollout still wants it.
    fn is_replaced(&self, _version: Digest) -> bool {
        false
    }

    /// The version with the least worth goes first.
    fn worth(&self, version: Digest) -> i64;
}
