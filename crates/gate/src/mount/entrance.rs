//! Keeps out whoever is not [proven](super::proof) to be a reader, until the version is whole. Nothing would end such a
//! process if the gate died or the load failed, and it would then take late files for absent.
//!
//! Every path into the gate passes the name [`MODEL`]. While the entrance is *shut*, the kernel may not remember that name,
//! and so asks for each walk, in the name of the thread that walks. An outsider is answered once the copy's own directory
//! covers the gate's, and lands in that.

use std::{
    collections::HashSet,
    fs, io,
    path::Path,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use chainload_paths::gate::BYPASSED;
use parking_lot::Mutex;

use super::{
    copy::{TierCopy, path_of},
    notes::Note,
    proof::{Readers, has_a_lease_mapped, note_entry},
    server::Server,
};
use crate::MODEL;

/// Each takes an inode of the tier. Later readers are proven only by their descriptors and ancestors.
const MOST_ENTRIES: usize = 4096;

pub(super) struct Entrance {
    is_open: AtomicBool,
    /// The threads that have been let in since the last look at the tier.
    admitted: Mutex<HashSet<u32>>,
    entries: AtomicUsize,
}

impl Entrance {
    pub fn new(copy: &TierCopy) -> Self {
        let is_open = copy.has_declared(BYPASSED) || copy.is_whole_and_spread();
        Self { is_open: is_open.into(), admitted: Mutex::default(), entries: 0.into() }
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(SeqCst)
    }

    /// Unless it `may_wait`, it looks only for the proofs that are quick to find.
    pub fn admits(&self, copy: &TierCopy, thread: u32, may_wait: bool) -> bool {
        if self.is_open() || self.admitted.lock().contains(&thread) {
            return true;
        }
        let (home, folder) = (path_of(&copy.home), Path::new("/proc").join(thread.to_string()));
        let is_a_reader = Readers::of(home.clone()).include(&folder)
            || may_wait && has_a_lease_mapped(&folder, &copy.plan.place.name);
        if is_a_reader {
            self.admitted.lock().insert(thread);
            if self.entries.load(SeqCst) < MOST_ENTRIES && note_entry(&home, &folder).is_some() {
                self.entries.fetch_add(1, SeqCst);
            }
        }
        is_a_reader
    }

    pub fn forget_threads(&self) {
        self.admitted.lock().clear();
    }
}

/// A listing of the root tells the kernel anew for how long it may remember the name.
pub(super) fn set_open(server: &Server, is_open: bool) -> io::Result<()> {
    server.entrance.is_open.store(is_open, SeqCst);
    server.walker.run(|server, _| {
        let root = server.gate.copy.point.root()?;
        fs::read_dir(path_of(&root))?.try_for_each(|it| it.map(drop))
    })
}

/// If the kernel had dropped the name, the next walk would make all others wait for its answer. So the name is kept
/// while the entrance is shut, though that keeps the mount from ending.
pub(super) fn keep_name(server: &Server, is_needed: bool) -> io::Result<()> {
    server.walker.run(move |Server { gate, .. }, kept| {
        *kept = is_needed.then(|| gate.copy.point.enter(MODEL)).transpose()?;
        gate.notes.set(Note::NameIsKept, 1);
        Ok(())
    })
}
