//! The format of one block. Its raw length is not recorded, because the decoder always knows it.
//!
//! ```text
//! block = 0, the raw bytes
//!       | layout, bytes before and after the floats, the floats' other bytes, noise bits, cascade
//! ```
//!
//! Floats are coded in whole groups of 64. Each noise bit of a group's symbols takes one 64-bit word.

use std::ops::Range;

use crate::{
    BLOCK_BYTES, Malformed,
    ahead::Ahead,
    cascade::{self, Symbols},
    grow,
    layout::Layout,
    simd::{GROUP, Simd},
    take,
};

const STORED: u8 = 0;

pub struct Scratch(Symbols, Symbols);

impl Scratch {
    pub fn new() -> Box<Self> {
        Box::new(Self(Symbols([0; BLOCK_BYTES + GROUP]), Symbols([0; BLOCK_BYTES + GROUP])))
    }
}

/// `next` is to be coded after `raw`.
#[inline(always)]
pub fn encode(simd: impl Simd, raw: &[u8], next: &[u8], scratch: &mut Scratch, coded: &mut Vec<u8>) {
    let start = coded.len();
    if let Some(layout) = Layout::guess(raw) {
        let floats = floats_in(raw.len(), layout);
        let count = floats.len() / layout.width;
        coded.push(layout.to_byte());
        coded.extend_from_slice(&raw[..floats.start]);
        coded.extend_from_slice(&raw[floats.end..]);
        let symbols = &mut scratch.0.0[..count];
        layout.split(&raw[floats.clone()], symbols, grow(coded, floats.len() - count));
        remove_noise(simd, layout.noise_bits, symbols, grow(coded, count / 8 * layout.noise_bits));
        cascade::encode(simd, &mut scratch.0, &mut scratch.1, count, coded, Ahead::new(next));
        if coded.len() - start < raw.len() {
            return;
        }
        coded.truncate(start);
    }
    coded.push(STORED);
    coded.extend_from_slice(raw);
}

#[inline(always)]
pub fn decode(
    simd: impl Simd,
    coded: &mut &[u8],
    scratch: &mut Scratch,
    raw: &mut [u8],
) -> Result<(), Malformed> {
    let (len, first) = (raw.len(), take(coded, 1)?[0]);
    if first == STORED {
        raw.copy_from_slice(take(coded, len)?);
        return Ok(());
    }
    let layout = Layout::from_byte(first)?;
    let floats = floats_in(len, layout);
    let count = floats.len() / layout.width;
    raw[..floats.start].copy_from_slice(take(coded, floats.start)?);
    raw[floats.end..].copy_from_slice(take(coded, len - floats.end)?);
    let rest = take(coded, floats.len() - count)?;
    let noise = take(coded, count / 8 * layout.noise_bits)?;
    let symbols =
        &mut cascade::decode(simd, coded, count, &mut scratch.0, &mut scratch.1, Ahead::new(raw))?.0[..count];
    restore_noise(simd, layout.noise_bits, noise, symbols);
    layout.join(symbols, rest, &mut raw[floats]);
    Ok(())
}

fn floats_in(len: usize, layout: Layout) -> Range<usize> {
    let start = layout.phase.min(len);
    start..len - (len - start) % (GROUP * layout.width)
}

#[inline(always)]
fn remove_noise(simd: impl Simd, bits: usize, symbols: &mut [u8], noise: &mut [u8]) {
    if bits == 0 {
        return;
    }
    let words = noise.as_chunks_mut().0.chunks_exact_mut(bits);
    for (group, words) in symbols.as_chunks_mut().0.iter_mut().zip(words) {
        let (symbols, mut bit) = (simd.load(group), simd.splat(1));
        for word in words {
            *word = simd.equal(simd.and(symbols, bit), bit).to_le_bytes();
            bit = simd.add(bit, bit);
        }
        simd.store(simd.and(symbols, simd.splat(u8::MAX << bits)), group);
    }
}

#[inline(always)]
fn restore_noise(simd: impl Simd, bits: usize, noise: &[u8], symbols: &mut [u8]) {
    if bits == 0 {
        return;
    }
    for (group, words) in symbols.as_chunks_mut().0.iter_mut().zip(noise.as_chunks().0.chunks_exact(bits)) {
        let (mut symbols, mut bit) = (simd.load(group), simd.splat(1));
        for &word in words {
            symbols = simd.select(u64::from_le_bytes(word), simd.add(symbols, bit), symbols);
            bit = simd.add(bit, bit);
        }
        simd.store(symbols, group);
    }
}
