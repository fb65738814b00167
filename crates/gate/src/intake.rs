//! How `chainload gate` is told to mount no more gates, as it must be before its gates are waited for.
//!
//! It makes an empty file beside its socket, and each gate is mounted under a shared lock on that. So once
//! `flock FILE rm FILE` has returned, the mount table has every gate that this service will ever mount.

use std::{
    env,
    fs::File,
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

/// Names the file to a keeper.
pub(crate) const VARIABLE: &str = "_CHAINLOAD_GATE_INTAKE";
pub(crate) const CLOSED: &str = "`chainload gate` is about to stop";

/// Returns the file's path.
pub(crate) fn open(socket: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(socket.with_added_extension("open"))?;
    File::options().append(true).create(true).mode(0o600).open(&path).map(|_| path)
}

/// For a keeper, which holds the result until it has mounted. An agent's own has no such file.
pub(crate) fn enter() -> io::Result<Option<File>> {
    let Some(path) = env::var_os(VARIABLE) else { return Ok(None) };
    match File::open(path).and_then(|file| file.lock_shared().map(|()| file)) {
        Ok(file) if file.metadata()?.nlink() > 0 => Ok(Some(file)),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Err(io::Error::other(CLOSED)),
    }
}
