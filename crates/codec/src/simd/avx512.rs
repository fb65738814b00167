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

/// Places in a pair of vectors: every other byte, and the first bytes of each by turns.
const EVEN: [u8; GROUP] = places(2, 4);
const IN_TURN: [u8; GROUP] = places(GROUP, 1);

const fn places(within_pair: usize, between_pairs: usize) -> [u8; GROUP] {
    let (mut places, mut at) = ([0; GROUP], 0);
    while at < GROUP {
        places[at] = (at % 2 * within_pair + at / 2 * between_pairs) as u8;
        at += 1;
    }
    places
}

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

    #[inline(always)]
    fn split(self, floats: &[[u8; GROUP]; 2]) -> [Vector; 2] {
        let (a, b, even) = (self.load(&floats[0]), self.load(&floats[1]), self.load(&EVEN));
        let odd = self.add(even, self.splat(1));
        unsafe {
            let (a, b) = (_mm512_shldi_epi16::<1>(a, a), _mm512_shldi_epi16::<1>(b, b));
            [_mm512_permutex2var_epi8(a, odd, b), _mm512_permutex2var_epi8(a, even, b)]
        }
    }

    #[inline(always)]
    fn join(self, [high, low]: [Vector; 2], floats: &mut [[u8; GROUP]; 2]) {
        for (half, floats) in floats.iter_mut().enumerate() {
            let places = self.add(self.load(&IN_TURN), self.splat(32 * half as u8));
            let joined = unsafe { _mm512_permutex2var_epi8(low, places, high) };
            self.store(unsafe { _mm512_shrdi_epi16::<1>(joined, joined) }, floats);
        }
    }
}
