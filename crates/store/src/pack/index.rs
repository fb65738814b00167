//! Where each chunk lies in a pack.
//!
//! ```text
//! index = "chainload pack floats-1\n", and then in zlib three columns of four-byte numbers, each with one for each chunk:
//!         its packed length, or zero if it is left out; where its sample begins; and where that ends
//! ```
//!
//! The rest follows from the manifest. A chunk that has N × 32 MiB of the version's bytes before it, rounded down, is
//! in part N. A part holds its packed chunks in order, with nothing between them.

use std::{io::Read, ops::Range};

use chainload_model::{ChunkId, Digest, Manifest};
use flate2::{
    Compression,
    read::{ZlibDecoder, ZlibEncoder},
};

use super::part_path;

const MAGIC: &[u8] = b"chainload pack floats-1\n";
const COLUMNS: usize = 3;
/// Small enough to be written in one request, and many at once.
pub const PART_BYTES: u64 = 32 << 20;

pub struct PackIndex {
    version: Digest,
    /// One for each chunk.
    places: Vec<Place>,
}

/// `len` is zero if the chunk is left out. With the sample, which lies inside the chunk, it is less than the chunk's.
struct Place {
    part: u32,
    offset: u32,
    len: u32,
    sample: Range<u32>,
}

/// Where a chunk lies in its pack.
#[derive(Clone)]
pub struct Packed {
    pub path: String,
    pub offset: u64,
    pub len: u32,
    /// What must be read from the file, counted from the chunk's start.
    pub sample: Range<u32>,
}

impl PackIndex {
    /// Takes each chunk's packed length and sample.
    pub fn encode(chunks: &[(u32, Range<u32>)]) -> Vec<u8> {
        let column = |at: usize| chunks.iter().map(move |(len, sample)| [*len, sample.start, sample.end][at]);
        let (table, mut index) =
            (Vec::from_iter((0..COLUMNS).flat_map(column).flat_map(u32::to_le_bytes)), MAGIC.to_vec());
        ZlibEncoder::new(&table[..], Compression::default())
            .read_to_end(&mut index)
            .expect("all is in memory");
        index
    }

    pub fn decode(bytes: &[u8], manifest: &Manifest) -> Result<Self, &'static str> {
        let (count, mut table) = (manifest.chunk_count() as usize, Vec::new());
        let deflated = ZlibDecoder::new(bytes.strip_prefix(MAGIC).ok_or("it is not a pack's index")?);
        deflated
            .take(table_len(manifest) as u64 + 1)
            .read_to_end(&mut table)
            .or(Err("it is cut short or spoilt"))?;
        if table.len() != table_len(manifest) {
            return Err("it lists another number of chunks than the version has");
        }
        let (numbers, mut places) = (table.as_chunks().0, Vec::with_capacity(count));
        for (part, chunks) in parts(manifest) {
            let mut offset = 0;
            for id in chunks {
                let [len, start, end] =
                    std::array::from_fn(|at| u32::from_le_bytes(numbers[at * count + id as usize]));
                let raw_len = manifest.chunk(id).len;
                if len > 0 && (start >= end || end > raw_len || len >= raw_len - (end - start)) {
                    return Err("it lists a chunk that has not shrunk, or has no sample");
                }
                places.push(Place { part, offset, len, sample: start..end });
                offset += len;
            }
        }
        Ok(Self { version: manifest.digest(), places })
    }

    pub fn find(&self, chunk: ChunkId) -> Option<Packed> {
        let &Place { part, offset, len, ref sample } =
            self.places.get(chunk as usize).filter(|it| it.len > 0)?;
        Some(Packed {
            path: part_path(self.version, part),
            offset: offset.into(),
            len,
            sample: sample.clone(),
        })
    }

    pub(super) fn max_len(manifest: &Manifest) -> usize {
        2 * (MAGIC.len() + table_len(manifest))
    }
}

fn table_len(manifest: &Manifest) -> usize {
    COLUMNS * size_of::<u32>() * manifest.chunk_count() as usize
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
        let index = PackIndex::decode(&PackIndex::encode(&[7, 0, 5, 9, 3].map(|len| (len, 0..8))), &manifest)
            .unwrap();
        let place =
            |id| index.find(id).map(|it| (it.path.rsplit('/').next().unwrap().to_owned(), it.offset, it.len));
        let at = |part: &str, offset, len| Some((part.to_owned(), offset, len));
        let expected = [at("0", 0, 7), None, at("0", 7, 5), at("1", 0, 9), at("3", 0, 3), None];
        assert_eq!(Vec::from_iter((0..6).map(place)), expected);
    }
}
