//! Gives a replica's space back, only ever by unlinking: a reader that still maps a file keeps its bytes.
//!
//! The space counts as used until it is really free. A crash part-way leaves a folder without its
//! record or its lease file, which the next agent removes.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Instant,
};

use crate::{
    Tier, crash,
    leases::Leases,
    ledger::medium::Remains,
    tiers::{
        Space,
        extent::{LINGER_PATIENCE, OpenFiles},
        occupied,
        replica::RECORD,
    },
};

pub struct Removal {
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

impl Removal {
    pub(crate) fn new(dirs: Vec<PathBuf>, space: Space, open_files: Arc<OpenFiles>) -> Self {
        open_files.announce_eviction();
        Self { dirs, space, open_files, stage: Stage::Waiting }
    }
}

impl Remains for Removal {
    fn space(&self) -> Space {
        self.space
    }

    fn is_imminent(&self) -> bool {
        match self.stage {
            Stage::Unlinking(_) => true,
            Stage::Lingering { since } => since.elapsed() < LINGER_PATIENCE,
            Stage::Waiting | Stage::Failed => false,
        }
    }

    fn poll(&mut self) -> bool {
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
            self.space = self.open_files.space().unwrap_or(self.space);
            return self.space != Space::default();
        }
        true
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
