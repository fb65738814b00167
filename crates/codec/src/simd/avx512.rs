//! x86-64 from Ice Lake and Zen 4 on, which have an instruction for each operation.

#![allow(unsafe_code, reason = "vector instructions")]
#![allow(clippy::undocumented_unsafe_blocks, reason = "all have the one argument that is given on `Avx512`")]

use std::{arch::x86_64::*, mem::transmute};

use super::{GROUP, Simd};

/// SAFETY, for this whole file: only `detect` makes one, so its methods run only on a processor that has
/// their instructions. None of those takes a pointer, and any bits are a valid vector or array of integers.
#[derive(Clone, Copy)]
pub struct Avx512(());

type Vector = __m512i;

impl Avx512 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("popcnt"))
        .then_some(Self(()))
    }
}

impl Simd for Avx512 {
    const NAME: &str = "avx512";
    type Vector = Vector;

    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,popcnt")]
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
        unsafe { _mm512_set1_epi8(byte as i8) }
    }

    #[inline(always)]
    fn and(self, a: Vector, b: Vector) -> Vector {
        unsafe { _mm512_and_si512(a, b) }
    }

    #[inline(always)]
    fn add(self, a: Vector, b: Vector) -> Vector {
        unsafe { _mm512_add_epi8(a, b) }
    }

    #[inline(always)]
    fn equal(self, a: Vector, b: Vector) -> u64 {
        unsafe { _mm512_cmpeq_epi8_mask(a, b) }
    }

    #[inline(always)]
    fn select(self, mask: u64, set: Vector, clear: Vector) -> Vector {
        unsafe { _mm512_mask_blend_epi8(mask, clear, set) }
    }

    #[inline(always)]
    fn compress(self, vector: Vector, mask: u64, packed: &mut [u8; GROUP]) {
        // Into a register, because Zen 4 is very slow to compress into memory.
        self.store(unsafe { _mm512_mask_compress_epi8(vector, mask, vector) }, packed);
    }

    #[inline(always)]
    fn expand(self, packed: &[u8; GROUP], [a, b]: [u64; 2]) -> Vector {
        let packed = self.load(packed);
        unsafe { _mm512_mask_expand_epi8(packed, a & b, packed) }
    }
}
