//! Reaching a folder that other users may write to, without being led anywhere else.

use std::{
    ffi::{OsStr, OsString},
    fs::File,
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags, mkdirat, openat, readlinkat},
    io::Errno,
};

use crate::{MAX_LINKS, STICKY, is_shared, is_trusted};

/// Opens the folder at `path` below `start`, and makes those that are missing. It follows only links that no
/// other user can have put there. The handle stays with its folder, whatever is renamed later.
pub fn open_dirs(start: &File, path: &Path) -> io::Result<File> {
    let backwards = |path: &Path| path.iter().rev().map(OsString::from).collect::<Vec<_>>();
    let open = |at: &File, name: &OsStr| {
        openat(at, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty()).map(File::from)
    };
    let (mut at, mut steps, mut links) = (start.try_clone()?, backwards(path), 0);
    while let Some(step) = steps.pop() {
        let next = match open(&at, &step) {
            Err(Errno::NOENT) => match mkdirat(&at, &step, Mode::from(0o777)) {
                Ok(()) | Err(Errno::EXIST) => open(&at, &step)?,
                Err(error) => return Err(error.into()),
            },
            next => next?,
        };
        let found = next.metadata()?;
        if found.is_dir() {
            at = next;
            continue;
        }
        if !found.is_symlink() || links == MAX_LINKS {
            return Err(if found.is_symlink() { Errno::LOOP } else { Errno::NOTDIR }.into());
        }
        let folder = at.metadata()?;
        let is_guarded = !is_shared(&folder) || folder.mode() & STICKY != 0;
        if !(is_trusted(found.uid()) && is_trusted(folder.uid()) && is_guarded) {
            let name = PathBuf::from(step);
            return Err(io::Error::other(format!("another user may have made the link {}", name.display())));
        }
        links += 1;
        steps.extend(backwards(OsStr::from_bytes(readlinkat(&next, "", [])?.as_bytes()).as_ref()));
    }
    Ok(at)
}
