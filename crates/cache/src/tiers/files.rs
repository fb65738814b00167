//! Making, measuring and removing files in a tier.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

/// Of a file that readers may have.
pub(crate) const FILE_MODE: u32 = 0o444;

/// A new file is private, since it is about to hold bytes that nobody has verified.
pub(crate) fn open_for_writing(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Others may look, and only the agent's user may change anything.
pub(crate) fn make_dirs(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o755).create(path)
}

pub(crate) fn set_mode(path: &Path, mode: u32) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(mode))
}

/// Makes the folders above `path` only if they turn out to be missing.
pub(crate) fn with_parents<T>(path: &Path, create: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    match (create(path), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
            make_dirs(parent).and_then(|()| create(path))
        }
        (result, _) => result,
    }
}

/// What a file really occupies.
pub(crate) fn occupied(metadata: &fs::Metadata) -> u64 {
    metadata.blocks() * 512
}

/// What a folder really occupies. `None` if any of it cannot be seen, as when descriptors have run out.
pub(crate) fn measure_whole(path: &Path) -> Option<u64> {
    let mut is_whole = true;
    Some(measure_noting(path, &mut is_whole)).filter(|_| is_whole)
}

/// What can be seen of a folder. That may be too little, so it must never lower a charge.
pub(crate) fn measure(path: &Path) -> u64 {
    measure_noting(path, &mut true)
}

fn measure_noting(path: &Path, is_whole: &mut bool) -> u64 {
    let mut bytes = 0;
    let walked = fs::symlink_metadata(path).and_then(|found| {
        bytes = occupied(&found);
        if found.is_dir() {
            for entry in fs::read_dir(path)? {
                bytes += measure_noting(&entry?.path(), is_whole);
            }
        }
        Ok(())
    });
    *is_whole &= walked.err().is_none_or(|error| error.kind() == ErrorKind::NotFound);
    bytes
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
pub(crate) fn open_for_mending(path: &Path, size: u64) -> io::Result<File> {
    set_mode(path, 0o644)?;
    let file = open_for_writing(path);
    set_mode(path, FILE_MODE)?;
    file.and_then(|file| file.set_len(size).map(|()| file))
}
