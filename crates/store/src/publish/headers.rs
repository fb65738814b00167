//! Copies each safetensors file's header into the manifest, since engines read them long before the weights.

use chainload_model::{Digest, Manifest};
use futures::{StreamExt, stream};

use crate::{Location, Store, StoreError, retry::retrying};

/// A header is this many bytes that give its length, and then JSON.
const LENGTH_BYTES: usize = 8;
const READS_IN_FLIGHT: usize = 8;

impl Store {
    /// A file gets none if it is not safetensors, or if the manifest has no more room.
    pub(crate) async fn add_headers(
        &self,
        manifest: Manifest,
        location: &Location,
    ) -> Result<Manifest, StoreError> {
        let reads =
            stream::iter(0..manifest.files().len()).map(|file| self.read_header(&manifest, file, location));
        let (mut reads, mut headers, mut room) =
            (reads.buffered(READS_IN_FLIGHT), Vec::new(), Manifest::MAX_HEADER_BYTES);
        while let Some(header) = reads.next().await {
            let header = header?.filter(|header| header.len() <= room);
            room -= header.as_ref().map_or(0, String::len);
            headers.push(header);
        }
        drop(reads);
        Ok(manifest.with_headers(headers).expect("there is one for each file"))
    }

    async fn read_header(
        &self,
        manifest: &Manifest,
        file: usize,
        location: &Location,
    ) -> Result<Option<String>, StoreError> {
        let entry = &manifest.files()[file];
        if !entry.path.ends_with(".safetensors") || entry.size <= LENGTH_BYTES as u64 {
            return Ok(None);
        }
        let path = location.path_of(&entry.path);
        let prefix = retrying(|| self.read(&path, 0, LENGTH_BYTES as u32)).await?;
        let length = u64::from_le_bytes(prefix[..].try_into().expect("a read gives all that was asked for"));
        if length > (entry.size - LENGTH_BYTES as u64).min(Manifest::MAX_HEADER_BYTES as u64) {
            return Ok(None);
        }
        // Whole chunks, so that the header is checked against the very hashes that the file will be.
        let (end, mut bytes) = (LENGTH_BYTES + length as usize, Vec::new());
        let chunks = manifest.chunks_of_file(file).map(|id| manifest.chunk(id));
        for chunk in chunks.take_while(|chunk| chunk.offset < end as u64) {
            let read = retrying(|| self.read(&path, chunk.offset, chunk.len)).await?;
            bytes.extend_from_slice(&read);
            if Digest::of(&read) != chunk.hash || !prefix.iter().zip(&bytes).all(|(one, other)| one == other)
            {
                return Err(super::changed(&path));
            }
        }
        Ok(str::from_utf8(&bytes[LENGTH_BYTES..end]).ok().filter(|it| it.starts_with('{')).map(Into::into))
    }
}
