//! ARM64.

#![allow(unsafe_code, reason = "vector instructions")]
#![allow(clippy::undocumented_unsafe_blocks, reason = "all have the one argument that is given on `Neon`")]

use std::{arch::aarch64::*, mem::transmute};

use super::{
    GROUP, Simd,
    shuffle::{self, Shuffle, Words},
};

/// SAFETY, for this whole file: only `detect` makes one, so its methods run only on a processor that has
/// their instructions. None of those takes a pointer, and any bits are a valid vector or array of integers.
#[derive(Clone, Copy)]
pub struct Neon(());

type Vector = [uint8x16_t; 4];

impl Neon {
    pub fn detect() -> Option<Self> {
        (std::arch::is_aarch64_feature_detected!("neon")).then_some(Self(()))
    }

    /// Each byte's bit in its byte of a mask.
    #[inline(always)]
    fn bits(self) -> Vector {
        self.of_words([u64::from_le_bytes([1, 2, 4, 8, 16, 32, 64, 128]); 8])
    }
}

impl Simd for Neon {
    const NAME: &str = "neon";
    type Vector = Vector;

    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "neon")]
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
        unsafe { [vdupq_n_u8(byte); 4] }
    }

    #[inline(always)]
    fn and(self, a: Vector, b: Vector) -> Vector {
        unsafe { [vandq_u8(a[0], b[0]), vandq_u8(a[1], b[1]), vandq_u8(a[2], b[2]), vandq_u8(a[3], b[3])] }
    }

    #[inline(always)]
    fn add(self, a: Vector, b: Vector) -> Vector {
        unsafe { [vaddq_u8(a[0], b[0]), vaddq_u8(a[1], b[1]), vaddq_u8(a[2], b[2]), vaddq_u8(a[3], b[3])] }
    }

    #[inline(always)]
    fn equal(self, a: Vector, b: Vector) -> u64 {
        let same = unsafe {
            [vceqq_u8(a[0], b[0]), vceqq_u8(a[1], b[1]), vceqq_u8(a[2], b[2]), vceqq_u8(a[3], b[3])]
        };
        let [a, b, c, d] = self.and(same, self.bits());
        unsafe {
            let quarters = vpaddq_u8(vpaddq_u8(a, b), vpaddq_u8(c, d));
            vgetq_lane_u64::<0>(vreinterpretq_u64_u8(vpaddq_u8(quarters, quarters)))
        }
    }

    #[inline(always)]
    fn select(self, mask: u64, set: Vector, clear: Vector) -> Vector {
        const ONES: u64 = u64::from_le_bytes([1; 8]);
        let places = self.of_words([0, ONES, 2 * ONES, 3 * ONES, 4 * ONES, 5 * ONES, 6 * ONES, 7 * ONES]);
        let (bytes, bits) = (self.shuffle(self.of_words([mask; 8]), places), self.bits());
        unsafe {
            [
                vbslq_u8(vtstq_u8(bytes[0], bits[0]), set[0], clear[0]),
                vbslq_u8(vtstq_u8(bytes[1], bits[1]), set[1], clear[1]),
                vbslq_u8(vtstq_u8(bytes[2], bits[2]), set[2], clear[2]),
                vbslq_u8(vtstq_u8(bytes[3], bits[3]), set[3], clear[3]),
            ]
        }
    }

    #[inline(always)]
    fn compress(self, vector: Vector, mask: u64, packed: &mut [u8; GROUP]) {
        shuffle::compress(self, vector, mask, packed);
    }

    #[inline(always)]
    fn expand(self, packed: &[u8; GROUP], [a, b]: [u64; 2]) -> Vector {
        shuffle::expand(self, packed, a & b)
    }
}

impl Shuffle for Neon {
    #[inline(always)]
    fn of_words(self, words: Words) -> Vector {
        unsafe { transmute(words) }
    }

    #[inline(always)]
    fn shuffle(self, vector: Vector, places: Vector) -> Vector {
        unsafe {
            [
                vqtbl1q_u8(vector[0], places[0]),
                vqtbl1q_u8(vector[1], places[1]),
                vqtbl1q_u8(vector[2], places[2]),
                vqtbl1q_u8(vector[3], places[3]),
            ]
        }
    }
}
