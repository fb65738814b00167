//! How a chunk lies on disk: coded, if that saves reading a block, and otherwise as it is.
//!
//! Either way it starts at its raw offset, so it needs no index, and a coded one leaves a hole after it.
//! A coding follows a header: half of the chunk's hash, which no raw chunk can start with, and its length.
//! A header that is torn or rotten only makes the chunk fail its checksum.

use std::{fs::File, io, sync::Arc};

use chainload_codec::{BLOCK_BYTES, Effort};
use chainload_model::{Chunk, ChunkId, Digest};

use crate::{Window, ledger::layout::DISK_ALIGN_BYTES, tiers::disk_copy::DiskCopy};

const TAG_BYTES: usize = 16;
const HEADER_BYTES: usize = TAG_BYTES + size_of::<u32>();
/// Decoded at a time: little enough to be hashed while it is still in the CPU's cache.
const PIECE_BYTES: usize = 4 * BLOCK_BYTES;

/// Gathers a chunk in a buffer, and writes it to the disk once it is verified.
pub(crate) struct DiskWindow {
    raw: Vec<u8>,
    hash: Digest,
    copy: Arc<DiskCopy>,
    id: ChunkId,
}

/// Turns what lies in a chunk's place back into its raw bytes, which are still unverified.
pub(crate) struct Unpacker {
    chunk: Chunk,
    read: usize,
    coded_len: Option<usize>,
    /// Of a coding that is longer than one read.
    gathered: Vec<u8>,
}

/// Is told how many raw bytes come next, and is given a function that writes them wherever they are to lie.
pub(crate) trait Take: FnMut(usize, &mut dyn FnMut(&mut [u8])) -> io::Result<()> {}
impl<T: FnMut(usize, &mut dyn FnMut(&mut [u8])) -> io::Result<()>> Take for T {}

pub(crate) enum Unpacked {
    Partly,
    Wholly,
    Malformed,
}

impl DiskWindow {
    /// Touches no file.
    pub fn open(copy: Arc<DiskCopy>, id: ChunkId, chunk: Chunk) -> Box<dyn Window> {
        Box::new(Self { raw: vec![0; chunk.len as usize], hash: chunk.hash, copy, id })
    }
}

impl Window for DiskWindow {
    fn bytes(&mut self) -> &mut [u8] {
        &mut self.raw
    }

    fn flush(&mut self) -> io::Result<()> {
        let coded = pack(&self.raw, self.hash);
        self.copy.write(self.id, coded.as_ref().unwrap_or(&self.raw))
    }
}

/// Whatever lies past the end of the file counts as a hole, since the file may end with a coded chunk.
pub(crate) fn read_place(file: &File, mut offset: u64, mut place: &mut [u8]) -> io::Result<()> {
    while !place.is_empty() {
        match rustix::io::retry_on_intr(|| rustix::io::pread(file, &mut *place, offset))? {
            0 => break,
            count => (place, offset) = (&mut place[count..], offset + count as u64),
        }
    }
    place.fill(0);
    Ok(())
}

/// Blocks. How much of its place a chunk takes, by its header if it has a whole one.
pub(crate) fn stored_len(file: &File, offset: u64, chunk: Chunk) -> io::Result<u64> {
    let mut header = [0; HEADER_BYTES];
    read_place(file, offset, &mut header)?;
    Ok(len_by_header(&header, chunk))
}

/// Like [`read_place`], but leaves alone the part of `place` that stands for the hole after a coding.
pub(crate) fn read_stored(file: &File, offset: u64, chunk: Chunk, place: &mut [u8]) -> io::Result<()> {
    // A small chunk is not worth a second call.
    let (first, rest) = place.split_at_mut((place.len() / 2).max(PIECE_BYTES).min(place.len()));
    read_place(file, offset, first)?;
    let more = (len_by_header(first, chunk) as usize).saturating_sub(first.len()).min(rest.len());
    read_place(file, offset + first.len() as u64, &mut rest[..more])
}

fn len_by_header(start: &[u8], chunk: Chunk) -> u64 {
    let coded_len = start.strip_prefix(&chunk.hash.0[..TAG_BYTES]).and_then(<[u8]>::first_chunk);
    coded_len.map_or(chunk.len.into(), |&len| HEADER_BYTES as u64 + u64::from(u32::from_le_bytes(len)))
}

fn pack(raw: &[u8], hash: Digest) -> Option<Vec<u8>> {
    let codec = chainload_codec::best();
    raw.chunks(PIECE_BYTES).any(|piece| codec.is_promising(piece, Effort::Full)).then_some(())?;
    let mut coded = Vec::with_capacity(raw.len());
    coded.extend(&hash.0[..TAG_BYTES]);
    coded.resize(HEADER_BYTES, 0);
    codec.encode(raw, &mut coded);
    let len = (coded.len() - HEADER_BYTES) as u32;
    coded[TAG_BYTES..HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
    let blocks = |bytes: &[u8]| (bytes.len() as u64).div_ceil(DISK_ALIGN_BYTES);
    (blocks(&coded) < blocks(raw)).then_some(coded)
}

impl Unpacker {
    pub fn new(chunk: Chunk) -> Self {
        Self { chunk, read: 0, coded_len: None, gathered: Vec::new() }
    }

    /// `read` is the next part of the chunk's place. Only `take`'s errors are errors.
    pub fn feed(&mut self, read: &[u8], mut take: impl Take) -> io::Result<Unpacked> {
        let (raw_len, is_first) = (self.chunk.len as usize, self.read == 0);
        self.read += read.len();
        let mut bytes = read;
        let after_tag = bytes.strip_prefix(&self.chunk.hash.0[..TAG_BYTES]).filter(|_| is_first);
        if let Some((&len, rest)) = after_tag.and_then(<[u8]>::split_first_chunk) {
            (self.coded_len, bytes) = (Some(u32::from_le_bytes(len) as usize), rest);
        }
        let Some(coded_len) = self.coded_len else {
            for piece in bytes.chunks(PIECE_BYTES) {
                take(piece.len(), &mut |place| place.copy_from_slice(piece))?;
            }
            return Ok(if self.read == raw_len { Unpacked::Wholly } else { Unpacked::Partly });
        };
        if bytes.len() < coded_len || !is_first {
            self.gathered.extend_from_slice(bytes);
            bytes = &self.gathered;
        }
        let Some(mut coded) = bytes.get(..coded_len).map(Ok) else { return Ok(Unpacked::Partly) };
        for start in (0..raw_len).step_by(PIECE_BYTES) {
            take(PIECE_BYTES.min(raw_len - start), &mut |place| {
                coded = coded.and_then(|coded| chainload_codec::best().decode(coded, place));
            })?;
            if coded.is_err() {
                return Ok(Unpacked::Malformed);
            }
        }
        Ok(Unpacked::Wholly)
    }
}
