//! Temporary folders that outlive a kill. Their users share a lock on the folder itself, and whoever gets that lock alone
//! may delete it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// Calls `make` again if the folder is deleted before we have its lock.
pub fn share(make: impl Fn() -> io::Result<PathBuf>) -> io::Result<(PathBuf, File)> {
    loop {
        let path = make()?;
        match File::open(&path).and_then(|lock| lock.lock_shared().map(|()| lock)) {
            Ok(lock) if is_at(&lock, &path) => return Ok((path, lock)),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
}

/// Only a folder of this user's, and no link to one.
pub fn take_if_unused(path: &Path) -> Option<File> {
    let found = path.symlink_metadata().ok()?;
    let is_ours = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    is_ours.then(|| File::open(path).ok())?.filter(|lock| lock.try_lock().is_ok() && is_at(lock, path))
}

/// None if it cannot be read.
pub fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

fn is_at(lock: &File, path: &Path) -> bool {
    lock.metadata().ok().zip(path.metadata().ok()).is_some_and(|(held, named)| held.ino() == named.ino())
}
