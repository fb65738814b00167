//! Lossless coding of floating-point weights, at the speed of a fast link.
//!
//! The exponents of trained weights take only a few values, while signs and mantissas are noise. So each
//! block of bytes is searched for floats (`layout`), and their exponents are given short codes (`cascade`).
//! Nothing needs to know the file's format, and a block that holds something else is stored as it is.
//!
//! A coding has no checksum. Whoever decodes one must verify the result.

mod ahead;
mod block;
mod cascade;
mod layout;
mod simd;
pub mod synthetic;

pub use simd::{Codec, available, best};

/// Blocks are coded independently. This many bytes, and their planes, stay in a core's own cache.
pub const BLOCK_BYTES: usize = 64 << 10;
/// Enough for [`Codec::is_promising`] to judge by.
pub const SAMPLE_BYTES: usize = 4 << 10;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the coded bytes are malformed")]
pub struct Malformed;

/// The longest that a coding of `raw_len` bytes can be.
pub const fn max_coded_len(raw_len: usize) -> usize {
    raw_len + raw_len.div_ceil(BLOCK_BYTES)
}

/// Splits off the start of `coded`.
fn take<'a>(coded: &mut &'a [u8], len: usize) -> Result<&'a [u8], Malformed> {
    coded.split_off(..len).ok_or(Malformed)
}

/// Adds room at the end of `coded`.
fn grow(coded: &mut Vec<u8>, len: usize) -> &mut [u8] {
    let start = coded.len();
    coded.resize(start + len, 0);
    &mut coded[start..]
}
