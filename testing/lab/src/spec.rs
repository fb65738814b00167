//! What a cluster is made of.

use std::path::PathBuf;

use serde::Serialize;

#[derive(Clone, Debug)]
pub struct Spec {
    /// The `chainload` that agents, loads and publishing use.
    pub binary: PathBuf,
    /// The nodes in each rack.
    pub racks: Vec<usize>,
    pub rates: Rates,
    pub tiers: Tiers,
    pub registry: Registry,
    /// Given to every agent. A flag here replaces the cluster's own flag of that name.
    pub agent_args: Vec<String>,
    /// Set for every `chainload` that the cluster starts.
    pub env: Vec<(String, String)>,
    /// Keeps the logs, which otherwise go with the cluster, in a new folder under this one.
    pub log_dir: Option<PathBuf>,
}

/// Bytes a second; `None` is as fast as the machine goes.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Rates {
    /// Each node, each way.
    pub node: Option<u64>,
    /// Each rack, each way. Storage lies outside every rack.
    pub uplink: Option<u64>,
    pub storage: Option<u64>,
    pub storage_per_node: Option<u64>,
}

/// Each node's caps in bytes; 0 turns a tier off.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tiers {
    pub accel: u64,
    pub ram: u64,
    pub disk: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Registry {
    Embedded,
    /// A real `etcd`, found on the `PATH`.
    Etcd,
}

impl Spec {
    /// A small, quick cluster. Setting `LAB_LOG_DIR` keeps its logs.
    pub fn new(binary: impl Into<PathBuf>, racks: &[usize]) -> Self {
        Self {
            binary: binary.into(),
            racks: racks.to_vec(),
            rates: Rates { node: Some(50_000_000), ..Rates::default() },
            tiers: Tiers { ram: 64_000_000, ..Tiers::default() },
            registry: Registry::Embedded,
            agent_args: Vec::new(),
            env: Vec::new(),
            log_dir: std::env::var_os("LAB_LOG_DIR").map(PathBuf::from),
        }
    }

    /// Agents then encrypt nothing. So a link that corrupts gets at the chunks, and does not just break the connection.
    pub fn in_the_clear(mut self) -> Self {
        let settings = [("CHAINLOAD_ENCRYPT", "false"), ("CHAINLOAD_TRUST_PROXY", "true")];
        self.env.extend(settings.map(|(name, value)| (name.into(), value.into())));
        self
    }

    pub fn node_count(&self) -> usize {
        self.racks.iter().sum()
    }

    /// The seconds that `bytes` need on the tightest link they must cross, if any link is throttled.
    pub fn floor_seconds(&self, bytes: u64) -> Option<f64> {
        let Rates { node, uplink, storage, storage_per_node } = self.rates;
        let all_readers = storage_per_node.map(|rate| rate * self.node_count() as u64);
        let tightest = [node, uplink, storage, all_readers].into_iter().flatten().min()?;
        Some(bytes as f64 / tightest as f64)
    }
}

impl Rates {
    /// Otherwise agents talk to each other directly, and their links cannot be struck or counted.
    pub(crate) fn need_proxies(&self) -> bool {
        self.node.is_some() || self.uplink.is_some()
    }
}
