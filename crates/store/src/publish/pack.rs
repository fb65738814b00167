//! Writing a published version's pack: the parts, then the index, and then the record that names it.
//!
//! Each file appears whole, and the same version always gives the same files. So an interruption, or a second
//! publisher, harms neither an earlier pack nor a load that is reading it.

use std::ops::Range;

use chainload_model::{Chunk, ChunkId, Digest, Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutPayload;

use super::{MAX_BYTES_IN_FLIGHT, SPAN_BYTES};
use crate::{
    PackIndex, Store, StoreError, VersionRecord,
    backend::{Backend, modes::Access, parse_path},
    blocking, is_source,
    pack::{PART_BYTES, folder, index_path, pack_chunk, part_path, parts},
    retry::{Job, retrying},
};

/// For each part.
const SPANS_IN_FLIGHT: usize = 4;

struct Packer<'a> {
    store: &'a Store,
    record: &'a VersionRecord,
    manifest: &'a Manifest,
}

impl Store {
    /// Keeps a coded copy of a published version, or mends the one that it has. Returns how many bytes a load then
    /// reads, and how many it would without. `progress` is told the bytes done so far, and the bytes in all.
    pub async fn pack(
        &self,
        model: &ModelRef,
        progress: impl FnMut(u64, u64),
    ) -> Result<(u64, u64), StoreError> {
        self.objects()?;
        let record = &retrying(|| self.record(model)).await?;
        let manifest = &retrying(|| self.manifest(model)).await?;
        let pack = async {
            let lens = Packer { store: self, record, manifest }.write_parts(progress).await?;
            if lens.iter().any(|&len| len > 0) {
                self.write(&index_path(model.digest), PackIndex::encode(lens.iter().copied())).await?;
                self.rewrite_record(model, retrying(|| self.record(model)).await?).await?;
            }
            let read = (0..).zip(lens).map(|(id, len)| if len > 0 { len } else { manifest.chunk(id).len });
            Ok((read.map(u64::from).sum(), manifest.total_bytes()))
        };
        Job::of(manifest.total_bytes()).run(pack).await
    }
}

impl Packer<'_> {
    /// Returns each chunk's packed length.
    async fn write_parts(&self, mut progress: impl FnMut(u64, u64)) -> Result<Vec<u32>, StoreError> {
        let (manifest, access) = (self.manifest, self.access().await);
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

    /// In a directory, a pack is no more open than the most private of the files, in any of their places.
    async fn access(&self) -> Access {
        let Backend::Directory(directory) = &*self.store.backend else { return Access::PUBLIC };
        let places = |file: &str| Vec::from_iter(self.record.places().map(|place| place.path_of(file)));
        let files = Vec::from_iter(self.manifest.files().iter().map(|file| places(&file.path)));
        let root = directory.root().to_owned();
        let access = blocking(move || {
            let at = |path: &String| {
                if is_source(path) { Some(Access::PUBLIC) } else { Access::below(&root, path).ok() }
            };
            let each = files
                .iter()
                .map(|places| places.iter().filter_map(at).reduce(Access::and).unwrap_or(Access::PRIVATE));
            each.fold(Access::PUBLIC, Access::and)
        });
        let access = access.await;
        if !access.is_public() {
            tracing::warn!(
                "not everyone may read the files, so the pack is as private; check that agents can read it"
            );
        }
        access
    }

    async fn write_part(
        &self,
        part: u32,
        chunks: Range<ChunkId>,
        access: Access,
    ) -> Result<Vec<u32>, StoreError> {
        let chunks = Vec::from_iter(chunks.map(|id| self.manifest.chunk(id)));
        let span_chunks = (SPAN_BYTES / self.manifest.chunk_bytes()).max(1) as usize;
        let spans = chunks.chunk_by(|a, b| a.file == b.file).flat_map(|of_file| of_file.chunks(span_chunks));
        let packed = stream::iter(spans).map(|span| self.pack_span(span)).buffered(SPANS_IN_FLIGHT);
        let (lens, packed): (Vec<_>, Vec<_>) = packed.try_collect().await?;
        let payload = PutPayload::from_iter(packed.into_iter().flat_map(PutPayload::from));
        if payload.content_length() > 0 {
            let path = &part_path(self.manifest.digest(), part);
            let write = || async {
                match &*self.store.backend {
                    Backend::Directory(it) => {
                        it.write_with(&parse_path(path)?, payload.clone(), access).await
                    }
                    Backend::Remote(_) => self.store.write_once(path, payload.clone(), path).await,
                }
            };
            retrying(write).await?;
        }
        Ok(lens.concat())
    }

    /// Neighbouring chunks of one file, from the first place that has them right. Gives their lengths and bytes.
    async fn pack_span(&self, span: &[Chunk]) -> Result<(Vec<u32>, Vec<u8>), StoreError> {
        let (file, len) = (&self.manifest.files()[span[0].file].path, span.iter().map(|it| it.len).sum());
        let mut first_error = None;
        for path in self.record.places().map(|place| place.path_of(file)) {
            let packed = async {
                let (bytes, span) =
                    (retrying(|| self.store.read(&path, span[0].offset, len)).await?, span.to_vec());
                let packed = blocking(move || verify_and_pack(&span, &bytes)).await;
                packed.ok_or_else(|| StoreError::Changed(path.clone()))
            };
            match packed.await {
                Ok(packed) => return Ok(packed),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        Err(first_error.expect("a record names a place"))
    }
}

fn verify_and_pack(span: &[Chunk], mut bytes: &[u8]) -> Option<(Vec<u32>, Vec<u8>)> {
    let mut packed = Vec::with_capacity(bytes.len());
    let pack = |chunk: &Chunk| {
        let raw = bytes.split_off(..chunk.len as usize).filter(|raw| Digest::of(raw) == chunk.hash)?;
        Some(pack_chunk(raw, &mut packed))
    };
    Some((span.iter().map(pack).collect::<Option<_>>()?, packed))
}
