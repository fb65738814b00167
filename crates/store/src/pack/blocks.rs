//! One packed chunk: the codec's blocks, each encrypted and after its length in four bytes, so that it can be decoded as it arrives.

use std::cell::RefCell;

use chainload_codec::{BLOCK_BYTES, Malformed, best, max_coded_len};
use chainload_model::ChunkId;

use crate::{Key, Sink};

const HEADER_BYTES: usize = size_of::<u32>();
/// A chunk is stored a second time only if that saves this share of it.
const LEAST_SAVING: f64 = 0.08;

thread_local! {
    /// Decrypted, and decoded.
    static BLOCK: RefCell<(Vec<u8>, Vec<u8>)> = const { RefCell::new((Vec::new(), Vec::new())) };
}

/// What it takes to unpack a chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packing {
    pub raw_len: u32,
    pub key: Key,
    pub id: ChunkId,
}

/// Decodes what it takes, and passes that on unverified.
pub struct Unpacker<S> {
    blocks: Blocks<S>,
    /// The start of a block, with its header.
    gathered: Vec<u8>,
    outcome: Result<(), Malformed>,
}

struct Blocks<S> {
    sink: S,
    packing: Packing,
    raw_done: usize,
}

/// Appends the chunk's packed form and returns its length, or appends nothing.
pub fn pack_chunk(raw: &[u8], key: &Key, id: ChunkId, packed: &mut Vec<u8>) -> u32 {
    let start = packed.len();
    for (number, block) in (0..).zip(raw.chunks(BLOCK_BYTES)) {
        let body = packed.len() + HEADER_BYTES;
        packed.resize(body, 0);
        best().encode(block, packed);
        key.apply(id, number, &mut packed[body..]);
        let len = (packed.len() - body) as u32;
        packed[body - HEADER_BYTES..body].copy_from_slice(&len.to_le_bytes());
    }
    if (packed.len() - start) as f64 > raw.len() as f64 * (1.0 - LEAST_SAVING) {
        packed.truncate(start);
    }
    (packed.len() - start) as u32
}

impl<S: Sink> Unpacker<S> {
    pub fn new(packing: Packing, sink: S) -> Self {
        Self { blocks: Blocks { sink, packing, raw_done: 0 }, gathered: Vec::new(), outcome: Ok(()) }
    }

    /// Fails unless it has taken exactly one chunk.
    pub fn finish(self) -> (S, Result<(), Malformed>) {
        let Blocks { sink, packing, raw_done } = self.blocks;
        let is_whole = raw_done == packing.raw_len as usize && self.gathered.is_empty();
        (sink, if is_whole { self.outcome } else { Err(Malformed) })
    }

    fn unpack(&mut self, mut piece: &[u8]) -> Result<(), Malformed> {
        while !piece.is_empty() {
            if self.gathered.is_empty()
                && let Some(block) = piece.split_off(..wanted(piece)?)
            {
                self.blocks.decode(block)?;
                continue;
            }
            let (more, rest) = piece.split_at(piece.len().min(wanted(&self.gathered)? - self.gathered.len()));
            self.gathered.extend_from_slice(more);
            piece = rest;
            if self.gathered.len() == wanted(&self.gathered)? {
                self.blocks.decode(&self.gathered)?;
                self.gathered.clear();
            }
        }
        Ok(())
    }
}

impl<S: Sink> Sink for Unpacker<S> {
    fn take(&mut self, piece: &[u8]) {
        if self.outcome.is_ok() {
            self.outcome = self.unpack(piece);
        }
    }
}

/// How long the block that begins so is with its header, as far as is known yet.
fn wanted(start: &[u8]) -> Result<usize, Malformed> {
    let len = start.first_chunk().map_or(0, |&header| u32::from_le_bytes(header) as usize);
    if len > max_coded_len(BLOCK_BYTES) { Err(Malformed) } else { Ok(HEADER_BYTES + len) }
}

impl<S: Sink> Blocks<S> {
    fn decode(&mut self, block: &[u8]) -> Result<(), Malformed> {
        let Packing { raw_len, ref key, id } = self.packing;
        BLOCK.with_borrow_mut(|(coded, raw)| {
            block[HEADER_BYTES..].clone_into(coded);
            key.apply(id, (self.raw_done / BLOCK_BYTES) as u32, coded);
            raw.resize(BLOCK_BYTES.min(raw_len as usize - self.raw_done), 0);
            if raw.is_empty()
                || coded.len() > max_coded_len(raw.len())
                || !best().decode(coded, raw)?.is_empty()
            {
                return Err(Malformed);
            }
            self.raw_done += raw.len();
            self.sink.take_decoded(raw, coded);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use chainload_codec::synthetic::{Format, Weights};
    use proptest::prelude::*;

    use super::*;

    fn unpack(packed: &[u8], raw_len: usize, piece_bytes: usize) -> Result<Vec<u8>, Malformed> {
        let mut unpacker =
            Unpacker::new(Packing { raw_len: raw_len as u32, key: Key::derive(b""), id: 7 }, Vec::new());
        packed.chunks(piece_bytes).for_each(|piece| unpacker.take(piece));
        let (raw, outcome) = unpacker.finish();
        outcome.map(|()| raw)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn a_chunk_unpacks_however_it_arrives_but_only_whole(
            len in 5000..3 * BLOCK_BYTES, piece_bytes in prop_oneof![1..9usize, 9..200_000usize], seed: u64,
        ) {
            let (raw, mut packed) = (Weights::new(Format::Bf16).draw(len, seed), Vec::new());
            prop_assert!(pack_chunk(&raw, &Key::derive(b""), 7, &mut packed) > 0);
            prop_assert!(unpack(&packed[..seed as usize % packed.len()], len, piece_bytes).is_err());
            prop_assert!(unpack(&[&packed[..], &[0; 4]].concat(), len, piece_bytes).is_err());
            prop_assert!(unpack(&packed, len, piece_bytes) == Ok(raw));
        }
    }
}
