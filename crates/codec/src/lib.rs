//! Lossless coding of floating-point weights, at the speed of a fast link.
//!
//! The exponents of trained weights take only a few values, while signs and mantissas are noise. So each
//! block of bytes is searched for floats (`layout`), and their exponents are given short codes (`cascade`).
//! Nothing needs to know the file's format, and a block that holds something else is stored as it is.
//! Where CPU is scarcer than bytes, BF16 has a second coding (`quick`).
//!
//! A coding has no checksum. Whoever decodes one must verify the result.

mod ahead;
mod block;
mod cascade;
mod dispatch;
mod layout;
mod quick;
mod ranking;
mod simd;
pub mod synthetic;

pub use block::is_quick;
pub use dispatch::{Codec, available, best};

/// Blocks are coded independently. This many bytes, and their planes, stay in a core's own cache.
pub const BLOCK_BYTES: usize = 64 << 10;
/// Enough for [`Codec::is_promising`] to judge by.
pub const SAMPLE_BYTES: usize = 4 << 10;

/// What an encoder is to spare. One decoder reads both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// CPU. It shrinks only BF16, to three quarters.
    Quick,
    /// Bytes.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the coded bytes are malformed")]
pub struct Malformed;

/// The longest that a coding of `raw_len` bytes can be.
pub const fn max_coded_len(raw_len: usize) -> usize {
    raw_len + raw_len.div_ceil(BLOCK_BYTES)
}

/// What [`Codec::encode_into`] needs. A block that turns out not to shrink overruns its place for a moment.
pub const fn room_to_encode(raw_len: usize) -> usize {
    max_coded_len(raw_len) + if raw_len < BLOCK_BYTES { raw_len } else { BLOCK_BYTES } + simd::GROUP
}

/// Splits off the start of `coded`.
fn take<'a>(coded: &mut &'a [u8], len: usize) -> Result<&'a [u8], Malformed> {
    coded.split_off(..len).ok_or(Malformed)
}

/// A coding so far, and room for the rest.
struct Output<'a> {
    bytes: &'a mut [u8],
    len: usize,
}

impl Output<'_> {
    /// The next bytes, which the caller fills.
    #[inline(always)]
    fn grow(&mut self, len: usize) -> &mut [u8] {
        self.len += len;
        &mut self.bytes[self.len - len..self.len]
    }

    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.grow(bytes.len()).copy_from_slice(bytes);
    }
}
