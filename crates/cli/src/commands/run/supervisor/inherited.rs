//! The descriptors that our caller has handed down. They are for the command: if we kept a copy, the other end of a
//! pipe would not see the command close it.

#![expect(unsafe_code, reason = "the standard library cannot take over descriptors that it did not open")]

use std::{
    fs::{self, File},
    os::fd::{FromRawFd, RawFd},
    path::PathBuf,
};

use nix::libc;
use rustix::fs::{AtFlags, FileType, StatxFlags, statx};

/// Closes all but the standard streams and the leases, which it returns with their paths. Those of an outer `run`
/// are among them. Call it once, while nothing here owns a descriptor that an exec would keep.
pub fn close_all_but_leases() -> Vec<(PathBuf, File)> {
    let as_lease =
        |(link, file)| Some((fs::read_link(link).ok().filter(|path| chainload_cache::is_lease(path))?, file));
    take_all().filter_map(as_lease).collect()
}

/// As [`close_all_but_leases`], but it returns the folders. It asks no file system, since one may hang.
pub fn close_all_but_folders() -> Vec<File> {
    let is_folder = |file: &File| {
        statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)
            .is_ok_and(|it| FileType::from_raw_mode(it.stx_mode.into()).is_dir())
    };
    take_all().map(|(_, file)| file).filter(is_folder).collect()
}

/// Each comes with its link in `/proc`.
fn take_all() -> impl Iterator<Item = (PathBuf, File)> {
    let listed = Vec::from_iter(fs::read_dir("/proc/self/fd").into_iter().flatten().flatten());
    let take = |entry: fs::DirEntry| {
        let number: RawFd = entry.file_name().to_str()?.parse().ok().filter(|&it| it > 2)?;
        // SAFETY: it takes only numbers.
        let is_inherited = unsafe { libc::fcntl(number, libc::F_GETFD) } == 0;
        // SAFETY: it is open, and it is nobody's, since whatever Rust opens is closed by an exec.
        let file = is_inherited.then(|| unsafe { File::from_raw_fd(number) })?;
        Some((entry.path(), file))
    };
    listed.into_iter().filter_map(take)
}
