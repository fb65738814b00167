//! The keys and nonces of one direction of a connection.

use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};

use super::gcm::{Forged, Gcm, Nonce};

/// At most 64 GiB. RFC 8446, section 5.5, allows AES-GCM about 360 GiB.
pub(super) const RECORDS_A_KEY: u64 = 1 << 20;

/// It counts records, so a nonce is used once, and a record opens only in its own place. It must never be cloned.
pub(crate) struct Cipher {
    gcm: Gcm,
    key_bytes: usize,
    iv: Nonce,
    /// Under this key so far.
    records: u64,
    next_secret: [u8; 32],
}

impl Cipher {
    pub fn new(key_bytes: usize, secret: &[u8; 32]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        let [key, iv, next_secret] = ["key", "iv", "next"].map(|label| {
            let (info, mut bytes) = ([label.as_bytes()], [0; 32]);
            secret.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut bytes)).expect("one hash's length");
            bytes
        });
        let (gcm, iv) = (Gcm::new(&key[..key_bytes]), *iv.first_chunk().expect("shorter"));
        Self { gcm, key_bytes, iv, records: 0, next_secret }
    }

    /// Appends a whole record.
    pub fn seal(&mut self, content: &[u8], records: &mut Vec<u8>) {
        let nonce = self.next_nonce();
        self.gcm.seal(nonce, content, records);
    }

    /// In place, unless there is somewhere else for the `content`.
    pub fn open(&mut self, sealed: &mut [u8], tag: &[u8], content: Option<&mut [u8]>) -> Result<(), Forged> {
        let nonce = self.next_nonce();
        match content {
            Some(content) => self.gcm.open(nonce, sealed, tag, content),
            None => self.gcm.open_in_place(nonce, sealed, tag),
        }
    }

    fn next_nonce(&mut self) -> Nonce {
        if self.records == RECORDS_A_KEY {
            *self = Self::new(self.key_bytes, &self.next_secret);
        }
        let mut nonce = self.iv;
        nonce.iter_mut().rev().zip(self.records.to_le_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.records += 1;
        nonce
    }
}
