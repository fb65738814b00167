//! A blocking client for the local Chainload agent. It starts no thread and needs no runtime.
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

mod client;
pub mod command;
mod connection;
pub mod doctor;
mod early;
mod error;
mod lease;
pub mod protocol;
mod speedometer;
pub mod status;

pub use chainload_model::{ModelRef, ShortRef, Tier};
pub use client::{CancelOnDrop, Client, LoadOptions};
pub use early::{ARRIVING_VARIABLE, Arriving, Files, Tensor};
pub use error::Error;
pub use lease::Lease;
pub use protocol::{CachedVersion, Holder, Progress, Refusal, RefusalKind, Stage};
pub use safetensors::Dtype;
pub use speedometer::Speedometer;

pub const DEFAULT_SOCKET: &str = "/run/chainload/agent.sock";
