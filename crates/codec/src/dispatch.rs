//! Choosing an instruction set at run time.

use std::{cell::RefCell, sync::LazyLock};

use crate::{
    BLOCK_BYTES, Effort, Malformed, Output,
    block::{self, Scratch},
    layout::Layout,
    room_to_encode,
    simd::{self, Simd},
};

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
            Some(leak(simd::portable::Portable)),
            #[cfg(target_arch = "x86_64")]
            simd::avx2::Avx2::detect().map(leak),
            #[cfg(target_arch = "x86_64")]
            simd::avx512::Avx512::detect().map(leak),
            #[cfg(all(target_arch = "aarch64", target_endian = "little"))]
            simd::neon::Neon::detect().map(leak),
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
