//! Keeps the node's [`LastUses`], and writes them as soon as they change.
//!
//! A node vouches for its uses only for the time in which it can show that it lost none. So the [`Seal`] is whole only
//! while a file of this agent's own has every use, whatever keeps one from being written. Any other record that an agent
//! finds can only keep more.

use std::{
    collections::BTreeSet,
    path::PathBuf,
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
    time::sleep,
};

use super::{
    file,
    last_uses::{Boot, LastUses},
    seal::{Found, Seal},
};

/// So that hundreds of adapters share a few writes.
const BETWEEN_WRITES: Duration = Duration::from_millis(100);
const AFTER_A_FAILURE: Duration = Duration::from_secs(1);

pub struct Uses {
    last: Mutex<LastUses>,
    was_stored: bool,
    cache: Cache,
    /// One for each file, so that one that hangs holds up no other.
    writers: Vec<Writer>,
    progress: watch::Sender<Progress>,
    started: Instant,
}

#[derive(Clone, Copy)]
pub struct Noted {
    version: Digest,
    time: f64,
    before: Option<f64>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    changes: u64,
    /// How many of them an own file has.
    saved: u64,
    /// What the seal says.
    is_sealed: bool,
}

impl Progress {
    fn is_whole(&self) -> bool {
        self.saved == self.changes
    }
}

struct Writer {
    place: Place,
    news: Notify,
    unsynced: Notify,
    /// Gives how many changes it wrote.
    errand: Errand<Result<u64, String>>,
}

#[derive(Clone)]
enum Place {
    StateFolder(PathBuf),
    /// See [`Uses::own_files`].
    OwnFile(PathBuf),
}

impl Uses {
    /// Agents may share a state folder, and it may move or be restored. So the uses are also kept where 0.3.0 kept its two
    /// lists of pins, under this agent's own name. Blocks.
    pub fn own_files(pins: &PinFiles) -> Vec<PathBuf> {
        let beside = |list: &PathBuf| {
            let folder = crate::state_dir::make_own_dir(list.parent()?).ok()?;
            Some(folder.join(list.file_name()?.to_str()?.replacen("pins", "uses", 1)))
        };
        pins.old_lists.iter().filter_map(beside).collect()
    }

    pub fn start(cache: Cache, stored: Option<(PathBuf, LastUses)>, own_files: Vec<PathBuf>) -> Arc<Self> {
        let (folder, last) = stored.unzip();
        let mut last = last.unwrap_or_else(|| LastUses::unknown_until(unix_seconds()));
        last.handle_start(unix_seconds());
        let places = own_files.into_iter().map(Place::OwnFile).chain(folder.map(Place::StateFolder));
        let uses = Arc::new(Self {
            was_stored: last.was_stored(),
            last: last.into(),
            cache,
            writers: places
                .map(|place| Writer {
                    place,
                    news: Notify::new(),
                    unsynced: Notify::new(),
                    errand: Errand::default(),
                })
                .collect(),
            progress: watch::Sender::default(),
            started: Instant::now(),
        });
        uses.note_copies();
        if uses.writers.is_empty() {
            // It cannot pass on a gap that it may have inherited.
            uses.note_change();
        }
        for (at, writer) in uses.writers.iter().enumerate() {
            tokio::spawn(uses.clone().keep_saved(at));
            if let Place::OwnFile(path) = &writer.place {
                tokio::spawn(uses.clone().keep_synced(at, path.clone()));
            }
        }
        uses
    }

    pub fn note(&self, version: Digest) -> Noted {
        let (mut last, time) = (self.last(), unix_seconds());
        let noted = Noted { version, time, before: last.known_of(version) };
        last.handle_use(version, time);
        drop(last);
        self.note_change();
        noted
    }

    /// A load that was told that its version is not published must not bring that back.
    pub fn retract(&self, Noted { version, time, before }: Noted) {
        self.last().handle_retraction(version, time, before);
        self.note_change();
    }

    /// A lease of either kind, or a pin, is a use for as long as it lasts.
    pub fn note_held(&self) {
        self.held().into_iter().for_each(|it| _ = self.note(it));
    }

    pub(super) fn held(&self) -> BTreeSet<Digest> {
        let pinned = self.cache.manage().versions().into_iter().filter(|it| it.pinned);
        pinned.map(|it| it.model.digest).chain(self.cache.served().unwrap_or_default()).collect()
    }

    /// For how long this node's own record has had every use. Takes what [`Self::among`] does.
    pub fn kept_seconds(&self, versions: &[(Digest, f64)]) -> f64 {
        // `gc` makes the least of them its grace.
        let look_back = versions.iter().map(|it| it.1).fold(f64::INFINITY, f64::min);
        (unix_seconds() - self.last().whole_since(look_back)).max(0.0)
    }

    pub fn sessions(&self) -> Vec<String> {
        self.last().sessions.iter().cloned().collect()
    }

    pub(super) fn change_sessions(&self, change: impl FnOnce(&mut BTreeSet<String>)) {
        change(&mut self.last().sessions);
        self.note_change();
    }

    /// Gives the number of changes so far, once that is no longer `seen`.
    pub async fn until_changed(&self, seen: Option<u64>) -> u64 {
        let mut progress = self.progress.subscribe();
        progress.wait_for(|it| Some(it.changes) != seen).await.expect("we have the sender").changes
    }

    /// Takes what the last agent left. Before this build's first record, the record of loads stands in.
    pub fn note_seal(&self, found: Found) {
        if found == Found::Broken || (found == Found::Missing && self.was_stored) {
            tracing::warn!(
                "the last agent may not have recorded every use, so gc keeps all versions for one more grace"
            );
            self.last().handle_gap(unix_seconds());
            self.note_change();
        }
    }

    /// Blocks for the first mark, which is due before anybody is served.
    pub fn keep_sealed(self: Arc<Self>, seal: Seal) {
        let mut is_sealed = self.progress.borrow().is_whole();
        seal.mark(is_sealed);
        tokio::spawn(async move {
            let (mut progress, errand) = (self.progress.subscribe(), Errand::default());
            loop {
                self.progress.send_modify(|it| it.is_sealed = is_sealed);
                _ = progress.wait_for(|it| it.is_whole() != is_sealed).await;
                is_sealed = !is_sealed;
                let sent = seal.clone();
                errand.run(move || sent.mark(is_sealed)).await.unwrap_or_else(|| seal.mark(is_sealed));
            }
        });
    }

    pub async fn until_seal_is_true(&self) {
        _ = self.progress.subscribe().wait_for(|it| it.is_sealed == it.is_whole()).await;
    }

    /// Takes versions, each with how many seconds to look back, and gives those that were used.
    pub fn among(&self, versions: &[(Digest, f64)]) -> Vec<Digest> {
        self.note_copies();
        let (served, last, now) = (self.cache.served(), self.last(), unix_seconds());
        let is_served = |version| served.as_ref().map_or(true, |it| it.contains(version));
        versions
            .iter()
            .filter(|it| is_served(&it.0) || last.of(it.0) > (now - it.1).max(0.0))
            .map(|it| it.0)
            .collect()
    }

    pub async fn save(&self) {
        join_all(self.writers.iter().map(|it| self.write(it))).await;
    }

    async fn write(&self, writer: &Writer) -> Result<(), String> {
        // Counted first, so that the copy has at least these.
        let changes = self.progress.borrow().changes;
        let (mut last, place) = (self.last().clone(), writer.place.clone());
        last.written = unix_seconds();
        if last.is_empty() && changes == 0 {
            return Ok(());
        }
        let write = move || {
            let (outcome, path) = match &place {
                Place::StateFolder(folder) => (last.write(folder), folder),
                Place::OwnFile(path) => (file::replace(path, &last), path),
            };
            outcome.map(|()| changes).map_err(|error| format!("{}: {error}", path.display()))
        };
        let written = writer.errand.run(write).await.ok_or("no thread is free")??;
        if matches!(writer.place, Place::OwnFile(_)) {
            self.progress.send_modify(|it| it.saved = it.saved.max(written));
        }
        Ok(())
    }

    async fn keep_saved(self: Arc<Self>, at: usize) {
        let (writer, mut has_warned) = (&self.writers[at], false);
        loop {
            writer.news.notified().await;
            while let Err(error) = self.write(writer).await {
                tracing::debug!(%error, "cannot write a copy of the record of uses");
                let changes = self.progress.borrow().changes;
                sleep(AFTER_A_FAILURE).await;
                if self.progress.borrow().saved < changes && !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot record the uses that gc goes by; repair that before a reboot");
                }
            }
            writer.unsynced.notify_one();
            sleep(BETWEEN_WRITES).await;
        }
    }

    /// Apart from the writes, which a busy disk would otherwise hold up. Only a power cut needs it.
    async fn keep_synced(self: Arc<Self>, at: usize, path: PathBuf) {
        let errand = Errand::default();
        loop {
            self.writers[at].unsynced.notified().await;
            let path = path.clone();
            errand.run(move || _ = file::sync(&path)).await;
        }
    }

    fn note_change(&self) {
        self.progress.send_modify(|it| it.changes += 1);
        self.writers.iter().for_each(|it| it.news.notify_one());
    }

    fn note_copies(&self) {
        let (models, mut last) = (self.cache.models(), self.last());
        let started = unix_seconds() - self.started.elapsed().as_secs_f64();
        if models.iter().filter(|it| last.handle_copy(it.digest, started)).count() > 0 {
            self.note_change();
        }
    }

    pub(super) fn last(&self) -> MutexGuard<'_, LastUses> {
        let mut last = self.last.lock();
        last.handle_clock(Boot::now());
        last
    }
}
