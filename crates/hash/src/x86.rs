//! AVX2 and AVX-512, chosen at run time.

#![allow(unsafe_code, reason = "vector instructions")]

use std::arch::{asm, x86_64::*};

use blake3::{BLOCK_LEN, CHUNK_LEN as LEAF_BYTES};

use crate::{Kernel, copying::Line, rounds::Simd};

#[derive(Clone, Copy)]
pub struct Avx2(());

#[derive(Clone, Copy)]
pub struct Avx512(());

/// Methods whose bodies may use the instructions that `self` is proof of.
macro_rules! methods {
    ($(fn $name:ident$([$($generic:tt)*])?($($argument:ident: $kind:ty),*) $(-> $result:ty)? $body:block)*) => {$(
        #[inline(always)]
        fn $name$(<$($generic)*>)?(self, $($argument: $kind),*) $(-> $result)? {
            // SAFETY: only `detect` makes a `self`. Each pointer that is used comes from a slice of the length that is used.
            unsafe { $body }
        }
    )*};
}

#[repr(align(64))]
struct Aligned<T>(T);

/// Where each byte comes from, when words turn right by one byte and by two.
static ROTATIONS: Aligned<[[u128; 2]; 2]> =
    Aligned([[0x0c0f0e0d_080b0a09_04070605_00030201; 2], [0x0d0c0f0e_09080b0a_05040706_01000302; 2]]);

impl Avx2 {
    pub fn detect() -> Option<&'static dyn Kernel> {
        is_x86_feature_detected!("avx2").then_some(&Self(()))
    }

    /// The compiler would use two instructions, or one of the scarce registers.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn rotate_bytes(mut vector: __m256i, order: &'static [u128; 2]) -> __m256i {
        // SAFETY: it reads only `order`, which never changes.
        unsafe {
            asm!("vpshufb {0}, {0}, [{1}]", inout(ymm_reg) vector, in(reg) order, options(pure, readonly, nostack, preserves_flags));
        }
        vector
    }

    #[target_feature(enable = "avx2")]
    fn compiled<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn hidden(mut vector: __m256i) -> __m256i {
        // SAFETY: it has no instruction.
        unsafe { asm!("/* {0} */", inout(ymm_reg) vector, options(pure, nomem, nostack, preserves_flags)) };
        vector
    }
}

impl Simd for Avx2 {
    const LANES: usize = 8;
    const SETS: usize = 1;
    type Vector = __m256i;

    #[inline(always)]
    unsafe fn stream(self, bytes: &[u8; BLOCK_LEN], line: &mut Line) {
        for at in [0, 32] {
            // SAFETY: both have these bytes, and a line is aligned.
            unsafe {
                _mm256_stream_si256(
                    line.0.as_mut_ptr().add(at).cast(),
                    _mm256_loadu_si256(bytes[at..].as_ptr().cast()),
                )
            }
        }
    }

    methods! {
        fn enter[T](work: impl FnOnce() -> T) -> T { Self::compiled(work) }
        fn fetch(byte: *const u8) { _mm_prefetch::<_MM_HINT_T1>(byte.cast()) }
        fn fence() { _mm_sfence() }
        fn splat(word: u32) -> __m256i { _mm256_set1_epi32(word as i32) }
        fn load(words: &[u32]) -> __m256i { _mm256_loadu_si256(words[..8].as_ptr().cast()) }
        fn store(vector: __m256i, words: &mut [u32]) { _mm256_storeu_si256(words[..8].as_mut_ptr().cast(), vector) }
        fn add(a: __m256i, b: __m256i) -> __m256i { _mm256_add_epi32(a, b) }
        fn xor(a: __m256i, b: __m256i) -> __m256i { _mm256_xor_si256(a, b) }
        fn settle(vector: __m256i) -> __m256i { Self::hidden(vector) }

        fn rotate_right[const BITS: i32](vector: __m256i) -> __m256i {
            if BITS % 8 == 0 {
                return Self::rotate_bytes(vector, &ROTATIONS.0[BITS as usize / 16]);
            }
            _mm256_or_si256(_mm256_srli_epi32::<BITS>(vector), _mm256_sllv_epi32(vector, _mm256_set1_epi32(32 - BITS)))
        }

        fn deal(a: __m256i, b: __m256i) -> (__m256i, __m256i) {
            let order = _mm256_setr_epi32(0, 2, 4, 6, 1, 3, 5, 7);
            let (a, b) = (_mm256_permutevar8x32_epi32(a, order), _mm256_permutevar8x32_epi32(b, order));
            (_mm256_permute2x128_si256::<0x20>(a, b), _mm256_permute2x128_si256::<0x31>(a, b))
        }

        fn load_blocks(bytes: &[u8], words: &mut [__m256i; 16]) {
            let bytes = &bytes[..7 * LEAF_BYTES + BLOCK_LEN];
            for (quarter, words) in words.as_chunks_mut().0.iter_mut().enumerate() {
                let four = |leaf: usize| bytes[leaf * LEAF_BYTES + quarter * 16..][..16].as_ptr().cast();
                let mut rows = [_mm256_setzero_si256(); 4];
                for (leaf, row) in rows.iter_mut().enumerate() {
                    *row = _mm256_set_m128i(_mm_loadu_si128(four(leaf + 4)), _mm_loadu_si128(four(leaf)));
                }
                let (a, b) = (_mm256_unpacklo_epi32(rows[0], rows[1]), _mm256_unpacklo_epi32(rows[2], rows[3]));
                let (c, d) = (_mm256_unpackhi_epi32(rows[0], rows[1]), _mm256_unpackhi_epi32(rows[2], rows[3]));
                *words = [
                    _mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b),
                    _mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d),
                ];
            }
        }
    }
}

impl Avx512 {
    pub fn detect() -> Option<&'static dyn Kernel> {
        is_x86_feature_detected!("avx512f").then_some(&Self(()))
    }

    #[target_feature(enable = "avx512f")]
    fn compiled<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn hidden(mut vector: __m512i) -> __m512i {
        // SAFETY: it has no instruction.
        unsafe { asm!("/* {0} */", inout(zmm_reg) vector, options(pure, nomem, nostack, preserves_flags)) };
        vector
    }

    /// The even quarters of the two, and the odd ones.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn deal_quarters(a: __m512i, b: __m512i) -> (__m512i, __m512i) {
        (_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0xDD>(a, b))
    }
}

impl Simd for Avx512 {
    const LANES: usize = 16;
    const SETS: usize = 2;
    type Vector = __m512i;

    #[inline(always)]
    unsafe fn stream(self, bytes: &[u8; BLOCK_LEN], line: &mut Line) {
        // SAFETY: both are as long as a vector, and a line is aligned.
        unsafe { _mm512_stream_si512(line.0.as_mut_ptr().cast(), _mm512_loadu_si512(bytes.as_ptr().cast())) }
    }

    methods! {
        fn enter[T](work: impl FnOnce() -> T) -> T { Self::compiled(work) }
        fn fetch(byte: *const u8) { _mm_prefetch::<_MM_HINT_T1>(byte.cast()) }
        fn fence() { _mm_sfence() }
        fn splat(word: u32) -> __m512i { _mm512_set1_epi32(word as i32) }
        fn load(words: &[u32]) -> __m512i { _mm512_loadu_si512(words[..16].as_ptr().cast()) }
        fn store(vector: __m512i, words: &mut [u32]) { _mm512_storeu_si512(words[..16].as_mut_ptr().cast(), vector) }
        fn add(a: __m512i, b: __m512i) -> __m512i { _mm512_add_epi32(a, b) }
        fn xor(a: __m512i, b: __m512i) -> __m512i { _mm512_xor_si512(a, b) }
        fn settle(vector: __m512i) -> __m512i { Self::hidden(vector) }
        fn rotate_right[const BITS: i32](vector: __m512i) -> __m512i { _mm512_ror_epi32::<BITS>(vector) }

        fn deal(a: __m512i, b: __m512i) -> (__m512i, __m512i) {
            let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
            let odd = _mm512_add_epi32(even, _mm512_set1_epi32(1));
            (_mm512_permutex2var_epi32(a, even, b), _mm512_permutex2var_epi32(a, odd, b))
        }

        fn load_blocks(bytes: &[u8], words: &mut [__m512i; 16]) {
            let bytes = &bytes[..15 * LEAF_BYTES + BLOCK_LEN];
            let mut fours = [[_mm512_setzero_si512(); 4]; 4];
            for (four, rows) in fours.iter_mut().enumerate() {
                for (leaf, row) in rows.iter_mut().enumerate() {
                    *row = _mm512_loadu_si512(bytes[(4 * four + leaf) * LEAF_BYTES..][..BLOCK_LEN].as_ptr().cast());
                }
                let (a, b) = (_mm512_unpacklo_epi32(rows[0], rows[1]), _mm512_unpacklo_epi32(rows[2], rows[3]));
                let (c, d) = (_mm512_unpackhi_epi32(rows[0], rows[1]), _mm512_unpackhi_epi32(rows[2], rows[3]));
                *rows = [
                    _mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b),
                    _mm512_unpacklo_epi64(c, d), _mm512_unpackhi_epi64(c, d),
                ];
            }
            for at in 0..4 {
                let (a, c) = Self::deal_quarters(fours[0][at], fours[1][at]);
                let (b, d) = Self::deal_quarters(fours[2][at], fours[3][at]);
                (words[at], words[at + 8]) = Self::deal_quarters(a, b);
                (words[at + 4], words[at + 12]) = Self::deal_quarters(c, d);
            }
        }
    }
}
