//! Which of a block's symbols are commonest.

use crate::{
    cascade::MAX_LEVELS,
    layout::Layout,
    simd::{GROUP, Simd},
};

/// Symbols are ranked by a sample: one in 31, and at least 512. Counting them all would take longer than
/// coding them, and would save under 0.2%.
const MAX_STRIDE: usize = 31;
const MIN_SAMPLES: usize = 512;

/// Distinct symbols, three for each level, the commonest in a sample first.
#[inline(always)]
pub fn rank(simd: impl Simd, layout: Layout, floats: &[u8]) -> [[u8; 3]; MAX_LEVELS] {
    let stride = ((floats.len() / layout.width / MIN_SAMPLES).min(MAX_STRIDE) | 1) * layout.width;
    // Each sample is the two bytes that end with a sign.
    let counts = count(
        floats.get(layout.width.saturating_sub(2)..).unwrap_or_default(),
        stride,
        u8::MAX << layout.noise_bits,
    );
    let (mut keys, mut distinct) = ([0u32; 256], 0);
    for (first, counts) in (0..).step_by(GROUP).zip(counts.as_chunks::<GROUP>().0) {
        let mut is_seen = [0; GROUP];
        for (is_seen, &count) in is_seen.iter_mut().zip(counts) {
            *is_seen = u8::from(count > 0);
        }
        let mut seen = simd.equal(simd.load(&is_seen), simd.splat(1));
        while seen != 0 {
            let place = seen.trailing_zeros();
            keys[distinct] = u32::from(!counts[place as usize]) << 8 | (first + place);
            (distinct, seen) = (distinct + 1, seen & (seen - 1));
        }
    }
    keys[..distinct].sort_unstable();
    let unseen = (0..=u8::MAX).filter(|&symbol| counts[usize::from(symbol)] == 0);
    let mut ranking = [[0; 3]; MAX_LEVELS];
    let ranked = keys[..distinct].iter().map(|&key| key as u8).chain(unseen);
    ranking.as_flattened_mut().iter_mut().zip(ranked).for_each(|(place, symbol)| *place = symbol);
    ranking
}

#[inline(always)]
fn count(bytes: &[u8], stride: usize, exponent: u8) -> [u16; 256] {
    let symbol = |sample: &[u8; 2]| usize::from((u16::from_le_bytes(*sample) >> 7) as u8 & exponent);
    // Neighbours often agree, and in one table each would wait for the count before it.
    let mut tables = [[0u16; 256]; 4];
    for round in bytes.windows(3 * stride + 2).step_by(4 * stride) {
        for (number, table) in tables.iter_mut().enumerate() {
            table[symbol(round[number * stride..].first_chunk().expect("within a round"))] += 1;
        }
    }
    let [mut counts, others @ ..] = tables;
    for table in &others {
        for (count, more) in counts.iter_mut().zip(table) {
            *count += more;
        }
    }
    counts
}
