//! The last view, on disk, so that an agent restarted while etcd is down still knows its peers.
//! It is synced, since a loss of power is when it is needed. A torn file fails its checksum and is the same as none.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use chainload_model::Digest;
use chainload_watchdog::{Errand, within};
use tokio::sync::watch;

use crate::{Peer, View};

const FILE: &str = "peers";
/// A rack that starts together changes the view once for each member.
pub const DEBOUNCE: Duration = Duration::from_millis(500);
/// The disk may hang.
pub const RECALL_TIMEOUT: Duration = Duration::from_secs(5);

pub fn recall(dir: &Path, me: &Peer) -> Option<View> {
    let path = dir.join(FILE);
    let view = View::decode(&within(RECALL_TIMEOUT, move || fs::read(path))?.ok()?)?;
    // A view of ourselves alone may be a guess, and is no reason to stop waiting for etcd sooner.
    let knows_others = view.members.iter().chain(&view.seats).any(|peer| peer.node != me.node);
    (knows_others && view.members.iter().all(|peer| peer.domain == me.domain)).then_some(view)
}

pub async fn keep(dir: PathBuf, mut views: watch::Receiver<Option<View>>) {
    while views.changed().await.is_ok() {
        tokio::time::sleep(DEBOUNCE).await;
        let Some(bytes) = views.borrow_and_update().as_ref().map(View::encode) else { continue };
        let place = dir.clone();
        let save = move || save(&place, FILE, &bytes).map_err(|error| error.to_string());
        if let Some(Err(error)) = Errand::default().run(save).await {
            tracing::warn!(dir = %dir.display(), %error, "cannot remember peers for a restart");
        }
    }
}

pub fn save(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = dir.join(name).with_extension("new");
    fs::create_dir_all(dir)?;
    fs::write(&draft, bytes)?;
    fs::File::open(&draft)?.sync_data()?;
    fs::rename(draft, dir.join(name))?;
    fs::File::open(dir)?.sync_all()
}

impl View {
    /// A line with the checksum, then JSON.
    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_string(self).expect("a view is plain data");
        format!("{}\n{json}", Digest::of(json.as_bytes())).into_bytes()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        if checksum.parse::<Digest>().ok()? != Digest::of(json.as_bytes()) {
            return None;
        }
        serde_json::from_str(json).ok()
    }
}
