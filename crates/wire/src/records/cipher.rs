//! The keys and nonces of one direction of a connection.

use aws_lc_rs::aead::{Aad, Algorithm, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::error::Unspecified;
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};

/// At most 64 GiB. RFC 8446, section 5.5, allows AES-GCM about 360 GiB.
pub(super) const RECORDS_A_KEY: u64 = 1 << 20;

/// It counts records, so a nonce is used once, and a record opens only in its own place. It must never be cloned.
pub(crate) struct Cipher {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// Under this key so far.
    records: u64,
    next_secret: [u8; 32],
}

impl Cipher {
    pub fn new(algorithm: &'static Algorithm, secret: &[u8; 32]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        let [key, iv, next_secret] = ["key", "iv", "next"].map(|label| {
            let (info, mut bytes) = ([label.as_bytes()], [0; 32]);
            secret.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut bytes)).expect("one hash's length");
            bytes
        });
        let key = UnboundKey::new(algorithm, &key[..algorithm.key_len()]).expect("its own length");
        Self { key: LessSafeKey::new(key), iv: *iv.first_chunk().expect("shorter"), records: 0, next_secret }
    }

    /// Appends a whole record.
    pub fn seal(&mut self, content: &[u8], records: &mut Vec<u8>) {
        let (header, nonce) = ((content.len() as u32).to_le_bytes(), self.next_nonce());
        records.extend(header);
        let sealed = self.key.seal_out_of_place_append(nonce, Aad::from(header), content, &[], records);
        sealed.expect("a record is far shorter than the cipher's limit");
    }

    pub fn open(&mut self, sealed: &[u8], tag: &[u8], content: &mut [u8]) -> Result<(), Unspecified> {
        let (header, nonce) = ((sealed.len() as u32).to_le_bytes(), self.next_nonce());
        self.key.open_separate_gather(nonce, Aad::from(header), sealed, tag, content)
    }

    pub fn open_in_place(&mut self, sealed: &mut [u8], tag: &[u8]) -> Result<(), Unspecified> {
        let (header, nonce) = ((sealed.len() as u32).to_le_bytes(), self.next_nonce());
        self.key.open_in_place_separate_tag(nonce, Aad::from(header), tag, sealed).map(drop)
    }

    fn next_nonce(&mut self) -> Nonce {
        if self.records == RECORDS_A_KEY {
            *self = Self::new(self.key.algorithm(), &self.next_secret);
        }
        let mut nonce = self.iv;
        nonce.iter_mut().rev().zip(self.records.to_le_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}
