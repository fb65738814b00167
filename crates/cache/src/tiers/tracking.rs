//! Whether a file in memory still holds what the agent verified.
//!
//! Root can write, replace or delete any file at any time. So a file is trusted only while it is *tracked*:
//! watched without a break since it was empty, or since it was last hashed. Any other is hashed before a reader
//! gets it. That includes what an earlier agent left with no [proof](super::proofs), since nobody watched in between.

use std::{
    fs::File,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_model::Manifest;
use parking_lot::Mutex;
use rustix::fs::{Stat, fstat, inotify::ReadFlags};

use crate::tiers::{
    device::Region,
    files::{FILE_MODE, open_for_reading, stamp, stat, unless_shortage},
    folders::Folders,
    root::TierPath,
    watcher::{FileWatch, FileWatcher, may_have_writer},
};

/// A child that the agent is starting has copies of its descriptors until it runs its program, and so looks
/// like a writer. That takes a millisecond, or on a crowded machine far longer.
const SPAWN_GRACE: Duration = Duration::from_millis(500);

/// For the files of one replica, by their places in the manifest.
pub(crate) struct Tracker {
    pub watcher: Arc<FileWatcher>,
    /// The modification time of each finished file.
    pub file_time: i64,
    /// Some have kept the time that 0.3.0 gave every file, for the sake of its readers.
    pub has_old_times: AtomicBool,
    manifest: Arc<Manifest>,
    folders: Arc<Folders>,
    states: Mutex<Vec<State>>,
}

#[derive(Clone)]
pub(crate) struct Observed {
    watch: Arc<FileWatch>,
    inode: u64,
}

/// Why a file must be hashed before a reader gets it.
#[derive(PartialEq)]
pub(crate) enum Doubt {
    Untracked,
    /// With the sign of that, for the log.
    Changed(&'static str),
    /// Nothing is known to have changed since it was hashed, but hashing it again will not end the doubt.
    /// Someone has it open for writing, or it has another name, or the kernel would not watch it.
    Unwatchable,
}

#[derive(Clone)]
enum State {
    Unopened,
    Filling(Observed),
    Finished { watch: Arc<FileWatch>, inode: u64, fingerprint: u64 },
    Untracked,
}

impl Tracker {
    pub fn new(watcher: Arc<FileWatcher>, manifest: Arc<Manifest>, folders: Arc<Folders>) -> Self {
        let file_time = chainload_paths::file_time(&manifest.digest().to_string());
        Self {
            watcher,
            file_time,
            has_old_times: false.into(),
            states: Mutex::new(vec![State::Unopened; manifest.files().len()]),
            manifest,
            folders,
        }
    }

    /// `open` opens the file for writing, once, by the name `own`, which is of no other file.
    pub fn open_for_filling(
        &self,
        file: usize,
        [path, own]: [&TierPath; 2],
        open: impl FnOnce() -> io::Result<Arc<dyn Region>>,
    ) -> io::Result<Arc<dyn Region>> {
        let region = match self.get(file) {
            State::Filling(Observed { watch, .. }) => {
                self.watcher.catch_up();
                self.watcher.excuse(&watch, ReadFlags::ATTRIB | ReadFlags::OPEN, open)?
            }
            _ => open()?,
        };
        if matches!(self.get(file), State::Unopened) {
            self.begin(file, self.observe(path, !region.is_heard())?);
        }
        if let State::Filling(Observed { watch, .. }) = self.get(file) {
            self.watcher.watch_opening(own, &watch);
            watch.expect_own_close();
        }
        Ok(region)
    }

    /// From here on the watch hears of cuts, and as it is dropped the region looks for earlier ones.
    pub fn close(&self, file: usize, path: &TierPath, region: Arc<dyn Region>) {
        match self.get(file) {
            State::Filling(Observed { watch, .. }) if region.is_heard() => {
                self.watcher.watch_inode(path, &watch, true)
            }
            _ => self.watcher.catch_up(),
        }
        drop(region);
        self.watcher.catch_up();
    }

    /// Due before a file is hashed. A writer that is there already may have come by a name that nobody watches.
    pub fn observe_closed(&self, file: usize, path: &TierPath) -> io::Result<Observed> {
        let (observed, opened) = (self.observe(path, true)?, open_for_reading(path)?);
        if !self.folders.has_only_our_names(file, &fstat(&opened)?)
            || self.may_have_intruder(file, &opened, Duration::ZERO)
        {
            observed.watch.blind();
        }
        Ok(observed)
    }

    /// All the chunks that it had when it was observed are sound. A load may have written others meanwhile, which
    /// is no sign of an intruder.
    pub fn begin(&self, file: usize, observed: Observed) {
        self.set(file, if observed.watch.has_fired() { State::Untracked } else { State::Filling(observed) });
    }

    /// Unless the file has been changed, or someone still can, gives it its mode and has `rename` give it its last
    /// name. Any change after that, even to its times or its links, is someone else's. With `is_worth_a_watch`,
    /// its inode stays watched.
    pub fn finish(
        &self,
        file: usize,
        is_worth_a_watch: bool,
        [from, to]: [&TierPath; 2],
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let State::Filling(Observed { watch, inode }) = self.get(file) else { return Ok(()) };
        self.watcher.watch_name(to, &watch);
        if watch.has_fired() {
            return Ok(());
        }
        let Some(opened) = unless_shortage(open_for_reading(from))? else { return Ok(()) };
        let found = fstat(&opened)?;
        let is_only_ours = self.folders.has_only_our_names(file, &found);
        if found.st_ino != inode || !is_only_ours && !watch.is_blind() {
            return Ok(());
        }
        if is_only_ours {
            let time = if self.is_our_time(found.st_mtime) { found.st_mtime } else { self.file_time };
            self.has_old_times.fetch_or(time != self.file_time, Relaxed);
            self.watcher.excuse(&watch, ReadFlags::ATTRIB, || stamp(from, FILE_MODE, time))?;
        }
        crate::crash::point("file made read-only");
        // Only now, since a link that was made during the stamp went unheard. A writer that has gone left its event.
        if !watch.is_blind() && self.may_have_intruder(file, &opened, SPAWN_GRACE) {
            return Ok(());
        }
        self.watcher.catch_up();
        if watch.has_fired() {
            return Ok(());
        }
        self.watcher.excuse(&watch, ReadFlags::MOVED_FROM, rename)?;
        let found = stat(to)?;
        if !(is_worth_a_watch && self.watcher.has_watches_to_spare()) {
            self.watcher.unwatch_inode(&watch);
        }
        let fingerprint = fingerprint([found]);
        self.set(
            file,
            if found.st_ino == inode {
                State::Finished { watch, inode, fingerprint }
            } else {
                State::Untracked
            },
        );
        Ok(())
    }

    /// `flag` sets or clears a finished file's immutable flag. That changes its times, but casts no doubt on it.
    pub fn excuse_flagging(
        &self,
        file: usize,
        path: &TierPath,
        flag: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.excuse(file, path, differs_only_in_flags, flag)
    }

    /// The same for `link`, which gives it a name in a part's folder, or takes one away. Only a watch on its inode
    /// hears of writes by such a name.
    pub fn excuse_linking(
        &self,
        file: usize,
        path: &TierPath,
        link: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.finished(file).inspect(|(_, watch)| self.watcher.watch_inode(path, watch, true));
        self.excuse(file, path, differs_only_in_names, link)
    }

    /// The same for `stamp`, which gives it its version's time.
    pub fn excuse_stamping(
        &self,
        file: usize,
        path: &TierPath,
        stamp: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let is_only_that = |before: &Stat, after: &Stat| {
            let mut dated = *before;
            dated.st_mtime = after.st_mtime;
            differs_only_in_flags(&dated, after)
        };
        self.excuse(file, path, is_only_that, stamp)
    }

    /// Whether an agent may have given a file this modification time.
    pub fn is_our_time(&self, time: i64) -> bool {
        time == self.file_time || time == chainload_paths::FOLDER_TIME
    }

    fn excuse(
        &self,
        file: usize,
        path: &TierPath,
        is_only_that: fn(&Stat, &Stat) -> bool,
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let State::Finished { watch, fingerprint: kept, .. } = self.get(file) else { return change() };
        self.watcher.catch_up();
        let before = stat(path).ok().filter(|&found| fingerprint([found]) == kept);
        self.watcher.excuse(&watch, ReadFlags::ATTRIB, change)?;
        if let Some((before, after)) = before.zip(stat(path).ok())
            && is_only_that(&before, &after)
            && let State::Finished { fingerprint: latest, .. } = &mut self.states.lock()[file]
            && *latest == kept
        {
            *latest = fingerprint([after]);
        }
        Ok(())
    }

    pub fn file_count(&self) -> usize {
        self.manifest.files().len()
    }

    /// The files whose watches have fired.
    pub fn touched(&self) -> Vec<usize> {
        self.watcher.catch_up();
        let has_fired = |state: &State| matches!(state, State::Finished { watch, .. } | State::Filling(Observed { watch, .. }) if watch.has_fired());
        self.states.lock().iter().enumerate().filter(|(_, it)| has_fired(it)).map(|(file, _)| file).collect()
    }

    pub fn abandon(&self, file: usize) {
        self.set(file, State::Untracked);
    }

    /// Whether every write to it since it was empty, or was hashed, would have been heard.
    pub fn is_watched(&self, file: usize) -> bool {
        matches!(self.get(file), State::Filling(Observed { watch, .. }) if !watch.is_blind())
    }

    /// Its inode and its watch.
    pub fn finished(&self, file: usize) -> Option<(u64, Arc<FileWatch>)> {
        let State::Finished { inode, watch, .. } = self.get(file) else { return None };
        Some((inode, watch))
    }

    pub fn is_finished(&self, file: usize) -> bool {
        matches!(self.get(file), State::Finished { .. })
    }

    /// Passes if nobody else has changed the file, or still can. The agent must have closed it for writing.
    pub fn check(&self, file: usize, path: &TierPath) -> Result<(), Doubt> {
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
        // In this order: a writer that has gone by now has left its event.
        if !watch.is_blind() {
            require(self.folders.has_only_our_names(file, &found), "it has another name")?;
            require(!self.may_have_intruder(file, &opened, Duration::ZERO), "it is open for writing")?;
        }
        self.watcher.catch_up();
        require(!watch.has_fired(), "it was written, linked, moved or deleted")?;
        if watch.is_blind() { Err(Doubt::Unwatchable) } else { Ok(()) }
    }

    /// For an empty file its size says all, which saves a file lease. Any user can make those slow.
    fn may_have_intruder(&self, file: usize, opened: &File, grace: Duration) -> bool {
        match self.manifest.files()[file].size {
            0 => !fstat(opened).is_ok_and(|found| found.st_size == 0),
            _ => may_have_writer(opened, grace),
        }
    }

    fn observe(&self, path: &TierPath, writes: bool) -> io::Result<Observed> {
        let watch = Arc::default();
        self.watcher.watch_name(path, &watch);
        self.watcher.watch_inode(path, &watch, writes);
        Ok(Observed { watch, inode: stat(path)?.st_ino })
    }

    fn get(&self, file: usize) -> State {
        self.states.lock()[file].clone()
    }

    fn set(&self, file: usize, state: State) {
        self.states.lock()[file] = state;
    }
}

/// Flagging hides any other change of the same moment from the watch and from the change time.
pub(crate) fn differs_only_in_flags(before: &Stat, after: &Stat) -> bool {
    differs_only_in_names(before, after) && before.st_nlink == after.st_nlink
}

fn differs_only_in_names(before: &Stat, after: &Stat) -> bool {
    let rest = |it: &Stat| (it.st_ino, it.st_size, it.st_mtime, it.st_mode, it.st_uid, it.st_gid);
    rest(before) == rest(after)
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
