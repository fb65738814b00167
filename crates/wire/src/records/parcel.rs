//! A parcel is a run of records under a secret of its own, so that it can cross many links as it was first sealed.
//!
//! ```text
//! one of the link's records, which holds the secret; the parcel's records; the link's records again
//! ```
//!
//! A secret is drawn at random for one parcel. Only the sealer that drew it ever seals with it: a key that has been
//! received can open, and can be sent on. So no nonce seals two contents. Nothing marks a parcel's ends, since the reader knows them.

use std::any::Any;
use std::io;

use rustix::rand::{GetRandomFlags, getrandom};

use super::Cipher;
use super::cipher::Forged;

/// Where a parcel's records are kept.
pub trait Room: Any + Send + Sync {
    /// Returns false if it does not fit there.
    fn put(&mut self, offset: usize, record: OffTheWire) -> bool;
}

/// One record, just as it came on an encrypted link. No other crate can make one.
pub struct OffTheWire<'a>(pub(super) &'a [u8]);

impl OffTheWire<'_> {
    pub fn bytes(&self) -> &[u8] {
        self.0
    }
}

/// A whole parcel that lies at the start of a [`Room`]. All its tags were right.
pub struct Sealed {
    pub(crate) key: ParcelKey,
    pub len: usize,
}

#[derive(Clone)]
pub(crate) struct ParcelKey {
    pub(super) secret: [u8; 32],
    /// The strength of the link that it came by.
    pub(super) key_bytes: usize,
}

impl ParcelKey {
    pub(super) fn draw_for(link: &Cipher) -> io::Result<Self> {
        let mut secret = [0; 32];
        // Linux never cuts so short a read.
        assert_eq!(getrandom(&mut secret, GetRandomFlags::empty())?, secret.len());
        Ok(Self { secret, key_bytes: link.key_bytes() })
    }

    pub(super) fn sent_under(link: &Cipher, content: &[u8]) -> Result<Self, Forged> {
        Ok(Self { secret: content.try_into().or(Err(Forged))?, key_bytes: link.key_bytes() })
    }

    pub(super) fn cipher(&self) -> Cipher {
        Cipher::new(self.key_bytes, &self.secret)
    }
}
