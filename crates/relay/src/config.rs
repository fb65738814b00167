//! What the operator has chosen.

use chainload_chain::Budget;

#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// Bytes a second that this agent may send to peers.
    pub max_send_rate: Option<u64>,
    /// Bytes a second that the whole fleet may read from storage.
    pub max_storage_rate: Option<u64>,
    /// Nodes in the whole fleet that may read storage at once.
    pub storage_readers: u32,
    pub stealing: bool,
    /// Off, chunks to and from this agent travel as they are.
    pub coding: bool,
    /// Off, each domain reads storage for itself.
    pub cross_domain: bool,
    /// The devices that carry chunks by RDMA. With none, it is off.
    pub rdma: Vec<String>,
    /// The network interface by which peers reach this agent, unless that is loopback or unknown.
    pub card: Option<String>,
}

impl RelayConfig {
    pub(crate) fn budget(&self) -> Budget {
        Budget { readers: self.storage_readers.max(1), bytes_per_second: self.max_storage_rate }
    }
}
