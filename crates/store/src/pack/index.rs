//! Where each chunk lies in a pack.
//!
//! ```text
//! index = "chainload pack floats-1\n", then each chunk's packed length in four bytes, or zero if it is left out
//! ```
//!
//! The rest follows from the manifest. A chunk that has N × 32 MiB of the version's bytes before it, rounded down, is
//! in part N. A part holds its packed chunks in order, with nothing between them.

use std::ops::Range;

use chainload_model::{ChunkId, Digest, Manifest};

use super::part_path;
use crate::Stretch;

const MAGIC: &[u8] = b"chainload pack floats-1\n";
/// Small enough to be written in one request, and many at once.
pub const PART_BYTES: u64 = 32 << 20;

pub struct PackIndex {
    version: Digest,
    /// One for each chunk.
    places: Vec<Place>,
}

/// `len` is less than `raw_len`, and zero if the chunk is left out.
struct Place {
    part: u32,
    offset: u32,
    len: u32,
    raw_len: u32,
}

impl PackIndex {
    pub fn encode(lens: impl IntoIterator<Item = u32>) -> Vec<u8> {
        MAGIC.iter().copied().chain(lens.into_iter().flat_map(u32::to_le_bytes)).collect()
    }

    pub fn decode(bytes: &[u8], manifest: &Manifest) -> Result<Self, &'static str> {
        let (lens, _) =
            bytes.strip_prefix(MAGIC).ok_or("it is not the index of a compressed copy")?.as_chunks();
        if bytes.len() != Self::encoded_len(manifest) {
            return Err("it lists another number of chunks than the version has");
        }
        let mut places = Vec::with_capacity(lens.len());
        for (part, chunks) in parts(manifest) {
            let mut offset = 0;
            for id in chunks {
                let (len, raw_len) = (u32::from_le_bytes(lens[id as usize]), manifest.chunk(id).len);
                if len >= raw_len {
                    return Err("it lists a chunk that has not shrunk");
                }
                places.push(Place { part, offset, len, raw_len });
                offset += len;
            }
        }
        Ok(Self { version: manifest.digest(), places })
    }

    pub fn find(&self, chunk: ChunkId) -> Option<Stretch> {
        let &Place { part, offset, len, raw_len } =
            self.places.get(chunk as usize).filter(|it| it.len > 0)?;
        Some(Stretch {
            path: part_path(self.version, part),
            offset: offset.into(),
            len,
            unpacks_to: Some(raw_len),
        })
    }

    pub(super) fn encoded_len(manifest: &Manifest) -> usize {
        MAGIC.len() + size_of::<u32>() * manifest.chunk_count() as usize
    }
}

/// Each part's number and chunks. Chunks that are larger than a part leave gaps in the numbers.
pub fn parts(manifest: &Manifest) -> Vec<(u32, Range<ChunkId>)> {
    let (mut parts, mut bytes_before) = (Vec::<(u32, Range<ChunkId>)>::new(), 0);
    for id in 0..manifest.chunk_count() {
        let part = (bytes_before / PART_BYTES) as u32;
        match parts.last_mut() {
            Some((last, chunks)) if *last == part => chunks.end += 1,
            _ => parts.push((part, id..id + 1)),
        }
        bytes_before += u64::from(manifest.chunk(id).len);
    }
    parts
}

#[cfg(test)]
mod tests {
    use chainload_model::FileEntry;

    use super::*;

    /// If this changes, packs that users have stored no longer open.
    #[test]
    fn a_chunk_lies_in_the_part_that_its_first_raw_byte_names() {
        let file = |path: &str, mib: u64| FileEntry { path: path.into(), size: mib << 20 };
        let files = vec![file("a", 1), file("b", 0), file("c", 30), file("d", 1), file("e", 81)];
        let manifest = Manifest::new(80 << 20, files, vec![Digest::of(b""); 5]).unwrap();
        let index = PackIndex::decode(&PackIndex::encode([7, 0, 5, 9, 3]), &manifest).unwrap();
        let place =
            |id| index.find(id).map(|it| (it.path.rsplit('/').next().unwrap().to_owned(), it.offset, it.len));
        let at = |part: &str, offset, len| Some((part.to_owned(), offset, len));
        let expected = [at("0", 0, 7), None, at("0", 7, 5), at("1", 0, 9), at("3", 0, 3), None];
        assert_eq!(Vec::from_iter((0..6).map(place)), expected);
    }
}
