//! A store that is a directory, usually an NFS mount.
//!
//! Model files are walked and read directly, because `object_store` passes over broken symlinks
//! and names like `shard#1` in silence, and a version must not lose a file that way.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::MetadataExt,
    path::{self, Component, PathBuf},
    sync::Arc,
    time::Duration,
};

use chainload_model::Digest;
use chainload_watchdog::Watchdog;
use object_store::{ObjectStore, local::LocalFileSystem, path::Path};

use super::{
    ListedFile, OWN_FOLDER,
    inside::open_inside,
    mount::{Mount, STALL_TIMEOUT},
    parse_path,
};
use crate::{Selection, StoreError, blocking};

/// Fits a core's own cache, so that bytes are hashed where the read left them.
const HASH_BUFFER_BYTES: usize = 256 << 10;
/// Each piece shows that the mount is alive.
const PIECE_BYTES: u64 = 1 << 20;

pub struct Directory {
    root: PathBuf,
    mount: Arc<Mount>,
    open_patience: Duration,
}

impl Directory {
    pub fn new(root: PathBuf) -> Self {
        Self { root, mount: Mount::new().into(), open_patience: STALL_TIMEOUT }
    }

    pub fn with_open_patience(&self, open_patience: Duration) -> Self {
        Self { root: self.root.clone(), mount: self.mount.clone(), open_patience }
    }

    pub fn root(&self) -> &path::Path {
        &self.root
    }

    pub fn objects(&self) -> Result<Arc<dyn ObjectStore>, StoreError> {
        match LocalFileSystem::new_with_prefix(&self.root) {
            Ok(objects) if self.root.is_dir() => Ok(Arc::new(objects.with_fsync(true))),
            _ => Err(StoreError::Invalid(format!("the store {} is not a directory", self.root.display()))),
        }
    }

    pub async fn read(&self, path: &Path, offset: u64, len: u32) -> Result<Vec<u8>, StoreError> {
        let bytes = self.read_at_most(path, offset, len as usize).await?;
        if bytes.len() < len as usize {
            return Err(StoreError::Shrunk(path.to_string()));
        }
        Ok(bytes)
    }

    pub async fn read_at_most(
        &self,
        path: &Path,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let (root, place) = (self.root.clone(), path.clone());
        let open = move |watchdog: &Watchdog| {
            // A mount that has failed already may be one that opens files, and hangs only on reading them.
            if watchdog.has_stuck_calls() {
                _ = open_at(&root, &place, offset)?.read(&mut [0])?;
            }
            Ok(open_at(&root, &place, offset)?.take(max_bytes as u64))
        };
        let outcome = self.mount.call(self.open_patience, open, |mut file, watchdog| {
            // `max_bytes` may be a peer's word.
            let mut bytes = Vec::with_capacity(file.get_ref().metadata()?.len().min(file.limit()) as usize);
            while file.by_ref().take(PIECE_BYTES).read_to_end(&mut bytes)? as u64 == PIECE_BYTES {
                watchdog.beat();
            }
            Ok(bytes)
        });
        outcome.await.map_err(|error| StoreError::from_io(path, error))
    }

    /// The hash of each chunk in `len` bytes from `offset`.
    pub async fn hash(
        &self,
        path: &Path,
        offset: u64,
        len: u32,
        chunk_bytes: u32,
    ) -> Result<Vec<Digest>, StoreError> {
        let (root, place) = (self.root.clone(), path.clone());
        let outcome = blocking(move || {
            let mut file = open_at(&root, &place, offset)?;
            let mut buffer = vec![0; HASH_BUFFER_BYTES.min(len as usize)];
            let hash_chunk = |start: u32| {
                let (mut hasher, mut left) = (blake3::Hasher::new(), chunk_bytes.min(len - start) as usize);
                while left > 0 {
                    let piece = &mut buffer[..left.min(HASH_BUFFER_BYTES)];
                    file.read_exact(piece)?;
                    hasher.update(piece);
                    left -= piece.len();
                }
                Ok(hasher.finalize().into())
            };
            (0..len).step_by(chunk_bytes as usize).map(hash_chunk).collect::<io::Result<_>>()
        });
        outcome.await.map_err(|error| StoreError::from_io(path, error))
    }

    /// Where `given` lies in the store. It is relative to the store; failing that, it is any path
    /// that leads inside the store.
    pub fn find(&self, given: &str) -> Result<Path, StoreError> {
        let given = path::Path::new(given);
        let plain = given.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
        let inside: PathBuf = if plain && self.root.join(given).exists() {
            given.components().filter(|part| *part != Component::CurDir).collect()
        } else {
            let (shown, store) = (given.display(), self.root.display());
            if !given.exists() {
                return Err(StoreError::Invalid(format!("there is no {shown} in the store {store}")));
            }
            self.path_from_root(given).ok_or_else(|| {
                StoreError::Invalid(format!(
                    "{shown} is outside the store {store}, and publishing copies nothing; move it there first"
                ))
            })?
        };
        parse_path(utf8(&inside)?)
    }

    /// Symlinks below the root keep their names: those are what agents will ask for.
    fn path_from_root(&self, given: &path::Path) -> Option<PathBuf> {
        let root = self.root.canonicalize().ok()?;
        let below_root = |place: PathBuf| {
            let top = place.ancestors().find(|above| above.canonicalize().is_ok_and(|real| real == root))?;
            let rest = place.strip_prefix(top).ok()?;
            rest.components().all(|part| part != Component::ParentDir).then(|| rest.to_owned())
        };
        below_root(path::absolute(given).ok()?).or_else(|| below_root(given.canonicalize().ok()?))
    }

    pub async fn names_in(&self, folder: &Path) -> Result<Vec<String>, StoreError> {
        let place = self.root.join(folder.as_ref());
        let names = self.mount.call(
            self.open_patience,
            move |_| std::fs::read_dir(place),
            |entries, _| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect(),
        );
        match names.await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => names.map_err(|error| StoreError::from_io(folder, error)),
        }
    }

    /// Every file under `start`, or `start` itself if it is a file. Follows symlinks, and does not look
    /// at what `selection` rules out.
    pub async fn list(&self, start: &Path, selection: &Selection) -> Result<Vec<ListedFile>, StoreError> {
        let (root, selection) = (self.root.clone(), selection.clone());
        let top = if start.is_root() { root.clone() } else { root.join(start.as_ref()) };
        blocking(move || {
            let unreadable = |error: walkdir::Error| StoreError::Invalid(format!("cannot index: {error}"));
            let walk = walkdir::WalkDir::new(&top).follow_links(true).into_iter();
            let is_ruled_out = |place: &path::Path| {
                let below = place.strip_prefix(&top).ok().filter(|below| !below.as_os_str().is_empty());
                below.is_some_and(|below| selection.rules_out(&below.to_string_lossy()))
            };
            let mut files = Vec::new();
            for entry in
                walk.filter_entry(|entry| entry.file_name() != OWN_FOLDER && !is_ruled_out(entry.path()))
            {
                if entry.as_ref().is_err_and(|error| error.path().is_some_and(is_ruled_out)) {
                    continue;
                }
                let entry = entry.map_err(unreadable)?;
                if entry.file_type().is_dir() {
                    continue;
                }
                let path = utf8(entry.path().strip_prefix(&root).expect("the walk began under the root"))?;
                if !entry.file_type().is_file() {
                    return Err(StoreError::Invalid(format!(
                        "cannot index {path}: it is not a regular file"
                    )));
                }
                let meta = entry.metadata().map_err(unreadable)?;
                let stamp = format!("{} {}.{}", meta.ino(), meta.mtime(), meta.mtime_nsec());
                files.push(ListedFile { path: parse_path(path)?.into(), size: meta.len(), stamp });
            }
            Ok(files)
        })
        .await
    }
}

fn open_at(root: &path::Path, path: &Path, offset: u64) -> io::Result<File> {
    let mut file = open_inside(root, path.as_ref())?;
    file.seek(SeekFrom::Start(offset))?;
    Ok(file)
}

fn utf8(path: &path::Path) -> Result<&str, StoreError> {
    path.to_str().ok_or_else(|| StoreError::Invalid(format!("the name {path:?} is not UTF-8; rename it")))
}
