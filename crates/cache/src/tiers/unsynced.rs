//! Keeps a file on disk open from a write until the sync that covers it.
//!
//! Linux tells of a lost write only through the descriptors that were open by then. One that is opened later hears
//! nothing if another has heard it, or if the inode has left memory in between.
//!
//! Closing may block, so a descriptor that is taken from here is not dropped under a lock.

use std::{fs::File, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Of the whole process: a sixteenth of the usual 1,024 descriptors.
pub(crate) const MOST_KEPT: usize = 64;

static PERMITS: Semaphore = Semaphore::const_new(MOST_KEPT);

#[derive(Default)]
pub(crate) struct UnsyncedFile(Mutex<Option<(Arc<File>, SemaphorePermit<'static>)>>);

impl UnsyncedFile {
    /// For a descriptor that has just been written through. Returns whether it, or an earlier one, is kept.
    pub fn keep(&self, file: &Arc<File>) -> bool {
        let mut kept = self.0.lock();
        if kept.is_none() {
            *kept = PERMITS.try_acquire().ok().map(|permit| (file.clone(), permit));
        }
        kept.is_some()
    }

    pub fn get(&self) -> Option<Arc<File>> {
        self.0.lock().as_ref().map(|(file, _)| file.clone())
    }

    /// The next write to end keeps its own.
    pub fn take(&self) -> Option<Arc<File>> {
        self.0.lock().take().map(|(file, _)| file)
    }
}
