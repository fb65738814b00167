//! Gives a replica's space back, only ever by unlinking: a reader that still maps a file keeps its bytes.
//!
//! The space counts as used until it is really free. A crash part-way leaves a folder without its
//! record or its lease file, which the next agent removes.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::{
    Tier, crash,
    lease::Leases,
    replica::RECORD,
    tier::{Space, occupied},
};

/// A send from an evicted file ends within a chunk's time. One that takes longer is stuck on a frozen
/// peer, and loads look elsewhere for space.
const LINGER_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Removal {
    dirs: Vec<PathBuf>,
    space: Space,
    open_files: Arc<OpenFiles>,
    stage: Stage,
}

enum Stage {
    /// Nobody is given this replica any more, but it may have readers.
    Waiting,
    Unlinking(JoinHandle<io::Result<()>>),
    Lingering {
        since: Instant,
    },
    Failed,
}

/// The files of one replica that the agent has open. No descriptor is kept beyond its use.
#[derive(Default)]
pub(crate) struct OpenFiles(Mutex<HashMap<PathBuf, OpenFile>>);

struct OpenFile {
    file: Weak<File>,
    space: Space,
}

impl Removal {
    pub fn new(dirs: Vec<PathBuf>, space: Space, open_files: Arc<OpenFiles>) -> Self {
        Self { dirs, space, open_files, stage: Stage::Waiting }
    }

    pub fn space(&self) -> Space {
        self.space
    }

    /// Is its space worth waiting for?
    pub fn is_imminent(&self) -> bool {
        match self.stage {
            Stage::Unlinking(_) => true,
            Stage::Lingering { since } => since.elapsed() < LINGER_PATIENCE,
            Stage::Waiting | Stage::Failed => false,
        }
    }

    /// Moves on as far as it can without blocking. Returns whether anything is left to do.
    pub fn poll(&mut self) -> bool {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Failed) {
            Stage::Waiting if self.space[Tier::Disk] > 0 || self.dirs.iter().all(|dir| Leases(dir).end()) => {
                // Freeing hundreds of gigabytes takes seconds.
                let dirs = self.dirs.clone();
                let thread = thread::Builder::new().name("cache-unlink".into());
                thread
                    .spawn(move || dirs.iter().try_for_each(|dir| unlink(dir)))
                    .map_or(Stage::Waiting, Stage::Unlinking)
            }
            Stage::Unlinking(thread) if thread.is_finished() => {
                match thread.join().expect("unlinking does not panic") {
                    Ok(()) => Stage::Lingering { since: Instant::now() },
                    Err(error) => {
                        tracing::warn!(dirs = ?self.dirs, %error, "cannot remove an evicted version");
                        Stage::Failed
                    }
                }
            }
            stage => stage,
        };
        if let Stage::Lingering { .. } = self.stage {
            self.space = self.open_files.space();
            return self.space != Space::default();
        }
        true
    }
}

impl OpenFiles {
    pub fn open(&self, path: PathBuf, tier: Tier) -> io::Result<Arc<File>> {
        // Under the lock, so that a file opened just before its unlinking is never missed.
        let mut files = self.0.lock();
        if let Some(file) = files.get(&path).and_then(|open| open.file.upgrade()) {
            return Ok(file);
        }
        files.retain(|_, open| open.file.strong_count() > 0);
        let file = Arc::new(File::open(&path)?);
        // Its size, and not its blocks, because it may still be filling.
        let metadata = file.metadata()?;
        let bytes = metadata.len().next_multiple_of(4096).max(occupied(&metadata));
        files.insert(path, OpenFile { file: Arc::downgrade(&file), space: Space::only(tier, bytes) });
        Ok(file)
    }

    fn space(&self) -> Space {
        self.0.lock().values().filter(|open| open.file.strong_count() > 0).map(|open| open.space).sum()
    }
}

/// What a folder really occupies.
pub(crate) fn measure(path: &Path) -> u64 {
    let Ok(metadata) = fs::symlink_metadata(path) else { return 0 };
    let entries = metadata.is_dir().then(|| fs::read_dir(path)).into_iter().flatten().flatten().flatten();
    occupied(&metadata) + entries.map(|entry| measure(&entry.path())).sum::<u64>()
}

fn unlink(dir: &Path) -> io::Result<()> {
    let _ = fs::remove_file(dir.join(RECORD));
    crash::point("record unlinked");
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}
