//! One hop: a chunk's bytes on their way from one agent's tier to the next one's. Nothing here knows who should fetch what.
//!
//! A receiver says with each request whether it will take a coding, and of what [`Effort`]. If it will, the answer is a series of
//! pieces, each after its coded length in four bytes. A length of zero means that the rest of the chunk
//! follows bare, so either end can decline.
//!
//! A [`Sender`] writes that, and a [`Decoder`] reads it. Once a chunk has matched its digest, the coding
//! in which it came is [`Kept`] for a moment, so that it can go on without being coded again.
//!
//! On a fast, encrypted stream each answer is a [parcel](chainload_wire::Sealed). That is kept as it came, and so goes on without being sealed or copied either.

mod alarm;
mod coding;
pub mod congestion;
mod content;
mod decoder;
mod headroom;
mod kept;
mod pages;
mod sender;
pub mod socket_option;
pub mod streams;
pub mod threads;

use std::time::Duration;

pub use chainload_codec::Effort;
pub use coding::Coding;
pub use content::Content;
pub use decoder::Decoder;
pub use headroom::Headroom;
pub use headroom::{time_awake, time_queued};
pub use kept::Kept;
pub use sender::{Answered, Sender};

/// Raw bytes in a piece, unless the chunk ends first. A piece and its coding stay in a core's own cache
/// while they are read, coded and sent.
pub const PIECE_BYTES: usize = 4 * chainload_codec::BLOCK_BYTES;
/// A read fails with `TimedOut` once nothing has come for this long.
pub const STALL: Duration = Duration::from_secs(3);
const HEADER_BYTES: usize = size_of::<u32>();
