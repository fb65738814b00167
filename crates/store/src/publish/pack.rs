//! Writing a published version's pack: the parts, then the index, and then the record that names it.
//!
//! Each file appears whole, and the same version always gives the same files. So an interruption, or a second
//! publisher, harms neither an earlier pack nor a load that is reading it.

use std::{ops::Range, sync::Arc};

use chainload_model::{Chunk, ChunkId, Digest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutPayload;

use super::{MAX_BYTES_IN_FLIGHT, SPAN_BYTES, published::Published};
use crate::{
    PackIndex, Sample, Store, StoreError,
    backend::{Backend, modes::Access, parse_path},
    pack::{PART_BYTES, Sampler, folder, index_path, pack_chunk, part_path, parts},
    retry::{Job, retrying},
};

/// For each part.
const SPANS_IN_FLIGHT: usize = 4;

struct Packer<'a> {
    version: Published<'a>,
    sampler: Arc<Sampler>,
}

/// A chunk's packed length, or zero, and its sample.
type Entry = (u32, Range<u32>);

impl Store {
    /// Keeps a coded copy of a published version, or mends the one that it has. Returns how many bytes a load then
    /// reads, and how many it would without. `progress` is told the bytes done so far, and the bytes in all.
    pub async fn pack(
        &self,
        model: &ModelRef,
        progress: impl FnMut(u64, u64),
    ) -> Result<(u64, u64), StoreError> {
        self.objects()?;
        let version = Published::open(self, model).await?;
        let manifest = &version.manifest.clone();
        let pack = async {
            let entries =
                Packer { version, sampler: Sampler::new(manifest).into() }.write_parts(progress).await?;
            if entries.iter().any(|it| it.0 > 0) {
                self.write(&index_path(model.digest), PackIndex::encode(&entries)).await?;
                self.rewrite_record(model, retrying(|| self.record(model)).await?).await?;
            }
            let read = (0..).zip(entries).map(|(id, (len, sample))| {
                if len > 0 { len + sample.len() as u32 } else { manifest.chunk(id).len }
            });
            Ok((read.map(u64::from).sum(), manifest.total_bytes()))
        };
        Job::of(manifest.total_bytes()).run(self.adding_to(model, Box::pin(pack))).await
    }
}

impl Packer<'_> {
    async fn write_parts(&self, mut progress: impl FnMut(u64, u64)) -> Result<Vec<Entry>, StoreError> {
        let (manifest, access) = (&self.version.manifest, self.version.access().await);
        if let Backend::Directory(directory) = &*self.version.store.backend {
            directory.remove_drafts(&parse_path(&folder(manifest.digest()))?).await;
        }
        let in_flight = MAX_BYTES_IN_FLIGHT / (PART_BYTES as usize).max(manifest.chunk_bytes() as usize);
        let write = |(part, chunks): (u32, Range<ChunkId>)| async move {
            self.write_part(part, chunks.clone(), access).await.map(|entries| chunks.zip(entries))
        };
        let mut written = stream::iter(parts(manifest)).map(write).buffer_unordered(in_flight);
        let (mut entries, mut done) = (vec![Entry::default(); manifest.chunk_count() as usize], 0);
        while let Some(part) = written.try_next().await? {
            for (id, entry) in part {
                entries[id as usize] = entry;
                done += u64::from(manifest.chunk(id).len);
            }
            progress(done, manifest.total_bytes());
        }
        Ok(entries)
    }

    async fn write_part(
        &self,
        part: u32,
        chunks: Range<ChunkId>,
        access: Access,
    ) -> Result<Vec<Entry>, StoreError> {
        let manifest = &self.version.manifest;
        let chunks = Vec::from_iter(chunks.map(|id| manifest.chunk(id)));
        let span_chunks = (SPAN_BYTES / manifest.chunk_bytes()).max(1) as usize;
        let spans = chunks.chunk_by(|a, b| a.file == b.file).flat_map(|of_file| of_file.chunks(span_chunks));
        let packed = stream::iter(spans).map(|span| self.pack_span(span)).buffered(SPANS_IN_FLIGHT);
        let (entries, packed): (Vec<_>, Vec<_>) = packed.try_collect().await?;
        let payload = PutPayload::from_iter(packed.into_iter().flat_map(PutPayload::from));
        if payload.content_length() > 0 {
            self.version.write(&part_path(manifest.digest(), part), payload, access).await?;
        }
        Ok(entries.concat())
    }

    /// Neighbouring chunks of one file. Gives their entries and bytes.
    async fn pack_span(&self, span: &[Chunk]) -> Result<(Vec<Entry>, Vec<u8>), StoreError> {
        let (chunks, sampler) = (span.to_vec(), self.sampler.clone());
        let verify_and_pack = move |bytes: Vec<u8>| {
            let (mut rest, mut packed) = (&bytes[..], Vec::with_capacity(bytes.len()));
            let pack = |chunk: &Chunk| {
                let raw = rest.split_off(..chunk.len as usize).filter(|raw| Digest::of(raw) == chunk.hash)?;
                let Range { start, end } = sampler.choose(chunk, raw);
                let sample = Sample::new(chunk.hash, start, raw[start as usize..end as usize].to_vec());
                Some((pack_chunk(raw, &sample, &mut packed), start..end))
            };
            Some((chunks.iter().map(pack).collect::<Option<_>>()?, packed))
        };
        self.version.read(span, verify_and_pack).await
    }
}
