//! Asks storage again for what it has failed to give, so that a node with nothing to load learns that it is mended.

use std::fmt;

use chainload_model::{Chunk, Digest, ModelRef, ShortRef};
use chainload_store::{Store, StoreError};

use crate::trouble::StorageFault;

/// Every agent that has met a fault reads this much, outside the caps on storage.
const SAMPLE_BYTES: u32 = 128 << 10;

#[derive(Clone)]
pub struct Recheck {
    pub store: Store,
    pub subject: Subject,
}

#[derive(Clone)]
pub enum Subject {
    Manifest(ModelRef),
    Record(ModelRef),
    /// With its file.
    Chunk(ModelRef, String, Chunk),
    Lookup(Lookup),
}

/// A search for the version that a reader means.
#[derive(Clone)]
pub enum Lookup {
    /// A tag or a URL.
    Movable(String),
    Short(ShortRef),
}

impl Recheck {
    pub fn version(&self) -> Option<Digest> {
        match &self.subject {
            Subject::Manifest(model) | Subject::Record(model) | Subject::Chunk(model, ..) => {
                Some(model.digest)
            }
            Subject::Lookup(_) => None,
        }
    }

    pub async fn is_mended(&self, fault: StorageFault) -> bool {
        match &self.subject {
            Subject::Manifest(model) => {
                self.store.record(model).await.is_ok() && self.store.manifest(model).await.is_ok()
            }
            Subject::Record(model) => self.store.record(model).await.is_ok(),
            Subject::Chunk(model, file, chunk) => self.gives(model, file, *chunk, fault).await,
            Subject::Lookup(lookup) => self.answers(lookup).await,
        }
    }

    /// That there is no such version is an answer too.
    async fn answers(&self, lookup: &Lookup) -> bool {
        let error = match lookup {
            Lookup::Movable(text) => self.store.resolve_movable(text).await.err(),
            Lookup::Short(short) => self.store.candidates(short).await.err(),
        };
        error.is_none_or(|it| it.is_permanent() && !matches!(it, StoreError::Denied { .. }))
    }

    async fn gives(&self, model: &ModelRef, file: &str, chunk: Chunk, fault: StorageFault) -> bool {
        let Chunk { offset, len, hash, .. } = chunk;
        let Ok(record) = self.store.record(model).await else { return false };
        for path in Vec::from_iter(record.places().map(|it| it.path_of(file))) {
            let is_right = match fault {
                StorageFault::WrongBytes => {
                    self.store.read(&path, offset, len).await.is_ok_and(|it| Digest::of(&it) == hash)
                }
                _ => self.store.read(&path, offset, len.min(SAMPLE_BYTES)).await.is_ok(),
            };
            if is_right {
                return true;
            }
        }
        false
    }
}

impl fmt::Debug for Recheck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Recheck").field("version", &self.version()).finish_non_exhaustive()
    }
}
