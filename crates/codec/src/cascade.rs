//! Short codes for common symbols, in a form that vector instructions can read and write.
//!
//! Each level spends two bits on a symbol: it is one of the level's three, or it *escapes* to the next
//! level. Symbols that escape from the last level are stored whole.
//!
//! ```text
//! cascade = count of levels, level..., last escapes
//! level   = three symbols, then for each group of 64: the codes' low bits, and their high bits
//! ```

use std::mem;

use crate::{
    BLOCK_BYTES, Malformed, Output,
    ahead::Ahead,
    simd::{GROUP, Simd},
    take,
};

pub const MAX_LEVELS: usize = 8;

/// A block's symbols, with a group to spare, since vectors are read and written whole.
#[repr(align(64))]
pub struct Symbols(pub [u8; BLOCK_BYTES + GROUP]);

/// Two bits for each symbol of a group: its place among the level's three, or 3 if it escapes.
type Codes = [[u8; 8]; 2];

pub struct LevelEncoder<'a, S: Simd> {
    simd: S,
    common: [S::Vector; 3],
    escapes: &'a mut Symbols,
    pub escaped: usize,
}

pub struct LevelDecoder<'a, S: Simd> {
    simd: S,
    common: [S::Vector; 3],
    escapes: &'a Symbols,
    escaped: usize,
}

/// The first level, which is left to the caller, so that it can use each group of symbols at once.
type FirstLevel<'a, 'c, S> = (LevelDecoder<'a, S>, &'c [Codes]);

/// Of a level for so many symbols.
pub fn level_len(count: usize) -> usize {
    3 + count.next_multiple_of(GROUP) / 4
}

/// Ends a cascade that begins at `start`, and from whose first level `count` of `symbols` have escaped.
#[inline(always)]
pub fn encode_later_levels<'a>(
    simd: impl Simd,
    ranking: &[[u8; 3]],
    mut symbols: &'a mut Symbols,
    mut escapes: &'a mut Symbols,
    mut count: usize,
    coded: &mut Output,
    start: usize,
) {
    coded.bytes[start] = 1;
    for &common in ranking {
        let padded = &mut symbols.0[..count.next_multiple_of(GROUP)];
        padded[count..].fill(common[0]);
        let (mut level, codes) = LevelEncoder::new(simd, common, coded.grow(level_len(count)), escapes);
        for (group, codes) in padded.as_chunks().0.iter().zip(codes) {
            level.encode(simd.load(group), codes);
        }
        if level_len(count) + level.escaped >= count {
            coded.len -= level_len(count);
            break;
        }
        coded.bytes[start] += 1;
        count = level.escaped;
        mem::swap(&mut symbols, &mut escapes);
    }
    coded.put(&symbols.0[..count]);
}

/// Of a cascade of `count` symbols. If it has no level at all, they are put in `spare`.
#[inline(always)]
pub fn decode_later_levels<'a, 'c, S: Simd>(
    simd: S,
    coded: &mut &'c [u8],
    mut count: usize,
    escapes: &'a mut Symbols,
    spare: &mut Symbols,
    ahead: &mut Ahead,
) -> Result<Option<FirstLevel<'a, 'c, S>>, Malformed> {
    let mut levels: [([u8; 3], &[Codes]); MAX_LEVELS] = Default::default();
    let levels = levels.get_mut(..usize::from(take(coded, 1)?[0])).ok_or(Malformed)?;
    for (common, codes) in levels.iter_mut() {
        let (three, bits) = take(coded, level_len(count))?.split_first_chunk().expect("in every level");
        (*common, *codes, count) = (*three, bits.as_chunks().0.as_chunks().0, 0);
        for &[low, high] in *codes {
            count += (u64::from_le_bytes(low) & u64::from_le_bytes(high)).count_ones() as usize;
        }
    }
    // The buffers take turns, so that the second level's symbols end in `escapes`.
    let (mut last, mut next) = (&mut *escapes, spare);
    if levels.len() % 2 == 0 {
        mem::swap(&mut last, &mut next);
    }
    last.0[..count].copy_from_slice(take(coded, count)?);
    let Some((&(common, codes), later)) = levels.split_first() else { return Ok(None) };
    for &(common, codes) in later.iter().rev() {
        LevelDecoder::new(simd, common, last).decode_all(codes, &mut next.0, ahead);
        mem::swap(&mut last, &mut next);
    }
    Ok(Some((LevelDecoder::new(simd, common, escapes), codes)))
}

impl<'a, S: Simd> LevelEncoder<'a, S> {
    /// Also returns the places in `level` for each group's codes.
    #[inline(always)]
    pub fn new<'c>(
        simd: S,
        common: [u8; 3],
        level: &'c mut [u8],
        escapes: &'a mut Symbols,
    ) -> (Self, &'c mut [Codes]) {
        let (three, bits) = level.split_first_chunk_mut().expect("in every level");
        *three = common;
        let common = [simd.splat(common[0]), simd.splat(common[1]), simd.splat(common[2])];
        (Self { simd, common, escapes, escaped: 0 }, bits.as_chunks_mut().0.as_chunks_mut().0)
    }

    #[inline(always)]
    pub fn encode(&mut self, group: S::Vector, codes: &mut Codes) {
        let Self { simd, common: [first, second, third], .. } = *self;
        let is_first = simd.equal(group, first);
        let (low, high) = (!(is_first | simd.equal(group, third)), !(is_first | simd.equal(group, second)));
        *codes = [low.to_le_bytes(), high.to_le_bytes()];
        simd.compress(
            group,
            low & high,
            self.escapes.0[self.escaped..].first_chunk_mut().expect("a group to spare"),
        );
        self.escaped += (low & high).count_ones() as usize;
    }
}

impl<'a, S: Simd> LevelDecoder<'a, S> {
    #[inline(always)]
    fn new(simd: S, common: [u8; 3], escapes: &'a Symbols) -> Self {
        let common = [simd.splat(common[0]), simd.splat(common[1]), simd.splat(common[2])];
        Self { simd, common, escapes, escaped: 0 }
    }

    #[inline(always)]
    pub fn decode(&mut self, &[low, high]: &Codes) -> S::Vector {
        let Self { simd, common: [first, second, third], escapes, escaped } = *self;
        let (low, high) = (u64::from_le_bytes(low), u64::from_le_bytes(high));
        let rare = simd.expand(escapes.0[escaped..].first_chunk().expect("a group to spare"), [low, high]);
        self.escaped += (low & high).count_ones() as usize;
        simd.select(high, simd.select(low, rare, third), simd.select(low, second, first))
    }

    #[inline(always)]
    pub fn decode_all(&mut self, codes: &[Codes], symbols: &mut [u8], ahead: &mut Ahead) {
        for (group, codes) in symbols.as_chunks_mut().0.iter_mut().zip(codes) {
            self.simd.store(self.decode(codes), group);
            ahead.step();
        }
    }
}
