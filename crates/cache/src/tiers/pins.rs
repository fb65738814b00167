//! A pin is an empty file `pin.DIGEST.NAME` in the root of every tier, apart from any copy. It takes no room, and cannot
//! be half written. A version is pinned if any tier says so. Everything here blocks, on a disk for ever.
//!
//! An `unpin` leaves an empty file `unpin.DIGEST` in memory, which overrules the older pins of tiers that it did not reach.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    time::SystemTime,
};

use chainload_model::{Digest, ModelRef};

use crate::tiers::{
    files::{open_for_writing, stat},
    record::RECORD,
    root::{TierPath, parse_replica_name},
};

const PREFIX: &str = "pin.";
const UNPIN_PREFIX: &str = "unpin.";
/// Earlier builds keep a pin under this name in each replica's folder. It is written for them, in case of a rollback.
pub(crate) const OLD_PIN: &str = "pinned";
/// Lies beside [`OLD_PIN`] once that is durable. Earlier builds ignore it, so by itself it shows their `unpin`.
const WITNESS: &str = "pinned.witness";

/// The pin that a name in a tier's root stands for, if any.
pub(crate) fn parse(name: &str) -> Option<ModelRef> {
    let (digest, name) = name.strip_prefix(PREFIX)?.split_once('.')?;
    Some(ModelRef { name: name.replace('+', "/"), digest: digest.parse().ok()? })
}

pub(crate) fn parse_unpin(name: &str) -> Option<Digest> {
    name.strip_prefix(UNPIN_PREFIX)?.parse().ok()
}

pub(crate) fn write(root: &TierPath, model: &ModelRef, not_before: Option<SystemTime>) -> io::Result<()> {
    root.renew_root()?;
    _ = fs::remove_file(unpin_path(root, model.digest));
    touch(&path(root, model), not_before)?;
    let folders = folders_of(root, model.digest).unwrap_or_default();
    // One with no record is being removed, or will inherit the pin. A failure costs this build nothing.
    for folder in folders.iter().filter(|folder| stat(&folder.join(RECORD)).is_ok()) {
        _ = write_old(folder);
    }
    root.sync_root()
}

/// Gives a new replica's folder its [`OLD_PIN`], if its tier has the pin.
pub(crate) fn inherit(folder: &TierPath, digest: Digest) {
    let is_pinned = || pins_of(&folder.root(), digest).is_ok_and(|pins| !pins.is_empty());
    // An `unpin` may have come and gone meanwhile, and then a `pin`.
    while is_pinned() && write_old(folder).is_ok() && !is_pinned() {
        _ = remove_old(folder);
    }
}

fn write_old(folder: &TierPath) -> io::Result<()> {
    [OLD_PIN, WITNESS].into_iter().try_for_each(|name| {
        open_for_writing(&folder.join(name)).and_then(|_| File::open(folder)?.sync_all())
    })
}

fn remove_old(folder: &TierPath) -> io::Result<bool> {
    remove_for_good(folder, WITNESS)?;
    remove_for_good(folder, OLD_PIN)
}

/// What one copy says of an earlier build's `unpin`.
pub(crate) enum OldUnpin {
    NoLaterThan(SystemTime),
    /// That build would still call the version pinned.
    Refuted,
}

pub(crate) fn old_unpins(root: &TierPath, digest: Digest) -> io::Result<Vec<OldUnpin>> {
    let mut signs = Vec::new();
    for folder in folders_of(root, digest)? {
        if folder.join(OLD_PIN).try_exists()? {
            signs.push(OldUnpin::Refuted);
        } else if folder.join(WITNESS).try_exists()? && folder.join(RECORD).try_exists()? {
            signs.push(OldUnpin::NoLaterThan(fs::metadata(&folder)?.modified()?));
        }
    }
    Ok(signs)
}

/// Whether it is missing, or older than `time`.
pub(crate) fn is_wanting(root: &TierPath, model: &ModelRef, time: Option<SystemTime>) -> bool {
    let path = path(root, model);
    let is_older = |time| fs::symlink_metadata(&path).and_then(|it| it.modified()).is_ok_and(|it| it < time);
    stat(&path).map_or_else(|error| error.kind() == ErrorKind::NotFound, |_| time.is_some_and(is_older))
}

/// Returns whether there was one.
pub(crate) fn remove(root: &TierPath, digest: Digest) -> io::Result<bool> {
    let mut was_there = false;
    for name in pins_of(root, digest)? {
        was_there |= remove_for_good(root, &name)?;
    }
    for folder in folders_of(root, digest)? {
        was_there |= remove_old(&folder)?;
    }
    root.sync_root().map(|()| was_there)
}

/// For a memory tier, once its pin has been removed.
pub(crate) fn note_unpin(root: &TierPath, digest: Digest) -> io::Result<()> {
    touch(&unpin_path(root, digest), None)
}

pub(crate) fn unpinned_at(root: &TierPath, digest: Digest) -> Option<SystemTime> {
    fs::symlink_metadata(unpin_path(root, digest)).ok()?.modified().ok()
}

/// Of the version's latest pin in this tier.
pub(crate) fn time(root: &TierPath, digest: Digest) -> io::Result<Option<SystemTime>> {
    let time = |name: &String| fs::symlink_metadata(root.join(name))?.modified();
    pins_of(root, digest)?.iter().try_fold(None, |latest, name| Ok(latest.max(Some(time(name)?))))
}

/// By any build.
pub(crate) fn was_pinned_since(root: &TierPath, digest: Digest, since: SystemTime) -> io::Result<bool> {
    let old = folders_of(root, digest)?.into_iter().map(|folder| folder.join(OLD_PIN));
    for pin in pins_of(root, digest)?.into_iter().map(|name| root.join(name)).chain(old) {
        match fs::symlink_metadata(&pin) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Ok(found) if found.modified()? <= since => {}
            found => return found.map(|_| true),
        }
    }
    Ok(false)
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

fn pins_of(root: &TierPath, digest: Digest) -> io::Result<Vec<String>> {
    Ok(root.names()?.into_iter().filter(|name| parse(name).is_some_and(|it| it.digest == digest)).collect())
}

fn folders_of(root: &TierPath, digest: Digest) -> io::Result<Vec<TierPath>> {
    let is_its = |name: &String| parse_replica_name(name).is_some_and(|(_, of)| of == digest);
    Ok(root.names()?.into_iter().filter(is_its).map(|name| root.join(name)).collect())
}

fn path(root: &TierPath, model: &ModelRef) -> TierPath {
    root.join(format!("{PREFIX}{}.{}", model.digest, model.name.replace('/', "+")))
}

fn unpin_path(root: &TierPath, digest: Digest) -> TierPath {
    root.join(format!("{UNPIN_PREFIX}{digest}"))
}

fn touch(path: &TierPath, not_before: Option<SystemTime>) -> io::Result<()> {
    let file = open_for_writing(path)?;
    file.set_modified(SystemTime::now().max(not_before.unwrap_or(SystemTime::UNIX_EPOCH)))
        .and_then(|()| file.sync_all())
}
