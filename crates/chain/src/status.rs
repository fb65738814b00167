use serde::{Deserialize, Serialize};

use crate::Addr;

/// What a node is doing for one version, for an operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Bytes a second.
    pub rate: u64,
    pub waiting_for: Option<String>,
    pub domain_planner: Option<Addr>,
    /// Known to domain planners only.
    pub fleet_planner: Option<Addr>,
    pub upstreams: Vec<UpstreamStatus>,
    /// Those whom this node's planners do not count on, and why.
    pub slow: Vec<(Addr, String)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpstreamStatus {
    pub addr: Addr,
    pub in_domain: bool,
    pub standby: bool,
    pub rate: u64,
    /// Chunks that it has offered, and that we have yet to ask for.
    pub backlog: u64,
    pub bypassed: Option<String>,
}
