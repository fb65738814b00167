//! Hears from the kernel when another process writes a file in a memory tier.
//!
//! A write through a mapping leaves no trace on a tmpfs file, not even in its times. But the writer must have
//! opened the file for writing: [`may_have_writer`] sees that while it lasts, and inotify reports its end.
//!
//! A name is watched through its folder, which takes few watches, but hears nothing of the file's other names.
//! A new link shows in a finished file's times. Until then those keep changing, so the inode is watched too.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fs::File,
    io::{self, PipeWriter},
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::Path,
    sync::{
        Arc, Once, Weak,
        atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
};

use super::{
    files::{kind, stat},
    root::TierPath,
};

/// The same on every architecture, and missing from `libc`.
const F_SETSIG: libc::c_int = 10;
/// While events keep coming, the thread looks only this often. A load causes four for each file, and waking for
/// each would cost more than the file does. The queue holds 16,384, and if it overflows every watch fires.
const REST: Timespec = Timespec { tv_sec: 0, tv_nsec: 500_000_000 };
/// Beyond this many watched names an eviction alone might fill the queue, so the thread rests less.
const FEW_NAMES: usize = 8192;
/// A quarter of what an old kernel gives a user.
const FEW_WATCHES: usize = 2048;
const SHORT_REST: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// Watches are given back this many at a time. One alone wakes two of the kernel's threads, and costs as much as all.
const RETIRED_AT_ONCE: usize = 64;
/// A read that gives fewer events than this has emptied the queue, since there was room for one more of any size.
const EVENTS_AT_ONCE: usize = 16;
const MOST_EVENT_BYTES: usize = size_of::<libc::inotify_event>() + 256;

/// One inotify instance, made when it is first needed.
#[derive(Default)]
pub(crate) struct FileWatcher(Mutex<Option<Inotify>>);

/// A device, an inode, and the events that are asked for.
type FolderKey = (u64, u64, u32);

struct Inotify {
    events: Arc<OwnedFd>,
    /// By the watch descriptor, and the name in that folder. The empty name is the watched inode itself.
    watches: HashMap<i32, HashMap<OsString, Weak<FileWatch>>>,
    /// The descriptors of watched folders, since asking the kernel again costs several times a `stat`.
    folders: HashMap<FolderKey, i32>,
    /// Nobody listens to these any more, unless their files have been watched again.
    retired: Vec<i32>,
    taken: u64,
    /// By the thread.
    #[cfg(test)]
    looks: u32,
    /// Its closing ends the thread.
    _alive: PipeWriter,
}

/// On one file. It fires once, when that is written, linked, moved or deleted, or as soon as that might be missed.
#[derive(Default)]
pub(crate) struct FileWatch {
    has_fired: AtomicBool,
    /// How many of its events may have changed the bytes at its name. These are counted after it has fired too.
    writes: AtomicU32,
    /// One of those was a `write` or a cut, and nobody has been told yet.
    has_untold_write: AtomicBool,
    is_blind: AtomicBool,
    /// The events that the agent itself is causing.
    excused: AtomicU32,
    /// How often the agent has the file open for writing. Any further close is another writer's.
    own_writers: AtomicI32,
    /// The watched inode has no name, and nobody has it open or mapped.
    has_lost_inode: AtomicBool,
    /// The watch descriptor of the inode, or 0.
    inode: AtomicI32,
}

impl FileWatcher {
    /// Hears only of what is done through this name, and not through another link to the same file.
    pub fn watch_name(self: &Arc<Self>, path: &TierPath, watch: &Arc<FileWatch>) {
        let changes =
            WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_FROM | WatchFlags::DELETE;
        self.add_name(path, changes, watch);
    }

    /// Hears of whoever opens the file by this name, even once that is unlinked: as through `/proc`, if the agent
    /// has it open by that name. Its close would not do, since the kernel may report that as one with the agent's.
    pub fn watch_opening(self: &Arc<Self>, path: &TierPath, watch: &Arc<FileWatch>) {
        self.add_name(path, WatchFlags::OPEN, watch);
    }

    /// Hears of new names, and of writers that came by any name. With `writes`, also of each write and cut.
    pub fn watch_inode(self: &Arc<Self>, path: &Path, watch: &Arc<FileWatch>, writes: bool) {
        let mut changes = WatchFlags::ATTRIB | WatchFlags::CLOSE_WRITE | WatchFlags::DONT_FOLLOW;
        changes.set(WatchFlags::MODIFY, writes);
        watch.inode.store(self.add(path, None, "".as_ref(), changes, watch).unwrap_or(0), SeqCst);
    }

    pub fn has_watches_to_spare(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|inotify| inotify.watches.len() < FEW_WATCHES)
    }

    pub fn unwatch_inode(&self, watch: &FileWatch) {
        let inode = watch.inode.swap(0, SeqCst);
        if let Some(inotify) = &mut *self.0.lock() {
            inotify.read_events();
            if inotify.watches.remove(&inode).is_some() {
                inotify.retire(inode);
            }
        }
    }

    /// While the agent does `work` to the file, such events do not fire its watch. It must just have caught up.
    pub fn excuse<T>(&self, watch: &FileWatch, events: ReadFlags, work: impl FnOnce() -> T) -> T {
        watch.excused.store(events.bits(), SeqCst);
        let outcome = work();
        self.catch_up();
        watch.excused.store(0, SeqCst);
        outcome
    }

    /// Fires the watches on all that has happened until now.
    pub fn catch_up(&self) {
        self.0.lock().iter_mut().for_each(Inotify::read_events);
    }

    fn add_name(self: &Arc<Self>, path: &TierPath, changes: WatchFlags, watch: &Arc<FileWatch>) {
        let (folder, name) = (path.folder(), path.file_name().expect("it is in a tier"));
        let found = stat(&folder).ok().filter(|it| kind(it).is_dir());
        self.add(&folder, found.map(|it| (it.st_dev, it.st_ino, changes.bits())), name, changes, watch);
    }

    fn add(
        self: &Arc<Self>,
        path: &Path,
        folder: Option<FolderKey>,
        name: &OsStr,
        changes: WatchFlags,
        watch: &Arc<FileWatch>,
    ) -> Option<i32> {
        let add = || -> io::Result<i32> {
            let mut inotify = self.0.lock();
            let inotify = match &mut *inotify {
                Some(inotify) => inotify,
                unmade => unmade.insert(self.start()?),
            };
            inotify.read_events();
            let known = folder.and_then(|it| inotify.folders.get(&it).copied());
            let watched = match known.filter(|it| inotify.watches.contains_key(it)) {
                Some(watched) => watched,
                None => inotify.watch(path, folder, changes)?,
            };
            let watch = Arc::downgrade(watch);
            let earlier = inotify.watches.entry(watched).or_default().insert(name.into(), watch.clone());
            // It would hear no more.
            earlier.filter(|it| !it.ptr_eq(&watch)).iter().filter_map(Weak::upgrade).for_each(|it| it.fire());
            Ok(watched)
        };
        let blind = |error: &io::Error| {
            static WARNED: Once = Once::new();
            WARNED.call_once(|| {
                let advice = "raise fs.inotify.max_user_instances and max_user_watches";
                tracing::warn!(%error, "cannot watch files, so each reader waits for them to be hashed; {advice}");
            });
            watch.blind();
        };
        add().inspect_err(blind).ok()
    }

    /// Catches up. Returns how many events any thread has ever taken, and how long the next ones can wait.
    fn look(&self) -> (u64, Timespec) {
        self.0.lock().as_mut().map_or((0, REST), |inotify| {
            inotify.read_events();
            #[cfg(test)]
            {
                inotify.looks += 1;
            }
            let names: usize = inotify.watches.values().take(FEW_NAMES).map(HashMap::len).sum();
            (inotify.taken, if names < FEW_NAMES { REST } else { SHORT_REST })
        })
    }

    /// A thread takes events too, so that the kernel's queue does not overflow. No check relies on it.
    fn start(self: &Arc<Self>) -> io::Result<Inotify> {
        let events = Arc::new(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?);
        let (watcher, polled, (ended, _alive)) = (Arc::downgrade(self), events.clone(), io::pipe()?);
        thread::Builder::new().name("cache-watch".into()).spawn(move || {
            let mut seen = 0;
            while let Some((taken, rest)) = watcher.upgrade().map(|watcher| watcher.look()) {
                let mut either = [PollFd::new(&ended, PollFlags::IN), PollFd::new(&polled, PollFlags::IN)];
                _ = match std::mem::replace(&mut seen, taken) == taken {
                    true => poll(&mut either, None),
                    false => poll(&mut either[..1], Some(&rest)),
                };
            }
        })?;
        Ok(Inotify {
            events,
            watches: HashMap::new(),
            folders: HashMap::new(),
            retired: Vec::new(),
            taken: 0,
            #[cfg(test)]
            looks: 0,
            _alive,
        })
    }
}

impl Inotify {
    fn watch(&mut self, path: &Path, folder: Option<FolderKey>, changes: WatchFlags) -> io::Result<i32> {
        let watched = inotify::add_watch(&self.events, path, changes | WatchFlags::MASK_ADD)?;
        let is_still_there =
            |&(dev, ino, _): &_| path.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (dev, ino));
        if let Some(folder) = folder.filter(is_still_there) {
            // So that sweeping costs each folder the same, however many there are.
            if self.folders.len() > 2 * self.watches.len() {
                self.folders.retain(|_, it| self.watches.contains_key(it));
            }
            self.folders.insert(folder, watched);
        }
        Ok(watched)
    }

    fn retire(&mut self, watched: i32) {
        self.retired.push(watched);
        if self.retired.len() >= RETIRED_AT_ONCE {
            for watched in self.retired.drain(..).filter(|it| !self.watches.contains_key(it)) {
                _ = inotify::remove_watch(&self.events, watched);
            }
        }
    }

    fn read_events(&mut self) {
        // One more, since the reader aligns it.
        let mut buffer = [MaybeUninit::uninit(); (EVENTS_AT_ONCE + 1) * MOST_EVENT_BYTES];
        let (mut reader, mut count) = (inotify::Reader::new(self.events.clone(), &mut buffer), 0);
        while let Ok(event) = reader.next() {
            self.take(&event);
            count += 1;
            if reader.is_buffer_empty() && std::mem::take(&mut count) < EVENTS_AT_ONCE {
                break;
            }
        }
    }

    fn take(&mut self, event: &inotify::Event) {
        self.taken += 1;
        let (watched, what) = (event.wd(), event.events());
        let lost: Vec<_> = if what.contains(ReadFlags::QUEUE_OVERFLOW) {
            self.watches.drain().flat_map(|(_, all)| all.into_values()).collect()
        } else if what.contains(ReadFlags::IGNORED) {
            // The folder or the file has gone.
            let all = self.watches.remove(&watched).unwrap_or_default();
            let on_inode = all.get(OsStr::new("")).and_then(Weak::upgrade);
            on_inode.inspect(|watch| watch.has_lost_inode.store(true, SeqCst));
            all.into_values().collect()
        } else {
            let name = OsStr::from_bytes(event.file_name().unwrap_or_default().to_bytes());
            if let Some(watch) = self.watches.get(&watched).and_then(|all| all.get(name)?.upgrade()) {
                watch.hear(what, name.is_empty());
            }
            return;
        };
        lost.iter().filter_map(Weak::upgrade).for_each(|watch| watch.fire());
    }
}

impl FileWatch {
    pub fn has_fired(&self) -> bool {
        self.has_fired.load(SeqCst)
    }

    pub fn writes(&self) -> u32 {
        self.writes.load(SeqCst)
    }

    pub fn take_write(&self) -> bool {
        self.has_untold_write.swap(false, SeqCst)
    }

    pub fn has_lost_inode(&self) -> bool {
        self.has_lost_inode.load(SeqCst)
    }

    /// Whether a write may fail to fire it.
    pub fn is_blind(&self) -> bool {
        self.is_blind.load(SeqCst)
    }

    pub fn blind(&self) {
        self.is_blind.store(true, SeqCst);
    }

    /// The agent has opened the file for writing.
    pub fn expect_own_close(&self) {
        self.own_writers.fetch_add(1, SeqCst);
    }

    fn hear(&self, what: ReadFlags, is_from_inode: bool) {
        let is_own = if what.contains(ReadFlags::CLOSE_WRITE) {
            is_from_inode && self.own_writers.fetch_sub(1, SeqCst) > 0
        } else {
            what.bits() & self.excused.load(SeqCst) != 0
        };
        self.has_untold_write.fetch_or(!is_own && what.contains(ReadFlags::MODIFY), SeqCst);
        match is_own {
            true => {}
            false if what == ReadFlags::ATTRIB => self.has_fired.store(true, SeqCst),
            false => self.fire(),
        }
    }

    fn fire(&self) {
        self.writes.fetch_add(1, SeqCst);
        self.has_fired.store(true, SeqCst);
    }
}

/// Whether some process has the file open for writing, or has a mapping that was made that way. The kernel
/// grants the file's owner a read lease only if none has. A writer has `grace` to close it.
pub(crate) fn may_have_writer(file: &File, grace: Duration) -> bool {
    refusal_of_lease(file, libc::F_RDLCK, grace).is_some()
}

/// Whether nobody else has it open at all. For that instant, nobody else can open it.
pub(crate) fn is_only_opener(file: &File) -> bool {
    refusal_of_lease(file, libc::F_WRLCK, Duration::ZERO).is_none()
}

/// Unlike the above, this says no where the kernel grants no leases at all.
pub(super) fn has_other_opener(file: &File) -> bool {
    refusal_of_lease(file, libc::F_WRLCK, Duration::ZERO) == Some(io::ErrorKind::WouldBlock)
}

#[allow(unsafe_code, reason = "rustix has no file leases")]
fn refusal_of_lease(file: &File, kind: libc::c_int, grace: Duration) -> Option<io::ErrorKind> {
    let refusal = |command, value: libc::c_int| {
        // SAFETY: these commands take a number, and touch no memory of ours.
        (unsafe { libc::fcntl(file.as_raw_fd(), command, value) } != 0)
            .then(|| io::Error::last_os_error().kind())
    };
    // A writer that came just now would have us sent SIGIO, which kills. SIGURG is ignored.
    if let refused @ Some(_) = refusal(F_SETSIG, libc::SIGURG) {
        return refused;
    }
    let deadline = Instant::now() + grace;
    while let Some(refused) = refusal(libc::F_SETLEASE, kind) {
        if refused != io::ErrorKind::WouldBlock || Instant::now() >= deadline {
            return Some(refused);
        }
        thread::sleep(Duration::from_millis(1));
    }
    refusal(libc::F_SETLEASE, libc::F_UNLCK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retired_watches_are_given_back_but_not_one_whose_file_is_watched_again() {
        let (folder, watcher) = (tempfile::tempdir().unwrap(), Arc::<FileWatcher>::default());
        let watch = |file: usize| {
            let (path, watch) = (folder.path().join(file.to_string()), Arc::<FileWatch>::default());
            File::create(&path).unwrap();
            watcher.watch_inode(&path, &watch, true);
            watch
        };
        watcher.unwatch_inode(&watch(0));
        let again = watch(0);
        (1..RETIRED_AT_ONCE).for_each(|file| watcher.unwatch_inode(&watch(file)));
        let events = watcher.0.lock().as_ref().unwrap().events.as_raw_fd();
        let listed = std::fs::read_to_string(format!("/proc/self/fdinfo/{events}")).unwrap();
        assert_eq!(listed.matches("inotify wd:").count(), 1);
        watcher.catch_up();
        assert!(!again.has_fired());
        std::fs::hard_link(folder.path().join("0"), folder.path().join("link")).unwrap();
        watcher.catch_up();
        assert!(again.has_fired());
    }

    #[test]
    fn a_name_is_heard_behind_any_number_of_events_and_in_a_folder_that_has_replaced_another() {
        let (dir, watcher) = (tempfile::tempdir().unwrap(), Arc::<FileWatcher>::default());
        let root = TierPath::open_root(dir.path(), crate::Tier::Ram).unwrap();
        let folder = root.join("folder");
        for others in 0..3 * EVENTS_AT_ONCE {
            std::fs::create_dir(&folder).unwrap();
            let watch = Arc::<FileWatch>::default();
            watcher.watch_name(&folder.join("watched"), &watch);
            let mut inotify = watcher.0.lock();
            for name in (0..others).map(|it| format!("{it:0255}")).chain(["watched".into()]) {
                File::create(folder.join(name)).unwrap();
            }
            inotify.as_mut().unwrap().read_events();
            assert!(watch.has_fired(), "behind {others}");
            match others % 2 {
                0 => std::fs::remove_dir_all(&folder).unwrap(),
                _ => std::fs::rename(&folder, root.join(others.to_string())).unwrap(),
            }
        }
    }

    #[test]
    fn the_thread_takes_every_event_but_does_not_wake_for_each() {
        let (folder, began) = (tempfile::tempdir().unwrap(), Instant::now());
        let (watcher, watch) = (Arc::<FileWatcher>::default(), Arc::default());
        let root = TierPath::open_root(folder.path(), crate::Tier::Ram).unwrap();
        watcher.watch_name(&root.join("watched"), &watch);
        for name in (0..200).map(|it| it.to_string()).chain(["watched".into()]) {
            File::create(root.join(name)).unwrap();
            thread::sleep(Duration::from_millis(1));
        }
        while !watch.has_fired() {
            thread::sleep(Duration::from_millis(1));
        }
        let looks = watcher.0.lock().as_ref().unwrap().looks;
        let rests = began.elapsed().as_nanos() / REST.tv_nsec as u128;
        assert!(u128::from(looks) <= 3 * (rests + 1), "{looks} looks in the time of {rests} rests");
    }
}
