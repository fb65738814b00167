//! Paths that no other local user can redirect.
//!
//! A path is safe if only root and this process's user can change where it leads. Every folder on the way
//! belongs to one of them, and is either closed to others' writes or sticky, as `/tmp` is. Each step is checked
//! before the next is taken, so nobody else can change what has been checked.

pub mod ending;
pub mod gate;
mod handles;
mod links;
pub mod named_lease;
pub mod record;
pub mod ring;
mod users;

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::{
    io::Errno,
    process::geteuid,
    rand::{GetRandomFlags, getrandom},
};

use self::users::{is_trusted, owns_the_top};
pub use self::{
    handles::open_dirs,
    links::{ALIAS_PREFIX, NAMES, alias_of, leads_astray, links_of, without_name},
    users::is_unmapped,
};

/// The modification time of a version's folders: the start of 2000. Up to 0.3.0 its files had it too.
pub const FOLDER_TIME: i64 = 946_684_800;

/// The modification time of a version's files, from anything that begins with its digest in hexadecimal.
///
/// Tools that compare sizes and dates thus tell versions apart. It lies between 1981 and 2015, since some archive
/// formats cannot hold a time before 1980, and a write must replace it however coarse the kernel's clock is.
pub fn file_time(digest: &str) -> i64 {
    const START_OF_1981: i64 = 347_155_200;
    let bits = digest.get(..8).and_then(|it| u32::from_str_radix(it, 16).ok()).unwrap_or_default();
    START_OF_1981 + i64::from(bits >> 2)
}

/// As in the kernel.
const MAX_LINKS: u32 = 40;
const STICKY: u32 = 0o1000;

/// Returns where a safe path leads.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    walk(path, None, false)
}

/// The same, and makes the folders that are missing.
pub fn make_dirs(path: &Path) -> io::Result<PathBuf> {
    walk(path, None, true)
}

/// Whether `user` is root or ourselves, or can only be at `path` because one of those gave it the place.
pub fn is_entrusted_to(path: &Path, user: u32) -> bool {
    // What is there must be its own: it may have answered from a shared folder, and then moved a file of root's in.
    let is_theirs = |found: Metadata| found.uid() == user;
    is_trusted(user) || walk(path, Some(user), false).and_then(fs::symlink_metadata).is_ok_and(is_theirs)
}

/// Whether other users may add entries to a folder.
pub fn is_shared(folder: &Metadata) -> bool {
    folder.mode() & 0o022 != 0
}

/// This user's folder `chainload` in a shared one. If someone else has that name, it gets a suffix.
pub fn home_in(shared: &Path) -> io::Result<PathBuf> {
    own_folder_in(shared, "chainload")
}

/// The same, by another name.
pub fn own_folder_in(shared: &Path, name: &str) -> io::Result<PathBuf> {
    let is_ours = |path: &PathBuf| {
        fs::symlink_metadata(path).is_ok_and(|found| found.is_dir() && found.uid() == geteuid().as_raw())
    };
    let (shared, prefix) = (resolve(shared)?, format!("{name}.home-"));
    let suffixed = fs::read_dir(&shared)?.flatten();
    let suffixed = suffixed.filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
    if let Some(earlier) = suffixed.map(|entry| entry.path()).filter(is_ours).min() {
        return resolve(&earlier);
    }
    let plain = shared.join(name);
    make_dir(&plain)?;
    make_dirs(&if is_ours(&plain) { plain } else { shared.join(prefix + &unguessable()?) })
}

/// 128 random bits, as text.
pub fn unguessable() -> io::Result<String> {
    let mut bytes = [0; 16];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    Ok(format!("{:032x}", u128::from_ne_bytes(bytes)))
}

/// `guest` may own folders on the way, except where it could have made one unasked.
fn walk(path: &Path, guest: Option<u32>, makes_missing: bool) -> io::Result<PathBuf> {
    let backwards = |path: &Path| path.iter().rev().map(OsString::from).collect::<Vec<_>>();
    let (mut at, mut steps, mut links) = (PathBuf::from("/"), backwards(&std::path::absolute(path)?), 0);
    while let Some(step) = steps.pop() {
        if step == ".." {
            at.pop();
            continue;
        }
        let next: PathBuf = at.join(step).components().collect();
        let found = match fs::symlink_metadata(&next) {
            Err(error) if makes_missing && error.kind() == ErrorKind::NotFound => {
                make_dir(&next).and_then(|()| fs::symlink_metadata(&next))?
            }
            found => found?,
        };
        // It may be root's or anybody's, so it counts as root's only where nobody could have made it unasked.
        let may_be_roots = is_unmapped(found.uid()) && owns_the_top(found.uid());
        let is_by_permission = !found.is_dir() || Some(found.uid()) == guest || may_be_roots;
        if !is_trusted(found.uid()) && (!is_by_permission || is_shared(&fs::metadata(&at)?)) {
            return Err(unsafe_step(&next, format_args!("belongs to user {}", found.uid())));
        }
        let is_guarded = found.mode() & STICKY != 0 && (is_trusted(found.uid()) || may_be_roots);
        if found.is_dir() && is_shared(&found) && !is_guarded {
            return Err(unsafe_step(&next, format_args!("has mode {:o}", found.mode() & 0o7777)));
        }
        if !found.is_symlink() {
            at = next;
        } else if links < MAX_LINKS {
            links += 1;
            steps.extend(backwards(&fs::read_link(&next)?));
        } else {
            return Err(Errno::LOOP.into());
        }
    }
    Ok(at)
}

fn make_dir(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o755).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made,
    }
}

fn unsafe_step(path: &Path, why: std::fmt::Arguments) -> io::Error {
    io::Error::other(format!("{} {why}, so another user could replace what is in it", path.display()))
}

#[cfg(test)]
mod tests;
