//! Hashing the chunks of files that lie in the store.

use chainload_model::Digest;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Store, StoreError,
    backend::{Backend, listed::ListedFile},
    blocking,
    layout::parse_path,
    retry::retrying,
};

/// Small chunks are read many at a time, so that each request or `open` is worth its cost.
pub const SPAN_BYTES: u32 = 8 << 20;
/// A bucket gives about 90 MB/s to a request, and NFS too needs many reads under way.
const LEAST_SPANS_IN_FLIGHT: usize = 32;
/// Spans from a bucket are held whole.
pub const MAX_BYTES_IN_FLIGHT: usize = 512 << 20;

/// Whole chunks of one file, read and hashed as one job.
struct Span<'a> {
    file: &'a ListedFile,
    offset: u64,
    len: u32,
}

impl Store {
    pub(crate) async fn hash_files(
        &self,
        files: &[ListedFile],
        chunk_bytes: u32,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Vec<Digest>, StoreError> {
        let span_bytes = (SPAN_BYTES / chunk_bytes).max(1) * chunk_bytes;
        let mut spans = Vec::new();
        for file in files {
            for offset in (0..file.size).step_by(span_bytes as usize) {
                spans.push(Span { file, offset, len: (file.size - offset).min(span_bytes.into()) as u32 });
            }
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let in_flight = match &*self.backend {
            Backend::Directory(_) => cores.max(LEAST_SPANS_IN_FLIGHT),
            Backend::Remote(_) => LEAST_SPANS_IN_FLIGHT.min(MAX_BYTES_IN_FLIGHT / span_bytes as usize),
        };

        let (mut done, total) = (0, files.iter().map(|file| file.size).sum());
        progress(done, total);
        let mut hashes = vec![Vec::new(); spans.len()];
        let spans = &spans;
        let hash = |at: usize| async move {
            retrying(|| self.hash_span(&spans[at], chunk_bytes)).await.map(|hashed| (at, hashed))
        };
        let mut finished = stream::iter(0..spans.len()).map(hash).buffer_unordered(in_flight);
        while let Some((at, hashed)) = finished.try_next().await? {
            hashes[at] = hashed;
            done += u64::from(spans[at].len);
            progress(done, total);
        }
        Ok(hashes.concat())
    }

    async fn hash_span(&self, span: &Span<'_>, chunk_bytes: u32) -> Result<Vec<Digest>, StoreError> {
        let path = parse_path(span.file.real_path())?;
        match &*self.backend {
            Backend::Directory(directory) => directory.hash(&path, span.offset, span.len, chunk_bytes).await,
            Backend::Remote(_) => {
                let bytes = self.read(&span.file.path, span.offset, span.len).await?;
                Ok(blocking(move || bytes.chunks(chunk_bytes as usize).map(Digest::of).collect()).await)
            }
        }
    }
}
