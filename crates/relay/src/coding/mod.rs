//! Chunks travel coded, while that is quicker. Nothing outside this folder sees a coded byte.
//!
//! A receiver says with each request whether it will take a coding. If it will, the answer is a series of
//! pieces, each after its coded length in four bytes. A length of zero means that the rest of the chunk
//! follows bare, so either end can decline.
//!
//! A sender always codes afresh, from its own verified bytes. What a peer sent is never passed on, so a
//! padded or bloated coding goes no further than one hop, and no coded chunk is kept.

mod decoder;
mod headroom;
mod sender;

pub use decoder::Decoder;
pub use headroom::{is_waiting, may_decode};
pub use sender::{Content, Sender};

/// Raw bytes in a piece, unless the chunk ends first. A piece and its coding stay in a core's own cache
/// while they are read, coded and sent.
pub const PIECE_BYTES: usize = 4 * chainload_codec::BLOCK_BYTES;
const HEADER_BYTES: usize = size_of::<u32>();
