//! Files in the state folder. They are synced, since a loss of power is when they are needed, and one that is torn
//! fails its checksum and is the same as none. The last view is one, so that a restarted agent knows its peers.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use chainload_model::Digest;
use chainload_watchdog::within;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{oneshot, watch};

use crate::{Peer, RegistryError, View};

const FILE: &str = "peers";
/// A rack that starts together changes the view once for each member.
const DEBOUNCE: Duration = Duration::from_millis(500);
/// The disk may hang.
pub(crate) const RECALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Texts that outlast a restart, by name.
pub trait Shelf: Send + Sync {
    /// It may give a newer text than was put there, once a place that was away is back. Blocks, but not for long.
    fn get(&self, name: &str) -> Option<String>;

    /// Blocks until it is durable. After `Unconfirmed` it may be.
    fn put(&self, name: &'static str, text: String) -> Result<(), RegistryError>;
}

/// A file for each, as 0.4.0 kept them.
impl Shelf for PathBuf {
    fn get(&self, name: &str) -> Option<String> {
        let path = self.join(name);
        within(RECALL_TIMEOUT, move || fs::read_to_string(path).ok())?
    }

    fn put(&self, name: &'static str, text: String) -> Result<(), RegistryError> {
        let write = || {
            let draft = self.join(name).with_extension("new");
            fs::create_dir_all(self)?;
            fs::write(&draft, text)?;
            fs::File::open(&draft)?.sync_data()?;
            fs::rename(draft, self.join(name))?;
            fs::File::open(self)?.sync_all()
        };
        write().map_err(|cause| RegistryError::File { path: self.join(name), cause })
    }
}

pub(crate) fn recall(dir: &Path, me: &Peer) -> Option<View> {
    let view: View = decode(&dir.to_owned().get(FILE)?)?;
    // A view of ourselves alone may be a guess, and is no reason to stop waiting for etcd sooner.
    let knows_others = view.members.iter().chain(&view.seats).any(|peer| peer.node != me.node);
    (knows_others && view.members.iter().all(|peer| peer.domain == me.domain)).then_some(view)
}

pub(crate) async fn keep(dir: PathBuf, mut views: watch::Receiver<Option<View>>) {
    while views.changed().await.is_ok() {
        tokio::time::sleep(DEBOUNCE).await;
        let (Some(text), folder) = (views.borrow_and_update().as_ref().map(encode), dir.clone()) else {
            continue;
        };
        if let Err(error) = apart(move || folder.put(FILE, text)).await {
            tracing::warn!(dir = %dir.display(), %error, "cannot remember peers for a restart");
        }
    }
}

/// For work that may wait for a disk.
pub(crate) async fn apart<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, RegistryError> + Send + 'static,
) -> Result<T, RegistryError> {
    let (done, outcome) = oneshot::channel();
    _ = std::thread::Builder::new().spawn(move || _ = done.send(work()));
    outcome.await.map_err(|_| RegistryError::Invalid("no thread is free".into()))?
}

/// A line with the checksum, then JSON.
pub fn encode(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("it is plain data");
    format!("{}\n{json}", Digest::of(json.as_bytes()))
}

pub fn decode<T: DeserializeOwned>(text: &str) -> Option<T> {
    let (checksum, json) = text.split_once('\n')?;
    if checksum.parse::<Digest>().ok()? != Digest::of(json.as_bytes()) {
        return None;
    }
    serde_json::from_str(json).ok()
}
