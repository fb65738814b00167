use std::{
    fs::File,
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
};

use crate::Error;

/// Keeps a version in memory until it is dropped, or the process ends.
///
/// It is a shared `flock`, held by the kernel, so it outlives the agent and needs no renewing.
#[derive(Debug)]
pub struct Lease {
    path: PathBuf,
    lock: File,
    is_tied: bool,
}

impl Lease {
    pub(crate) fn take(path: PathBuf, lock_path: PathBuf, is_tied: bool) -> Result<Self, Error> {
        match File::open(&lock_path).and_then(|lock| Ok(lock.try_lock_shared().map(|()| lock)?)) {
            Ok(lock) => Ok(Self { path, lock, is_tied }),
            Err(source) => Err(Error::Lease { path: lock_path, source }),
        }
    }

    /// A read-only directory that holds exactly the version's files.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether it lasts as long as this process, even without its descriptor. That must have been asked for,
    /// and the agent must be able to see the process.
    pub fn is_tied(&self) -> bool {
        self.is_tied
    }
}

/// Whoever inherits this descriptor shares the lease.
impl AsFd for Lease {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.lock.as_fd()
    }
}
