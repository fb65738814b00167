//! Writing one of our own files in a directory store, atomically and durably.
//!
//! A new file is as private as its writer's umask makes it. One that replaces another also keeps that one's readers,
//! since agents depend on it already.

use std::{
    fs::{self, File, Metadata, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use object_store::PutPayload;
use rustix::fs::{XattrFlags, fsetxattr, lgetxattr};

const GROUP_READS: u32 = 0o040;
const ALL_READ: u32 = 0o044;
const ACL: &str = "system.posix_acl_access";
const MAX_ACL_BYTES: usize = 64 << 10;

/// The caller syncs the folders.
pub fn replace(path: &Path, bytes: &PutPayload) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    // No name of ours has a `#`, so listings pass over a draft that a crash has left.
    let mut draft = path.as_os_str().to_owned();
    draft.push(format!("#{}", fastrand::u32(..)));
    let mut file = File::create_new(&draft)?;
    let mut write = || {
        match fs::symlink_metadata(path) {
            Ok(old) if old.is_file() => keep_readers(path, &old, &file)?,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        bytes.iter().try_for_each(|piece| file.write_all(piece))?;
        super::folder::sync(Ok(file.try_clone()?))?;
        fs::rename(&draft, path)
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Nobody gains access whom neither the old file nor the umask gave it.
fn keep_readers(path: &Path, old: &Metadata, file: &File) -> io::Result<()> {
    let new = file.metadata()?;
    if new.mode() & ALL_READ == ALL_READ {
        return Ok(());
    }
    let mut readers = old.mode() & ALL_READ;
    let mut are_kept = true;
    if readers == GROUP_READS && old.gid() != new.gid() && fchown(file, None, Some(old.gid())).is_err() {
        (readers, are_kept) = (0, false);
    }
    let mut acl = vec![0; MAX_ACL_BYTES];
    if readers == GROUP_READS
        && let Ok(len) = lgetxattr(path, ACL, &mut acl[..])
    {
        // The group's bits then speak of those whom the list names.
        are_kept = fsetxattr(file, ACL, &acl[..len], XattrFlags::empty()).is_ok();
        readers = if are_kept { readers } else { 0 };
    }
    if readers & !new.mode() != 0 {
        file.set_permissions(Permissions::from_mode(new.mode() & 0o777 | readers))?;
    }
    if readers != ALL_READ && old.uid() != new.uid() {
        are_kept &= fchown(file, Some(old.uid()), None).is_ok() || readers != 0;
    }
    if !are_kept {
        tracing::warn!("{} gets another owner or group; check that agents can still read it", path.display());
    }
    Ok(())
}
