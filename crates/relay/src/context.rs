//! What the tasks that run state machines are given. The parts that carry out their actions know nothing of it.

use std::sync::Arc;

use chainload_cache::Cache;
use chainload_chain::{Node, Traffic};
use chainload_model::{Digest, Manifest};
use chainload_origin::{Storage, loose::LooseManifests};
use chainload_rdma::Rdma;
use chainload_traffic::NodeTraffic;
use chainload_transport::{Caller, Tcp};
use parking_lot::Mutex;

use crate::{
    config::RelayConfig,
    control::{hearing::Upkeep, switchboard::Switchboard},
    error::RelayError,
    input::{Inbox, Input},
    membership::Membership,
    session::table::Table,
};

pub struct Context {
    pub config: RelayConfig,
    pub cache: Cache,
    pub caller: Arc<Caller>,
    pub tcp: Arc<Tcp>,
    pub rdma: Arc<Rdma>,
    pub storage: Arc<Storage>,
    pub traffic: Arc<NodeTraffic>,
    pub switchboard: Arc<Switchboard>,
    pub membership: Arc<Membership>,
    pub sessions: Arc<Table>,
    pub index: Inbox,
    pub loose: LooseManifests,
    /// One entry for each [`InOrder`](crate::InOrder).
    pub in_order: Mutex<Vec<Digest>>,
    pub upkeep: Upkeep,
}

impl Context {
    /// What a version's node is told before each tick.
    pub fn traffic_for(&self, version: Digest, node: &Node) -> Traffic {
        let traffic = self.traffic.link.traffic(version, node, &self.traffic.counters);
        let is_prefetch = !self.traffic.background.is_awaited(version);
        Traffic { is_prefetch, read_bytes: self.storage.store.chunk_bytes_read(), ..traffic }
    }

    /// What to tell a session whose manifest has been fetched.
    pub fn admit(&self, manifest: Manifest) -> Input {
        match self.loose.admit(manifest, &self.cache) {
            Ok(manifest) => Input::Manifest(manifest),
            Err(no_room) => Input::Fail(RelayError::NoRoom(no_room.to_string())),
        }
    }
}
