//! What stands in for passthrough: each file that has arrived is bind-mounted over its name in the gate.
//!
//! An `open` that was waiting is then told that its inode is stale. The kernel walks the path once more by itself,
//! and finds the real file. All this walks our own mount, so the thread that answers the kernel must not do it.

use std::{
    collections::HashSet,
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
};

use fuser::{Errno, FileHandle, FopenFlags};
use parking_lot::Mutex;
use rustix::mount::mount_bind;

use super::{
    copy::{TierCopy, beneath, detach, owned, path_of},
    waiting::Open,
};
use crate::MODEL;

/// A namespace may have 100,000 mounts, and whatever lists them slows down long before that.
pub(super) const MOST_FILES: usize = 8192;

/// Each thread that has been sent to look for a file's bind, with that file.
#[derive(Default)]
pub(super) struct Binds(Mutex<HashSet<(u32, usize)>>);

impl Binds {
    /// Gives the call back if it must go on waiting.
    pub fn answer(&self, copy: &TierCopy, open: Open) -> Option<Open> {
        if copy.find(open.file).is_none() {
            return Some(open);
        }
        _ = update(copy, open.file);
        match self.0.lock().insert((open.thread, open.file)) {
            true => open.reply.error(Errno::ESTALE),
            // It sees no bind, as in a sandbox with mounts of its own, and the kernel would not try a third time.
            false => open.reply.opened(FileHandle(0), FopenFlags::FOPEN_NOFLUSH),
        }
        None
    }
}

/// For a reader that sees no bind. The kernel keeps these bytes as a second copy, while it has memory to spare.
pub(super) fn read(copy: &TierCopy, file: usize, offset: u64, most: u32) -> io::Result<Vec<u8>> {
    let (handle, found) = copy.find(file).ok_or(io::ErrorKind::NotFound)?;
    let mut bytes = vec![0; found.len().saturating_sub(offset).min(most.into()) as usize];
    File::open(path_of(&handle))?.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Binds the file or unbinds it.
pub(super) fn update(copy: &TierCopy, file: usize) -> io::Result<()> {
    let path = format!("{MODEL}/{}", copy.plan.files[file].path);
    let real = copy.find(file).map(|(handle, _)| handle);
    if !copy.has_bell() || real.as_ref().map_or(Ok(false), |real| leads_to(copy, &path, real))? {
        return Ok(());
    }
    let (folder, name) = path.rsplit_once('/').expect("it was joined to a folder");
    detach(&copy.point.enter(folder)?, name)?;
    real.map_or(Ok(()), |real| bind(copy, &real, &path))
}

/// Puts the copy's own directory over the gate's, or takes it away. Passthrough does so too: to unmount the gate instead
/// would leave a reader's working directory, and the files that it has open, with no path.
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
