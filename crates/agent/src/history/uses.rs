//! Keeps the node's [`LastUses`], and writes them as soon as they change.

use std::{
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, PinFiles};
use chainload_client::history::unix_seconds;
use chainload_model::Digest;
use chainload_watchdog::Errand;
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{
    file,
    last_uses::{Boot, LastUses},
    seal::Seal,
};

/// So that hundreds of adapters share a few writes.
const BETWEEN_WRITES: Duration = Duration::from_millis(100);
/// A write that takes longer may hang.
const LATE: Duration = Duration::from_millis(500);

pub struct Uses {
    last: Mutex<LastUses>,
    was_stored: bool,
    cache: Cache,
    /// One for each file, so that one that hangs holds up no other.
    writers: Vec<Writer>,
    late_writers: watch::Sender<usize>,
    started: Instant,
}

struct Writer {
    place: Place,
    news: Notify,
    errand: Errand<()>,
}

#[derive(Clone)]
enum Place {
    StateFolder(PathBuf),
    /// See [`Uses::own_files`].
    OwnFile(PathBuf),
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
        let (folder, last) = stored.unzip();
        let last = last.unwrap_or_else(|| LastUses::unknown_until(unix_seconds()));
        let places = own_files.into_iter().map(Place::OwnFile).chain(folder.map(Place::StateFolder));
        let uses = Arc::new(Self {
            was_stored: last.was_stored(),
            last: last.into(),
            cache,
            writers: places
                .map(|place| Writer { place, news: Notify::new(), errand: Errand::default() })
                .collect(),
            late_writers: watch::Sender::new(0),
            started: Instant::now(),
        });
        uses.note_copies();
        (0..uses.writers.len()).for_each(|at| _ = tokio::spawn(uses.clone().keep_saved(at)));
        uses
    }

    pub fn note(&self, version: Digest) {
        self.last().handle_use(version, unix_seconds());
        self.wake_writers();
    }

    /// The record that we have found, if any, may lack uses.
    pub fn note_gap(&self) {
        if self.was_stored {
            tracing::warn!(
                "the last agent may not have recorded every use, so gc keeps all versions for one more grace"
            );
            self.last().handle_gap(unix_seconds());
            self.wake_writers();
        }
    }

    pub async fn keep_sealed(self: Arc<Self>, seal: Seal) {
        let (mut late, errand) = (self.late_writers.subscribe(), Errand::default());
        for is_whole in [false, true].into_iter().cycle() {
            _ = late.wait_for(|&late| is_whole == (late < self.writers.len())).await;
            let seal = seal.clone();
            errand.run(move || if is_whole { seal.set() } else { seal.clear() }).await;
        }
    }

    /// Takes versions, each with how many seconds to look back, and gives those that were used.
    pub fn among(&self, versions: &[(Digest, f64)]) -> Vec<Digest> {
        self.note_copies();
        let (last, now) = (self.last(), unix_seconds());
        versions.iter().filter(|it| last.of(it.0) > (now - it.1).max(0.0)).map(|it| it.0).collect()
    }

    pub async fn save(&self) {
        join_all(self.writers.iter().map(|it| self.write(it))).await;
    }

    async fn write(&self, writer: &Writer) {
        let (last, place) = (self.last().clone(), writer.place.clone());
        if last.is_empty() {
            return;
        }
        let write = move || {
            let outcome = match place {
                Place::StateFolder(folder) => last.write(&folder),
                Place::OwnFile(path) => file::replace(&path, &last),
            };
            if let Err(error) = outcome {
                tracing::debug!(%error, "cannot write a copy of the record of uses");
            }
        };
        writer.errand.run(write).await;
    }

    async fn keep_saved(self: Arc<Self>, at: usize) {
        let writer = &self.writers[at];
        loop {
            writer.news.notified().await;
            let mut write = pin!(self.write(writer));
            if timeout(LATE, &mut write).await.is_err() {
                self.late_writers.send_modify(|it| *it += 1);
                write.await;
                // With the uses that have come meanwhile.
                self.write(writer).await;
                self.late_writers.send_modify(|it| *it -= 1);
            }
            sleep(BETWEEN_WRITES).await;
        }
    }

    fn wake_writers(&self) {
        self.writers.iter().for_each(|it| it.news.notify_one());
    }

    fn note_copies(&self) {
        let (models, mut last) = (self.cache.models(), self.last());
        let started = unix_seconds() - self.started.elapsed().as_secs_f64();
        if models.iter().filter(|it| last.handle_copy(it.digest, started)).count() > 0 {
            self.wake_writers();
        }
    }

    fn last(&self) -> MutexGuard<'_, LastUses> {
        let mut last = self.last.lock();
        last.handle_clock(Boot::now());
        last
    }
}
