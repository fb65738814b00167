//! Which fleet an agent is of. Two fleets may share a secret, and a node may move from one to the other.
//!
//! The registry says which. An agent remembers what etcd said, so that it can obey its fleet while it cannot reach etcd.

use std::{fs, path::PathBuf};

use chainload_watchdog::Errand;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::memory;

const FILE: &str = "fleet";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FleetId(pub u64);

/// What this agent knows of its own.
#[derive(Clone, Default)]
pub struct Allegiance {
    /// What the registry has last told this process.
    told: watch::Sender<Option<FleetId>>,
    recalled: watch::Sender<Option<FleetId>>,
}

#[derive(Serialize, Deserialize)]
struct Note {
    id: FleetId,
    endpoints: Vec<String>,
}

impl FleetId {
    pub(crate) fn random() -> Self {
        // Unlike `fastrand`, this is seeded by the kernel.
        Self(std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ()))
    }
}

impl Allegiance {
    pub fn get(&self) -> Option<FleetId> {
        self.told().or(*self.recalled.borrow())
    }

    pub fn told(&self) -> Option<FleetId> {
        *self.told.borrow()
    }

    pub fn tell(&self, id: FleetId) {
        self.told.send_if_modified(|told| told.replace(id) != Some(id));
    }

    /// Recalls the id, unless it came from other `endpoints` than today's, and then saves each new one.
    pub async fn remember_in(self, dir: PathBuf, endpoints: Vec<String>) {
        let path = dir.join(FILE);
        let bytes = Errand::default().run(move || fs::read(path).ok()).await.flatten().unwrap_or_default();
        let note = serde_json::from_slice::<Note>(&bytes).ok();
        let note = note.filter(|note| note.endpoints.iter().any(|it| endpoints.contains(it)));
        self.recalled.send_replace(note.map(|note| note.id));

        let (mut told, mut saved) = (self.told.subscribe(), None);
        drop(self);
        while let Ok(Some(id)) = told.wait_for(|&id| id != saved).await.map(|id| *id) {
            let bytes = serde_json::to_vec(&Note { id, endpoints: endpoints.clone() }).expect("plain data");
            let dir = dir.clone();
            let save = move || memory::save(&dir, FILE, &bytes).map_err(|error| error.to_string());
            if let Some(Err(error)) = Errand::default().run(save).await {
                tracing::warn!(%error, "cannot remember which fleet this is");
            }
            saved = Some(id);
        }
    }
}
