//! Choosing instructions at run time. The codec is written once, over [`Simd`], and compiled for each
//! instruction set. All of them write the same bytes.
//!
//! Vectors are loaded from and stored to arrays, so every access is bounds-checked by safe code.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(all(target_arch = "aarch64", target_endian = "little"))]
mod neon;
mod portable;
#[cfg(all(target_arch = "aarch64", target_endian = "little"))]
mod shuffle;

use std::{cell::RefCell, sync::LazyLock};

use crate::{
    BLOCK_BYTES, Effort, Malformed, Output,
    block::{self, Scratch},
    layout::Layout,
    room_to_encode,
};

/// Bytes in a vector. A mask has a bit for each, the first byte's lowest.
pub const GROUP: usize = 64;

/// A value of such a type is proof that the processor has its instructions.
pub trait Simd: Copy {
    const NAME: &str;
    type Vector: Copy;

    /// Calls `work` from code that is compiled for these instructions. It must be inlined to use them.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;

    fn load(self, bytes: &[u8; GROUP]) -> Self::Vector;
    fn store(self, vector: Self::Vector, bytes: &mut [u8; GROUP]);
    fn splat(self, byte: u8) -> Self::Vector;
    fn and(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// Wraps.
    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn equal(self, a: Self::Vector, b: Self::Vector) -> u64;
    fn select(self, mask: u64, set: Self::Vector, clear: Self::Vector) -> Self::Vector;
    /// Packs the masked bytes at the start of `packed`, and leaves anything after them.
    fn compress(self, vector: Self::Vector, mask: u64, packed: &mut [u8; GROUP]);
    /// Spreads the first bytes of `packed` over the places that are in both masks, and leaves anything between them.
    /// AVX2 works on a mask only once it has widened it, which it can then share with [`Self::select`].
    fn expand(self, packed: &[u8; GROUP], masks: [u64; 2]) -> Self::Vector;

    /// Rotates floats of two bytes left by one bit, and returns their high bytes and their low ones.
    #[inline(always)]
    fn split(self, floats: &[[u8; GROUP]; 2]) -> [Self::Vector; 2] {
        let [mut high, mut low] = [[0; GROUP]; 2];
        for (at, float) in floats.as_flattened().as_chunks().0.iter().enumerate() {
            [low[at], high[at]] = u16::from_le_bytes(*float).rotate_left(1).to_le_bytes();
        }
        [self.load(&high), self.load(&low)]
    }

    /// Undoes [`Self::split`].
    #[inline(always)]
    fn join(self, planes: [Self::Vector; 2], floats: &mut [[u8; GROUP]; 2]) {
        let [mut high, mut low] = [[0; GROUP]; 2];
        self.store(planes[0], &mut high);
        self.store(planes[1], &mut low);
        for (at, float) in floats.as_flattened_mut().as_chunks_mut().0.iter_mut().enumerate() {
            *float = u16::from_le_bytes([low[at], high[at]]).rotate_right(1).to_le_bytes();
        }
    }
}

/// The codec, in one instruction set.
pub trait Codec: Send + Sync {
    fn name(&self) -> &'static str;

    /// Whether data like `sample` would shrink.
    fn is_promising(&self, sample: &[u8], effort: Effort) -> bool;

    /// Appends at most [`max_coded_len`](crate::max_coded_len) bytes to `coded`, with full effort.
    fn encode(&self, raw: &[u8], coded: &mut Vec<u8>) {
        let mut len = coded.len();
        for raw in raw.chunks(BLOCK_BYTES) {
            coded.resize(len + room_to_encode(raw.len()), 0);
            len += self.encode_into(raw, Effort::Full, &mut coded[len..]);
        }
        coded.truncate(len);
    }

    /// The same with no need to zero anything first. `room` has [`room_to_encode`]. Returns the coding's length.
    fn encode_into(&self, raw: &[u8], effort: Effort, room: &mut [u8]) -> usize;

    /// Fills `raw` from the start of `coded`, and returns what is left of that. A coding may be decoded in
    /// several calls, if all but the last ask for whole blocks.
    fn decode<'a>(&self, coded: &'a [u8], raw: &mut [u8]) -> Result<&'a [u8], Malformed>;
}

/// The fastest codec that this processor can run.
pub fn best() -> &'static dyn Codec {
    *available().last().expect("the portable one runs anywhere")
}

/// Every codec that this processor can run: the portable one first, and the fastest last.
pub fn available() -> &'static [&'static dyn Codec] {
    fn leak(simd: impl Codec + 'static) -> &'static dyn Codec {
        Box::leak(Box::new(simd))
    }
    static AVAILABLE: LazyLock<Vec<&dyn Codec>> = LazyLock::new(|| {
        let all = [
            Some(leak(portable::Portable)),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(leak),
            #[cfg(target_arch = "x86_64")]
            avx512::Avx512::detect().map(leak),
            #[cfg(all(target_arch = "aarch64", target_endian = "little"))]
            neon::Neon::detect().map(leak),
        ];
        all.into_iter().flatten().collect()
    });
    &AVAILABLE
}

thread_local! {
    static SCRATCH: RefCell<Box<Scratch>> = RefCell::new(Scratch::new());
}

impl<S: Simd + Send + Sync> Codec for S {
    fn name(&self) -> &'static str {
        S::NAME
    }

    fn is_promising(&self, sample: &[u8], effort: Effort) -> bool {
        self.enter(
            #[inline(always)]
            || Layout::guess(sample, effort).is_some(),
        )
    }

    fn encode_into(&self, raw: &[u8], effort: Effort, room: &mut [u8]) -> usize {
        let mut coded = Output { bytes: room, len: 0 };
        SCRATCH.with_borrow_mut(|scratch| {
            for raw in raw.chunks(BLOCK_BYTES) {
                self.enter(
                    #[inline(always)]
                    || block::encode(*self, raw, effort, scratch, &mut coded),
                );
            }
        });
        coded.len
    }

    fn decode<'a>(&self, mut coded: &'a [u8], raw: &mut [u8]) -> Result<&'a [u8], Malformed> {
        SCRATCH.with_borrow_mut(|scratch| {
            for raw in raw.chunks_mut(BLOCK_BYTES) {
                self.enter(
                    #[inline(always)]
                    || block::decode(*self, &mut coded, scratch, raw),
                )?;
            }
            Ok(coded)
        })
    }
}
