//! Seeing what other machines have done to a store on NFS.
//!
//! A client remembers for up to a minute that a name is absent, and which file it leads to. It forgets both when it
//! finds that the folder has changed. So each folder on the way is asked about first: one request each.

use std::{collections::BTreeMap, os::unix::fs::MetadataExt, path::Path};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FsWord, NFS_SUPER_MAGIC, StatxFlags, statfs, statx};

const FUSE: FsWord = 0x6573_5546;

/// Such a mount keeps caches that we cannot refresh.
pub fn is_in_user_space(path: &Path) -> bool {
    statfs(path).is_ok_and(|it| it.f_type == FUSE)
}

/// Due before `path` is looked up beneath `root`. What fails here will fail there too.
pub fn refresh(root: &Path, path: impl AsRef<Path>) {
    if !is_on_nfs(root) {
        return;
    }
    let mut folder = root.to_owned();
    for name in path.as_ref() {
        if statx(CWD, &folder, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS).is_err() {
            return;
        }
        folder.push(name);
    }
}

/// Asked once for each device, since some file systems put the question to a server.
fn is_on_nfs(root: &Path) -> bool {
    static KNOWN: Mutex<BTreeMap<u64, bool>> = Mutex::new(BTreeMap::new());
    let Ok(device) = root.metadata().map(|it| it.dev()) else { return false };
    if let Some(&known) = KNOWN.lock().get(&device) {
        return known;
    }
    let Ok(is_nfs) = statfs(root).map(|it| it.f_type == NFS_SUPER_MAGIC) else { return false };
    KNOWN.lock().insert(device, is_nfs);
    is_nfs
}
