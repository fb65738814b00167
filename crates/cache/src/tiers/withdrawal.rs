//! Makes sure that no later agent takes up a copy, long before its files have gone. This blocks, on a disk for ever.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
};

use chainload_model::Digest;

use crate::tiers::{
    folders::MARKS,
    record::RECORD,
    root::{TierPath, replica_folders},
};

/// The copies in a tier's folder that `is_meant` picks, by id and version. Returns whether there was one.
pub(crate) fn withdraw_each(root: &TierPath, is_meant: impl Fn(u64, Digest) -> bool) -> io::Result<bool> {
    let (names, mut was_there) = (root.names()?, false);
    for (_, dir) in replica_folders(root, &names).filter(|&((id, digest), _)| is_meant(id, digest)) {
        was_there |= root.require_fresh().and_then(|()| withdraw(&dir))?;
    }
    Ok(was_there)
}

/// Returns whether one would have. If not, whoever withdrew it may not have synced, so this does all the same.
/// A copy that had lost only its record would be kept.
pub(crate) fn withdraw(folder: &TierPath) -> io::Result<bool> {
    let unless_gone = |result: io::Result<()>| match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
        result => result.map(|()| true),
    };
    let mut was_there = false;
    for path in [RECORD, MARKS].map(|name| folder.join(name)) {
        was_there |= unless_gone(fs::symlink_metadata(&path).and_then(|_| fs::remove_file(&path)))?;
    }
    unless_gone(File::open(folder).and_then(|folder| folder.sync_all())).map(|_| was_there)
}
