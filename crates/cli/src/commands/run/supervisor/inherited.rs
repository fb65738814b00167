//! The descriptors that our caller has handed down. They are for the command: if we kept a copy, the other end of a
//! pipe would not see the command close it.

#![expect(unsafe_code, reason = "the standard library cannot take over descriptors that it did not open")]

use std::{
    fs::{self, File},
    io,
    os::fd::{AsFd, FromRawFd, IntoRawFd, RawFd},
    path::PathBuf,
};

use nix::libc;
use rustix::fs::{AtFlags, FileType, StatxFlags, statx};

/// Closes all but the standard streams and the leases, which it returns. Those of an outer `run`
/// are among them. Call it while nothing here owns a descriptor that an exec would keep.
pub fn close_all_but_leases() -> Vec<File> {
    let as_lease =
        |(link, file)| fs::read_link(link).is_ok_and(|it| chainload_cache::is_lease(&it)).then_some(file);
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
    listed.into_iter().filter_map(|it| Some((it.path(), take(it.file_name().to_str()?.parse().ok()?)?)))
}

/// One that is inherited, is no standard stream, and has not been taken yet.
pub fn take(number: RawFd) -> Option<File> {
    // SAFETY: they take only numbers.
    let is_ours = number > 2
        && unsafe {
            libc::fcntl(number, libc::F_GETFD) == 0
                && libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC) == 0
        };
    // SAFETY: it is open, and was nobody's, since whatever Rust opens or we take is closed by an exec.
    is_ours.then(|| unsafe { File::from_raw_fd(number) })
}

/// Leaves a copy open for all that we start. Its number is beyond those that shell scripts redirect.
pub fn hand_down(file: impl AsFd) -> io::Result<()> {
    let copy = rustix::io::fcntl_dupfd_cloexec(&file, 100).or_else(|_| rustix::io::dup(&file))?;
    rustix::io::fcntl_setfd(&copy, rustix::io::FdFlags::empty())?;
    _ = copy.into_raw_fd();
    Ok(())
}
