//! Reads a model once from its source, and keeps only hashes. The source's own checksums are verified on
//! the way, or a bad byte from a CDN would become part of the version.

use std::collections::BTreeMap;

use aws_lc_rs::digest::Context;
use chainload_model::Digest;
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Sources,
    hub::Revision,
    listing::{Blob, Listing},
    oci::artifact::Artifact,
};
use crate::{Selection, StoreError, blocking, retry::retrying};

/// A CDN gives about 90 MB/s to a request, and one core hashes about 1.5 GB/s. Together they hold 256 MiB.
const SPAN_BYTES: u64 = 16 << 20;
const SPANS_IN_FLIGHT: usize = 16;

impl Sources {
    pub async fn list(&self, url: &str, selection: &Selection) -> Result<Listing, StoreError> {
        let mut listing = match url.starts_with("hf://") {
            true => url.parse::<Revision>()?.list(&self.web).await?,
            false => url.parse::<Artifact>()?.list(self, selection).await?,
        };
        listing.blobs.retain_mut(|blob| {
            blob.files.retain(|file| selection.takes(&file.name));
            // Only its checksum can prove that an archive has nothing for us.
            blob.is_archive || !blob.files.is_empty()
        });
        Ok(listing)
    }

    /// The hashes of the chunks of [`Listing::files`].
    pub async fn hash(
        &self,
        listing: &Listing,
        chunk_bytes: u32,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Vec<Digest>, StoreError> {
        let starts = |blob: &Blob| (0..blob.size).step_by(SPAN_BYTES as usize);
        let spans = listing.blobs.iter().flat_map(|blob| starts(blob).map(move |start| (blob, start)));
        let mut spans = stream::iter(spans)
            .map(|(blob, start)| {
                retrying(move || {
                    self.read_to_vec(&blob.path, start, SPAN_BYTES.min(blob.size - start) as u32)
                })
            })
            .buffered(SPANS_IN_FLIGHT);

        let (mut done, total) = (0, listing.blobs.iter().map(|blob| blob.size).sum());
        progress(done, total);
        let mut hashes = BTreeMap::new();
        for blob in &listing.blobs {
            let mut hasher = BlobHasher::new(blob, chunk_bytes);
            for start in starts(blob) {
                let bytes = spans.try_next().await?.expect("every span was asked for");
                done += bytes.len() as u64;
                hasher = blocking(move || hasher.update(start, &bytes)).await;
                progress(done, total);
            }
            hashes.extend(blob.files.iter().map(|file| &file.name).zip(hasher.finish(blob)?));
        }
        Ok(hashes.into_values().flatten().collect())
    }
}

/// Is given all of a blob's bytes, in order.
struct BlobHasher {
    whole: Context,
    files: Vec<FileHasher>,
    glimpses: Vec<FileHasher>,
}

struct FileHasher {
    /// What is still to come, as offsets in the blob.
    rest: std::ops::Range<u64>,
    chunk_bytes: u64,
    chunk: blake3::Hasher,
    hashes: Vec<Digest>,
}

impl BlobHasher {
    fn new(blob: &Blob, chunk_bytes: u32) -> Self {
        let whole = blob.checksum.begin(blob.size);
        let hasher = |rest, chunk_bytes| FileHasher {
            rest,
            chunk_bytes,
            chunk: blake3::Hasher::new(),
            hashes: Vec::new(),
        };
        let files =
            blob.files.iter().map(|file| hasher(file.start..file.start + file.size, chunk_bytes.into()));
        let glimpses = blob.glimpses.iter().map(|glimpse| hasher(glimpse.range.clone(), u64::MAX));
        Self { whole, files: files.collect(), glimpses: glimpses.collect() }
    }

    fn update(mut self, start: u64, bytes: &[u8]) -> Self {
        self.whole.update(bytes);
        let end = start + bytes.len() as u64;
        for FileHasher { rest, chunk_bytes, chunk, hashes } in self.files.iter_mut().chain(&mut self.glimpses)
        {
            while rest.start < rest.end.min(end) {
                let len = (rest.end.min(end) - rest.start).min(*chunk_bytes - chunk.count());
                chunk.update(&bytes[(rest.start - start) as usize..][..len as usize]);
                rest.start += len;
                if chunk.count() == *chunk_bytes || rest.is_empty() {
                    hashes.push(std::mem::take(chunk).finalize().into());
                }
            }
        }
        self
    }

    fn finish(self, blob: &Blob) -> Result<impl Iterator<Item = Vec<Digest>> + use<>, StoreError> {
        blob.checksum.verify(&blob.path, self.whole)?;
        if self
            .glimpses
            .iter()
            .zip(&blob.glimpses)
            .any(|(now, then)| now.hashes.iter().any(|it| *it != then.hash))
        {
            return Err(StoreError::damaged(
                &blob.path,
                "the source listed it with bytes that its checksum refutes",
            ));
        }
        Ok(self.files.into_iter().map(|file| file.hashes))
    }
}
