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
}

impl Lease {
    pub(crate) fn take(path: PathBuf, lock_path: PathBuf) -> Result<Self, Error> {
        match File::open(&lock_path).and_then(|lock| Ok(lock.try_lock_shared().map(|()| lock)?)) {
            Ok(lock) => Ok(Self { path, lock }),
            Err(source) => Err(Error::Lease { path: lock_path, source }),
        }
    }

    /// A read-only directory that holds exactly the version's files.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Whoever inherits this descriptor shares the lease.
impl AsFd for Lease {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.lock.as_fd()
    }
}
