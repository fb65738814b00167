//! The files that `publish` takes from a directory store: which they are, and making them durable.
//!
//! They are walked directly, because `object_store` passes over broken symlinks and names like `shard#1`
//! in silence, and a version must not lose a file that way.

use std::{
    collections::BTreeSet,
    fs::{File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{self, Component, PathBuf},
};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::{
    directory::Directory,
    fresh::refresh,
    inside::{Unfit, open_inside},
    listed::ListedFile,
    replace::sync,
};
use crate::{Selection, StoreError, blocking, layout::parse_path};

const SYNCS_IN_FLIGHT: usize = 16;
const TMPFS: rustix::fs::FsWord = 0x0102_1994;

impl Directory {
    /// Where `given` lies in the store, by a path with no link to a folder in it. One that begins with `/`, `./` or
    /// `../` means what it does to a shell. Any other is tried from the store's root, and then from here.
    pub fn find(&self, given: &str) -> Result<Path, StoreError> {
        let (given, root, store) = (path::Path::new(given), self.real_root()?, self.root().display());
        let is_bare = given.components().all(|part| matches!(part, Component::Normal(_)));
        let from_here = path::absolute(given).unwrap_or_default();
        let spellings = [&root, self.root()].map(|it| from_here.strip_prefix(it).ok());
        spellings.into_iter().flatten().chain(is_bare.then_some(given)).for_each(|it| refresh(&root, it));
        let invalid = |message| Err(StoreError::Invalid(message));
        let (shown, from_root) = (given.display(), is_bare.then(|| resolve(&root.join(given))));
        let from_root = from_root.transpose().map_err(|error| StoreError::from_io(&shown, error))?.flatten();
        let place = match (from_root, resolve(given)) {
            (Some(there), Ok(Some(here))) if here != there && here.starts_with(&root) => {
                let (there, here) = (there.display(), here.display());
                return invalid(format!("{shown} could mean {there} or {here}; give one of them in full"));
            }
            (Some(there), Ok(Some(here))) if here != there => {
                tracing::warn!("{shown} means {}, and not {}", there.display(), here.display());
                there
            }
            (Some(place), _) | (None, Ok(Some(place))) => place,
            (None, Err(error)) if !is_bare => return Err(StoreError::from_io(shown, error)),
            (None, _) if is_bare => return invalid(format!("there is no {shown} in the store {store}")),
            (None, _) => return invalid(format!("there is no {shown}")),
        };
        match place.strip_prefix(&root) {
            Ok(inside) => parse_path(utf8(inside)?),
            Err(_) => invalid(format!(
                "{shown} is outside the store {store}; move it there, or add --upload to copy it"
            )),
        }
    }

    /// The path by which `given` leads to `folder`, with its links left in. `given` is that folder, or a file in it.
    pub fn as_given(&self, given: &str, folder: &str) -> Option<String> {
        let (root, real_root) = (path::absolute(self.root()).ok()?, self.real_root().ok()?);
        let from_here = path::absolute(given).ok()?;
        let spellings =
            [Ok(given.as_ref()), from_here.strip_prefix(&root), from_here.strip_prefix(&real_root)];
        let spellings = spellings.into_iter().flatten().flat_map(|it| it.ancestors().take(2));
        let is_plain = |it: &&path::Path| it.components().all(|part| matches!(part, Component::Normal(_)));
        let leads_there =
            |it: &&path::Path| root.join(it).canonicalize().is_ok_and(|it| it == real_root.join(folder));
        let found = PathBuf::from_iter(spellings.filter(is_plain).find(leads_there)?.components());
        parse_path(found.to_str()?).ok().map(String::from)
    }

    /// Every file under `start`, or `start` itself if it is a file. Follows symlinks, and does not look
    /// at what `selection` rules out.
    pub async fn list(&self, start: &Path, selection: &Selection) -> Result<Vec<ListedFile>, StoreError> {
        let (root, selection) = (self.real_root()?, selection.clone());
        let top = if start.is_root() { root.clone() } else { root.join(start.as_ref()) };
        let start = start.clone();
        blocking(move || {
            refresh(&root, start.as_ref());
            let walk = walkdir::WalkDir::new(&top).follow_links(true).into_iter();
            let below = |place: &path::Path| {
                let below = place.strip_prefix(&top).ok().filter(|below| !below.as_os_str().is_empty());
                below.map(|below| below.to_string_lossy().into_owned())
            };
            let is_ruled_out = |place: &path::Path| below(place).is_some_and(|it| selection.rules_out(&it));
            let mut files = Vec::new();
            for entry in walk.filter_entry(|entry| !is_ruled_out(entry.path())) {
                if entry.as_ref().is_err_and(|error| error.path().is_some_and(is_ruled_out)) {
                    continue;
                }
                let entry = entry.map_err(|error| StoreError::Invalid(format!("cannot index: {error}")))?;
                if !entry.file_type().is_dir() && below(entry.path()).is_none_or(|it| selection.takes(&it)) {
                    files.push(describe(&root, entry.path())?);
                } else if is_empty_folder(&entry) {
                    selection.note_empty_folder(&below(entry.path()).unwrap_or_default());
                }
            }
            Ok(files)
        })
        .await
    }

    /// Puts the files on disk, and then the folders that lead to them. From then on, any write changes a file's stamp,
    /// even one through a mapping, unless [`Self::is_in_memory`].
    pub async fn sync(&self, files: &[&str]) -> Result<(), StoreError> {
        let folders: BTreeSet<_> =
            files.iter().flat_map(|it| path::Path::new(it).ancestors().skip(1)).collect();
        let sync_file = |&file: &&str| {
            let (root, path) = (self.root().to_owned(), file.to_owned());
            blocking(move || sync(open_inside(&root, &path)).map_err(|it| StoreError::from_io(path, it)))
        };
        let sync_folder = |folder| {
            let folder = self.root().join(folder);
            blocking(move || match File::open(&folder) {
                // We may pass through it, but not open it.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    rustix::fs::sync();
                    Ok(())
                }
                opened => sync(opened).map_err(|error| StoreError::from_io(folder.display(), error)),
            })
        };
        stream::iter(files).map(sync_file).buffer_unordered(SYNCS_IN_FLIGHT).try_collect::<()>().await?;
        stream::iter(folders).map(sync_folder).buffer_unordered(SYNCS_IN_FLIGHT).try_collect::<()>().await?;
        // The store itself may be new.
        let root = self.real_root()?;
        let device = |folder: &path::Path| folder.metadata().ok().map(|meta| meta.dev());
        for above in root.ancestors().skip(1).take_while(|above| device(above) == device(&root)) {
            _ = sync(File::open(above));
        }
        Ok(())
    }

    /// In tmpfs, a write through a mapping leaves no trace in a file's times.
    pub fn is_in_memory(&self, folder: &str) -> bool {
        rustix::fs::statfs(self.root().join(folder)).is_ok_and(|it| it.f_type == TMPFS)
    }

    fn real_root(&self) -> Result<PathBuf, StoreError> {
        self.root().canonicalize().map_err(|error| StoreError::from_io(self.root().display(), error))
    }
}

pub fn is_empty_folder(entry: &walkdir::DirEntry) -> bool {
    entry.file_type().is_dir() && entry.path().read_dir().is_ok_and(|mut it| it.next().is_none())
}

/// Unlike the time of the last write, ctime cannot be set back.
pub fn stamp(meta: &Metadata) -> String {
    format!("{}.{} {}.{}", meta.mtime(), meta.mtime_nsec(), meta.ctime(), meta.ctime_nsec())
}

/// A file keeps its own name even if it is a link, since that name is part of the version.
fn resolve(path: &path::Path) -> io::Result<Option<PathBuf>> {
    let path = path::absolute(path)?;
    match (path.metadata(), path.parent().zip(path.file_name())) {
        (Err(error), _) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        (Ok(meta), Some((folder, name))) if !meta.is_dir() => Ok(Some(folder.canonicalize()?.join(name))),
        _ => path.canonicalize().map(Some),
    }
}

fn describe(root: &path::Path, place: &path::Path) -> Result<ListedFile, StoreError> {
    let path = parse_path(utf8(place.strip_prefix(root).expect("the walk began under the root"))?)?;
    let failed = |error| StoreError::from_io(&path, error);
    let real = place.canonicalize().map_err(failed)?;
    let inside = utf8(real.strip_prefix(root).map_err(|_| failed(io::Error::other(Unfit::Link)))?)?;
    let target = (real != place).then(|| parse_path(inside)).transpose()?.map(String::from);
    // NFS would answer from its cache, for up to a minute.
    _ = statx(CWD, &real, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    let meta = real.metadata().map_err(failed)?;
    if !meta.is_file() {
        return Err(failed(io::Error::other(Unfit::Kind)));
    }
    Ok(ListedFile { path: path.into(), target, size: meta.len(), stamp: stamp(&meta), inode: meta.ino() })
}

fn utf8(path: &path::Path) -> Result<&str, StoreError> {
    path.to_str().ok_or_else(|| StoreError::Invalid(format!("the name {path:?} is not UTF-8; rename it")))
}
