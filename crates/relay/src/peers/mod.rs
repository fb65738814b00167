//! Chunks and manifests, to and from other agents.

pub mod allowance;
pub mod call;
pub mod claims;
pub mod loose;
pub mod manifests;
pub mod names;
pub mod pipe;
pub mod protocol;
pub mod server;
pub mod serving;
pub mod shared_cap;
