//! A store that is a directory, usually an NFS mount.

mod writing;

use std::{
    cell::RefCell,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::{self, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use chainload_model::{Digest, ReadBuffer};
use chainload_watchdog::Watchdog;
use object_store::{ObjectStore, local::LocalFileSystem, path::Path};

use super::{
    fresh::refresh,
    inside::{open_inside, real_root},
    mount::{Mount, STALL_TIMEOUT},
};
use crate::{
    ManifestBuffer, StoreError, UNMOUNTED, blocking,
    layout::{OWN_FOLDER, describes_files},
};

/// Fits a core's own cache, so that bytes are hashed where the read left them.
const HASH_BUFFER_BYTES: usize = 256 << 10;
/// Each piece shows that the mount is alive.
const PIECE_BYTES: u64 = 1 << 20;
/// A piece that comes faster made no round trip, so the next may be small enough to stay in the core's cache.
const MEMORY_BYTES_PER_SECOND: f64 = 4e9;
/// An agent must start though its store hangs. A later answer still counts.
const FIRST_LOOK: Duration = Duration::from_millis(250);

thread_local! {
    static PIECE: RefCell<ReadBuffer> = RefCell::default();
}

pub struct Directory {
    root: PathBuf,
    mount: Arc<Mount>,
    open_patience: Duration,
    /// If it is empty after that, it has been unmounted. Before, it may be new, or stand for having no store.
    has_been_seen: Arc<AtomicBool>,
}

impl Directory {
    pub fn new(root: PathBuf) -> Self {
        Self { root, mount: Mount::new().into(), open_patience: STALL_TIMEOUT, has_been_seen: Arc::default() }
    }

    pub fn with_open_patience(&self, open_patience: Duration) -> Self {
        Self {
            root: self.root.clone(),
            mount: self.mount.clone(),
            open_patience,
            has_been_seen: self.has_been_seen.clone(),
        }
    }

    /// Apart from the mount's watchdog, so that a late answer counts against no read.
    pub fn take_first_look(&self) {
        let (own, has_been_seen) = (self.root.join(OWN_FOLDER), self.has_been_seen.clone());
        chainload_watchdog::within(FIRST_LOOK, move || has_been_seen.fetch_or(own.exists(), Relaxed));
    }

    pub fn has_been_seen(&self) -> bool {
        self.has_been_seen.load(Relaxed)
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
        let bytes = self.read_with(path, offset, len.into(), |mut file, watchdog| {
            // `len` may be a peer's word.
            let mut bytes = Vec::with_capacity(file.get_ref().metadata()?.len().min(file.limit()) as usize);
            while file.by_ref().take(PIECE_BYTES).read_to_end(&mut bytes)? as u64 == PIECE_BYTES {
                watchdog.beat();
            }
            Ok(bytes)
        });
        Some(bytes.await?)
            .filter(|bytes| bytes.len() == len as usize)
            .ok_or_else(|| StoreError::Shrunk(path.to_string()))
    }

    /// The same, handed over on the thread that reads them, for as long as `take` returns true.
    pub async fn read_pieces(
        &self,
        path: &Path,
        offset: u64,
        len: u32,
        mut take: impl FnMut(&[u8]) -> bool + Send + 'static,
    ) -> Result<(), StoreError> {
        let read = move |mut file: io::Take<File>, watchdog: &Watchdog| {
            PIECE.with_borrow_mut(|piece| {
                let mut most = PIECE_BYTES;
                while let count @ 1.. = file.limit().min(most) as usize {
                    let began = Instant::now();
                    file.read_exact(piece.place(offset, count))?;
                    let is_from_memory =
                        began.elapsed().as_secs_f64() * MEMORY_BYTES_PER_SECOND < count as f64;
                    most = if is_from_memory { HASH_BUFFER_BYTES as u64 } else { PIECE_BYTES };
                    watchdog.beat();
                    if !take(piece.last()) {
                        return Err(io::ErrorKind::Interrupted.into());
                    }
                }
                Ok(())
            })
        };
        self.read_with(path, offset, len.into(), read).await
    }

    /// The whole file, or its first `max_bytes`.
    pub async fn read_start(&self, path: &Path, max_bytes: usize) -> Result<ManifestBuffer, StoreError> {
        let bytes = self.read_with(path, 0, max_bytes as u64, |mut file, watchdog| {
            let (mut bytes, mut piece) = (ManifestBuffer::default(), Vec::new());
            bytes.reserve(file.get_ref().metadata()?.len().min(file.limit()) as usize)?;
            while file.by_ref().take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
                bytes.push(&piece)?;
                piece.clear();
                watchdog.beat();
            }
            Ok(bytes)
        });
        bytes.await
    }

    async fn read_with<T: Send + 'static>(
        &self,
        path: &Path,
        offset: u64,
        max_bytes: u64,
        read: impl FnOnce(io::Take<File>, &Watchdog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (root, place) = (self.root.clone(), path.clone());
        let open = move |watchdog: &Watchdog| {
            // A mount that has failed already may be one that opens files, and hangs only on reading them.
            if watchdog.has_stuck_calls() {
                _ = open_at(&root, &place, offset)?.read(&mut [0])?;
            }
            Ok(open_at(&root, &place, offset)?.take(max_bytes))
        };
        let outcome = self.mount.call(path.as_ref().into(), self.open_patience, open, read).await;
        match outcome.map_err(|error| StoreError::from_io(path, error)) {
            Err(error)
                if error.is_not_found() && self.has_been_seen.load(Relaxed) && self.is_empty().await =>
            {
                let path = self.root.display().to_string();
                Err(StoreError::Unavailable { path, cause: UNMOUNTED.into() })
            }
            Err(StoreError::Denied { path, cause }) if describes_files(&path) => {
                let advice = "it is for those who could read the model's files when they were published; to let \
                    more in, its publisher opens those or gives --manifests-guarded, and publishes again";
                Err(StoreError::Denied { path, cause: format!("{cause}; {advice}") })
            }
            outcome => outcome.inspect(|_| self.has_been_seen.store(true, Relaxed)),
        }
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
            let mut buffer = ReadBuffer::default();
            let hash_chunk = |start: u32| {
                let (mut hasher, mut left) = (blake3::Hasher::new(), chunk_bytes.min(len - start) as usize);
                while left > 0 {
                    let piece = buffer.place(offset + u64::from(start), left.min(HASH_BUFFER_BYTES));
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

    /// For a publisher, who waits for a mount as long as it takes.
    pub async fn open(&self, path: &Path, offset: u64) -> Result<File, StoreError> {
        let (root, place) = (self.root.clone(), path.clone());
        blocking(move || open_at(&root, &place, offset))
            .await
            .map_err(|error| StoreError::from_io(path, error))
    }

    /// The files under one of our folders, relative to it. `object_store` would pass over one that it cannot look at.
    pub async fn files_under(&self, folder: &Path) -> Result<Vec<String>, StoreError> {
        let (root, place) = (self.root.clone(), folder.clone());
        let files = blocking(move || {
            refresh(&root, place.as_ref());
            let top = root.join(place.as_ref());
            let mut files = Vec::new();
            for entry in walkdir::WalkDir::new(&top).min_depth(1).follow_links(true) {
                match entry {
                    Ok(entry) if entry.file_type().is_dir() => {}
                    Ok(entry) => {
                        files.extend(entry.path().strip_prefix(&top).map(|it| it.display().to_string()))
                    }
                    Err(error)
                        if error.depth() == 0 && error.io_error().is_some_and(|it| is_absent(&top, it)) => {}
                    Err(error) => return Err(doubt_absence(error.into())),
                }
            }
            Ok(files)
        });
        files.await.map_err(|error| StoreError::from_io(folder, error))
    }

    /// Whether the entry can be looked at, which takes no right to read it.
    pub async fn shows(&self, path: &str) -> bool {
        let entry = self.root.join(path);
        let look = move |_: &Watchdog| entry.symlink_metadata();
        self.mount.call(path.into(), self.open_patience, look, |_, _| Ok(())).await.is_ok()
    }

    pub async fn is_empty(&self) -> bool {
        let root = self.root.clone();
        let open = move |_: &Watchdog| std::fs::read_dir(&root);
        let is_empty = self
            .mount
            .call(PathBuf::new(), self.open_patience, open, |mut entries, _| Ok(entries.next().is_none()));
        is_empty.await.unwrap_or(false)
    }

    pub async fn names_in(&self, folder: &Path) -> Result<Vec<String>, StoreError> {
        let (root, place) = (self.root.clone(), folder.clone());
        let names = self.mount.call(
            folder.as_ref().into(),
            self.open_patience,
            move |_| {
                refresh(&root, place.as_ref());
                let folder = real_root(&root)?.join(place.as_ref());
                match std::fs::read_dir(&folder) {
                    Err(error) if is_absent(&folder, &error) => Ok(None),
                    entries => entries.map(Some),
                }
            },
            |entries, _| {
                entries.into_iter().flatten().map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
            },
        );
        names.await.map_err(|error| StoreError::from_io(folder, doubt_absence(error)))
    }
}

/// Some mounts at times deny having a folder, so the one above must agree.
fn is_absent(folder: &path::Path, error: &io::Error) -> bool {
    let is_unlisted = |(above, name): (&path::Path, _)| match std::fs::read_dir(above) {
        Ok(mut entries) => entries.all(|it| it.is_ok_and(|it| it.file_name() != name)),
        Err(error) => error.kind() == io::ErrorKind::PermissionDenied || is_absent(above, &error),
    };
    error.kind() == io::ErrorKind::NotFound
        && folder.parent().zip(folder.file_name()).is_some_and(is_unlisted)
}

fn doubt_absence(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::NotFound => {
            io::Error::other(format!("something is listed, but is not found: {error}"))
        }
        _ => error,
    }
}

fn open_at(root: &path::Path, path: &Path, offset: u64) -> io::Result<File> {
    let mut file = open_inside(root, path.as_ref())?;
    file.seek(SeekFrom::Start(offset))?;
    Ok(file)
}
