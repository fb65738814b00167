//! One packed chunk: the codec's blocks, each after its length in four bytes, so that it can be decoded as it arrives.

use std::cell::RefCell;

use chainload_codec::{BLOCK_BYTES, Malformed, best, max_coded_len};

use crate::Sink;

const HEADER_BYTES: usize = size_of::<u32>();
/// A chunk is stored a second time only if that saves this share of it.
const LEAST_SAVING: f64 = 0.08;

thread_local! {
    static BLOCK: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Decodes what it takes, and passes that on unverified.
pub struct Unpacker<S> {
    sink: S,
    raw_left: usize,
    /// The start of a block, with its header.
    gathered: Vec<u8>,
    outcome: Result<(), Malformed>,
}

/// Appends the chunk's packed form and returns its length, or appends nothing.
pub fn pack_chunk(raw: &[u8], packed: &mut Vec<u8>) -> u32 {
    let start = packed.len();
    for block in raw.chunks(BLOCK_BYTES) {
        let body = packed.len() + HEADER_BYTES;
        packed.resize(body, 0);
        best().encode(block, packed);
        let len = (packed.len() - body) as u32;
        packed[body - HEADER_BYTES..body].copy_from_slice(&len.to_le_bytes());
    }
    if (packed.len() - start) as f64 > raw.len() as f64 * (1.0 - LEAST_SAVING) {
        packed.truncate(start);
    }
    (packed.len() - start) as u32
}

impl<S: Sink> Unpacker<S> {
    pub fn new(raw_len: u32, sink: S) -> Self {
        Self { sink, raw_left: raw_len as usize, gathered: Vec::new(), outcome: Ok(()) }
    }

    /// Fails unless it has taken exactly one chunk.
    pub fn finish(self) -> (S, Result<(), Malformed>) {
        (
            self.sink,
            if self.raw_left == 0 && self.gathered.is_empty() { self.outcome } else { Err(Malformed) },
        )
    }

    fn unpack(&mut self, mut piece: &[u8]) -> Result<(), Malformed> {
        while !piece.is_empty() {
            if self.gathered.is_empty()
                && let Some(block) = piece.split_off(..wanted(piece)?)
            {
                decode(block, &mut self.raw_left, &mut self.sink)?;
                continue;
            }
            let (more, rest) = piece.split_at(piece.len().min(wanted(&self.gathered)? - self.gathered.len()));
            self.gathered.extend_from_slice(more);
            piece = rest;
            if self.gathered.len() == wanted(&self.gathered)? {
                decode(&self.gathered, &mut self.raw_left, &mut self.sink)?;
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

fn decode(block: &[u8], raw_left: &mut usize, sink: &mut impl Sink) -> Result<(), Malformed> {
    let coded = &block[HEADER_BYTES..];
    BLOCK.with_borrow_mut(|raw| {
        raw.resize(BLOCK_BYTES.min(*raw_left), 0);
        if raw.is_empty() || coded.len() > max_coded_len(raw.len()) || !best().decode(coded, raw)?.is_empty()
        {
            return Err(Malformed);
        }
        *raw_left -= raw.len();
        sink.take_decoded(raw, coded);
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use chainload_codec::synthetic::{Format, Weights};
    use proptest::prelude::*;

    use super::*;

    fn unpack(packed: &[u8], raw_len: usize, piece_bytes: usize) -> Result<Vec<u8>, Malformed> {
        let mut unpacker = Unpacker::new(raw_len as u32, Vec::new());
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
            prop_assert!(pack_chunk(&raw, &mut packed) > 0);
            prop_assert!(unpack(&packed[..seed as usize % packed.len()], len, piece_bytes).is_err());
            prop_assert!(unpack(&[&packed[..], &[0; 4]].concat(), len, piece_bytes).is_err());
            prop_assert!(unpack(&packed, len, piece_bytes) == Ok(raw));
        }
    }
}
