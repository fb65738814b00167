//! Copies a folder to a place that another user may own, and may be changing meanwhile.
//!
//! So all is done through open folders, and only the original says which names there are.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, SystemTime},
};

use chainload_client::Attributes;
use chainload_paths::{open_dirs, unguessable};
use chainload_store::{DRAFT_PREFIX, is_draft};
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat},
    io::Errno,
    process::geteuid,
};

/// Far longer than any copy takes, or than clocks differ.
const ABANDONED: Duration = Duration::from_secs(24 * 3600);
const STEP_BYTES: u64 = 1 << 20;
/// A cache is thousands of small files, and on NFS each costs several round trips.
const FILES_AT_ONCE: usize = 8;

pub struct Copy<'a> {
    pub cache: &'a Path,
    pub attributes: &'a Attributes,
    /// Is called at each bit of headway, and may end the copy.
    pub step: &'a (dyn Fn() -> io::Result<()> + Sync),
    /// Passes if all that has been read from the cache was right.
    pub vouch: &'a (dyn Fn() -> io::Result<()> + Sync),
    /// Whether a file that is there already gives way to the cache's.
    pub may_replace: &'a (dyn Fn() -> bool + Sync),
}

/// A file or a folder of the cache.
struct Entry {
    name: OsString,
    /// From the cache's top.
    path: PathBuf,
    is_folder: bool,
}

/// A file, and the folder that its copy goes in.
type Errand = (Entry, Arc<File>);

impl Copy<'_> {
    /// The engine never sees a file half written, or a new folder half filled.
    pub fn install(&self, place: &Path) -> io::Result<()> {
        let place = open_dirs(&open_folder(rustix::fs::CWD, "/".as_ref())?, &std::path::absolute(place)?)?;
        self.install_in("".as_ref(), &place)
    }

    fn install_in(&self, folder: &Path, place: &File) -> io::Result<()> {
        _ = self.sweep(folder, place);
        let name = format!("{DRAFT_PREFIX}{}", unguessable()?);
        let draft = Arc::new(new_folder(place, name.as_ref())?);
        let filled = self.fill(folder, &draft).and_then(|()| (self.vouch)());
        let outcome = filled.and_then(|()| self.merge(folder, &draft, place, true));
        _ = (self.discard(folder, &draft), unlinkat(place, name, AtFlags::REMOVEDIR));
        outcome
    }

    /// Discards the drafts of this user's runs that were stopped. They are known by their age, since the place may be
    /// shared with other machines, which would not see a lock.
    fn sweep(&self, folder: &Path, place: &File) -> io::Result<()> {
        let listing = openat(place, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        for entry in Dir::new(listing)? {
            let entry = entry?;
            (self.step)()?;
            let Some(name) = entry.file_name().to_str().ok().filter(|name| is_draft(name)) else { continue };
            let Ok(draft) = open_folder(place, name.as_ref()) else { continue };
            let found = draft.metadata()?;
            if found.uid() == geteuid().as_raw()
                && found.modified()?.elapsed().is_ok_and(|age| age > ABANDONED)
            {
                _ = (self.discard(folder, &draft), unlinkat(place, name, AtFlags::REMOVEDIR));
            }
        }
        Ok(())
    }

    fn fill(&self, folder: &Path, draft: &Arc<File>) -> io::Result<()> {
        let (hand_out, files) = mpsc::sync_channel(0);
        // Only the workers have it, so that the walk ends if they all fail.
        let queues = std::iter::repeat_n(Arc::new(Mutex::new(files)), FILES_AT_ONCE);
        thread::scope(|scope| {
            let start = |files: Arc<Mutex<mpsc::Receiver<Errand>>>| {
                thread::Builder::new().spawn_scoped(scope, move || {
                    let mut own = std::iter::from_fn(|| files.lock().recv().ok());
                    own.try_for_each(|(file, to)| self.copy_file(&file, &to))
                })
            };
            let workers = Vec::from_iter(queues.flat_map(start));
            let walked = self.walk(folder, draft, &move |file, to| {
                hand_out.send((file, to)).map_err(|_| io::Error::other("no thread can be started"))
            });
            workers.into_iter().try_for_each(|it| it.join().expect("a copy does not panic")).and(walked)
        })
    }

    fn walk(
        &self,
        folder: &Path,
        to: &Arc<File>,
        copy: &dyn Fn(Entry, Arc<File>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.entries(folder)?.into_iter().try_for_each(|entry| {
            (self.step)()?;
            match entry.is_folder {
                true => self.walk(&entry.path, &new_folder(to, &entry.name)?.into(), copy),
                false => copy(entry, to.clone()),
            }
        })
    }

    fn copy_file(&self, file: &Entry, to: &File) -> io::Result<()> {
        let path = file.path.to_string_lossy();
        let mode = Mode::from(if self.attributes.executable.contains(&*path) { 0o777 } else { 0o666 });
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mut copy = File::from(openat(to, &file.name, flags, mode)?);
        let original = File::open(self.cache.join(&file.path))?;
        while io::copy(&mut (&original).take(STEP_BYTES), &mut copy)? == STEP_BYTES {
            (self.step)()?;
        }
        let nanos = self.attributes.modified_unix_nanos.get(&*path);
        // Some mounts keep no times, and most caches are of use without.
        _ = nanos.map(|&nanos| copy.set_modified(SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos)));
        Ok(())
    }

    fn merge(&self, folder: &Path, draft: &File, to: &File, holds_draft: bool) -> io::Result<()> {
        for Entry { name, path, is_folder } in self.entries(folder)? {
            (self.step)()?;
            // An earlier copy may have the times that this one lacks.
            let has_time = self.attributes.modified_unix_nanos.contains_key(&*path.to_string_lossy());
            let stays = match (self.may_replace)() {
                true => !is_folder && !has_time && self.is_there(&path, to, &name).unwrap_or(false),
                false => statat(to, &name, AtFlags::SYMLINK_NOFOLLOW).is_ok(),
            };
            match if stays { Err(Errno::EXIST) } else { renameat(draft, &name, to, &name) } {
                // A volume is mounted here, and needs a draft of its own.
                Err(Errno::XDEV) if !holds_draft => return self.install_in(folder, to),
                Err(_) if is_folder => {
                    self.merge(&path, &open_folder(draft, &name)?, &open_dirs(to, name.as_ref())?, false)?
                }
                Err(_) if stays => {}
                moved => moved?,
            }
        }
        Ok(())
    }

    /// Whether `to` has a writable file of our own with the same bytes.
    fn is_there(&self, path: &Path, to: &File, name: &OsStr) -> io::Result<bool> {
        let (found, original) =
            (statat(to, name, AtFlags::SYMLINK_NOFOLLOW)?, File::open(self.cache.join(path))?);
        let len = original.metadata()?.len();
        if !FileType::from_raw_mode(found.st_mode).is_file()
            || !Mode::from(found.st_mode).contains(Mode::WUSR)
            || (found.st_uid, found.st_size as u64) != (geteuid().as_raw(), len)
        {
            return Ok(false);
        }
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let found = File::from(openat(to, name, flags, Mode::empty())?);
        let next = |file: &File| {
            let mut piece = Vec::with_capacity(STEP_BYTES.min(len) as usize);
            file.take(STEP_BYTES).read_to_end(&mut piece).and((self.step)()).map(|()| piece)
        };
        for _ in 0..len.div_ceil(STEP_BYTES) {
            if next(&found)? != next(&original)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn discard(&self, folder: &Path, draft: &File) -> io::Result<()> {
        for Entry { name, path, .. } in self.entries(folder)? {
            _ = (self.step)();
            _ = match open_folder(draft, &name) {
                Ok(inner) => self.discard(&path, &inner).map(|()| unlinkat(draft, &name, AtFlags::REMOVEDIR)),
                Err(_) => Ok(unlinkat(draft, &name, AtFlags::empty())),
            };
        }
        Ok(())
    }

    fn entries(&self, folder: &Path) -> io::Result<Vec<Entry>> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            let (name, is_folder) = (entry.file_name(), entry.file_type()?.is_dir());
            Ok(Entry { path: folder.join(&name), name, is_folder })
        };
        fs::read_dir(self.cache.join(folder))?.map(describe).collect()
    }
}

fn new_folder(parent: &File, name: &OsStr) -> io::Result<File> {
    mkdirat(parent, name, Mode::from(0o777))?;
    open_folder(parent, name)
}

fn open_folder(parent: impl std::os::fd::AsFd, name: &OsStr) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(parent, name, flags, Mode::empty())?.into())
}
