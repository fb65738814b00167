//! Files in the state folder. They are synced, since a loss of power is when they are needed, and one that is torn
//! fails its checksum and is the same as none. The last view is one, so that a restarted agent knows its peers.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use chainload_model::Digest;
use chainload_watchdog::{Errand, within};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::watch;

use crate::{Peer, View};

const FILE: &str = "peers";
/// A rack that starts together changes the view once for each member.
const DEBOUNCE: Duration = Duration::from_millis(500);
/// The disk may hang.
pub(crate) const RECALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn recall(dir: &Path, me: &Peer) -> Option<View> {
    let view: View = decode(&read(dir, FILE)??)?;
    // A view of ourselves alone may be a guess, and is no reason to stop waiting for etcd sooner.
    let knows_others = view.members.iter().chain(&view.seats).any(|peer| peer.node != me.node);
    (knows_others && view.members.iter().all(|peer| peer.domain == me.domain)).then_some(view)
}

pub(crate) async fn keep(dir: PathBuf, mut views: watch::Receiver<Option<View>>) {
    while views.changed().await.is_ok() {
        tokio::time::sleep(DEBOUNCE).await;
        let Some(bytes) = views.borrow_and_update().as_ref().map(encode) else { continue };
        if let Err(error) = save(dir.clone(), FILE, bytes).await {
            tracing::warn!(dir = %dir.display(), %error, "cannot remember peers for a restart");
        }
    }
}

/// `None` if the disk hangs.
pub fn read(dir: &Path, name: &str) -> Option<Option<Vec<u8>>> {
    let path = dir.join(name);
    within(RECALL_TIMEOUT, move || fs::read(path).ok())
}

pub async fn save(dir: PathBuf, name: &'static str, bytes: Vec<u8>) -> Result<(), String> {
    let write = move || -> io::Result<()> {
        let draft = dir.join(name).with_extension("new");
        fs::create_dir_all(&dir)?;
        fs::write(&draft, bytes)?;
        fs::File::open(&draft)?.sync_data()?;
        fs::rename(draft, dir.join(name))?;
        fs::File::open(dir)?.sync_all()
    };
    Errand::default().run(|| write().map_err(|error| error.to_string())).await.ok_or("no thread is free")?
}

/// A line with the checksum, then JSON.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string(value).expect("it is plain data");
    format!("{}\n{json}", Digest::of(json.as_bytes())).into_bytes()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    if checksum.parse::<Digest>().ok()? != Digest::of(json.as_bytes()) {
        return None;
    }
    serde_json::from_str(json).ok()
}
