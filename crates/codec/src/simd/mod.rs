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
#[cfg(any(target_arch = "x86_64", all(target_arch = "aarch64", target_endian = "little")))]
mod shuffle;

use std::{cell::RefCell, sync::LazyLock};

use crate::{
    BLOCK_BYTES, Malformed,
    block::{self, Scratch},
    layout::Layout,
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
}

/// The codec, in one instruction set.
pub trait Codec: Send + Sync {
    fn name(&self) -> &'static str;

    /// Whether data like `sample` would shrink.
    fn is_promising(&self, sample: &[u8]) -> bool;

    /// Appends at most [`max_coded_len`](crate::max_coded_len) bytes to `coded`.
    fn encode(&self, raw: &[u8], coded: &mut Vec<u8>);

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

    fn is_promising(&self, sample: &[u8]) -> bool {
        self.enter(
            #[inline(always)]
            || Layout::guess(sample).is_some(),
        )
    }

    fn encode(&self, raw: &[u8], coded: &mut Vec<u8>) {
        SCRATCH.with_borrow_mut(|scratch| {
            let mut blocks = raw.chunks(BLOCK_BYTES).peekable();
            while let Some(raw) = blocks.next() {
                let next = blocks.peek().copied().unwrap_or_default();
                self.enter(
                    #[inline(always)]
                    || block::encode(*self, raw, next, scratch, coded),
                );
            }
        });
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
