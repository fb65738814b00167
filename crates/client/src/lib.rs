//! A blocking client for the local Chainload agent. It needs no runtime, and starts one idle thread for each [`Lease`].
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! use chainload_client::{Client, DEFAULT_SOCKET, LoadOptions};
//!
//! let model = std::env::var("MODEL")?.parse()?;
//! let lease = Client::new(DEFAULT_SOCKET).load(&model, &LoadOptions::default(), |_progress| {})?;
//! let config = std::fs::read(lease.path().join("config.json"))?;
//! # Ok(()) }
//! ```

mod at_exit;
mod cached;
mod check;
mod client;
pub mod command;
mod connection;
pub mod doctor;
mod early;
mod error;
mod folder;
mod guard;
mod hashing;
pub mod history;
pub mod labels;
mod last_look;
mod lease;
mod own_leases;
mod progress;
pub mod protocol;
mod ranges;
mod refusal;
mod speedometer;
pub mod status;
mod tensors;

pub use cached::{CachedVersion, Holder};
pub use chainload_model::{AnyRef, Attributes, FileEntry, ModelRef, Selection, ShortRef, Tier};
pub use check::{BETWEEN_CHECKS, Check, CheckOrder, why_spoilt};
pub use client::{CancelOnDrop, Client, HubCommit, LoadOptions};
#[doc(hidden)]
pub use early::device;
pub use early::{ARRIVING_VARIABLE, Arriving, Files};
pub use error::Error;
pub use hashing::serve_if_started_as_a_hasher;
pub use lease::Lease;
pub use progress::{Progress, Stage};
pub use ranges::Mapped;
pub use refusal::{Refusal, RefusalKind};
pub use safetensors::Dtype;
pub use speedometer::Speedometer;
pub use tensors::{Tensor, TensorPlace};

pub const DEFAULT_SOCKET: &str = "/run/chainload/agent.sock";
/// The variable that names a user to trust, wherever its socket is.
const AGENT_UID: &str = "CHAINLOAD_AGENT_UID";
