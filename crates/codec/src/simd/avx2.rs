//! x86-64 from Haswell and Zen on.

#![allow(unsafe_code, reason = "vector instructions")]
#![allow(clippy::undocumented_unsafe_blocks, reason = "all have the one argument that is given on `Avx2`")]

use std::{arch::x86_64::*, mem::transmute};

use super::{GROUP, Simd};

/// SAFETY, for this whole file: only `detect` makes one, so its methods run only on a processor that has
/// their instructions. None of those takes a pointer, and any bits are a valid vector or array of integers.
#[derive(Clone, Copy)]
pub struct Avx2(());

type Vector = [__m256i; 2];

/// To compress 16 bytes, the places of the upper eight are read so far into their entry that they follow those of the lower.
static LOWER: [[u8; 16]; 256] = places(0);
static UPPER: [[u8; 32]; 256] = places(8);

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")).then_some(Self(()))
    }

    #[inline(always)]
    fn shuffle(self, vector: Vector, places: Vector) -> Vector {
        unsafe { [_mm256_shuffle_epi8(vector[0], places[0]), _mm256_shuffle_epi8(vector[1], places[1])] }
    }

    #[inline(always)]
    fn split_half(self, floats: &[u8; GROUP]) -> [__m256i; 2] {
        let [a, b] = self.load(floats);
        unsafe {
            let apart = transmute::<[[u8; 16]; 2], __m256i>(
                [[0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15]; 2],
            );
            let lanes = [_mm256_permute2x128_si256::<0x20>(a, b), _mm256_permute2x128_si256::<0x31>(a, b)];
            let [a, b] = self.shuffle(lanes, [apart; 2]);
            let (low, high, zero) =
                (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b), _mm256_setzero_si256());
            // Each is doubled, and takes the other's top bit.
            [
                _mm256_sub_epi8(_mm256_add_epi8(high, high), _mm256_cmpgt_epi8(zero, low)),
                _mm256_sub_epi8(_mm256_add_epi8(low, low), _mm256_cmpgt_epi8(zero, high)),
            ]
        }
    }

    #[inline(always)]
    fn join_half(self, high: __m256i, low: __m256i) -> Vector {
        unsafe {
            let (a, b) = (_mm256_unpacklo_epi8(low, high), _mm256_unpackhi_epi8(low, high));
            let a = _mm256_or_si256(_mm256_srli_epi16::<1>(a), _mm256_slli_epi16::<15>(a));
            let b = _mm256_or_si256(_mm256_srli_epi16::<1>(b), _mm256_slli_epi16::<15>(b));
            [_mm256_permute2x128_si256::<0x20>(a, b), _mm256_permute2x128_si256::<0x31>(a, b)]
        }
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
        let mut end = 0;
        for (number, lane) in unsafe { transmute::<Vector, [__m128i; 4]>(vector) }.into_iter().enumerate() {
            let mask = usize::from((mask >> (16 * number)) as u16);
            let (lower, upper) = (mask % 256, mask / 256);
            let upper =
                UPPER[upper][8 - lower.count_ones() as usize..].first_chunk().expect("within an entry");
            *packed[end..].first_chunk_mut().expect("within a group") = unsafe {
                let [lower, upper] = transmute::<[[u8; 16]; 2], [__m128i; 2]>([LOWER[lower], *upper]);
                transmute::<__m128i, [u8; 16]>(_mm_shuffle_epi8(lane, _mm_or_si128(lower, upper)))
            };
            end += mask.count_ones() as usize;
        }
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

    #[inline(always)]
    fn split(self, floats: &[[u8; GROUP]; 2]) -> [Vector; 2] {
        let ([a, b], [c, d]) = (self.split_half(&floats[0]), self.split_half(&floats[1]));
        [[a, c], [b, d]]
    }

    #[inline(always)]
    fn join(self, [high, low]: [Vector; 2], floats: &mut [[u8; GROUP]; 2]) {
        self.store(self.join_half(high[0], low[0]), &mut floats[0]);
        self.store(self.join_half(high[1], low[1]), &mut floats[1]);
    }
}

/// For each mask of eight bits, from its `first` byte on: the places of its set bits, each plus `first`.
const fn places<const BYTES: usize>(first: usize) -> [[u8; BYTES]; 256] {
    let (mut table, mut bit) = ([[0; BYTES]; 256], 0usize);
    while bit < 256 * 8 {
        let (mask, place) = (bit / 8, bit % 8);
        if mask >> place & 1 == 1 {
            table[mask][first + (mask % (1 << place)).count_ones() as usize] = (first + place) as u8;
        }
        bit += 1;
    }
    table
}
