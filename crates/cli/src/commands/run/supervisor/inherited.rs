//! The descriptors that our caller has handed down. They are for the command: if we kept a copy, the other end of a
//! pipe would not see the command close it.

#![expect(unsafe_code, reason = "the standard library cannot take over descriptors that it did not open")]

use std::{
    fs::{self, File},
    os::fd::{FromRawFd, RawFd},
    path::PathBuf,
};

use nix::libc;

/// Closes all but the standard streams and the leases, which it returns with their paths. Those of an outer `run`
/// are among them. Call it once, while nothing here owns a descriptor that an exec would keep.
pub fn close_all_but_leases() -> Vec<(PathBuf, File)> {
    let listed = Vec::from_iter(fs::read_dir("/proc/self/fd").into_iter().flatten().flatten());
    let take = |entry: fs::DirEntry| {
        let number: RawFd = entry.file_name().to_str()?.parse().ok().filter(|&it| it > 2)?;
        // SAFETY: it takes only numbers.
        let is_inherited = unsafe { libc::fcntl(number, libc::F_GETFD) } == 0;
        // SAFETY: it is open, and it is nobody's, since whatever Rust opens is closed by an exec.
        let file = is_inherited.then(|| unsafe { File::from_raw_fd(number) })?;
        Some((fs::read_link(entry.path()).ok().filter(|path| chainload_cache::is_lease(path))?, file))
    };
    listed.into_iter().filter_map(take).collect()
}
