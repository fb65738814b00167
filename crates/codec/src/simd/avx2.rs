//! x86-64 from Haswell and Zen on.

#![allow(unsafe_code, reason = "vector instructions")]
#![allow(clippy::undocumented_unsafe_blocks, reason = "all have the one argument that is given on `Avx2`")]

use std::{arch::x86_64::*, mem::transmute};

use super::{
    GROUP, Simd,
    shuffle::{self, Shuffle, Words},
};

/// SAFETY, for this whole file: only `detect` makes one, so its methods run only on a processor that has
/// their instructions. None of those takes a pointer, and any bits are a valid vector or array of integers.
#[derive(Clone, Copy)]
pub struct Avx2(());

type Vector = [__m256i; 2];

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")).then_some(Self(()))
    }

    /// A byte of ones for each set bit.
    #[inline(always)]
    fn widen(self, mask: u64) -> Vector {
        const ONES: i64 = 0x0101_0101_0101_0101;
        unsafe {
            let bits = _mm256_set1_epi64x(i64::from_le_bytes([1, 2, 4, 8, 16, 32, 64, 128]));
            let places = [
                _mm256_setr_epi64x(0, ONES, 2 * ONES, 3 * ONES),
                _mm256_setr_epi64x(4 * ONES, 5 * ONES, 6 * ONES, 7 * ONES),
            ];
            let bytes = self.and(self.shuffle([_mm256_set1_epi64x(mask as i64); 2], places), [bits; 2]);
            [_mm256_cmpeq_epi8(bytes[0], bits), _mm256_cmpeq_epi8(bytes[1], bits)]
        }
    }

    /// Each byte's place among the packed ones is a running count of the mask, which is quicker to sum than to look up.
    #[inline(always)]
    fn expand_half(self, packed: &[u8], mask: u32, widened: __m256i) -> __m256i {
        let lane = |start: u32| *packed[start as usize..].first_chunk::<16>().expect("within a group");
        let lanes = [lane(0), lane((mask as u16).count_ones())];
        unsafe {
            // One multiplication counts within each four bytes, and the rest carries those counts on.
            let mut sums = _mm256_mullo_epi32(_mm256_abs_epi8(widened), _mm256_set1_epi8(1));
            for carry in [[-1, 0x0303_0303, -1, 0x0b0b_0b0b], [-1, -1, 0x0707_0707, 0x0707_0707]] {
                let carried = _mm256_shuffle_epi8(sums, transmute::<[[i32; 4]; 2], __m256i>([carry; 2]));
                sums = _mm256_add_epi8(sums, carried);
            }
            _mm256_shuffle_epi8(transmute::<[[u8; 16]; 2], __m256i>(lanes), _mm256_add_epi8(sums, widened))
        }
    }
}

impl Simd for Avx2 {
    const NAME: &str = "avx2";
    type Vector = Vector;

    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,popcnt")]
        fn enter<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { enter(work) }
    }

    #[inline(always)]
    fn load(self, bytes: &[u8; GROUP]) -> Vector {
        unsafe { transmute(*bytes) }
    }

    #[inline(always)]
    fn store(self, vector: Vector, bytes: &mut [u8; GROUP]) {
        *bytes = unsafe { transmute::<Vector, [u8; GROUP]>(vector) };
    }

    #[inline(always)]
    fn splat(self, byte: u8) -> Vector {
        unsafe { [_mm256_set1_epi8(byte as i8); 2] }
    }

    #[inline(always)]
    fn and(self, a: Vector, b: Vector) -> Vector {
        unsafe { [_mm256_and_si256(a[0], b[0]), _mm256_and_si256(a[1], b[1])] }
    }

    #[inline(always)]
    fn add(self, a: Vector, b: Vector) -> Vector {
        unsafe { [_mm256_add_epi8(a[0], b[0]), _mm256_add_epi8(a[1], b[1])] }
    }

    #[inline(always)]
    fn equal(self, a: Vector, b: Vector) -> u64 {
        let [low, high] = unsafe {
            [
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(a[0], b[0])),
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(a[1], b[1])),
            ]
        };
        u64::from(low as u32) | u64::from(high as u32) << 32
    }

    #[inline(always)]
    fn select(self, mask: u64, set: Vector, clear: Vector) -> Vector {
        let masks = self.widen(mask);
        unsafe {
            [_mm256_blendv_epi8(clear[0], set[0], masks[0]), _mm256_blendv_epi8(clear[1], set[1], masks[1])]
        }
    }

    #[inline(always)]
    fn compress(self, vector: Vector, mask: u64, packed: &mut [u8; GROUP]) {
        shuffle::compress(self, vector, mask, packed);
    }

    #[inline(always)]
    fn expand(self, packed: &[u8; GROUP], [a, b]: [u64; 2]) -> Vector {
        let (low, high) = ((a & b) as u32, ((a & b) >> 32) as u32);
        let widened = self.and(self.widen(a), self.widen(b));
        [
            self.expand_half(packed, low, widened[0]),
            self.expand_half(&packed[low.count_ones() as usize..], high, widened[1]),
        ]
    }
}

impl Shuffle for Avx2 {
    #[inline(always)]
    fn join(self, words: Words) -> Vector {
        unsafe { transmute(words) }
    }

    #[inline(always)]
    fn shuffle(self, vector: Vector, places: Vector) -> Vector {
        unsafe { [_mm256_shuffle_epi8(vector[0], places[0]), _mm256_shuffle_epi8(vector[1], places[1])] }
    }
}
