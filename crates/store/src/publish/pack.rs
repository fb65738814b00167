//! Writing a published version's pack: the parts, then the index, and then the record that names it.
//!
//! Each file appears whole, and the same version always gives the same files. So an interruption, or a second
//! publisher, harms neither an earlier pack nor a load that is reading it.

use std::ops::Range;

use chainload_model::{Chunk, ChunkId, Digest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutPayload;

use super::{
    hashing::{MAX_BYTES_IN_FLIGHT, SPAN_BYTES},
    published::Published,
};
use crate::{
    PackIndex, Store, StoreError,
    backend::{Backend, modes::Access},
    layout::parse_path,
    pack::{PART_BYTES, folder, index_path, pack_chunk, part_path, parts},
    retry::{Job, retrying},
};

/// For each part.
const SPANS_IN_FLIGHT: usize = 4;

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
        let manifest = &version.manifest;
        let pack = async {
            let lens = version.write_parts(progress).await?;
            if lens.iter().any(|&len| len > 0) {
                self.write(&index_path(model.digest), PackIndex::encode(lens.iter().copied())).await?;
                self.rewrite_record(model, retrying(|| self.record(model)).await?, &false.into()).await?;
            }
            let read = (0..).zip(lens).map(|(id, len)| if len > 0 { len } else { manifest.chunk(id).len });
            Ok((read.map(u64::from).sum(), manifest.total_bytes()))
        };
        Job::of(manifest.total_bytes()).run(self.adding_to(model, Box::pin(pack))).await
    }
}

impl Published<'_> {
    /// Returns each chunk's packed length.
    async fn write_parts(&self, mut progress: impl FnMut(u64, u64)) -> Result<Vec<u32>, StoreError> {
        let (manifest, access) = (&self.manifest, self.access().await);
        if let Backend::Directory(directory) = &*self.store.backend {
            directory.remove_drafts(&parse_path(&folder(manifest.digest()))?).await;
        }
        let in_flight = MAX_BYTES_IN_FLIGHT / (PART_BYTES as usize).max(manifest.chunk_bytes() as usize);
        let write = |(part, chunks): (u32, Range<ChunkId>)| async move {
            self.write_part(part, chunks.clone(), access).await.map(|lens| chunks.zip(lens))
        };
        let mut written = stream::iter(parts(manifest)).map(write).buffer_unordered(in_flight);
        let (mut lens, mut done) = (vec![0; manifest.chunk_count() as usize], 0);
        while let Some(part) = written.try_next().await? {
            for (id, len) in part {
                lens[id as usize] = len;
                done += u64::from(manifest.chunk(id).len);
            }
            progress(done, manifest.total_bytes());
        }
        Ok(lens)
    }

    async fn write_part(
        &self,
        part: u32,
        chunks: Range<ChunkId>,
        access: Access,
    ) -> Result<Vec<u32>, StoreError> {
        let manifest = &self.manifest;
        let chunks = Vec::from_iter(chunks.map(|id| manifest.chunk(id)));
        let span_chunks = (SPAN_BYTES / manifest.chunk_bytes()).max(1) as usize;
        let spans = chunks.chunk_by(|a, b| a.file == b.file).flat_map(|of_file| of_file.chunks(span_chunks));
        let packed = stream::iter(spans).map(|span| self.pack_span(span)).buffered(SPANS_IN_FLIGHT);
        let (lens, packed): (Vec<_>, Vec<_>) = packed.try_collect().await?;
        let payload = PutPayload::from_iter(packed.into_iter().flat_map(PutPayload::from));
        if payload.content_length() > 0 {
            self.write(&part_path(manifest.digest(), part), payload, access).await?;
        }
        Ok(lens.concat())
    }

    /// Neighbouring chunks of one file. Gives their lengths and bytes.
    async fn pack_span(&self, span: &[Chunk]) -> Result<(Vec<u32>, Vec<u8>), StoreError> {
        let chunks = span.to_vec();
        let verify_and_pack = move |bytes: Vec<u8>| {
            let (mut rest, mut packed) = (&bytes[..], Vec::with_capacity(bytes.len()));
            let pack = |chunk: &Chunk| {
                let raw = rest.split_off(..chunk.len as usize).filter(|raw| Digest::of(raw) == chunk.hash)?;
                Some(pack_chunk(raw, &mut packed))
            };
            Some((chunks.iter().map(pack).collect::<Option<_>>()?, packed))
        };
        self.read(span, verify_and_pack).await
    }
}
