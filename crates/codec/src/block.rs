//! The format of one block. Its raw length is not recorded, because the decoder always knows it.
//!
//! ```text
//! block = 0, the raw bytes
//!       | layout, bytes before and after the floats, the floats' other bytes, noise bits, cascade
//!       | BF16's layout + 128, bytes before and after the floats, their quick coding
//! ```
//!
//! Floats are coded in whole groups of 64. Each noise bit of a group's symbols takes one 64-bit word.
//! BF16 has none, so its symbols pass between the floats and the cascade's first level without being stored.

use std::ops::Range;

use crate::{
    BLOCK_BYTES, Effort, Malformed, Output,
    ahead::Ahead,
    cascade::{self, LevelEncoder, Symbols, level_len},
    layout::Layout,
    quick,
    ranking::rank,
    simd::{GROUP, Simd},
    take,
};

const STORED: u8 = 0;
const QUICK: u8 = 128;

/// Whether a coding begins with a block that more effort would shrink.
pub fn is_quick(coded: &[u8]) -> bool {
    coded.first().is_some_and(|first| first & QUICK != 0)
}

pub struct Scratch(Symbols, Symbols);

impl Scratch {
    pub fn new() -> Box<Self> {
        Box::new(Self(Symbols([0; BLOCK_BYTES + GROUP]), Symbols([0; BLOCK_BYTES + GROUP])))
    }
}

#[inline(always)]
pub fn encode(simd: impl Simd, raw: &[u8], effort: Effort, scratch: &mut Scratch, coded: &mut Output) {
    let start = coded.len;
    if let Some(layout) = Layout::guess(raw, effort) {
        let floats = floats_in(raw.len(), layout);
        coded.put(&[layout.to_byte() | if effort == Effort::Quick { QUICK } else { 0 }]);
        coded.put(&raw[..floats.start]);
        coded.put(&raw[floats.end..]);
        match effort {
            Effort::Quick => quick::encode(&raw[floats], coded, Ahead::after(raw)),
            Effort::Full => encode_floats(simd, layout, &raw[floats], scratch, coded, Ahead::after(raw)),
        }
        if coded.len - start < raw.len() {
            return;
        }
        coded.len = start;
    }
    coded.put(&[STORED]);
    coded.put(raw);
}

#[inline(always)]
fn encode_floats(
    simd: impl Simd,
    layout: Layout,
    floats: &[u8],
    Scratch(spare, escapes): &mut Scratch,
    coded: &mut Output,
    mut ahead: Ahead,
) {
    let (count, ranking) = (floats.len() / layout.width, rank(simd, layout, floats));
    let (rest_len, noise_len) = (floats.len() - count, count / 8 * layout.noise_bits);
    let start = coded.len + rest_len + noise_len;
    let (rest, room) = coded.grow(rest_len + noise_len + 1 + level_len(count)).split_at_mut(rest_len);
    let (noise, room) = room.split_at_mut(noise_len);
    let (mut level, codes) = LevelEncoder::new(simd, ranking[0], &mut room[1..], escapes);
    if layout.is_bf16() {
        let groups = floats.as_chunks().0.as_chunks().0.iter().zip(rest.as_chunks_mut().0);
        for ((floats, rest), codes) in groups.zip(codes) {
            let [symbols, others] = simd.split(floats);
            simd.store(others, rest);
            level.encode(symbols, codes);
            ahead.step();
        }
    } else {
        let symbols = &mut spare.0[..count];
        layout.split(simd, floats, symbols, rest);
        remove_noise(simd, layout.noise_bits, symbols, noise);
        for (group, codes) in symbols.as_chunks().0.iter().zip(codes) {
            level.encode(simd.load(group), codes);
            ahead.step();
        }
    }
    let escaped = level.escaped;
    cascade::encode_later_levels(simd, &ranking[1..], escapes, spare, escaped, coded, start);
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
    let layout = Layout::from_byte(first & !QUICK)?;
    let floats = floats_in(len, layout);
    let count = floats.len() / layout.width;
    raw[..floats.start].copy_from_slice(take(coded, floats.start)?);
    raw[floats.end..].copy_from_slice(take(coded, len - floats.end)?);
    if first & QUICK != 0 {
        return if layout.is_bf16() { quick::decode(coded, &mut raw[floats]) } else { Err(Malformed) };
    }
    let rest = take(coded, floats.len() - count)?;
    let noise = take(coded, count / 8 * layout.noise_bits)?;
    let mut ahead = Ahead::new(raw);
    let mut level =
        cascade::decode_later_levels(simd, coded, count, &mut scratch.0, &mut scratch.1, &mut ahead)?;
    let (floats, symbols) = (&mut raw[floats], &mut scratch.1.0[..count]);
    match &mut level {
        Some((level, codes)) if layout.is_bf16() => {
            let groups = floats.as_chunks_mut().0.as_chunks_mut().0.iter_mut().zip(rest.as_chunks().0);
            for ((floats, rest), codes) in groups.zip(*codes) {
                simd.join([level.decode(codes), simd.load(rest)], floats);
                ahead.step();
            }
            return Ok(());
        }
        Some((level, codes)) => level.decode_all(codes, symbols, &mut ahead),
        None => {}
    }
    restore_noise(simd, layout.noise_bits, noise, symbols);
    layout.join(simd, symbols, rest, floats);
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
