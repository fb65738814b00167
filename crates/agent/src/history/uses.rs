//! Keeps the node's [`LastUses`], and writes them as soon as they change.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, PinFiles};
use chainload_client::history::unix_seconds;
use chainload_model::Digest;
use chainload_watchdog::Errand;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::Notify, time::sleep};

use super::{
    file,
    last_uses::{Boot, LastUses},
};

/// So that hundreds of adapters share a few writes.
const BETWEEN_WRITES: Duration = Duration::from_millis(100);

pub struct Uses {
    last: Mutex<LastUses>,
    cache: Cache,
    folder: Option<PathBuf>,
    /// See [`Self::own_files`].
    own_files: Vec<PathBuf>,
    started: Instant,
    news: Notify,
    writer: Errand<()>,
}

impl Uses {
    /// Agents may share a state folder, and it may move or be restored. So the uses are also kept beside both lists of
    /// pins, under this agent's own name. Blocks.
    pub fn own_files(pins: &PinFiles) -> Vec<PathBuf> {
        let beside = |list: &PathBuf| {
            let folder = crate::agent::make_own_dir(list.parent()?).ok()?;
            Some(folder.join(list.file_name()?.to_str()?.replacen("pins", "uses", 1)))
        };
        [&pins.spare, &pins.list].into_iter().filter_map(beside).collect()
    }

    pub fn start(cache: Cache, stored: Option<(PathBuf, LastUses)>, own_files: Vec<PathBuf>) -> Arc<Self> {
        let ((folder, last), (news, writer)) = (stored.unzip(), Default::default());
        let last = last.unwrap_or_else(|| LastUses::unknown_until(unix_seconds())).into();
        let uses = Arc::new(Self { last, cache, folder, own_files, started: Instant::now(), news, writer });
        uses.note_copies();
        tokio::spawn(uses.clone().keep_saved());
        uses
    }

    pub fn note(&self, version: Digest) {
        self.last().handle_use(version, unix_seconds());
        self.news.notify_one();
    }

    /// Takes versions, each with how many seconds to look back, and gives those that were used.
    pub fn among(&self, versions: &[(Digest, f64)]) -> Vec<Digest> {
        self.note_copies();
        let (last, now) = (self.last(), unix_seconds());
        versions.iter().filter(|it| last.of(it.0) > (now - it.1).max(0.0)).map(|it| it.0).collect()
    }

    pub async fn save(&self) {
        let last = self.last().clone();
        let Some(folder) = self.folder.clone().filter(|_| !last.is_empty()) else { return };
        let own_files = self.own_files.clone();
        let write = move || {
            own_files.iter().for_each(|it| _ = file::replace(it, &last));
            if let Err(error) = last.write(&folder) {
                tracing::debug!(%error, "the record of uses will not outlast this agent");
            }
        };
        self.writer.run(write).await;
    }

    async fn keep_saved(self: Arc<Self>) {
        loop {
            self.news.notified().await;
            self.save().await;
            sleep(BETWEEN_WRITES).await;
        }
    }

    fn note_copies(&self) {
        let (models, mut last) = (self.cache.models(), self.last());
        let started = unix_seconds() - self.started.elapsed().as_secs_f64();
        if models.iter().filter(|it| last.handle_copy(it.digest, started)).count() > 0 {
            self.news.notify_one();
        }
    }

    fn last(&self) -> MutexGuard<'_, LastUses> {
        let mut last = self.last.lock();
        last.handle_clock(Boot::now());
        last
    }
}
