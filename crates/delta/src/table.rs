//! A difference's files. Each has the patches of neighbouring chunks, and is named for the first of those.
//!
//! ```text
//! file = where each patch begins and where the last ends, in four bytes each; and then the patches
//! ```
//!
//! A chunk that is left out has an empty patch.

use chainload_model::{ChunkId, Manifest, ReadChunks};

const ENTRY_BYTES: usize = size_of::<u32>();

#[derive(Default)]
pub struct PatchFile {
    first: ChunkId,
    ends: Vec<usize>,
    patches: Vec<u8>,
}

impl PatchFile {
    /// The next chunk's.
    pub fn push(&mut self, patch: &[u8]) {
        self.patches.extend_from_slice(patch);
        self.ends.push(self.patches.len());
    }

    pub fn patch_bytes(&self) -> usize {
        self.patches.len()
    }

    /// Gives what it holds, and becomes the next file.
    pub fn take(&mut self) -> Self {
        let next = Self { first: self.first + self.ends.len() as ChunkId, ..Self::default() };
        std::mem::replace(self, next)
    }

    /// Its name and its bytes.
    pub fn finish(self) -> (String, Vec<u8>) {
        let Self { first, ends, patches } = self;
        let table_len = ENTRY_BYTES * (ends.len() + 1);
        let table = [0].into_iter().chain(ends).flat_map(|end| ((table_len + end) as u32).to_le_bytes());
        (name(first), [table.collect(), patches].concat())
    }
}

/// The chunk's patch, from the files that `difference` lists.
pub fn find_patch(difference: &Manifest, id: ChunkId, held: &mut dyn ReadChunks) -> Option<Vec<u8>> {
    let (files, own) = (difference.files(), name(id));
    let file = files.partition_point(|it| it.path <= own).checked_sub(1)?;
    let mut read = |start: u64, end: u64| {
        let len = end
            .checked_sub(start)
            .filter(|&len| end <= files[file].size && len <= Manifest::MAX_CHUNK_BYTES.into())?;
        let (mut bytes, mut done) = (vec![0; len as usize], 0);
        while done < bytes.len() {
            let (chunk, offset) = difference.chunk_at(file, start + done as u64);
            let count = (bytes.len() - done).min((difference.chunk_bytes() - offset) as usize);
            held.read(difference.digest(), chunk, offset, &mut bytes[done..][..count])?;
            done += count;
        }
        Some(bytes)
    };
    let mut entry =
        |at: u64| Some(u64::from(u32::from_le_bytes(read(at, at + ENTRY_BYTES as u64)?.try_into().ok()?)));
    let at = ENTRY_BYTES as u64 * u64::from(id.checked_sub(files[file].path.parse().ok()?)?);
    let next = Some(at + ENTRY_BYTES as u64).filter(|&next| Some(next) < entry(0))?;
    let (start, end) = (entry(at)?, entry(next)?);
    read(start, end)
}

/// Names sort as their numbers do.
fn name(first: ChunkId) -> String {
    format!("{first:07}")
}
