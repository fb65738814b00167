//! What an agent could put back if etcd lost it. It is kept in the state folder, since one power cut may take both etcd's
//! data and every agent.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use chainload_watchdog::{Errand, within};
use futures::{FutureExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::sleep,
};

use super::wishes::Wishes;
use crate::{
    FleetId,
    memory::{DEBOUNCE, RECALL_TIMEOUT, save},
    witness::Witness,
};

const FILE: &str = "registry";
const BETWEEN_TRIES: Duration = Duration::from_secs(60);

#[derive(Default, Serialize, Deserialize)]
pub struct Recollection {
    endpoints: Vec<String>,
    pub fleet: Option<FleetId>,
    /// The ids that the fleet had before its etcd was restored at other URLs.
    #[serde(default)]
    pub origins: Vec<FleetId>,
    pub witness: Witness,
    pub wishes: Wishes,
    /// Drawn once this agent has run beside another of its name, which may be its clone.
    pub salt: Option<u64>,
}

impl Recollection {
    /// Blank if it was of other URLs than these `endpoints`. It then comes second.
    pub fn recall(dir: Option<&Path>, endpoints: &[String]) -> (Self, Option<Self>) {
        let bytes =
            dir.map(|it| it.join(FILE)).and_then(|path| within(RECALL_TIMEOUT, || fs::read(path))?.ok());
        let found = bytes.and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        let is_ours = found.iter().flat_map(|it| &it.endpoints).any(|url| endpoints.contains(url));
        let here = |it| Self { endpoints: endpoints.into(), ..it };
        match found.map(here) {
            Some(found) if is_ours => (found, None),
            former => (here(Self::default()), former),
        }
    }

    /// Each of the `hurried` is dropped once all that came before it has been saved, or cannot be.
    pub async fn keep(
        dir: PathBuf,
        mut changes: watch::Receiver<Self>,
        mut hurried: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    ) {
        let (mut saved, mut pause) = (Vec::new(), DEBOUNCE);
        loop {
            let (mut waiting, change) = (Vec::new(), changes.changed().and_then(|()| sleep(pause).map(Ok)));
            tokio::select! {
                Ok(()) = change => {}
                1.. = hurried.recv_many(&mut waiting, usize::MAX) => {}
                else => return,
            }
            pause = DEBOUNCE;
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
                pause = BETWEEN_TRIES;
                changes.mark_changed();
            }
        }
    }
}

pub fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
