//! A pin is an empty file `pin.DIGEST.NAME` in the root of every tier, apart from any copy. It takes no room, and cannot
//! be half written. A version is pinned if any tier says so. Everything here blocks, on a disk for ever.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
};

use chainload_model::{Digest, ModelRef};

use crate::tiers::{
    files::{open_for_writing, stat},
    root::TierPath,
};

const PREFIX: &str = "pin.";
/// Earlier builds kept a pin under this name in each replica's folder.
pub(crate) const OLD_PIN: &str = "pinned";

/// The pin that a name in a tier's root stands for, if any.
pub(crate) fn parse(name: &str) -> Option<ModelRef> {
    let (digest, name) = name.strip_prefix(PREFIX)?.split_once('.')?;
    Some(ModelRef { name: name.replace('+', "/"), digest: digest.parse().ok()? })
}

pub(crate) fn write(root: &TierPath, model: &ModelRef) -> io::Result<()> {
    root.renew_root()?;
    open_for_writing(&path(root, model))?.sync_all()?;
    root.sync_root()
}

pub(crate) fn is_missing(root: &TierPath, model: &ModelRef) -> bool {
    stat(&path(root, model)).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Returns whether there was one.
pub(crate) fn remove(root: &TierPath, digest: Digest) -> io::Result<bool> {
    let mut was_there = false;
    for name in root.names()? {
        if parse(&name).is_some_and(|pin| pin.digest == digest) {
            was_there |= remove_for_good(root, &name)?;
        } else if name.starts_with(&format!("{digest}.")) {
            was_there |= remove_for_good(&root.join(name), OLD_PIN)?;
        }
    }
    root.sync_root().map(|()| was_there)
}

/// Returns whether it was there. If not, whoever removed it may not have synced, so this does all the same.
pub(crate) fn remove_for_good(folder: &TierPath, name: &str) -> io::Result<bool> {
    let unless_gone = |result: io::Result<()>| match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
        result => result.map(|()| true),
    };
    let path = folder.join(name);
    let was_there = unless_gone(fs::symlink_metadata(&path).and_then(|_| fs::remove_file(&path)))?;
    unless_gone(File::open(folder).and_then(|folder| folder.sync_all())).map(|_| was_there)
}

fn path(root: &TierPath, model: &ModelRef) -> TierPath {
    root.join(format!("{PREFIX}{}.{}", model.digest, model.name.replace('/', "+")))
}
