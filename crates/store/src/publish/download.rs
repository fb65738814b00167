//! Copies a model from a hub or a registry into the store. Nothing is kept on a local disk on the way.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{self, Read, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_model::{Digest, FileEntry, MAX_CHUNKS, Manifest};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::{io::SyncIoBridge, sync::CancellationToken};

use super::{
    CHECK_THE_CHOICE, check,
    upload::{Upload, new_folder_for},
};
use crate::{
    Location, Selection, Store, StoreError,
    backend::{Backend, modes::Access},
    blocking,
    layout::parse_path,
    origins::Naming,
    receipt::Source,
    retry::Job,
    source::{
        download::Download,
        tree::{self, Changes},
    },
};

/// Each has a thread, which checks about 1 GB/s, and less if it must also inflate.
const BLOBS_IN_FLIGHT: usize = 8;
/// Blobs share them by size, and round up. A CDN gives about 90 MB/s to each, and together they hold 256 MiB.
const SPANS_IN_FLIGHT: usize = 32;
const LEAST_SPANS: usize = 2;
const PIECE_BYTES: usize = 256 << 10;
const BETWEEN_REPORTS: Duration = Duration::from_millis(200);

/// The folder that is being filled.
struct Copy {
    store: Store,
    folder: String,
    selection: Selection,
    chunk_bytes: u32,
    access: Access,
    /// Apart from the reading, whose requests keep their turns while they wait for a write.
    writing: Job,
    /// Each that has been begun.
    files: Mutex<BTreeMap<String, CopiedFile>>,
    chunks: AtomicU64,
    written_bytes: AtomicU64,
}

struct CopiedFile {
    size: u64,
    hashes: Vec<Digest>,
}

impl Store {
    /// `progress` is told the bytes written so far, and about how many there will be. A failure leaves no file behind.
    pub async fn download(
        &self,
        naming: &Naming,
        name: &str,
        selection: &Selection,
        chunk_bytes: u32,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Upload, StoreError> {
        check(&[], &Selection::default(), chunk_bytes)?;
        let folder = new_folder_for(name)?;
        self.objects()?;
        let url = naming.url();
        let (exact, blobs, hub_names) = self.sources.downloads(url, selection).await?;
        let total = blobs.iter().fold(0, |sum: u64, blob| sum.saturating_add(blob.size));
        let job = Job::of(total);
        self.try_a_write(&job).await?;
        let access = match blobs.iter().max_by_key(|blob| blob.size) {
            Some(largest) if largest.size > 0 => job.run(self.access_to_download(url, &largest.path)).await?,
            _ => Access::PUBLIC,
        };
        if let (Backend::Directory(directory), false) = (&*self.backend, access.is_public()) {
            access
                .create_folder(&directory.root().join(&folder))
                .map_err(|it| StoreError::from_io(&folder, it))?;
        }
        let copy = Arc::new(Copy {
            store: self.clone(),
            folder,
            selection: selection.clone(),
            chunk_bytes,
            access,
            writing: Job::of(total),
            files: Mutex::default(),
            chunks: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
        });
        let filling = job.run(async {
            let manifest = copy.manifest(url, copy.fill(blobs).await?)?;
            let location = Location { folder: copy.folder.clone(), ..Location::default() };
            self.vouch_for_files(manifest.files(), &location, selection).await.map(|()| manifest)
        });
        let mut filling = std::pin::pin!(filling);
        let outcome = loop {
            match tokio::time::timeout(BETWEEN_REPORTS, &mut filling).await {
                Ok(outcome) => break outcome,
                Err(_) => progress(copy.written_bytes.load(Relaxed).min(total), total),
            }
        };
        if outcome.is_err() {
            self.discard(&copy.folder).await;
        }
        let (path, origin) = (copy.folder.clone(), Some((naming.clone(), exact, hub_names)));
        let (attributes, private) = Default::default();
        Ok(Upload { path, manifest: outcome?, attributes, origin, source: Source::FIXED, private })
    }
}

impl Copy {
    /// Returns what each blob does to the tree, by its position. After a failure it still waits for every writer to end.
    async fn fill(self: &Arc<Self>, blobs: Vec<Download>) -> Result<BTreeMap<usize, Changes>, StoreError> {
        let mut sizes = Vec::from_iter(blobs.iter().map(|blob| u128::from(blob.size)));
        sizes.sort_unstable();
        let most_bytes = sizes.iter().rev().take(BLOBS_IN_FLIGHT).sum::<u128>().max(1);
        let (outcome, failure) = (&RefCell::new(Ok(BTreeMap::new())), &CancellationToken::new());
        let take = async |(position, blob): (usize, Download)| {
            let (blob, (pieces, arriving)) = (Arc::new(blob), mpsc::channel(2));
            let (copy, same, runtime) = (self.clone(), blob.clone(), Handle::current());
            let unpacking = blocking(move || {
                same.unpack(arriving, &copy.selection, &mut |name, size, bytes| {
                    copy.keep(&runtime, name, size, bytes)
                })
            });
            let width = LEAST_SPANS
                .max((SPANS_IN_FLIGHT as u128 * u128::from(blob.size)).div_ceil(most_bytes) as usize);
            let fetching = failure.run_until_cancelled(self.store.sources.fetch(&blob, width, pieces));
            let (fetched, unpacked) = tokio::join!(fetching, unpacking);
            match (&mut *outcome.borrow_mut(), fetched.transpose().and(unpacked)) {
                (Ok(all), Ok(changes)) => _ = all.insert(position, changes),
                (first @ Ok(_), Err(error)) => *first = Err(error).inspect_err(|_| failure.cancel()),
                (Err(_), _) => {}
            }
        };
        let blobs = stream::iter(blobs.into_iter().enumerate()).take_until(failure.cancelled());
        blobs.for_each_concurrent(BLOBS_IN_FLIGHT, take).await;
        outcome.replace(Ok(BTreeMap::new()))
    }

    /// Blocks.
    fn keep(&self, runtime: &Handle, name: &str, size: u64, bytes: &mut dyn Read) -> io::Result<()> {
        let path = parse_path(&format!("{}/{name}", self.folder)).map_err(io::Error::other)?;
        let (mut files, chunks) =
            (self.files.lock(), size.div_ceil(self.chunk_bytes.into()).min(u32::MAX.into()));
        if files.len() == Manifest::MAX_FILES
            || self.chunks.fetch_add(chunks, Relaxed) + chunks > MAX_CHUNKS.into()
        {
            return Err(io::Error::other(
                "a version cannot hold so many files or chunks; see --include and --chunk-size",
            ));
        }
        if files.insert(name.to_owned(), CopiedFile { size, hashes: Vec::new() }).is_some() {
            return Err(io::Error::other(format!(
                "{name} is there twice; --exclude it, or push each file once"
            )));
        }
        drop(files);
        let hashes = match &*self.store.backend {
            Backend::Directory(directory) => {
                let file = self.access.create(&directory.root().join(path.as_ref()));
                self.pour(name, size, bytes, &mut file.map_err(unwritten(name))?)?
            }
            Backend::Remote(remote) => {
                let (pipe, writing) = remote.pipe_to(path, size);
                let job = self.writing.clone();
                let writing = runtime.spawn(async move { job.run(writing).await });
                let poured =
                    self.pour(name, size, bytes, &mut SyncIoBridge::new_with_handle(pipe, runtime.clone()));
                runtime.block_on(writing)?.map_err(io::Error::other).and(poured)?
            }
        };
        self.files.lock().insert(name.to_owned(), CopiedFile { size, hashes });
        Ok(())
    }

    /// Returns the hash of each chunk.
    fn pour(
        &self,
        name: &str,
        size: u64,
        bytes: &mut dyn Read,
        target: &mut dyn Write,
    ) -> io::Result<Vec<Digest>> {
        let mut piece = vec![0; PIECE_BYTES];
        let mut pour_chunk = |len: u64| {
            let mut hasher = blake3::Hasher::new();
            while hasher.count() < len {
                let piece = &mut piece[..PIECE_BYTES.min((len - hasher.count()) as usize)];
                bytes.read_exact(piece)?;
                target.write_all(piece).map_err(unwritten(name))?;
                self.written_bytes.fetch_add(piece.len() as u64, Relaxed);
                hasher.update(piece);
            }
            Ok(hasher.finalize().into())
        };
        (0..size)
            .step_by(self.chunk_bytes as usize)
            .map(|at| pour_chunk((size - at).min(self.chunk_bytes.into())))
            .collect()
    }

    fn manifest(&self, url: &str, layers: BTreeMap<usize, Changes>) -> Result<Manifest, StoreError> {
        let (files, invalid) = (self.files.lock(), |cause| Err(StoreError::Invalid(cause)));
        if let Err(cause) = tree::check(layers.into_values(), &self.selection) {
            return invalid(format!("cannot index {url}: {cause}"));
        }
        if files.is_empty() {
            return invalid(format!("there are no files to take in {url}; {CHECK_THE_CHOICE}"));
        }
        let entries =
            Vec::from_iter(files.iter().map(|(path, it)| FileEntry { path: path.clone(), size: it.size }));
        check(&entries, &self.selection, self.chunk_bytes)?;
        let hashes = files.values().flat_map(|it| it.hashes.iter().copied()).collect();
        Manifest::new(self.chunk_bytes, entries, hashes)
            .or_else(|cause| invalid(format!("cannot index {url}: {cause}")))
    }
}

fn unwritten(name: &str) -> impl Fn(io::Error) -> io::Error {
    move |cause| io::Error::other(StoreError::from_io(format_args!("the copy of {name}"), cause))
}
