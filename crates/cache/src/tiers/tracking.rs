//! Whether a file in memory still holds what the agent verified.
//!
//! Root can write, replace or delete any file at any time. So a file is trusted only while it is *tracked*:
//! watched without a break since it was empty, or since it was last hashed. Any other is hashed before a reader
//! gets it. A finished file's fingerprint is also kept in `marks`, which lets the next agent go on tracking it.

use std::{io, os::unix::fs::FileExt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustix::fs::{Stat, fstat};

use crate::{
    ledger::layout::FINGERPRINT_BYTES,
    tiers::{
        files::{open_existing, open_for_reading, stat, unless_shortage},
        root::TierPath,
        watcher::{FileWatch, FileWatcher, may_have_writer},
    },
};

/// For the files of one replica, by their places in the manifest.
pub(crate) struct Tracker {
    watcher: Arc<FileWatcher>,
    states: Mutex<Vec<State>>,
    marks: Arc<TierPath>,
    /// Where the fingerprints start in `marks`.
    start: u64,
}

#[derive(Clone)]
pub(crate) struct Observed {
    watch: Arc<FileWatch>,
    inode: u64,
}

/// Why a file must be hashed before a reader gets it.
pub(crate) enum Doubt {
    Untracked,
    /// With the sign of that, for the log.
    Changed(&'static str),
}

#[derive(Clone)]
enum State {
    Unopened,
    Filling(Observed),
    Finished { watch: Arc<FileWatch>, fingerprint: u64 },
    Untracked,
}

impl Tracker {
    pub fn new(watcher: Arc<FileWatcher>, files: usize, marks: TierPath, start: u64) -> Self {
        Self { watcher, states: Mutex::new(vec![State::Unopened; files]), marks: marks.into(), start }
    }

    /// Due before a file's first chunk is written.
    pub fn observe(&self, file: usize, path: &TierPath) -> io::Result<Observed> {
        Ok(Observed { watch: self.watch(file, path), inode: stat(path)?.st_ino })
    }

    /// Due before a file is hashed. A writer that is there already may have come by a name that nobody watches.
    pub fn observe_closed(&self, file: usize, path: &TierPath) -> io::Result<Observed> {
        let observed = self.observe(file, path)?;
        if may_have_writer(&open_for_reading(path)?, Duration::ZERO) {
            observed.watch.fire();
        }
        Ok(observed)
    }

    /// All the chunks that it had when it was observed are sound.
    pub fn begin(&self, file: usize, observed: Observed) {
        self.set(file, State::Filling(observed));
    }

    /// Any change from now on, even to its times or its links, is someone else's.
    pub fn finish(&self, file: usize, path: &TierPath) -> io::Result<()> {
        let State::Filling(Observed { watch, .. }) = self.get(file) else { return Ok(()) };
        let fingerprint = fingerprint([stat(path)?]);
        // Without it, the next agent merely hashes the file.
        _ = save(&self.marks, self.offset(file), fingerprint);
        if watch.has_fired() {
            save(&self.marks, self.offset(file), 0)?;
        }
        self.set(file, State::Finished { watch, fingerprint });
        Ok(())
    }

    /// Takes up a file that an earlier agent wrote to. `marks` is all that that file holds.
    pub fn adopt(&self, file: usize, path: &TierPath, marks: &[u8]) {
        let saved = marks.get(self.offset(file) as usize..).and_then(<[u8]>::first_chunk);
        match saved.map_or(0, |&bytes| u64::from_le_bytes(bytes)) {
            0 => self.abandon(file),
            fingerprint => self.set(file, State::Finished { watch: self.watch(file, path), fingerprint }),
        }
    }

    pub fn abandon(&self, file: usize) {
        if matches!(
            std::mem::replace(&mut self.states.lock()[file], State::Untracked),
            State::Finished { .. }
        ) {
            _ = save(&self.marks, self.offset(file), 0);
        }
    }

    pub fn is_unopened(&self, file: usize) -> bool {
        matches!(self.get(file), State::Unopened)
    }

    pub fn is_finished(&self, file: usize) -> bool {
        matches!(self.get(file), State::Finished { .. })
    }

    /// Passes if nobody else has changed the file, or still can. The agent must have closed it for writing.
    pub fn check(&self, file: usize, path: &TierPath, grace: Duration) -> Result<(), Doubt> {
        let state = self.get(file);
        let (State::Filling(Observed { watch, .. }) | State::Finished { watch, .. }) = &state else {
            return Err(Doubt::Untracked);
        };
        let (found, opened) =
            match unless_shortage(open_for_reading(path).and_then(|it| Ok((fstat(&it)?, it)))) {
                Ok(opened) => opened.ok_or(Doubt::Changed("it does not open"))?,
                Err(_) => return Err(Doubt::Untracked),
            };
        let require = |holds: bool, sign| holds.then_some(()).ok_or(Doubt::Changed(sign));
        match state {
            State::Filling(Observed { inode, .. }) => require(found.st_ino == inode, "it was replaced")?,
            State::Finished { fingerprint: kept, .. } => {
                require(fingerprint([found]) == kept, "its times have changed")?
            }
            State::Unopened | State::Untracked => {}
        }
        require(found.st_nlink == 1, "it has another name")?;
        if !watch.is_placed() {
            return Err(Doubt::Untracked);
        }
        // In this order: a writer that has gone by now has left its event.
        require(!may_have_writer(&opened, grace), "it is open for writing")?;
        self.watcher.catch_up();
        require(!watch.has_fired(), "it was written, moved or deleted")
    }

    fn watch(&self, file: usize, path: &TierPath) -> Arc<FileWatch> {
        let (marks, offset) = (self.marks.clone(), self.offset(file));
        self.watcher.watch(path, move || _ = save(&marks, offset, 0))
    }

    fn offset(&self, file: usize) -> u64 {
        self.start + file as u64 * FINGERPRINT_BYTES
    }

    fn get(&self, file: usize) -> State {
        self.states.lock()[file].clone()
    }

    fn set(&self, file: usize, state: State) {
        self.states.lock()[file] = state;
    }
}

/// Changes with anything that is done to these files or folders but a write through a mapping. Even root
/// cannot set a change time back.
pub(crate) fn fingerprint(all: impl IntoIterator<Item = Stat>) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for it in all {
        for field in [it.st_ino as i64, it.st_size, it.st_mtime, it.st_ctime, it.st_ctime_nsec as i64] {
            hasher.update(&field.to_le_bytes());
        }
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
}

fn save(marks: &TierPath, offset: u64, fingerprint: u64) -> io::Result<()> {
    open_existing(marks)?.write_all_at(&fingerprint.to_le_bytes(), offset)
}
