//! Opening a file of a directory store. Whoever may publish decides what lies there, and the agent can
//! read much that they cannot. So links are followed only to regular files inside the store.

use std::{
    fs::{self, File},
    io,
    os::fd::OwnedFd,
    path::{Component, Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags, fcntl_setfl, open, openat},
    io::Errno,
};

use super::fresh::refresh;

const WALK: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// Something is there that will never be read.
#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    /// One error for both, which tells nothing of what exists outside.
    #[error(
        "it is behind a link that is broken or leads out of the store; the store must hold a link's target too"
    )]
    Link,
    #[error("it is not a regular file")]
    Kind,
}

pub fn open_inside(root: &Path, path: &str) -> io::Result<File> {
    refresh(root, path);
    // Resolving costs more than reading a small file does, and most paths have no link.
    if let Ok(file) = open_folder(root).and_then(|root| open_beneath(&root, Path::new(path))) {
        return Ok(file);
    }
    let real_root = real_root(root)?;
    let real = fs::canonicalize(real_root.join(path));
    let Some(inside) = real.as_ref().ok().and_then(|real| real.strip_prefix(&real_root).ok()) else {
        let has_link = Path::new(path).ancestors().any(|above| real_root.join(above).is_symlink());
        // Errors of the mount itself may pass.
        let is_ours = |error: &io::Error| !has_link || is_transient(error);
        return Err(real.err().filter(is_ours).unwrap_or_else(|| io::Error::other(Unfit::Link)));
    };
    // The resolved path has no links, so one that is met now was swapped in meanwhile.
    open_beneath(&open_folder(&real_root)?, inside)
}

/// A mistyped directory must not look like an empty store, and a mount may yet appear.
pub fn real_root(root: &Path) -> io::Result<PathBuf> {
    fs::canonicalize(root).ok().filter(|root| root.is_dir()).ok_or_else(|| {
        io::Error::other(format!(
            "{} is not a directory that can be opened; check --store, and the mount",
            root.display()
        ))
    })
}

pub fn open_folder(path: &Path) -> io::Result<OwnedFd> {
    Ok(open(path, WALK, Mode::empty())?)
}

/// Opens a regular file, and follows no link on the way.
pub fn open_beneath(top: &OwnedFd, path: &Path) -> io::Result<File> {
    if !path.components().all(|part| matches!(part, Component::Normal(_))) {
        return Err(io::Error::other(Unfit::Link));
    }
    let mut folder = None;
    for name in path.parent().into_iter().flatten() {
        folder = Some(openat(folder.as_ref().unwrap_or(top), name, WALK | OFlags::NOFOLLOW, Mode::empty())?);
    }
    // Opening a named pipe would block, and so would a file on which its owner holds a lease.
    let read = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let name = path.file_name().ok_or_else(|| io::Error::other(Unfit::Kind))?;
    let file = match openat(folder.as_ref().unwrap_or(top), name, read, Mode::empty()) {
        Err(Errno::NXIO) => return Err(io::Error::other(Unfit::Kind)),
        opened => File::from(opened?),
    };
    if !file.metadata()?.is_file() {
        return Err(io::Error::other(Unfit::Kind));
    }
    fcntl_setfl(&file, OFlags::empty())?;
    Ok(file)
}

fn is_transient(error: &io::Error) -> bool {
    let lasting = [Errno::NOENT, Errno::NOTDIR, Errno::ACCESS, Errno::LOOP, Errno::NAMETOOLONG];
    Errno::from_io_error(error).is_none_or(|errno| !lasting.contains(&errno))
}
