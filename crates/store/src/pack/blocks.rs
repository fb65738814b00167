//! One packed chunk: the codec's blocks, each encrypted and after its length in four bytes, so that it can be decoded as
//! it arrives. What the chunk's sample has of a block is cut out before it is coded.

use std::{
    cell::RefCell,
    ops::Range,
    sync::{Arc, OnceLock},
};

use chainload_codec::{BLOCK_BYTES, Malformed, best, max_coded_len};
use chainload_model::Digest;

use crate::{Key, Sink};

const HEADER_BYTES: usize = size_of::<u32>();
/// A chunk is stored a second time only if that saves this share of it.
const LEAST_SAVING: f64 = 0.08;

thread_local! {
    /// Coded, and raw.
    static BLOCK: RefCell<(Vec<u8>, Vec<u8>)> = const { RefCell::new((Vec::new(), Vec::new())) };
}

/// The bytes of a chunk that its pack lacks.
pub struct Sample {
    pub(crate) start: u32,
    pub(crate) bytes: Vec<u8>,
    key: Key,
}

/// Decodes what it takes, and passes that on unverified.
pub struct Unpacker<S> {
    blocks: Blocks<S>,
    /// What came before the sample did.
    early: Vec<u8>,
    /// The start of a block, with its header.
    gathered: Vec<u8>,
    outcome: Result<(), Malformed>,
}

struct Blocks<S> {
    sink: S,
    sample: Arc<OnceLock<Sample>>,
    raw_left: Range<usize>,
}

impl Sample {
    /// The chunk's hash keeps two chunks with one sample from having one key.
    pub fn new(chunk: Digest, start: u32, bytes: Vec<u8>) -> Self {
        Self { start, key: Key::of(&bytes, &chunk.0), bytes }
    }

    /// What it has of a block, and where in the block that belongs.
    fn within(&self, block: &Range<usize>) -> (usize, &[u8]) {
        let start = self.start as usize;
        let own = |at: usize| at.saturating_sub(start).min(self.bytes.len());
        (start.clamp(block.start, block.end) - block.start, &self.bytes[own(block.start)..own(block.end)])
    }
}

/// Appends the chunk's packed form and returns its length, or appends nothing.
pub fn pack_chunk(raw: &[u8], sample: &Sample, packed: &mut Vec<u8>) -> u32 {
    let start = packed.len();
    for (number, block) in raw.chunks(BLOCK_BYTES).enumerate() {
        let body = packed.len() + HEADER_BYTES;
        packed.resize(body, 0);
        match sample.within(&(number * BLOCK_BYTES..number * BLOCK_BYTES + block.len())) {
            (_, []) => best().encode(block, packed),
            (at, cut) => best().encode(&[&block[..at], &block[at + cut.len()..]].concat(), packed),
        }
        sample.key.apply(number as u32, &mut packed[body..]);
        let len = (packed.len() - body) as u32;
        packed[body - HEADER_BYTES..body].copy_from_slice(&len.to_le_bytes());
    }
    if (packed.len() - start + sample.bytes.len()) as f64 > raw.len() as f64 * (1.0 - LEAST_SAVING) {
        packed.truncate(start);
    }
    (packed.len() - start) as u32
}

impl<S: Sink> Unpacker<S> {
    /// The sample may come at any time before the end.
    pub fn new(raw_len: u32, sample: Arc<OnceLock<Sample>>, sink: S) -> Self {
        let blocks = Blocks { sink, sample, raw_left: 0..raw_len as usize };
        Self { blocks, early: Vec::new(), gathered: Vec::new(), outcome: Ok(()) }
    }

    /// Fails unless it has taken exactly one chunk.
    pub fn finish(mut self) -> (S, Result<(), Malformed>) {
        self.take(&[]);
        let is_whole = self.blocks.raw_left.is_empty() && self.gathered.is_empty();
        (self.blocks.sink, if is_whole { self.outcome } else { Err(Malformed) })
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
        if self.blocks.sample.get().is_none() {
            self.early.extend_from_slice(piece);
        } else if self.outcome.is_ok() {
            let early = std::mem::take(&mut self.early);
            self.outcome = self.unpack(&early).and_then(|()| self.unpack(piece));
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
        let (sample, start) = (self.sample.get().ok_or(Malformed)?, self.raw_left.start);
        let place = start..self.raw_left.end.min(start + BLOCK_BYTES);
        let (at, cut) = sample.within(&place);
        BLOCK.with_borrow_mut(|(coded, raw)| {
            block[HEADER_BYTES..].clone_into(coded);
            sample.key.apply((start / BLOCK_BYTES) as u32, coded);
            raw.resize(place.len() - cut.len(), 0);
            if place.is_empty()
                || coded.len() > max_coded_len(raw.len())
                || !best().decode(coded, raw)?.is_empty()
            {
                return Err(Malformed);
            }
            if !cut.is_empty() {
                raw.extend_from_slice(cut);
                raw[at..].rotate_right(cut.len());
                coded.clear();
                best().encode(raw, coded);
            }
            self.raw_left.start = place.end;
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

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn a_chunk_unpacks_however_it_arrives_but_only_whole_and_with_its_own_sample(
            len in 9000..5 * BLOCK_BYTES, piece_bytes in prop_oneof![1..9usize, 9..200_000usize], seed: u64,
            start in 0.0..0.5, share in 0.01..0.5, early in 0.0..1.5,
        ) {
            let (raw, mut packed) = (Weights::new(Format::Bf16).draw(len, seed), Vec::new());
            let (start, sampled) = ((start * len as f64) as usize, (share * len as f64) as usize / 8 * 8);
            let sample = |flip: u8| {
                let mut bytes = raw[start..][..sampled].to_vec();
                bytes[seed as usize % sampled] ^= flip;
                Sample::new(Digest::of(&raw), start as u32, bytes)
            };
            let unpack = |packed: &[u8], sample| {
                let (cell, early) = (Arc::new(OnceLock::new()), (early * packed.len() as f64) as usize);
                let mut unpacker = Unpacker::new(len as u32, cell.clone(), Vec::new());
                let (early, late) = packed.split_at(early.min(packed.len()));
                early.chunks(piece_bytes).for_each(|piece| unpacker.take(piece));
                _ = cell.set(sample);
                late.chunks(piece_bytes).for_each(|piece| unpacker.take(piece));
                unpacker.finish()
            };
            prop_assert!(pack_chunk(&raw, &sample(0), &mut packed) > 0);
            prop_assert!(unpack(&packed[..seed as usize % packed.len()], sample(0)).1.is_err());
            prop_assert!(unpack(&[&packed[..], &[0; 4]].concat(), sample(0)).1.is_err());
            let (guess, outcome) = unpack(&packed, sample(1));
            prop_assert!(outcome.is_err() && guess.len() <= sampled);
            prop_assert!(unpack(&packed, sample(0)) == (raw.clone(), Ok(())));
        }
    }
}
