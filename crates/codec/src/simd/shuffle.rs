//! Compressing and expanding, for processors that can only shuffle: eight bytes at a time, by table.

use super::{GROUP, Simd};

/// A vector, as eight words of eight bytes.
pub type Words = [u64; 8];

pub trait Shuffle: Simd {
    fn of_words(self, words: Words) -> Self::Vector;
    /// Each byte of `places` picks a byte from the same 16 of `vector`.
    fn shuffle(self, vector: Self::Vector, places: Self::Vector) -> Self::Vector;
}

/// For each mask of eight bits: the places of its set bits, in order.
static GATHER: [u64; 256] = table(true);
/// For each mask of eight bits: at each set bit's place, how many come before it.
static SPREAD: [u64; 256] = table(false);

#[inline(always)]
pub fn compress<S: Shuffle>(simd: S, vector: S::Vector, mask: u64, packed: &mut [u8; GROUP]) {
    let mut gathered = [0; GROUP];
    simd.store(simd.shuffle(vector, places(simd, &GATHER, mask)), &mut gathered);
    for (number, word) in gathered.as_chunks::<8>().0.iter().enumerate() {
        packed[start_of(number, mask)..][..8].copy_from_slice(word);
    }
}

#[inline(always)]
pub fn expand<S: Shuffle>(simd: S, packed: &[u8; GROUP], mask: u64) -> S::Vector {
    let mut words = Words::default();
    for (number, word) in words.iter_mut().enumerate() {
        *word = u64::from_le_bytes(*packed[start_of(number, mask)..].first_chunk().expect("within a group"));
    }
    simd.shuffle(simd.of_words(words), places(simd, &SPREAD, mask))
}

/// Where a word's masked bytes lie when packed.
#[inline(always)]
fn start_of(word: usize, mask: u64) -> usize {
    (mask & ((1 << (8 * word)) - 1)).count_ones() as usize
}

#[inline(always)]
fn places<S: Shuffle>(simd: S, table: &[u64; 256], mask: u64) -> S::Vector {
    const UPPER: u64 = u64::from_le_bytes([8; 8]);
    let mut words = Words::default();
    for (word, bits) in words.iter_mut().zip(mask.to_le_bytes()) {
        *word = table[usize::from(bits)];
    }
    simd.add(simd.of_words(words), simd.of_words([0, UPPER, 0, UPPER, 0, UPPER, 0, UPPER]))
}

const fn table(is_gather: bool) -> [u64; 256] {
    let (mut table, mut bit) = ([0; 256], 0u64);
    while bit < 256 * 8 {
        let (mask, place) = (bit / 8, bit % 8);
        let rank = (mask & ((1 << place) - 1)).count_ones() as u64;
        if mask >> place & 1 == 1 {
            table[mask as usize] |= if is_gather { place << (8 * rank) } else { rank << (8 * place) };
        }
        bit += 1;
    }
    table
}
