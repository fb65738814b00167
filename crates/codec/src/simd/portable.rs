//! Plain Rust for any processor, eight bytes to a word. The others are tested against this one.

use std::array;

use super::{GROUP, Simd};

const ONES: u64 = u64::from_le_bytes([1; 8]);
const LOWS: u64 = 0x7f * ONES;

#[derive(Clone, Copy)]
pub struct Portable;

type Vector = [u64; 8];

impl Simd for Portable {
    const NAME: &str = "portable";
    type Vector = Vector;

    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline]
    fn load(self, bytes: &[u8; GROUP]) -> Vector {
        array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
    }

    #[inline]
    fn store(self, vector: Vector, bytes: &mut [u8; GROUP]) {
        bytes.as_chunks_mut().0.iter_mut().zip(vector).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    }

    #[inline]
    fn splat(self, byte: u8) -> Vector {
        [u64::from(byte) * ONES; 8]
    }

    #[inline]
    fn and(self, a: Vector, b: Vector) -> Vector {
        array::from_fn(|word| a[word] & b[word])
    }

    #[inline]
    fn add(self, a: Vector, b: Vector) -> Vector {
        array::from_fn(|word| ((a[word] & LOWS) + (b[word] & LOWS)) ^ ((a[word] ^ b[word]) & !LOWS))
    }

    #[inline]
    fn equal(self, a: Vector, b: Vector) -> u64 {
        // The product gathers the lowest bit of every byte in its highest byte.
        let differing = |word: usize| nonzero(a[word] ^ b[word]).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        !(0..8).fold(0, |mask, word| mask | differing(word) << (8 * word))
    }

    #[inline]
    fn select(self, mask: u64, set: Vector, clear: Vector) -> Vector {
        array::from_fn(|word| {
            let bytes = nonzero((u64::from(mask.to_le_bytes()[word]) * ONES) & 0x8040_2010_0804_0201) * 0xff;
            set[word] & bytes | clear[word] & !bytes
        })
    }

    #[inline]
    fn compress(self, vector: Vector, mask: u64, packed: &mut [u8; GROUP]) {
        let mut bytes = [0; GROUP];
        self.store(vector, &mut bytes);
        places(mask).zip(packed).for_each(|(at, byte)| *byte = bytes[at]);
    }

    #[inline]
    fn expand(self, packed: &[u8; GROUP], [a, b]: [u64; 2]) -> Vector {
        let mut bytes = [0; GROUP];
        places(a & b).zip(packed).for_each(|(at, &byte)| bytes[at] = byte);
        self.load(&bytes)
    }
}

/// A one in each byte that is not zero.
#[inline]
fn nonzero(word: u64) -> u64 {
    (((word & LOWS) + LOWS) | word) >> 7 & ONES
}

#[inline]
fn places(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let at = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(at)
    })
}
