//! AVX2 and AVX-512, chosen at run time.

#![allow(unsafe_code, reason = "vector instructions")]

use std::{
    arch::{asm, x86_64::*},
    hint::black_box,
};

use blake3::{BLOCK_LEN, CHUNK_LEN as LEAF_BYTES};

use crate::{
    Kernel,
    rounds::{Line, ORDER, Sets, Simd, unrolled},
};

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

/// The assembly that mixes four columns, or four diagonals. Each is given as its four registers and its two words of the block.
/// A mixing has fourteen steps, and each is a step behind the last, so that they do not all want the same units at once.
macro_rules! slant {
    ($(($a:literal, $b:literal, $c:literal, $d:literal, $first:literal, $second:literal)),*) => { concat!(
        ".irp time, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16\n",
        $(
            slant!(@half "(\\time - ", $a, ")"; $a, $b, $c, $d, $first, 12, 32),
            slant!(@half "(\\time - 7 - ", $a, ")"; $a, $b, $c, $d, $second, 7, 0),
        )*
        ".endr",
    ) };
    (@half $($step:literal),*; $a:literal, $b:literal, $c:literal, $d:literal, $word:literal, $bits:literal, $rotation:literal) => { concat!(
        ".if ", $($step,)* " == 0\n",
        "    vpaddd ymm", $a, ", ymm", $a, ", [{block} + 32 * ", $word, "]\n",
        ".elseif ", $($step,)* " == 1\n",
        "    vpaddd ymm", $a, ", ymm", $a, ", ymm", $b, "\n",
        ".elseif ", $($step,)* " == 2\n",
        "    vpxor ymm", $d, ", ymm", $d, ", ymm", $a, "\n",
        ".elseif ", $($step,)* " == 3\n",
        "    vpshufb ymm", $d, ", ymm", $d, ", [{rotations} + ", $rotation, "]\n",
        ".elseif ", $($step,)* " == 4 && ", $c, " == 8\n",
        "    vpaddd ymm8, ymm", $d, ", [{ninth}]\n",
        "    vmovdqa [{ninth}], ymm8\n",
        "    vpxor ymm", $b, ", ymm", $b, ", ymm8\n",
        ".elseif ", $($step,)* " == 4\n",
        "    vpaddd ymm", $c, ", ymm", $c, ", ymm", $d, "\n",
        ".elseif ", $($step,)* " == 5 && ", $c, " != 8\n",
        "    vpxor ymm", $b, ", ymm", $b, ", ymm", $c, "\n",
        ".elseif ", $($step,)* " == 6\n",
        "    vpslld ymm8, ymm", $b, ", 32 - ", $bits, "\n",
        "    vpsrld ymm", $b, ", ymm", $b, ", ", $bits, "\n",
        "    vpor ymm", $b, ", ymm", $b, ", ymm8\n",
        ".endif\n",
    ) };
}

impl Avx2 {
    pub fn detect() -> Option<&'static dyn Kernel> {
        is_x86_feature_detected!("avx2").then_some(&Self(()))
    }

    #[target_feature(enable = "avx2")]
    fn compiled<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    /// The state's sixteen words would fill the registers, so one stays in memory, and its register is the spare.
    /// The compiler would move many to and fro, and those stores would queue behind the ones that wait for memory.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn round<const ROUND: usize>(v: &mut [__m256i; 16], ninth: &mut __m256i, block: &[__m256i; 16]) {
        // SAFETY: it reads only `block` and `ROTATIONS`, and writes only `ninth` and the registers that it names.
        unsafe {
            asm!(
                slant!((0, 4, 8, 12, "{w0}", "{w1}"), (1, 5, 9, 13, "{w2}", "{w3}"), (2, 6, 10, 14, "{w4}", "{w5}"), (3, 7, 11, 15, "{w6}", "{w7}")),
                slant!((0, 5, 10, 15, "{w8}", "{w9}"), (1, 6, 11, 12, "{w10}", "{w11}"), (2, 7, 8, 13, "{w12}", "{w13}"), (3, 4, 9, 14, "{w14}", "{w15}")),
                w0 = const ORDER[ROUND][0], w1 = const ORDER[ROUND][1], w2 = const ORDER[ROUND][2],
                w3 = const ORDER[ROUND][3], w4 = const ORDER[ROUND][4], w5 = const ORDER[ROUND][5],
                w6 = const ORDER[ROUND][6], w7 = const ORDER[ROUND][7], w8 = const ORDER[ROUND][8],
                w9 = const ORDER[ROUND][9], w10 = const ORDER[ROUND][10], w11 = const ORDER[ROUND][11],
                w12 = const ORDER[ROUND][12], w13 = const ORDER[ROUND][13], w14 = const ORDER[ROUND][14],
                w15 = const ORDER[ROUND][15],
                block = in(reg) block, ninth = in(reg) ninth, rotations = in(reg) &ROTATIONS,
                inout("ymm0") v[0], inout("ymm1") v[1], inout("ymm2") v[2], inout("ymm3") v[3],
                inout("ymm4") v[4], inout("ymm5") v[5], inout("ymm6") v[6], inout("ymm7") v[7],
                inout("ymm9") v[9], inout("ymm10") v[10], inout("ymm11") v[11],
                inout("ymm12") v[12], inout("ymm13") v[13], inout("ymm14") v[14], inout("ymm15") v[15],
                out("ymm8") _,
                options(nostack, preserves_flags),
            );
        }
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

    #[inline(always)]
    fn rounds(self, [state, _]: &mut Sets<Self>, [block, _]: &Sets<Self>, mut meanwhile: impl FnMut(usize)) {
        let mut ninth = state[8];
        unrolled!(const ROUND in [0, 1, 2, 3, 4, 5, 6] {
            meanwhile(ROUND);
            // SAFETY: only `detect` makes a `self`.
            unsafe { Self::round::<ROUND>(state, &mut ninth, block) };
        });
        state[8] = ninth;
    }

    methods! {
        fn enter[T](work: impl FnOnce() -> T) -> T { Self::compiled(work) }
        fn fetch(byte: *const u8) { _mm_prefetch::<_MM_HINT_T1>(byte.cast()) }
        fn fence() { _mm_sfence() }
        fn splat(word: u32) -> __m256i { _mm256_set1_epi32(word as i32) }
        fn load(words: &[u32]) -> __m256i { _mm256_loadu_si256(words[..8].as_ptr().cast()) }
        fn store(vector: __m256i, words: &mut [u32]) { _mm256_storeu_si256(words[..8].as_mut_ptr().cast(), vector) }
        fn xor(a: __m256i, b: __m256i) -> __m256i { _mm256_xor_si256(a, b) }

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

    /// Half of the mixing of column `a`, or with a `slant` of that diagonal.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn mix<const FIRST: i32, const SECOND: i32>(
        v: &mut [__m512i; 16],
        word: __m512i,
        a: usize,
        slant: usize,
    ) {
        let (b, c, d) = (4 + (a + slant) % 4, 8 + (a + 2 * slant) % 4, 12 + (a + 3 * slant) % 4);
        v[a] = _mm512_add_epi32(Self::settle(_mm512_add_epi32(v[a], word)), v[b]);
        v[d] = _mm512_ror_epi32::<FIRST>(_mm512_xor_si512(v[d], v[a]));
        v[c] = _mm512_add_epi32(v[c], v[d]);
        v[b] = _mm512_ror_epi32::<SECOND>(_mm512_xor_si512(v[b], v[c]));
    }

    /// Keeps the compiler from regrouping a sum so that both additions wait for its latest term.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn settle(mut vector: __m512i) -> __m512i {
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

    #[inline(always)]
    fn rounds(self, states: &mut Sets<Self>, blocks: &Sets<Self>, mut meanwhile: impl FnMut(usize)) {
        unrolled!(round in [0, 1, 2, 3, 4, 5, 6] {
            meanwhile(round);
            // They stay in memory, since the states need every register.
            let blocks = black_box(blocks);
            unrolled!(slant in [0, 1] {
                unrolled!(set in [0, 1] {
                    let (state, block, order) = (&mut states[set], &blocks[set], &ORDER[round][8 * slant..]);
                    // SAFETY: only `detect` makes a `self`.
                    unsafe {
                        unrolled!(a in [0, 1, 2, 3] { Self::mix::<16, 12>(state, block[order[2 * a]], a, slant) });
                        unrolled!(a in [0, 1, 2, 3] { Self::mix::<8, 7>(state, block[order[2 * a + 1]], a, slant) });
                    }
                });
            });
        });
    }

    methods! {
        fn enter[T](work: impl FnOnce() -> T) -> T { Self::compiled(work) }
        fn fetch(byte: *const u8) { _mm_prefetch::<_MM_HINT_T1>(byte.cast()) }
        fn fence() { _mm_sfence() }
        fn splat(word: u32) -> __m512i { _mm512_set1_epi32(word as i32) }
        fn load(words: &[u32]) -> __m512i { _mm512_loadu_si512(words[..16].as_ptr().cast()) }
        fn store(vector: __m512i, words: &mut [u32]) { _mm512_storeu_si512(words[..16].as_mut_ptr().cast(), vector) }
        fn xor(a: __m512i, b: __m512i) -> __m512i { _mm512_xor_si512(a, b) }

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
