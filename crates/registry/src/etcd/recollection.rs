//! What an agent could put back if etcd lost it. It is kept in the state folder, since one power cut may take both etcd's
//! data and every agent.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use chainload_watchdog::{Errand, within};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::turn::Wishes;
use crate::{
    memory::{DEBOUNCE, RECALL_TIMEOUT, save},
    witness::Witness,
};

const FILE: &str = "registry";
const BETWEEN_TRIES: Duration = Duration::from_secs(60);

#[derive(Default, Serialize, Deserialize)]
pub struct Recollection {
    endpoints: Vec<String>,
    pub witness: Witness,
    pub wishes: Wishes,
    /// Drawn once this agent has run beside another of its name, which may be its clone.
    pub salt: Option<u64>,
}

impl Recollection {
    /// Blank if it was of another etcd than these `endpoints`.
    pub fn recall(dir: Option<&Path>, endpoints: &[String]) -> Self {
        let bytes =
            dir.map(|it| it.join(FILE)).and_then(|path| within(RECALL_TIMEOUT, || fs::read(path))?.ok());
        let found = bytes.and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        let found = found.filter(|it| it.endpoints.iter().any(|url| endpoints.contains(url)));
        Self { endpoints: endpoints.into(), ..found.unwrap_or_default() }
    }

    pub async fn keep(dir: PathBuf, mut changes: watch::Receiver<Self>) {
        let mut saved = Vec::new();
        while changes.changed().await.is_ok() {
            tokio::time::sleep(DEBOUNCE).await;
            let bytes = serde_json::to_vec(&*changes.borrow_and_update()).expect("it is plain data");
            if bytes == saved {
                continue;
            }
            saved.clone_from(&bytes);
            let place = dir.clone();
            let save = move || save(&place, FILE, &bytes).map_err(|error| error.to_string());
            if let Some(Err(error)) = Errand::default().run(save).await {
                tracing::warn!(dir = %dir.display(), %error, "cannot remember the roster and the rollouts");
                saved.clear();
                tokio::time::sleep(BETWEEN_TRIES).await;
                changes.mark_changed();
            }
        }
    }
}

pub fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
