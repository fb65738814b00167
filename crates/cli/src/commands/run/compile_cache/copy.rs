//! Copies a folder to a place that another user may own, and may be changing meanwhile.
//!
//! So all is done through open folders, and only the original says which names there are.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

use chainload_paths::{open_dirs, unguessable};
use chainload_store::{DRAFT_PREFIX, is_draft};
use rustix::{
    fs::{AtFlags, Dir, Mode, OFlags, mkdirat, openat, renameat, unlinkat},
    io::Errno,
    process::geteuid,
};

/// Far longer than any copy takes, or than clocks differ.
const ABANDONED: Duration = Duration::from_secs(24 * 3600);
const STEP_BYTES: u64 = 1 << 20;

/// The engine never sees a file half written, or a new folder half filled. `step` is called at each bit of headway.
pub fn install(cache: &Path, place: &Path, step: &dyn Fn()) -> io::Result<()> {
    let place = open_dirs(&open_folder(rustix::fs::CWD, "/".as_ref())?, &std::path::absolute(place)?)?;
    install_in(cache, &place, step)
}

fn install_in(cache: &Path, place: &File, step: &dyn Fn()) -> io::Result<()> {
    _ = sweep(cache, place, step);
    let name = format!("{DRAFT_PREFIX}{}", unguessable()?);
    let draft = new_folder(place, name.as_ref())?;
    let outcome = copy(cache, &draft, step).and_then(|()| merge(cache, &draft, place, true, step));
    _ = (discard(cache, &draft, step), unlinkat(place, name, AtFlags::REMOVEDIR));
    outcome
}

/// Discards the drafts of this user's runs that were stopped. They are known by their age, since the place may be
/// shared with other machines, which would not see a lock.
fn sweep(cache: &Path, place: &File, step: &dyn Fn()) -> io::Result<()> {
    let listing = openat(place, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    for entry in Dir::new(listing)? {
        let entry = entry?;
        step();
        let Some(name) = entry.file_name().to_str().ok().filter(|name| is_draft(name)) else { continue };
        let Ok(draft) = open_folder(place, name.as_ref()) else { continue };
        let found = draft.metadata()?;
        if found.uid() == geteuid().as_raw() && found.modified()?.elapsed().is_ok_and(|age| age > ABANDONED) {
            _ = (discard(cache, &draft, step), unlinkat(place, name, AtFlags::REMOVEDIR));
        }
    }
    Ok(())
}

fn copy(cache: &Path, to: &File, step: &dyn Fn()) -> io::Result<()> {
    for entry in fs::read_dir(cache)? {
        let entry = entry?;
        step();
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &new_folder(to, &entry.file_name())?, step)?;
        } else {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let mut file = File::from(openat(to, entry.file_name(), flags, Mode::from(0o666))?);
            let original = File::open(entry.path())?;
            while io::copy(&mut (&original).take(STEP_BYTES), &mut file)? == STEP_BYTES {
                step();
            }
        }
    }
    Ok(())
}

/// What is already there stays, unless the cache has a file of that name.
fn merge(cache: &Path, draft: &File, to: &File, holds_draft: bool, step: &dyn Fn()) -> io::Result<()> {
    for entry in fs::read_dir(cache)? {
        let entry = entry?;
        step();
        let name = entry.file_name();
        match renameat(draft, &name, to, &name) {
            // A volume is mounted here, and needs a draft of its own.
            Err(Errno::XDEV) if !holds_draft => return install_in(cache, to, step),
            Err(_) if entry.file_type()?.is_dir() => merge(
                &entry.path(),
                &open_folder(draft, &name)?,
                &open_dirs(to, name.as_ref())?,
                false,
                step,
            )?,
            moved => moved?,
        }
    }
    Ok(())
}

fn discard(cache: &Path, draft: &File, step: &dyn Fn()) -> io::Result<()> {
    for entry in fs::read_dir(cache)? {
        let entry = entry?;
        step();
        let name = entry.file_name();
        _ = match open_folder(draft, &name) {
            Ok(folder) => {
                discard(&entry.path(), &folder, step).map(|()| unlinkat(draft, &name, AtFlags::REMOVEDIR))
            }
            Err(_) => Ok(unlinkat(draft, &name, AtFlags::empty())),
        };
    }
    Ok(())
}

fn new_folder(parent: &File, name: &OsStr) -> io::Result<File> {
    mkdirat(parent, name, Mode::from(0o777))?;
    open_folder(parent, name)
}

fn open_folder(parent: impl std::os::fd::AsFd, name: &OsStr) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(parent, name, flags, Mode::empty())?.into())
}
