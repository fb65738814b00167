//! A lease that no process holds, as a Kubernetes volume's is. It lasts until it is ended, or the node reboots.
//!
//! It is an ordinary lease's file with a link beside it, whose text names the holder. Only root and the agent's user
//! can make one. The holder makes it while it still has the lock, so whoever tries the lock first misses neither.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

pub fn begin(lease: &Path, holder: &str) -> io::Result<()> {
    symlink(holder, link_of(lease))
}

/// One that has ended already is no error.
pub fn end(lease: &Path) -> io::Result<()> {
    fs::remove_file(link_of(lease)).or_else(|error| if may_exist(lease) { Err(error) } else { Ok(()) })
}

pub fn holder(lease: &Path) -> io::Result<String> {
    Ok(fs::read_link(link_of(lease))?.to_string_lossy().into_owned())
}

/// Says yes when in doubt.
pub fn may_exist(lease: &Path) -> bool {
    !holder(lease).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

fn link_of(lease: &Path) -> PathBuf {
    lease.with_file_name(format!("holder-of-{}", lease.file_name().unwrap_or_default().display()))
}
