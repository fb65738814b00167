//! The gate: a read-only FUSE mount in which a version looks whole to any program, while its files are still
//! arriving or lie in two tiers.
//!
//! `stat` and `readdir` answer from a [`Plan`]. `open` waits until the tier has the verified file, and the kernel
//! then reads and maps that file itself. The tier alone says what has arrived,
//! which is why a gate needs no agent to go on.
//!
//! `agent/` is what the agent calls. `mount/` runs in the two processes that each mount has. `service` starts those
//! for an agent that has no privileges.

mod agent;
mod bind;
mod inner_mounts;
mod intake;
mod mount;
mod mount_table;
mod order;
mod service;

pub use agent::{Gate, Gated, Hold, Repair, Subject, TendedGate};
pub use bind::Bind;
pub use chainload_paths::ending::Stopped;
pub use inner_mounts::{in_namespace_of, sparing_inner_mounts};
pub use mount::{NAME, serve_if_started_as_a_gate};
pub use mount_table::{Mount, Mounts};
pub use order::{ALIVE, MODEL, Place, Plan, PlannedFile};
pub use service::serve;
