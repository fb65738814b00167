//! What a failed read of storage means, to the state machine and to the operator.

use chainload_chain::{Failure, Reason};
use chainload_model::{Chunk, ChunkId, ModelRef};
use chainload_store::StoreError;

use crate::{
    recheck::{Recheck, Subject},
    storage::Storage,
    trouble::StorageFault,
};

/// A read of one chunk from this node's own storage. Whatever goes wrong with it is noted for the operator.
pub struct Attempt<'a> {
    pub model: &'a ModelRef,
    pub chunk: ChunkId,
    /// The chunk's file and place, once the manifest is known.
    pub stretch: Option<(&'a str, Chunk)>,
    pub storage: &'a Storage,
}

impl Attempt<'_> {
    /// `None` is worth another try.
    pub fn failed(&self, error: &StoreError) -> Option<Failure> {
        let (fault, text) = (StorageFault::of(error), error.to_string());
        self.storage.troubles.note_failed_read(self.recheck(), fault, &text);
        self.storage.troubles.confirm(self.model.digest);
        let is_denial = fault == StorageFault::Denied;
        match error {
            StoreError::UnknownVersion(_) => Some(Failure::UnknownVersion(text)),
            _ => error.is_permanent().then_some(Failure::BadSource(self.chunk, Reason { text, is_denial })),
        }
    }

    fn recheck(&self) -> Recheck {
        let subject = match self.stretch {
            Some((file, chunk)) => Subject::Chunk(self.model.clone(), file.into(), chunk),
            None => Subject::Record(self.model.clone()),
        };
        Recheck { store: self.storage.store.clone(), subject }
    }

    pub fn wrong_bytes(&self, path: &str, offset: u64) -> Failure {
        let cause = format!("{path} has changed since it was published (in the chunk at byte {offset})");
        self.storage.troubles.note_failed_read(self.recheck(), StorageFault::WrongBytes, &cause);
        Failure::BadSource(self.chunk, cause.as_str().into())
    }
}
