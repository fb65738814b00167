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
use rustix::{
    fs::{Mode, OFlags, XattrFlags, fgetxattr, fremovexattr, fsetxattr, lgetxattr, open},
    io::Errno,
};

use super::{
    acl::{ACL, Acl, NFS4_ACL, attribute},
    fresh::is_in_user_space,
    modes::Access,
};

/// No name of ours has it, so listings pass over a draft that a crash has left.
const DRAFT_MARK: char = '#';
const GROUP_READS: u32 = 0o040;
const GROUP_WRITES: u32 = 0o020;
const ALL_READ: u32 = 0o044;
const ALL_LIST: u32 = 0o055;

/// The file keeps the readers of `forerunner`, which is usually `path` itself. If it tells of a version whose `manifest`
/// is private, it gets that one's readers in place of the umask's. The caller syncs the folders.
pub fn replace(
    path: &Path,
    bytes: &PutPayload,
    forerunner: &Path,
    manifest: Option<&Path>,
) -> io::Result<()> {
    through_draft(path, bytes, |draft| {
        let private = match manifest {
            Some(path) => look(path)?.filter(|it| it.mode() & ALL_READ != ALL_READ).map(|it| (path, it)),
            None => None,
        };
        let file = if private.is_some() {
            Access::PRIVATE.or_at_most(Access::PUBLIC).create_in_same_store(draft)?
        } else {
            draft.parent().map_or(Ok(()), fs::create_dir_all)?;
            File::create_new(draft)?
        };
        for (path, old) in private.into_iter().chain(look(forerunner)?.map(|it| (forerunner, it))) {
            keep_readers(path, &old, &file)?;
        }
        Ok(file)
    })
}

/// The same for a copy of other files' bytes, whose readers it gets instead.
pub fn replace_with(path: &Path, bytes: &PutPayload, access: Access) -> io::Result<()> {
    through_draft(path, bytes, |draft| access.create_in_same_store(draft))
}

/// The same for a manifest, which keeps its readers too: they may be loading from another place.
pub fn share(path: &Path, bytes: &PutPayload, access: Access) -> io::Result<()> {
    through_draft(path, bytes, |draft| {
        let file = access.create_in_same_store(draft)?;
        look(path)?.map_or(Ok(()), |old| keep_readers(path, &old, &file)).map(|()| file)
    })
}

/// The same for a file that hides nothing, and is for all who can enter the folder above its own.
pub fn announce(path: &Path, bytes: &PutPayload) -> io::Result<()> {
    let folder = path.parent().expect("it is in the store");
    fs::create_dir_all(folder)?;
    let mode = folder.metadata()?.mode() | folder.join("..").metadata()?.mode() | ALL_LIST;
    // The folder may be another's, and some mounts have no modes.
    _ = fs::set_permissions(folder, Permissions::from_mode(mode));
    let open_up = |file: &File| _ = set_mode(file, 0o644);
    through_draft(path, bytes, |draft| File::create_new(draft).inspect(open_up))
}

/// Gives a file that is more open than `manifest` just that one's readers.
pub fn narrow(path: &Path, manifest: &Path) -> io::Result<()> {
    let (Some(old), Some(wanted)) = (look(path)?, look(manifest)?) else { return Ok(()) };
    if old.mode() & ALL_READ & !wanted.mode() == 0 {
        return Ok(());
    }
    let file = File::from(open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?);
    _ = fremovexattr(&file, ACL);
    set_mode(&file, 0o600)?;
    keep_readers(manifest, &wanted, &file)
}

/// A publisher that is still at work on one writes it again.
pub fn remove_drafts(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().contains(DRAFT_MARK) {
            _ = fs::remove_file(entry.path());
        }
    }
}

fn look(path: &Path) -> io::Result<Option<Metadata>> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(|it| it.is_file().then_some(it)),
    }
}

fn through_draft(
    path: &Path,
    bytes: &PutPayload,
    create: impl FnOnce(&Path) -> io::Result<File>,
) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(format!("{DRAFT_MARK}{}", fastrand::u32(..)));
    let rename = || fs::rename(&draft, path).map_err(explain);
    let outcome = create(draft.as_ref()).and_then(|mut file| {
        bytes.iter().try_for_each(|piece| file.write_all(piece))?;
        sync(Ok(&file))?;
        // rclone begins to send a file when that is closed, and loses a rename that comes then.
        if is_in_user_space(draft.as_ref()) && is_rclone(&file) {
            return rename().and_then(|()| Ok(nix::unistd::close(file)?));
        }
        // Some mounts send the bytes only now. Dropping the file, or a clone of it, would hide their error.
        nix::unistd::close(file)?;
        rename()
    });
    outcome.inspect_err(|_| _ = fs::remove_file(&draft))
}

fn explain(error: io::Error) -> io::Error {
    let lacks_rename = matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::CrossesDevices);
    let (kind, advice) = match lacks_rename {
        true => {
            (io::ErrorKind::Unsupported, "; if this mount shows a bucket, give that bucket's URL as --store")
        }
        false => (error.kind(), ""),
    };
    io::Error::new(kind, format!("cannot rename a file there: {error}{advice}"))
}

fn is_rclone(file: &File) -> bool {
    let (Ok(meta), Ok(mounts)) = (file.metadata(), fs::read_to_string("/proc/self/mountinfo")) else {
        return false;
    };
    let device = format!("{}:{}", rustix::fs::major(meta.dev()), rustix::fs::minor(meta.dev()));
    mounts.lines().any(|it| it.split(' ').nth(2) == Some(&device) && it.contains(" - fuse.rclone "))
}

/// Whoever could read the old file, or could read a new one, can read this, and nobody else. The old owner, group and ACL
/// stay if they can, since their readers may be at work. An ACL names the rest.
fn keep_readers(path: &Path, old: &Metadata, file: &File) -> io::Result<()> {
    let new = file.metadata()?;
    if new.mode() & ALL_READ == ALL_READ {
        return Ok(());
    }
    let (mut mode, mut readers) = (new.mode(), old.mode() & ALL_READ);
    let of_old = |name: &str| attribute(|room| lgetxattr(path, name, room));
    let of_new = |name: &str| attribute(|room| fgetxattr(file, name, room));
    let present = || file.metadata().map(|it| Acl::new(&it, of_new(ACL).as_deref()));
    let old_acl = Acl::new(old, of_old(ACL).as_deref());
    let wanted = &old_acl.readers() | &present()?.readers();
    let mut are_kept = true;
    if readers == GROUP_READS && old.gid() != new.gid() {
        // That right was meant for another group.
        set_mode(file, mode & !GROUP_WRITES)?;
        if fchown(file, None, Some(old.gid())).is_ok() {
            mode &= !GROUP_WRITES;
        } else {
            (readers, are_kept) = (0, false);
        }
    }
    if readers == GROUP_READS
        && let Some(acl) = of_old(ACL)
    {
        // The group's bits then speak of those whom the list names.
        if fsetxattr(file, ACL, &acl, XattrFlags::empty()).is_ok() {
            mode = old.mode();
        } else {
            (readers, are_kept) = (0, false);
        }
    }
    set_mode(file, mode | readers)?;
    if readers == ALL_READ {
        return Ok(());
    }
    if let Some(acl) = of_old(NFS4_ACL).filter(|it| Some(it) != of_new(NFS4_ACL).as_ref()) {
        fsetxattr(file, NFS4_ACL, &acl, XattrFlags::empty()).map_err(|_| locks_out())?;
    }
    if old.uid() != new.uid() {
        are_kept &= fchown(file, Some(old.uid()), None).is_ok() || readers != 0;
    }
    let present = present()?;
    let missing = &wanted - &present.readers();
    if missing.is_empty()
        || fsetxattr(file, ACL, &present.with(missing, &old_acl), XattrFlags::empty()).is_ok()
    {
        return Ok(());
    }
    if are_kept && file.metadata()?.gid() != new.gid() {
        tracing::warn!("{} keeps its old group, and can have no ACL for yours; use chgrp", path.display());
    }
    if are_kept { Ok(()) } else { Err(locks_out()) }
}

fn locks_out() -> io::Error {
    let cause = "its readers would be locked out, since we may set neither its owner and group nor an ACL; \
        run as its owner, or with umask 022";
    io::Error::new(io::ErrorKind::PermissionDenied, cause)
}

/// If a mount refuses, the old file stays: going on would lock its readers out.
fn set_mode(file: &File, mode: u32) -> io::Result<()> {
    if file.metadata()?.mode() & 0o777 == mode & 0o777 {
        return Ok(());
    }
    file.set_permissions(Permissions::from_mode(mode & 0o777)).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("cannot keep its readers, as chmod failed: {error}; try umask 022"),
        )
    })
}

pub(super) fn sync(opened: io::Result<impl std::os::fd::AsFd>) -> io::Result<()> {
    match rustix::fs::fsync(opened?) {
        // A file system that has nothing to sync. EROFS is not that: it comes from one that has failed.
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => Ok(()),
        outcome => Ok(outcome?),
    }
}
