//! Whether a job has got as far as opening its models' weights.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsString,
    io,
    mem::MaybeUninit,
    os::fd::OwnedFd,
    path::PathBuf,
};

use chainload_client::Lease;
use chainload_model::FileEntry;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

pub struct Reading {
    events: OwnedFd,
    /// For each lease's file, and each ending that its weights have, the watches on those that nobody has opened yet.
    unopened: HashMap<PathBuf, HashMap<OsString, HashSet<i32>>>,
}

impl Reading {
    /// Due before the command starts.
    pub fn watch(leases: &[Lease]) -> io::Result<Self> {
        let (events, mut unopened) =
            (inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?, HashMap::new());
        for lease in leases {
            let formats: &mut HashMap<_, HashSet<_>> = unopened.entry(lease.file().to_owned()).or_default();
            let is_weights = |name: &String| {
                let size = lease.path().join(name).metadata().map_or(0, |it| it.len());
                FileEntry { path: name.clone(), size }.is_weights()
            };
            let weights = Vec::from_iter(lease.files().iter().filter(|it| is_weights(it)).cloned());
            for name in if weights.is_empty() { lease.files() } else { &weights } {
                let path = lease.path().join(name);
                let watch = inotify::add_watch(&events, &path, WatchFlags::OPEN | WatchFlags::ONESHOT)?;
                let ending = path.extension().filter(|_| !weights.is_empty()).unwrap_or_default();
                formats.entry(ending.to_owned()).or_default().insert(watch);
            }
        }
        Ok(Self { events, unopened })
    }

    /// A model may come in several formats, of which a program needs one.
    pub fn is_done_with(&mut self, lease: &Lease) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = events.next() {
            if event.events().contains(inotify::ReadFlags::OPEN) {
                self.unopened
                    .values_mut()
                    .flat_map(HashMap::values_mut)
                    .for_each(|it| _ = it.remove(&event.wd()));
            }
        }
        self.unopened.get(lease.file()).is_some_and(|formats| formats.values().any(HashSet::is_empty))
    }
}
