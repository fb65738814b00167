//! Hears from the kernel when another process writes a file in a memory tier.
//!
//! A write through a mapping leaves no trace on a tmpfs file, not even in its times. But the writer must have
//! opened the file for writing: [`may_have_writer`] sees that while it lasts, and inotify reports its end.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fs::File,
    io::{self, PipeWriter},
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::Path,
    sync::{
        Arc, Once, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::inotify::{self, CreateFlags, WatchFlags},
};

/// The same on every architecture, and missing from `libc`.
const F_SETSIG: libc::c_int = 10;

/// One inotify instance, made when it is first needed.
#[derive(Default)]
pub(crate) struct FileWatcher(Mutex<Option<Inotify>>);

struct Inotify {
    events: Arc<OwnedFd>,
    /// By the folder's watch descriptor, and the name in it.
    watches: HashMap<i32, HashMap<OsString, Weak<FileWatch>>>,
    /// Its closing ends the thread.
    _alive: PipeWriter,
}

/// On one name. It fires once, when that is written, moved or deleted, or as soon as that might be missed.
pub(crate) struct FileWatch {
    is_placed: AtomicBool,
    has_fired: AtomicBool,
    on_fire: Box<dyn Fn() + Send + Sync>,
}

impl FileWatcher {
    /// Hears only of what is done through this name, and not through another link to the same file.
    pub fn watch(
        self: &Arc<Self>,
        path: &Path,
        on_fire: impl Fn() + Send + Sync + 'static,
    ) -> Arc<FileWatch> {
        let watch = Arc::new(FileWatch {
            is_placed: false.into(),
            has_fired: false.into(),
            on_fire: Box::new(on_fire),
        });
        if let Err(error) = self.add(path, &watch) {
            static WARNED: Once = Once::new();
            WARNED.call_once(|| {
                let advice = "raise fs.inotify.max_user_instances and max_user_watches";
                tracing::warn!(%error, "cannot watch files, so each reader waits for them to be hashed; {advice}");
            });
            watch.fire();
        }
        watch
    }

    /// Fires the watches on all that has happened until now.
    pub fn catch_up(&self) {
        self.0.lock().iter_mut().for_each(Inotify::read_events);
    }

    fn add(self: &Arc<Self>, path: &Path, watch: &Arc<FileWatch>) -> io::Result<()> {
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        let mut inotify = self.0.lock();
        let inotify = match &mut *inotify {
            Some(inotify) => inotify,
            unmade => unmade.insert(self.start()?),
        };
        inotify.read_events();
        let changes =
            WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_FROM | WatchFlags::DELETE;
        let folder = inotify::add_watch(&inotify.events, folder, changes)?;
        inotify.watches.entry(folder).or_default().insert(name.into(), Arc::downgrade(watch));
        watch.is_placed.store(true, SeqCst);
        Ok(())
    }

    /// A thread takes events as they come, since those still in the kernel are lost if the agent is killed.
    fn start(self: &Arc<Self>) -> io::Result<Inotify> {
        let events = Arc::new(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?);
        let (watcher, polled, (ended, _alive)) = (Arc::downgrade(self), events.clone(), io::pipe()?);
        thread::Builder::new().name("cache-watch".into()).spawn(move || {
            while watcher.upgrade().map(|watcher| watcher.catch_up()).is_some() {
                _ = poll(
                    &mut [PollFd::new(&polled, PollFlags::IN), PollFd::new(&ended, PollFlags::IN)],
                    None,
                );
            }
        })?;
        Ok(Inotify { events, watches: HashMap::new(), _alive })
    }
}

impl Inotify {
    fn read_events(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            let fired: Vec<_> = match (event.file_name(), event.wd()) {
                (Some(name), folder) => {
                    let name = OsStr::from_bytes(name.to_bytes());
                    self.watches.get_mut(&folder).and_then(|all| all.remove(name)).into_iter().collect()
                }
                // The queue has overflowed.
                (None, -1) => self.watches.drain().flat_map(|(_, all)| all.into_values()).collect(),
                // The folder has gone.
                (None, folder) => self.watches.remove(&folder).unwrap_or_default().into_values().collect(),
            };
            fired.iter().filter_map(Weak::upgrade).for_each(|watch| watch.fire());
        }
    }
}

impl FileWatch {
    /// If not, it has fired only because the kernel would not watch.
    pub fn is_placed(&self) -> bool {
        self.is_placed.load(SeqCst)
    }

    pub fn has_fired(&self) -> bool {
        self.has_fired.load(SeqCst)
    }

    pub fn fire(&self) {
        self.has_fired.store(true, SeqCst);
        (self.on_fire)();
    }
}

/// Whether some process has the file open for writing, or has a mapping that was made that way. The kernel
/// grants the file's owner a read lease only if none has. A writer has `grace` to close it.
#[allow(unsafe_code, reason = "rustix has no file leases")]
pub(crate) fn may_have_writer(file: &File, grace: Duration) -> bool {
    // SAFETY: these commands take a number, and touch no memory of ours.
    let succeeds =
        |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // A writer that came just now would have us sent SIGIO, which kills. SIGURG is ignored.
    if !succeeds(F_SETSIG, libc::SIGURG) {
        return true;
    }
    let deadline = Instant::now() + grace;
    while !succeeds(libc::F_SETLEASE, libc::F_RDLCK) {
        if io::Error::last_os_error().kind() != io::ErrorKind::WouldBlock || Instant::now() >= deadline {
            return true;
        }
        thread::sleep(Duration::from_millis(1));
    }
    !succeeds(libc::F_SETLEASE, libc::F_UNLCK)
}
