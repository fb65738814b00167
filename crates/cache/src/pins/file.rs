//! The file that holds the list. It is replaced whole, so a crash leaves the old one or the new. All of this blocks.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use chainload_watchdog::Watchdog;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::list::{List, is_mounted};
use crate::{
    PinFiles,
    disk::{DiskThread, hangs},
    tiers::root::{TierPath, sync_with_those_above},
};

pub(super) struct ListFile {
    files: PinFiles,
    last: Option<Place>,
    /// For a former place, which may have been given up because it hangs.
    watchdog: Watchdog,
}

/// Where the list was last. An empty folder may be a wiped disk's, or lie beneath one that is not mounted yet.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Place {
    path: PathBuf,
    mount: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is not mounted")]
struct NotMounted(String);

/// Whether this error says that the list's mount is away, and the folder lies beneath its mount point. Such a folder is
/// not used: it could not be listed, so no later `evict` would reach its copies.
pub(crate) fn is_beneath_lost_mount(root: &TierPath, error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    cause.is_some_and(|NotMounted(mount)| root.shown_root().starts_with(mount))
}

impl ListFile {
    pub fn new(files: PinFiles) -> Self {
        Self { files, last: None, watchdog: Watchdog::default() }
    }

    /// From where it was last, if a flag has changed since. It is `InvalidData` if it is damaged.
    pub fn read(&mut self) -> io::Result<Option<List>> {
        self.last = self.last.take().or_else(|| read(&self.files.last_place).ok()?);
        match self.last.clone() {
            None => read(&self.files.list),
            Some(last) if last.path == self.files.list => last.read(),
            Some(last) => {
                self.apart(move || last.read())?.map_or_else(|| read(&self.files.list), |it| Ok(Some(it)))
            }
        }
    }

    /// The file is named for the agent's socket. This finds it by what it says, in case that has changed.
    pub fn find(&mut self, is_ours: impl Fn(&List) -> bool) -> Option<List> {
        let mut paths = fs::read_dir(folder_of(&self.files.list)).ok()?.flatten().map(|it| it.path());
        let list_at = |path: &Path| {
            read(Some(path).filter(|it| it.extension() == self.files.list.extension())?).ok()?
        };
        let (list, path) = paths.find_map(|path| Some((list_at(&path).filter(&is_ours)?, path)))?;
        self.last = Some(Place { mount: mount_of(&path), path });
        Some(list)
    }

    /// Whatever sound list is where the flags say.
    pub fn salvage(&self) -> io::Result<Option<List>> {
        read(&self.files.list)
            .or_else(|it| if it.kind() == ErrorKind::InvalidData { Ok(None) } else { Err(it) })
    }

    /// Makes the list durable, unless it `is_stored`: where the flags say if it `may_move`, and else where it is.
    pub fn write(&mut self, list: &List, is_stored: bool, may_move: bool) -> io::Result<()> {
        let by_flags = || Place { path: self.files.list.clone(), mount: mount_of(&self.files.list) };
        let here = self.last.clone().filter(|_| !may_move).unwrap_or_else(by_flags);
        let former = self.last.clone().filter(|it| it.path != here.path);
        if !is_stored || former.is_some() {
            replace(&here.path, list)?;
        }
        // Only one that stays would mislead the next agent.
        if self.last.as_ref() != Some(&here)
            && let Err(error) = replace(&self.files.last_place, &here)
            && read::<Place>(&self.files.last_place).is_ok_and(|it| it.is_some())
        {
            return Err(error);
        }
        self.last = Some(here.clone());
        if let Some(Place { path, .. }) = former {
            // Unless it is the same file by another name.
            _ = self.apart(move || {
                Ok(path.canonicalize()? == here.path.canonicalize()? || fs::remove_file(path).is_ok())
            });
        }
        Ok(())
    }

    fn apart<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.watchdog.attempt(&mut DiskThread::default().thread, call).map_err(|_| hangs())?
    }
}

impl Place {
    fn read(&self) -> io::Result<Option<List>> {
        if !is_mounted(&self.mount, &mount_of(&self.path)) {
            return Err(io::Error::other(NotMounted(self.mount.clone())));
        }
        read(&self.path)
    }
}

/// The mount point that a path lies under, or would. Before Linux 5.8 that is always `/`.
pub(super) fn mount_of(path: &Path) -> String {
    let is_mount = |level: &&Path| {
        let found = statx(CWD, *level, AtFlags::empty(), StatxFlags::empty());
        found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    };
    let nearest = path.ancestors().find_map(|level| level.canonicalize().ok()).unwrap_or_default();
    nearest.ancestors().find(is_mount).unwrap_or("/".as_ref()).display().to_string()
}

fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match require_own(folder_of(path)).and_then(|()| fs::read(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => serde_json::from_slice(&bytes?)
            .map_err(|_| io::Error::new(ErrorKind::InvalidData, "it is damaged")),
    }
}

fn replace(path: &Path, contents: &impl Serialize) -> io::Result<()> {
    let (bytes, draft) = (serde_json::to_vec(contents)?, path.with_added_extension("next"));
    let folder = chainload_paths::make_dirs(folder_of(path))?;
    require_own(&folder)?;
    let mut file = File::options().write(true).create(true).truncate(false).open(&draft)?;
    file.write_all(&bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
    file.sync_all().and_then(|()| fs::rename(&draft, path))?;
    sync_with_those_above(&File::open(&folder)?, &folder)?;
    // Keeps room for the next one, since `unpin` may be the only way to free a full disk.
    _ = fs::write(draft, vec![b' '; bytes.len()]);
    Ok(())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().expect("a file is in a folder")
}

/// Or another user could undo pins.
pub(super) fn require_own(dir: &Path) -> io::Result<()> {
    let found = chainload_paths::resolve(dir)?.metadata()?;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && !chainload_paths::is_shared(&found);
    if is_own { Ok(()) } else { Err(io::Error::other("other users can write there")) }
}
