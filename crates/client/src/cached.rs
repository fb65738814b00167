//! What `ls` says of a version.

use std::{collections::BTreeMap, fmt};

use chainload_model::{ModelRef, Tier};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CachedVersion {
    pub model: ModelRef,
    /// The same version, under the other names by which this node has loaded it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also: Vec<ModelRef>,
    pub total_bytes: u64,
    /// How much of the version each tier holds.
    pub tiers: BTreeMap<Tier, u64>,
    /// Whole, verified and in memory.
    pub ready: bool,
    /// If it is not, the bytes of the parts that are.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub part_bytes: u64,
    pub pinned: bool,
    /// Can be true with no `holders`: the agent cannot name one in another pid namespace.
    pub leased: bool,
    pub holders: Vec<Holder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    /// Zero for a lease that no process holds. `command` then names its holder, such as a pod.
    pub pid: u32,
    pub command: String,
    /// If the process is in a Kubernetes pod other than the agent's, its `NAMESPACE/NAME`, or failing that its UID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pod: Option<String>,
}

impl CachedVersion {
    /// In memory or on disk, so that a reader needs no network.
    pub fn is_whole(&self) -> bool {
        self.ready || self.tiers.get(&Tier::Disk) >= Some(&self.total_bytes)
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.pid {
            0 => f.write_str(&self.command),
            pid => write!(f, "pid {pid} ({})", self.command),
        }?;
        self.pod.iter().try_for_each(|pod| write!(f, " in pod {pod}"))
    }
}

fn is_zero(bytes: &u64) -> bool {
    *bytes == 0
}
