//! Making, measuring and removing files in a tier. Nothing here writes through a link, which might lead out of it.

use std::{
    cell::Cell,
    ffi::OsString,
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Read},
    os::{
        fd::{AsRawFd, RawFd},
        unix::{
            ffi::OsStringExt,
            fs::{DirBuilderExt, MetadataExt, PermissionsExt},
        },
    },
    path::{Path, PathBuf},
    sync::LazyLock,
};

use rustix::{
    fs::{AtFlags, FileType, IFlags, Mode, OFlags, Stat, Timespec, Timestamps, ioctl_getflags},
    io::Errno,
};

use crate::tiers::root::TierPath;

/// Of a file that readers may have.
pub(crate) const FILE_MODE: u32 = 0o444;

/// A new file is private, since it is about to hold bytes that nobody has verified.
pub(crate) fn open_for_writing(path: &TierPath) -> io::Result<File> {
    open_unlinked(path, OFlags::RDWR | OFlags::CREATE)
}

/// For writing.
pub(crate) fn open_existing(path: &TierPath) -> io::Result<File> {
    open_unlinked(path, OFlags::WRONLY)
}

/// A link in the file's place is removed, and one in a folder's place is an error.
fn open_unlinked(path: &TierPath, flags: OFlags) -> io::Result<File> {
    if is_behind_link(path) {
        return Err(ErrorKind::NotADirectory.into());
    }
    if stat(path).is_ok_and(|it| kind(&it).is_symlink() || kind(&it).is_file() && it.st_nlink > 1) {
        fs::remove_file(path)?;
    }
    open_at(path, flags)
}

fn is_behind_link(path: &TierPath) -> bool {
    path.folders_above().any(|folder| stat(&folder).is_ok_and(|it| kind(&it).is_symlink()))
}

pub(crate) fn open_for_reading(path: &TierPath) -> io::Result<File> {
    open_at(path, OFlags::RDONLY)
}

/// All of a record, or of marks.
pub(crate) fn read(path: &TierPath) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open_for_reading(path)?.read_to_end(&mut bytes).map(|_| bytes)
}

fn open_at(path: &TierPath, flags: OFlags) -> io::Result<File> {
    let ((root, path), flags) = (path.at(), flags | path.open_flags() | OFlags::CLOEXEC);
    Ok(rustix::io::retry_on_intr(|| rustix::fs::openat(root, path, flags, Mode::RUSR | Mode::WUSR))?.into())
}

/// Of a link itself, if it is one.
pub(crate) fn stat(path: &TierPath) -> io::Result<Stat> {
    let (root, path) = path.at();
    Ok(rustix::fs::statat(root, path, AtFlags::SYMLINK_NOFOLLOW)?)
}

pub(crate) fn read_link(path: &TierPath) -> rustix::io::Result<PathBuf> {
    let (root, path) = path.at();
    Ok(OsString::from_vec(rustix::fs::readlinkat(root, path, Vec::new())?.into_bytes()).into())
}

pub(crate) fn kind(found: &Stat) -> FileType {
    FileType::from_raw_mode(found.st_mode)
}

pub(crate) fn is_same_file(one: &Stat, other: &Stat) -> bool {
    (one.st_dev, one.st_ino) == (other.st_dev, other.st_ino)
}

pub(crate) fn is_own(found: &Stat) -> bool {
    static USER: LazyLock<u32> = LazyLock::new(|| rustix::process::geteuid().as_raw());
    found.st_uid == *USER
}

/// `None` unless it is a plain file that the agent's user owns.
pub(crate) fn own_file(path: &TierPath) -> Option<Stat> {
    stat(path).ok().filter(|found| kind(found).is_file() && is_own(found))
}

/// Whether the way to it leads only through real folders of ours that we can enter.
pub(crate) fn is_beneath_own_folders(path: &TierPath) -> bool {
    let is_sound = |found: Stat| kind(&found).is_dir() && is_own(&found) && found.st_mode & 0o500 == 0o500;
    path.folders_above().all(|folder| stat(&folder).is_ok_and(is_sound))
}

/// Makes every level a real folder. Others may look, and only the agent's user may change anything.
pub(crate) fn make_dirs(path: &TierPath) -> io::Result<()> {
    path.folders_above().try_for_each(|folder| make_dir(&folder).map(drop))?;
    make_dir(path).map(drop)
}

/// Makes the folders above `path`, and lets the agent write to the last.
pub(crate) fn make_way(path: &TierPath) -> io::Result<()> {
    let is_unlocked = path.folders_above().try_fold(false, |_, folder| make_dir(&folder))?;
    if is_unlocked { Ok(()) } else { unlock_parent(path) }
}

/// Replaces whatever else is there.
pub(crate) fn make_link(target: &Path, place: &TierPath) -> io::Result<()> {
    Linker::default().make(target, place)
}

/// For many links in a row. It makes the way to a folder once, and again only after a failure.
#[derive(Default)]
pub(crate) struct Linker(Cell<Option<(RawFd, PathBuf)>>);

impl Linker {
    /// Replaces whatever else is there.
    pub fn make(&self, target: &Path, place: &TierPath) -> io::Result<()> {
        let (root, path) = place.at();
        let link = || rustix::fs::symlinkat(target, root, path);
        let is_here =
            |(tier, folder): &(RawFd, PathBuf)| *tier == root.as_raw_fd() && path.parent() == Some(folder);
        if let Some(ready) = self.0.take().filter(is_here)
            && link().is_ok()
        {
            self.0.set(Some(ready));
            return Ok(());
        }
        let found = read_link(place);
        if found.as_ref().is_ok_and(|it| it == target) {
            return Ok(());
        }
        make_way(place)?;
        if found != Err(Errno::NOENT) {
            remove_tree(place)?;
        }
        link()?;
        self.0.set(path.parent().map(|it| (root.as_raw_fd(), it.into())));
        Ok(())
    }
}

pub(crate) fn hard_link(from: &TierPath, to: &TierPath) -> io::Result<()> {
    let (from, to) = (from.at(), to.at());
    Ok(rustix::fs::linkat(from.0, from.1, to.0, to.1, AtFlags::empty())?)
}

pub(crate) fn rename(from: &TierPath, to: &TierPath) -> io::Result<()> {
    let (from, to) = (from.at(), to.at());
    Ok(rustix::fs::renameat(from.0, from.1, to.0, to.1)?)
}

/// The same as [`remove_tree`], and quicker for a file or for nothing.
pub(crate) fn remove(path: &TierPath) -> io::Result<()> {
    let (root, beneath) = path.at();
    match rustix::fs::unlinkat(root, beneath, AtFlags::empty()) {
        Ok(()) | Err(Errno::NOENT) => Ok(()),
        Err(_) => remove_tree(path),
    }
}

/// The same, where the way to it has not just been made. What lies behind a link is not ours.
pub(crate) fn remove_in_tier(path: &TierPath) -> io::Result<()> {
    if is_behind_link(path) { Ok(()) } else { remove(path) }
}

/// Root's can always be moved aside, if not always removed.
pub(super) fn clear_away_any_folder(place: &Path) -> io::Result<()> {
    if fs::symlink_metadata(place).is_ok_and(|found| found.is_dir()) {
        let aside = place.with_file_name(chainload_paths::unguessable()?);
        fs::rename(place, &aside).map(|()| _ = remove_tree(&aside))?;
    }
    Ok(())
}

pub(crate) fn set_mode(path: &Path, mode: u32) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(mode))
}

/// Gives a finished file or folder its mode and its time. One that is immutable needs only to have that mode.
pub(crate) fn stamp(place: &TierPath, mode: u32, seconds: i64) -> io::Result<()> {
    let time = Timespec { tv_sec: seconds, tv_nsec: 0 };
    let ((root, path), times) = (place.at(), Timestamps { last_access: time, last_modification: time });
    let stamped = rustix::fs::chmodat(root, path, Mode::from_raw_mode(mode), AtFlags::empty())
        .and_then(|()| rustix::fs::utimensat(root, path, &times, AtFlags::empty()));
    match stamped {
        Err(Errno::PERM) if stat(place).is_ok_and(|it| is_own(&it) && it.st_mode & 0o777 == mode) => Ok(()),
        stamped => Ok(stamped?),
    }
}

/// Returns whether it was there already, and writable.
fn make_dir(path: &TierPath) -> io::Result<bool> {
    match stat(path) {
        Ok(found) if kind(&found).is_dir() && is_own(&found) => Ok(found.st_mode & 0o700 == 0o700),
        Ok(found) if kind(&found).is_dir() => Err(ErrorKind::PermissionDenied.into()),
        found => {
            unlock_parent(path)?;
            found.map_or(Ok(()), |_| fs::remove_file(path))?;
            DirBuilder::new().recursive(true).mode(0o755).create(path).map(|()| false)
        }
    }
}

fn unlock_parent(path: &Path) -> io::Result<()> {
    let folder = path.parent().expect("it is in a tier");
    if fs::metadata(folder)?.mode() & 0o700 == 0o700 { Ok(()) } else { set_mode(folder, 0o755) }
}

/// What a file really occupies.
pub(crate) fn occupied(metadata: &fs::Metadata) -> u64 {
    metadata.blocks() * 512
}

/// What a folder really occupies. `None` if any of it cannot be seen, as when descriptors have run out.
pub(crate) fn measure_whole(path: &Path) -> Option<u64> {
    measure_unless(path, &|error| error.kind() != ErrorKind::NotFound).ok()
}

/// What can ever be seen of a folder. That may be too little, so it must never lower a charge.
pub(crate) fn measure(path: &Path) -> io::Result<u64> {
    measure_unless(path, &is_shortage)
}

/// The process has run out of something, which says nothing about the file.
pub(crate) fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Any other error is the file's own, and gives `None`.
pub(crate) fn unless_shortage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if is_shortage(&error) { Err(error) } else { Ok(None) })
}

fn measure_unless(path: &Path, is_fatal: &impl Fn(&io::Error) -> bool) -> io::Result<u64> {
    let mut bytes = 0;
    let walked = fs::symlink_metadata(path).and_then(|found| {
        bytes = occupied(&found);
        if found.is_dir() {
            for entry in fs::read_dir(path)? {
                bytes += measure_unless(&entry?.path(), is_fatal)?;
            }
        }
        Ok(())
    });
    walked.err().filter(is_fatal).map_or(Ok(bytes), Err)
}

/// Removes all that it can, read-only folders included, and then reports the first error.
pub(crate) fn remove_tree(path: &Path) -> io::Result<()> {
    remove_counting(path, &|_| {})
}

/// The same, and tells what each file occupied once its last name is unlinked.
pub(crate) fn remove_counting(path: &Path, on_freed: &impl Fn(u64)) -> io::Result<()> {
    let removed = fs::symlink_metadata(path).and_then(|found| {
        if !found.is_dir() {
            let freed = if found.nlink() > 1 { 0 } else { occupied(&found) };
            return fs::remove_file(path).map(|()| on_freed(freed));
        }
        set_mode(path, 0o700).or_else(|_| fs::remove_dir_all(path))?;
        let outcomes: Vec<_> =
            fs::read_dir(path)?.map(|entry| remove_counting(&entry?.path(), on_freed)).collect();
        outcomes.into_iter().collect::<io::Result<()>>().and_then(|()| fs::remove_dir(path))
    });
    removed.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Opens a read-only file for writing, and gives it its proper size.
pub(crate) fn open_for_mending(path: &TierPath, size: u64) -> io::Result<File> {
    set_mode(path, 0o644)?;
    let file = open_for_writing(path);
    set_mode(path, FILE_MODE)?;
    file.and_then(|file| file.set_len(size).map(|()| file))
}

pub(super) fn is_immutable(place: &TierPath) -> bool {
    open_for_reading(place).is_ok_and(|it| ioctl_getflags(it).is_ok_and(|it| it.contains(IFlags::IMMUTABLE)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tier;

    #[test]
    fn a_folder_that_is_ready_in_one_tier_is_not_trusted_in_the_other() {
        let [dir, outside] = [(); 2].map(|()| tempfile::TempDir::new_in("/dev/shm").unwrap());
        let [accel, ram] =
            [Tier::Accel, Tier::Ram].map(|tier| TierPath::open_root(dir.path(), tier).unwrap());
        for root in [&accel, &ram] {
            fs::create_dir_all(root.shown().join("replica/model")).unwrap();
        }
        std::os::unix::fs::symlink(outside.path(), ram.shown().join("replica/model/sub")).unwrap();
        let linker = Linker::default();
        linker.make(Path::new("nowhere"), &accel.join("replica/model/sub/0")).unwrap();
        linker.make(Path::new("nowhere"), &ram.join("replica/model/sub/1")).unwrap();
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
    }
}
