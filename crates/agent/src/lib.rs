//! The process on each node. It joins the cache, the relay and the registry, and serves the socket.
//!
//! It owns nothing that must last: versions and leases belong to the cache and the kernel, and rollouts
//! to the registry. After a crash, waiting clients simply ask again.

mod access;
mod agent;
mod config;
mod doctor;
mod fleet;
mod history;
mod interfaces;
mod loads;
mod manage;
mod monitoring;
mod order;
mod pods;
mod ports;
mod reload;
mod report;
mod resolve;
mod rollout;
mod servers;
mod socket;
mod start;
mod state_dir;
mod upkeep;
mod wanted;

use std::{fmt::Display, time::Duration};

use chainload_client::{ModelRef, Refusal, RefusalKind, status::Member};
pub use chainload_relay::RelayConfig;
pub use config::Config;
pub use doctor::default_ram_bytes;
pub use interfaces::addresses_that_lead_out;
pub use start::{run, serve_peers};
pub use state_dir::state_places;

/// Out of descriptors, accepting again at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Names the node and the version, which the causes beneath do not know.
fn refusal(me: &Member, kind: RefusalKind, model: &ModelRef, cause: impl Display) -> Refusal {
    Refusal::new(kind, format_args!("{} on {}: {cause}", model.short(), me.node))
}

fn kind_of(error: &chainload_registry::RegistryError) -> RefusalKind {
    match error {
        chainload_registry::RegistryError::Unconfirmed(_) => RefusalKind::OutcomeUnknown,
        _ => RefusalKind::Failed,
    }
}

/// Keeps long work off the agent's one thread. Cached loads need this pool, so what may wait for a disk goes through
/// [`chainload_cache::apart`] instead.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("blocking work neither panics nor is cancelled")
}
