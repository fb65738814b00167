//! The keys of packs and differences. Each follows from bytes of the version's own files, so whatever guards those
//! guards what is derived from them, though it lies under another prefix.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use chainload_delta::Cipher;
use chainload_model::ChunkId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Key([u8; 32]);

impl Key {
    pub(crate) fn random() -> Self {
        Self(crate::random())
    }

    /// One secret gives unrelated keys for different `purpose`s, which need not be secret.
    pub(crate) fn of(secret: &[u8], purpose: &[u8]) -> Self {
        Self(blake3::derive_key("chainload key 1", purpose)).with(secret)
    }

    /// Encrypts, and decrypts alike. Nothing else may have this key and `number`.
    pub(crate) fn apply(self, number: u32, bytes: &mut [u8]) {
        let counter = EncryptionContext::Iv128((u128::from(number) << 96).to_be_bytes().into());
        UnboundCipherKey::new(&AES_256, &self.0)
            .and_then(EncryptingKey::ctr)
            .and_then(|it| it.less_safe_encrypt(bytes, counter))
            .expect("the key and the counter have AES's lengths");
    }

    /// The same for another key.
    pub(crate) fn apply_to_key(self, number: u32, mut other: Self) -> Self {
        self.apply(number, &mut other.0);
        other
    }

    pub(crate) fn with(self, secret: &[u8]) -> Self {
        Self(blake3::keyed_hash(&self.0, secret).into())
    }
}

impl Cipher for Key {
    fn apply_to_patch(&self, chunk: ChunkId, witness: &[u8], bytes: &mut [u8]) {
        self.with(witness).apply(chunk, bytes);
    }
}
