//! What the rest of the agent sees of the sessions that are running.

use std::{collections::HashMap, sync::Arc};

use chainload_chain::{Event, Status};
use chainload_model::{Digest, Manifest};
use chainload_transport::allowance::Share;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    input::{Inbox, Input},
    session::{lent_names::Names, refusals::Refusals},
};

pub type Table = Mutex<HashMap<Digest, Handle>>;

pub struct Handle {
    pub inbox: Inbox,
    pub manifest: Option<Arc<Manifest>>,
    pub status: Option<TransferStatus>,
    pub names: Names,
    pub refusals: Refusals,
    /// From the allowance of the peer that started it.
    _share: Option<Share>,
    /// The largest claim of any connection that has ended. A planner's own sets may have grown as large.
    pub claim: Option<Share>,
}

impl Handle {
    pub fn new(inbox: Inbox, _share: Option<Share>) -> Self {
        let (manifest, status, names, refusals, claim) = Default::default();
        Self { inbox, manifest, status, names, refusals, _share, claim }
    }

    pub fn tell(&self, event: Event) {
        _ = self.inbox.send(Input::Event(event));
    }
}

/// This agent's part in moving one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferStatus {
    pub version: Digest,
    pub loading: bool,
    pub held_bytes: u64,
    pub total_bytes: u64,
    pub bytes_from_domain: u64,
    pub bytes_from_fleet: u64,
    pub bytes_from_storage: u64,
    pub chain: Status,
}
