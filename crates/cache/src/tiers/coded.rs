//! How a chunk lies on disk: coded, if that saves reading a block, and otherwise as it is.
//!
//! Either way it starts at its raw offset, so it needs no index, and a coded one leaves a hole after it.
//! A coding follows a header: half of the chunk's hash, which no raw chunk can start with, and its length.
//! A header that is torn or rotten only makes the chunk fail its checksum.

use std::{fs::File, io, sync::Arc};

use chainload_codec::{BLOCK_BYTES, Effort, max_coded_len};
use chainload_model::{Chunk, ChunkId, Digest, ReadBuffer};
use memmap2::{Advice, MmapMut};

use crate::{Window, ledger::layout::DISK_ALIGN_BYTES, tiers::disk_copy::DiskCopy};

const TAG_BYTES: usize = 16;
const HEADER_BYTES: usize = TAG_BYTES + size_of::<u32>();
/// Decoded at a time: little enough to be hashed while it is still in the CPU's cache.
const PIECE_BYTES: usize = 4 * BLOCK_BYTES;

/// Gathers a chunk in a buffer, and writes it to the disk once it is verified.
pub(crate) struct DiskWindow {
    /// Not from `malloc`, where each reading thread would keep several after their use.
    raw: MmapMut,
    hash: Digest,
    copy: Arc<DiskCopy>,
    id: ChunkId,
}

/// Turns what lies in a chunk's place back into its raw bytes, which are still unverified.
pub(crate) struct Unpacker {
    chunk: Chunk,
    /// How much of its place has been used up, and how much raw that gave.
    used: usize,
    given: usize,
    /// How much of its place it takes, if it has been found to be coded.
    coded_end: Option<usize>,
}

/// Takes a chunk's raw bytes in order.
pub(crate) trait Sink: Send + 'static {
    /// `write` puts the next `len` wherever they are to lie.
    fn take(&mut self, len: usize, write: impl FnOnce(&mut [u8])) -> io::Result<()>;
}

impl Sink for Vec<u8> {
    fn take(&mut self, len: usize, write: impl FnOnce(&mut [u8])) -> io::Result<()> {
        let start = self.len();
        self.resize(start + len, 0);
        write(&mut self[start..]);
        Ok(())
    }
}

pub(crate) enum Unpacked {
    Partly,
    Wholly,
    Malformed,
}

impl DiskWindow {
    /// Touches no file.
    pub fn open(copy: Arc<DiskCopy>, id: ChunkId, chunk: Chunk) -> io::Result<Box<dyn Window>> {
        let raw = MmapMut::map_anon(chunk.len as usize)?;
        // Small pages will do, at ten times the cost.
        _ = raw.advise(Advice::HugePage);
        Ok(Box::new(Self { raw, hash: chunk.hash, copy, id }))
    }
}

impl Window for DiskWindow {
    fn bytes(&mut self) -> &mut [u8] {
        &mut self.raw
    }

    fn flush(&mut self) -> io::Result<()> {
        let coded = pack(&self.raw, self.hash);
        self.copy.write(self.id, coded.as_deref().unwrap_or(&self.raw))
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
fn read_stored(file: &File, offset: u64, chunk: Chunk, place: &mut [u8]) -> io::Result<()> {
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
        Self { chunk, used: 0, given: 0, coded_end: None }
    }

    /// Blocks. Reads up to `most` of what is due next, for a chunk whose place is at `offset`. That must exceed a block.
    pub fn read(&self, file: &File, offset: u64, most: usize, buffer: &mut ReadBuffer) -> io::Result<()> {
        let (offset, end) = (offset + self.used as u64, self.coded_end.unwrap_or(self.chunk.len as usize));
        let place = buffer.place(offset, most.min(end - self.used));
        if self.used == 0 {
            read_stored(file, offset, self.chunk, place)
        } else {
            read_place(file, offset, place)
        }
    }

    /// Uses what was just read, but for a last block that may be cut, which the next read repeats. Only the sink's errors are errors.
    pub fn feed(&mut self, read: &[u8], sink: &mut impl Sink) -> io::Result<Unpacked> {
        let (raw_len, mut rest) = (self.chunk.len as usize, read);
        if self.used == 0 && read.len() >= HEADER_BYTES && read.starts_with(&self.chunk.hash.0[..TAG_BYTES]) {
            let end = len_by_header(read, self.chunk) as usize;
            if end > raw_len {
                return Ok(Unpacked::Malformed);
            }
            (self.coded_end, self.used, rest) =
                (Some(end), HEADER_BYTES, &read[HEADER_BYTES..end.min(read.len())]);
        }
        let read_to = self.used + rest.len();
        loop {
            let certain = match self.coded_end {
                None => rest.len(),
                Some(end) if end == read_to => raw_len,
                Some(_) => rest.len() / max_coded_len(BLOCK_BYTES) * BLOCK_BYTES,
            };
            let most = if self.coded_end.is_some() { BLOCK_BYTES } else { PIECE_BYTES };
            let len @ 1.. = certain.min(most).min(raw_len - self.given) else { break };
            let mut left = None;
            sink.take(len, |place| match self.coded_end {
                Some(_) => left = chainload_codec::best().decode(rest, place).ok(),
                None => {
                    place.copy_from_slice(&rest[..len]);
                    left = Some(&rest[len..]);
                }
            })?;
            let Some(left) = left else { return Ok(Unpacked::Malformed) };
            (rest, self.given) = (left, self.given + len);
        }
        self.used = read_to - rest.len();
        Ok(if self.given == raw_len { Unpacked::Wholly } else { Unpacked::Partly })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use chainload_codec::synthetic::{Format, Weights};
    use proptest::{prelude::*, sample::Index};

    use super::*;

    /// `None` if it is malformed.
    fn unpack(stored: &[u8], chunk: Chunk, most: usize) -> Option<Vec<u8>> {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.write_all_at(stored, 4096).unwrap();
        let (mut unpacker, mut buffer, mut raw) = (Unpacker::new(chunk), ReadBuffer::default(), Vec::new());
        loop {
            let before = raw.len();
            unpacker.read(&file, 4096, most, &mut buffer).unwrap();
            match unpacker.feed(buffer.last(), &mut raw).unwrap() {
                Unpacked::Partly => assert!(raw.len() > before, "it got nowhere"),
                Unpacked::Wholly => return Some(raw),
                Unpacked::Malformed => return None,
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 4, ..ProptestConfig::default() })]
        #[test]
        fn a_chunk_comes_back_in_reads_of_any_size_and_a_damaged_one_comes_to_an_end(
            weights in 0..8 * BLOCK_BYTES, noise in 1..3 * BLOCK_BYTES, most in BLOCK_BYTES + 100..6 * BLOCK_BYTES,
            is_coded: bool, at: Index, is_in_header: bool, damage: u8,
        ) {
            let mut raw = vec![0; noise];
            fastrand::Rng::with_seed(1).fill(&mut raw);
            raw.extend(Weights::new(Format::Bf16).draw(weights, 1));
            let chunk = Chunk { file: 0, offset: 0, len: raw.len() as u32, hash: Digest::of(&raw) };
            let mut stored = pack(&raw, chunk.hash).filter(|_| is_coded).unwrap_or(raw.clone());
            prop_assert!(unpack(&stored, chunk, most).as_ref() == Some(&raw));
            let at = at.index(if is_in_header { stored.len().min(HEADER_BYTES + 1) } else { stored.len() });
            stored[at] = damage;
            prop_assert!(unpack(&stored, chunk, most).is_none_or(|it| it.len() == raw.len()));
        }
    }
}
