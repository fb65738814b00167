//! Short codes for common symbols, in a form that vector instructions can read and write.
//!
//! Each level spends two bits on a symbol: it is one of the level's three, or it *escapes* to the next
//! level. Symbols that escape from the last level are stored whole.
//!
//! ```text
//! cascade = count of levels, level..., last escapes
//! level   = three symbols, then for each group of 64: the codes' low bits, and their high bits
//! ```

use std::{cmp::Reverse, mem};

use crate::{
    BLOCK_BYTES, Malformed,
    ahead::Ahead,
    grow,
    simd::{GROUP, Simd},
    take,
};

const MAX_LEVELS: usize = 8;
/// Symbols are ranked by a sample: one in 31, and at least 512. Counting them all would take longer than
/// coding them, and would save under 0.2%.
const MAX_STRIDE: usize = 31;
const MIN_SAMPLES: usize = 512;

/// A block's symbols, with a group to spare, since vectors are read and written whole.
#[repr(align(64))]
pub struct Symbols(pub [u8; BLOCK_BYTES + GROUP]);

/// Two bits for each symbol of a group: its place among the level's three, or 3 if it escapes.
type Codes = [[u8; 8]; 2];

/// Codes the first `count` of `symbols`, and leaves both buffers in disorder.
#[inline(always)]
pub fn encode<'a>(
    simd: impl Simd,
    mut symbols: &'a mut Symbols,
    mut escapes: &'a mut Symbols,
    mut count: usize,
    coded: &mut Vec<u8>,
    mut ahead: Ahead,
) {
    let ranking = rank(&symbols.0[..count]);
    let header = coded.len();
    coded.push(0);
    for &common in ranking.as_chunks().0 {
        let (start, padded) = (coded.len(), count.next_multiple_of(GROUP));
        let [first, ..]: [u8; 3] = common;
        symbols.0[count..padded].fill(first);
        coded.extend(common);
        let codes = grow(coded, padded / 4).as_chunks_mut().0.as_chunks_mut().0;
        let escaped = encode_level(simd, common, &symbols.0[..padded], codes, escapes, &mut ahead);
        if coded.len() - start + escaped >= count {
            coded.truncate(start);
            break;
        }
        coded[header] += 1;
        count = escaped;
        mem::swap(&mut symbols, &mut escapes);
    }
    coded.extend_from_slice(&symbols.0[..count]);
}

/// Returns the buffer that starts with the `count` symbols.
#[inline(always)]
pub fn decode<'a>(
    simd: impl Simd,
    coded: &mut &[u8],
    mut count: usize,
    mut symbols: &'a mut Symbols,
    mut escapes: &'a mut Symbols,
    mut ahead: Ahead,
) -> Result<&'a mut Symbols, Malformed> {
    let mut levels: [([u8; 3], &[Codes]); MAX_LEVELS] = Default::default();
    let levels = levels.get_mut(..usize::from(take(coded, 1)?[0])).ok_or(Malformed)?;
    for (common, codes) in levels.iter_mut() {
        common.copy_from_slice(take(coded, 3)?);
        *codes = take(coded, count.next_multiple_of(GROUP) / 4)?.as_chunks().0.as_chunks().0;
        count = 0;
        for &[low, high] in *codes {
            count += (u64::from_le_bytes(low) & u64::from_le_bytes(high)).count_ones() as usize;
        }
    }
    symbols.0[..count].copy_from_slice(take(coded, count)?);
    for &(common, codes) in levels.iter().rev() {
        mem::swap(&mut symbols, &mut escapes);
        decode_level(simd, common, codes, escapes, symbols, &mut ahead);
    }
    Ok(symbols)
}

/// Returns how many escaped.
#[inline(always)]
fn encode_level(
    simd: impl Simd,
    [first, second, third]: [u8; 3],
    symbols: &[u8],
    codes: &mut [Codes],
    escapes: &mut Symbols,
    ahead: &mut Ahead,
) -> usize {
    let (first, second, third) = (simd.splat(first), simd.splat(second), simd.splat(third));
    let mut escaped = 0;
    for (group, codes) in symbols.as_chunks().0.iter().zip(codes) {
        let group = simd.load(group);
        let is_first = simd.equal(group, first);
        let (low, high) = (!(is_first | simd.equal(group, third)), !(is_first | simd.equal(group, second)));
        *codes = [low.to_le_bytes(), high.to_le_bytes()];
        simd.compress(group, low & high, escapes.0[escaped..].first_chunk_mut().expect("a group to spare"));
        escaped += (low & high).count_ones() as usize;
        ahead.step();
    }
    escaped
}

#[inline(always)]
fn decode_level(
    simd: impl Simd,
    [first, second, third]: [u8; 3],
    codes: &[Codes],
    escapes: &Symbols,
    symbols: &mut Symbols,
    ahead: &mut Ahead,
) {
    let (first, second, third) = (simd.splat(first), simd.splat(second), simd.splat(third));
    let mut escaped = 0;
    for (group, &[low, high]) in symbols.0.as_chunks_mut().0.iter_mut().zip(codes) {
        let (low, high) = (u64::from_le_bytes(low), u64::from_le_bytes(high));
        let rare = simd.expand(escapes.0[escaped..].first_chunk().expect("a group to spare"), [low, high]);
        simd.store(simd.select(high, simd.select(low, rare, third), simd.select(low, second, first)), group);
        escaped += (low & high).count_ones() as usize;
        ahead.step();
    }
}

/// Distinct symbols, the commonest in a sample first.
fn rank(symbols: &[u8]) -> [u8; 3 * MAX_LEVELS] {
    let stride = (symbols.len() / MIN_SAMPLES).min(MAX_STRIDE) | 1;
    // Neighbours often agree, and in one table each would wait for the count before it.
    let mut tables = [[0u16; 256]; 4];
    let mut rounds = symbols.chunks_exact(stride * tables.len());
    for round in &mut rounds {
        for (number, table) in tables.iter_mut().enumerate() {
            table[usize::from(round[number * stride])] += 1;
        }
    }
    rounds.remainder().iter().step_by(stride).for_each(|&symbol| tables[0][usize::from(symbol)] += 1);
    let counts: [u16; 256] = std::array::from_fn(|symbol| tables.iter().map(|table| table[symbol]).sum());
    let (mut seen, mut distinct) = ([0u8; 256], 0);
    for (symbol, count) in (0..=u8::MAX).zip(counts) {
        seen[distinct] = symbol;
        distinct += usize::from(count > 0);
    }
    let seen = &mut seen[..distinct];
    seen.sort_unstable_by_key(|&symbol| (Reverse(counts[usize::from(symbol)]), symbol));
    let unseen = (0..=u8::MAX).filter(|&symbol| counts[usize::from(symbol)] == 0);
    let mut ranked = seen.iter().copied().chain(unseen);
    std::array::from_fn(|_| ranked.next().expect("there are 256 symbols"))
}
