//! What stands in for passthrough: each file that has arrived is bind-mounted over its name in the gate.
//!
//! An `open` that was waiting is then told that its inode is stale. The kernel walks the path once more by itself,
//! and finds the real file. All this walks our own mount, so the thread that answers the kernel must not do it.

use std::{fs::File, io, os::unix::fs::MetadataExt};

use fuser::Errno;
use rustix::mount::mount_bind;

use super::{
    copy::{TierCopy, beneath, detach, owned, path_of},
    waiting::Open,
};
use crate::MODEL;

/// A namespace may have 100,000 mounts, and whatever lists them slows down long before that.
pub(super) const MOST_FILES: usize = 8192;

/// Gives the call back if it must go on waiting.
pub(super) fn answer(copy: &TierCopy, open: Open) -> Option<Open> {
    if !update(copy, open.file).unwrap_or(false) {
        return Some(open);
    }
    open.reply.error(Errno::ESTALE);
    None
}

/// Binds the file or unbinds it, and returns whether it is bound.
pub(super) fn update(copy: &TierCopy, file: usize) -> io::Result<bool> {
    let path = format!("{MODEL}/{}", copy.plan.files[file].path);
    let real = copy.find(file).map(|(handle, _)| handle);
    if real.as_ref().map_or(Ok(false), |real| leads_to(copy, &path, real))? {
        return Ok(true);
    }
    let (folder, name) = path.rsplit_once('/').expect("it was joined to a folder");
    detach(&copy.point.enter(folder)?, name)?;
    real.map_or(Ok(false), |real| bind(copy, &real, &path).map(|()| true))
}

/// Puts the copy's own directory over the gate's, or takes it away. To unmount the gate instead would take the binds
/// from a reader whose working directory is in it.
pub(super) fn set_covered(copy: &TierCopy, is_covered: bool) -> io::Result<()> {
    let real = owned(beneath(&copy.home, MODEL)?, copy.point.user)?;
    match (leads_to(copy, MODEL, &real)?, is_covered) {
        (false, true) => bind(copy, &real, MODEL),
        (true, false) => detach(&copy.point.enter(".")?, MODEL),
        _ => Ok(()),
    }
}

fn leads_to(copy: &TierCopy, path: &str, real: &File) -> io::Result<bool> {
    let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
    Ok(identity(&copy.point.enter(path)?)? == identity(real)?)
}

fn bind(copy: &TierCopy, real: &File, path: &str) -> io::Result<()> {
    Ok(mount_bind(path_of(real), path_of(&owned(copy.point.enter(path)?, copy.point.user)?))?)
}
