//! Reading a version beside its base, and making each chunk's patch.
//!
//! Only a few chunks of each are hashed, to notice files that have been overwritten. Agents verify all that they rebuild.

use std::{
    collections::VecDeque,
    io::{self, Read},
    ops::Range,
};

use chainload_delta::{Matching, PatchWriter, RUN_BYTES, Run};
use chainload_model::{ChunkId, Digest, Manifest};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::{
    hashing::{MAX_BYTES_IN_FLIGHT, SPAN_BYTES},
    published::Published,
};
use crate::{StoreError, backend::Backend, blocking, difference::PatchCipher, retry::retrying};

const SPOT_CHECKS: u32 = 16;
/// For each span. It takes more than one only if its tensors lie otherwise in the base.
const BASE_READS_IN_FLIGHT: usize = 8;
/// Settings of up to this size are patched however much they have changed, or a node would need a second load for them.
const SMALL_FILE_BYTES: u64 = 256 << 10;
/// The same goes for the last few bytes of a file.
const TINY_PATCH_BYTES: usize = 64;

pub struct Patcher<'a> {
    new: &'a Published<'a>,
    old: &'a Published<'a>,
    matching: Matching,
    cipher: PatchCipher,
}

pub struct Patched {
    pub id: ChunkId,
    /// Empty if it would not halve the chunk. On the wire, the usual coding takes off a third.
    pub patch: Vec<u8>,
    pub is_changed: bool,
}

impl<'a> Patcher<'a> {
    pub async fn new(
        new: &'a Published<'a>,
        old: &'a Published<'a>,
        cipher: PatchCipher,
    ) -> Result<Self, StoreError> {
        futures::try_join!(spot_check(new), spot_check(old))?;
        Ok(Self { new, old, matching: Matching::new(new.manifest.clone(), old.manifest.clone()), cipher })
    }

    /// One for each chunk, in order.
    pub fn patches(&self) -> impl Stream<Item = Result<Patched, StoreError>> {
        let manifest = &self.new.manifest;
        let span_chunks = (SPAN_BYTES / manifest.chunk_bytes()).max(1);
        let kind = |id| (manifest.chunk(id).file, self.matching.is_unchanged(id));
        let mut spans = Vec::<Range<ChunkId>>::new();
        for id in 0..manifest.chunk_count() {
            match spans.last_mut() {
                Some(span) if id - span.start < span_chunks && kind(span.start) == kind(id) => span.end += 1,
                _ => spans.push(id..id + 1),
            }
        }
        // From a bucket, a span is held whole, and so is its base.
        let copies = if matches!(*self.new.store.backend, Backend::Remote(_)) { 2 } else { 1 };
        let in_flight = MAX_BYTES_IN_FLIGHT / copies / manifest.chunk_bytes().max(SPAN_BYTES) as usize;
        let patched = stream::iter(spans)
            .map(move |span| retrying(move || self.patch_span(span.clone())))
            .buffered(in_flight);
        patched.map_ok(|patches| stream::iter(patches).map(Ok)).try_flatten()
    }

    /// One attempt.
    async fn patch_span(&self, span: Range<ChunkId>) -> Result<Vec<Patched>, StoreError> {
        let chunks = Vec::from_iter(span.clone().map(|id| (id, self.matching.runs(id))));
        // A node that is several steps behind needs these patches too.
        if self.matching.is_unchanged(span.start) {
            let unchanged = |(id, runs): (_, Vec<_>)| {
                let mut patch = PatchWriter::default();
                runs.into_iter().for_each(|run| patch.push_unchanged(run));
                Patched { id, patch: patch.finish(id, &self.cipher), is_changed: false }
            };
            return Ok(chunks.into_iter().map(unchanged).collect());
        }
        let (manifest, cipher) = (self.new.manifest.clone(), self.cipher);
        let (first, len) = (manifest.chunk(span.start), span.map(|id| manifest.chunk(id).len).sum());
        let sources = stream::iter(sources(&self.old.manifest, chunks.iter().flat_map(|it| &it.1)));
        let old = sources.map(|it| self.old.stream(it)).buffered(BASE_READS_IN_FLIGHT).try_collect();
        let (mut new, mut old): (_, VecDeque<_>) =
            futures::try_join!(self.new.stream((first.file, first.offset, len)), old)?;
        let patch_all = move || {
            let (mut old_run, mut new_run) = (vec![0; RUN_BYTES as usize], vec![0; RUN_BYTES as usize]);
            let patch_chunk = |(id, runs): (ChunkId, Vec<Run>)| {
                let mut patch = PatchWriter::default();
                for run in runs {
                    let (old_run, new_run) =
                        (&mut old_run[..run.len as usize], &mut new_run[..run.len as usize]);
                    if run.source.is_some() {
                        old.pop_front_if(|it| it.limit() == 0);
                        old[0].read_exact(old_run)?;
                    }
                    new.read_exact(new_run)?;
                    patch.push(run, old_run, new_run);
                }
                Ok(judge(&manifest, id, patch.finish(id, &cipher)))
            };
            chunks.into_iter().map(patch_chunk).collect::<io::Result<_>>()
        };
        let file = &self.new.manifest.files()[first.file].path;
        blocking(patch_all).await.map_err(|error| StoreError::from_io(format!("{file} or its base"), error))
    }
}

/// The stretches of the base's files that these runs come from, in turn, with neighbours joined.
fn sources<'a>(base: &Manifest, runs: impl Iterator<Item = &'a Run>) -> Vec<(usize, u64, u32)> {
    let mut reads = Vec::<(usize, u64, u32)>::new();
    for (source, len) in runs.filter_map(|run| Some((run.source?, run.len))) {
        let chunk = base.chunk(source.chunk);
        let offset = chunk.offset + u64::from(source.offset);
        match reads.last_mut() {
            Some(last) if last.0 == chunk.file && last.1 + u64::from(last.2) == offset => last.2 += len,
            _ => reads.push((chunk.file, offset, len)),
        }
    }
    reads
}

fn judge(manifest: &Manifest, id: ChunkId, patch: Vec<u8>) -> Patched {
    let chunk = manifest.chunk(id);
    let file = &manifest.files()[chunk.file];
    let is_setting = !file.is_weights() && file.size <= SMALL_FILE_BYTES;
    let is_kept = is_setting || patch.len() <= TINY_PATCH_BYTES.max(chunk.len as usize / 2);
    Patched { id, patch: if is_kept { patch } else { Vec::new() }, is_changed: true }
}

async fn spot_check(version: &Published<'_>) -> Result<(), StoreError> {
    let check = async |id| {
        let chunk = version.manifest.chunk(id);
        let path = version.record.location.path_of(&version.manifest.files()[chunk.file].path);
        let bytes = version.stream((chunk.file, chunk.offset, chunk.len)).await?;
        match blocking(move || {
            blake3::Hasher::new().update_reader(bytes).map(|it| Digest::from(it.finalize()))
        })
        .await
        {
            Ok(hash) if hash == chunk.hash => Ok(()),
            Ok(_) => Err(StoreError::Changed(path)),
            Err(error) => Err(StoreError::from_io(path, error)),
        }
    };
    let (check, count) = (&check, version.manifest.chunk_count());
    let chosen = (0..count).step_by(count.div_ceil(SPOT_CHECKS).max(1) as usize);
    stream::iter(chosen)
        .map(|id| retrying(move || check(id)))
        .buffered(BASE_READS_IN_FLIGHT)
        .try_collect()
        .await
}
