//! What an encrypted connection carries once its TLS handshake is over.
//!
//! ```text
//! record = its content's length in four bytes, the encrypted content, a tag over both
//! ```
//!
//! This is the record protection of TLS 1.3 (RFC 8446, sections 5.2 to 5.5 and 7.2), with keys that the handshake exports.
//! It is done here because rustls copies each byte several times. Here the cipher reads from the writer's memory, and writes
//! to the reader's. `docs/reference/encryption.md` gives the whole construction.

mod cipher;
mod opener;
mod parcel;
mod sealer;
#[cfg(test)]
mod tests;

pub(crate) use cipher::Cipher;
pub(crate) use opener::Opener;
pub(crate) use parcel::ParcelKey;
pub use parcel::{OffTheWire, Room, Sealed};
pub(crate) use sealer::Sealer;

const HEADER_BYTES: usize = size_of::<u32>();
const TAG_BYTES: usize = 16;
const MAX_CONTENT_BYTES: usize = 64 << 10;

/// How much a connection handles at a time. Its two ends need not agree.
#[derive(Clone, Copy)]
pub(crate) struct Stride {
    /// Nothing of a record can be read until all has come.
    record_bytes: usize,
    /// For one system call.
    batch_bytes: usize,
}

impl Stride {
    /// For links that may be slow, and connections that may be many: one that is stuck keeps a batch.
    pub const SHORT: Self = Self { record_bytes: 16 << 10, batch_bytes: MAX_CONTENT_BYTES };
    /// As much as stays in a core's own cache.
    pub const LONG: Self = Self { record_bytes: MAX_CONTENT_BYTES, batch_bytes: 256 << 10 };

    /// A batch, with its headers and tags.
    fn buffer_bytes(self) -> usize {
        self.batch_bytes + 256
    }
}
