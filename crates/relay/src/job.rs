//! One fetch of one chunk. However it ends, its slot is released and then its session is told.

use std::{fmt::Display, io};

use chainload_cache::{CommitError, Slot};
use chainload_chain::{Event, Outcome, Source};
use chainload_model::{Chunk, ChunkId};
use tokio::io::AsyncRead;

use crate::{
    RelayError,
    alarm::Alarm,
    session::{Inbox, Input},
};

pub struct Job {
    pub id: ChunkId,
    pub chunk: Chunk,
    source: Source,
    slot: Option<Slot>,
    pub outcome: Outcome,
    inbox: Inbox,
}

impl Job {
    pub fn new(source: Source, id: ChunkId, chunk: Chunk, slot: Slot, inbox: Inbox) -> Self {
        Self { id, chunk, source, slot: Some(slot), outcome: Outcome::Failed, inbox }
    }

    /// Reads the chunk straight into its place in the cache, and verifies it there.
    pub async fn receive(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        alarm: &mut Alarm,
    ) -> io::Result<()> {
        let Some(mut slot) = self.slot.take() else { return Ok(()) };
        while !slot.spare().is_empty() {
            match alarm.read(from, slot.spare()).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => slot.advance(count).inspect_err(|error| self.fail_cache(error))?,
            }
        }
        self.commit(slot);
        Ok(())
    }

    /// The same, for a chunk that is in a buffer already.
    pub fn copy_from(&mut self, mut bytes: &[u8]) {
        let Some(mut slot) = self.slot.take() else { return };
        while let count @ 1.. = slot.spare().len().min(bytes.len()) {
            slot.spare()[..count].copy_from_slice(&bytes[..count]);
            bytes = &bytes[count..];
            if let Err(error) = slot.advance(count) {
                return self.fail_cache(&error);
            }
        }
        self.commit(slot);
    }

    pub fn fail_load(&self, error: RelayError) {
        _ = self.inbox.send(Input::Fail(error));
    }

    fn commit(&mut self, slot: Slot) {
        match slot.commit() {
            Ok(()) => self.outcome = Outcome::Landed,
            Err(CommitError::Mismatch) => self.outcome = Outcome::Corrupt,
            Err(error) => self.fail_cache(&error),
        }
    }

    fn fail_cache(&self, error: &impl Display) {
        self.fail_load(RelayError::Cache(error.to_string()));
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.slot = None;
        let outcome = std::mem::replace(&mut self.outcome, Outcome::Failed);
        _ = self.inbox.send(Input::Event(Event::Fetched(self.source, self.id, outcome)));
    }
}
