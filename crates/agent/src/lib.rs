//! The process on each node. It joins the cache, the relay and the registry, and serves the socket.
//!
//! It owns nothing that must last: versions and leases belong to the cache and the kernel, and rollouts
//! to the registry. After a crash, waiting clients simply ask again.

mod access;
mod clients;
mod command;
mod config;
mod doctor;
mod early;
mod fairness;
mod http;
mod load;
mod manage;
mod metrics;
mod ports;
mod reader;
mod reload;
mod resolve;
mod rollout;
mod session;
mod shared;
mod slow_disk;
mod socket;
mod start;
mod status;
mod upkeep;

use std::fmt::Display;

use chainload_cache::Cache;
use chainload_client::{ModelRef, Refusal, RefusalKind, status::Member};
use chainload_registry::Registry;
use chainload_relay::Relay;
pub use chainload_relay::RelayConfig;
use chainload_store::Store;
use chainload_wire::Dialer;
pub use config::Config;
pub use start::run;

struct Agent {
    me: Member,
    config: Config,
    store: Store,
    dialer: Dialer,
    cache: Cache,
    relay: Relay,
    registry: Registry,
    access: access::Access,
    loads: load::Loads,
    early_loads: early::EarlyLoads,
    last_list: manage::LastList,
    restore_from_peers: bool,
    slow_disk: slow_disk::SlowDisk,
    rollouts: rollout::Rollouts,
    metrics: metrics::LoadMetrics,
}

impl Agent {
    /// Names the node and the version, which the causes beneath do not know.
    fn refusal(&self, kind: RefusalKind, model: &ModelRef, cause: impl Display) -> Refusal {
        Refusal::new(kind, format_args!("{} on {}: {cause}", model.short(), self.me.node))
    }
}

/// Keeps work that may touch a disk off the agent's one thread.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("blocking work neither panics nor is cancelled")
}
