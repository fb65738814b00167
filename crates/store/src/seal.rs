//! What is derived from a version's weights is encrypted, under a key that follows from samples of its own files.
//!
//! So whatever guards the files guards that too, though it lies under another prefix. The manifest's hashes are of
//! whole chunks, and tell nothing of a sample. docs/stores.md has the format.

use std::{fmt, time::Duration};

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use chainload_model::Digest;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{Location, Store, StoreError, VersionRecord};

pub const MAX_SAMPLES: usize = 64;
pub const MAX_SAMPLE_BYTES: u32 = 64 << 10;
/// Of dozens of requests to a bucket, one is often late by seconds.
const BEFORE_ASKING_AGAIN: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq)]
pub struct Key([u8; 32]);

/// Public. With the bytes of every sample, it gives a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub samples: Vec<Sample>,
    masked_key: Digest,
    key_hash: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub file: String,
    pub offset: u64,
    pub len: u32,
}

impl Key {
    pub fn derive(secret: &[u8]) -> Self {
        Self(blake3::derive_key("chainload key 1", secret))
    }

    /// Encrypts or decrypts one block of a chunk.
    pub fn apply(&self, chunk: u32, block: u32, bytes: &mut [u8]) {
        let counter = u128::from(chunk) << 96 | u128::from(block) << 64;
        UnboundCipherKey::new(&AES_256, &self.0)
            .and_then(EncryptingKey::ctr)
            .and_then(|it| {
                it.less_safe_encrypt(bytes, EncryptionContext::Iv128(counter.to_be_bytes().into()))
            })
            .expect("the key and the counter have AES's lengths");
    }
}

impl chainload_delta::Cipher for Key {
    fn apply_to_patch(&self, chunk: u32, witness: &[u8], bytes: &mut [u8]) {
        Self(blake3::keyed_hash(&self.0, witness).into()).apply(chunk, 0, bytes);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key")
    }
}

impl Seal {
    /// `secret` is the samples' bytes, in order.
    pub fn new(key: &Key, samples: Vec<Sample>, secret: &[u8]) -> Self {
        Self { samples, masked_key: Digest(mask(key.0, secret)), key_hash: Digest::of(&key.0) }
    }

    pub fn open(&self, secret: &[u8]) -> Option<Key> {
        Some(Key(mask(self.masked_key.0, secret))).filter(|key| Digest::of(&key.0) == self.key_hash)
    }
}

impl Store {
    /// Reads the samples from the first place that has them right. One attempt, like [`Self::read`].
    pub(crate) async fn unseal(&self, record: &VersionRecord, seal: &Seal) -> Result<Key, StoreError> {
        if seal.samples.len() > MAX_SAMPLES || seal.samples.iter().any(|it| it.len > MAX_SAMPLE_BYTES) {
            return Err(StoreError::damaged("a seal", "its samples are too many or too long"));
        }
        let mut errors = Vec::new();
        for place in record.places() {
            let secret = try_join_all(seal.samples.iter().map(|it| self.read_sample(place, it))).await;
            let changed = || StoreError::Changed(format!("a file in {}", place.folder));
            match secret.and_then(|secret| seal.open(&secret.concat()).ok_or_else(changed)) {
                Ok(key) => return Ok(key),
                Err(error) => errors.push(error),
            }
        }
        Err(errors.into_iter().min_by_key(StoreError::is_permanent).expect("a record names a place"))
    }

    async fn read_sample(&self, place: &Location, sample: &Sample) -> Result<Vec<u8>, StoreError> {
        let path = place.path_of(&sample.file);
        let read = || self.read(&path, sample.offset, sample.len);
        tokio::select! {
            bytes = read() => bytes,
            bytes = async { tokio::time::sleep(BEFORE_ASKING_AGAIN).await; read().await } => bytes,
        }
    }
}

fn mask(key: [u8; 32], secret: &[u8]) -> [u8; 32] {
    let mask = blake3::derive_key("chainload seal 1", secret);
    std::array::from_fn(|at| key[at] ^ mask[at])
}
