//! Asks storage again for what it has failed to give, so that a node with nothing to load learns that it is mended.

use std::fmt;

use chainload_model::{Chunk, Digest, ModelRef};
use chainload_store::Store;

use crate::StorageFault;

#[derive(Clone)]
pub struct Recheck {
    pub store: Store,
    pub model: ModelRef,
    pub subject: Subject,
}

#[derive(Clone)]
pub enum Subject {
    Manifest,
    Record,
    /// With its file.
    Chunk(String, Chunk),
}

impl Recheck {
    pub async fn is_mended(&self, fault: StorageFault) -> bool {
        let Ok(record) = self.store.record(&self.model).await else { return false };
        let (file, Chunk { offset, len, hash, .. }) = match &self.subject {
            Subject::Manifest => return self.store.manifest(&self.model).await.is_ok(),
            Subject::Record => return true,
            Subject::Chunk(file, chunk) => (file, *chunk),
        };
        for path in Vec::from_iter(record.places().map(|it| it.path_of(file))) {
            let is_right = match fault {
                StorageFault::WrongBytes => {
                    self.store.read(&path, offset, len).await.is_ok_and(|it| Digest::of(&it) == hash)
                }
                _ => self.store.read(&path, offset, 1).await.is_ok(),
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
        f.debug_struct("Recheck").field("model", &self.model).finish_non_exhaustive()
    }
}
