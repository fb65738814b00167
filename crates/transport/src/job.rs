//! One fetch of one chunk. However it ends, its slot is released and then its session is told.

use std::{
    fmt::Display,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use chainload_cache::{CommitError, Slot};
use chainload_chain::{Event, Node, Outcome, Source};
use chainload_codec::Malformed;
use chainload_hop::{Coding, Decoder};
use chainload_model::{Chunk, ChunkId};
use chainload_store::{Sink, Store, StoreError, Stretch};
use chainload_wire::ReadHalf;

use crate::{
    RelayError,
    peers::protocol::patience,
    session::input::{Inbox, Input},
};

pub struct Job {
    pub id: ChunkId,
    pub chunk: Chunk,
    source: Source,
    slot: Option<Slot>,
    pub outcome: Outcome,
    /// Its first bytes were wrong, and its source is to be asked once more before it is blamed.
    is_second_try: bool,
    /// Counts bytes as they come off the wire.
    pub arrived: Arc<AtomicU64>,
    /// Where the next read of a pack is to leave the chunk's coding. It stays only if the chunk lands.
    pub coding: Option<Coding>,
    inbox: Inbox,
}

/// A slot, while storage fills it.
struct Filling {
    slot: Slot,
    arrived: Arc<AtomicU64>,
    failure: Option<io::Error>,
    coding: Option<Coding>,
    taken: usize,
}

impl Job {
    pub fn new(source: Source, id: ChunkId, chunk: Chunk, slot: Slot, inbox: Inbox) -> Self {
        let (slot, outcome, arrived) = (Some(slot), Outcome::Failed, Arc::default());
        Self { id, chunk, source, slot, outcome, is_second_try: false, arrived, coding: None, inbox }
    }

    /// Whether the bytes that have just come were wrong, and the same source should send them again.
    pub fn wants_second_try(&self) -> bool {
        self.is_second_try && self.slot.is_some()
    }

    /// Whether it is gathered outside the tiers, in our own memory.
    pub fn needs_buffer(&self) -> bool {
        self.is_second_try || self.slot.as_ref().is_some_and(Slot::is_for_disk)
    }

    /// Reads the chunk straight into its place in the cache, and verifies it there.
    /// After a stall, it can be called again for the rest.
    pub async fn receive(&mut self, from: &mut ReadHalf<'_>, decoder: &mut Decoder) -> io::Result<()> {
        let Some(mut slot) = self.slot.take() else { return Ok(()) };
        decoder.arrived = Some(self.arrived.clone());
        loop {
            let spare = if decoder.is_bare() { slot.spare() } else { slot.spare_blocks() };
            let spare @ [_, ..] = spare.inspect_err(|error| self.fail_cache(error))? else { break };
            match decoder.read(from, spare).await {
                Err(error) if error.get_ref().is_some_and(|cause| cause.is::<Malformed>()) => {
                    self.outcome = Outcome::Corrupt;
                    return Err(error);
                }
                Err(error) => {
                    self.slot = Some(slot);
                    return Err(error);
                }
                Ok(count) => slot.advance(count).inspect_err(|error| self.fail_cache(error))?,
            }
        }
        self.commit(slot).await;
        Ok(())
    }

    /// The same, with the [`patience`] of a transfer that `began` then.
    pub async fn receive_patiently(
        &mut self,
        began: Instant,
        from: &mut ReadHalf<'_>,
        decoder: &mut Decoder,
    ) -> io::Result<()> {
        let (mut bytes, mut lasted) = (decoder.wire_bytes(), began.elapsed());
        loop {
            match self.receive(from, decoder).await {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    if decoder.wire_bytes() != bytes {
                        (bytes, lasted) = (decoder.wire_bytes(), began.elapsed().saturating_sub(Node::STALL));
                    }
                    if began.elapsed() > lasted + patience(lasted) {
                        return Err(error);
                    }
                }
                ended => return ended,
            }
        }
    }

    /// The same, from storage. With `is_private`, one read shows whether storage is wrong.
    /// After an error the chunk can be read afresh, and wrong bytes from a pack are one.
    pub async fn read(
        &mut self,
        store: &Store,
        stretch: &Stretch,
        is_private: bool,
    ) -> Result<(), StoreError> {
        let Some(mut slot) = self.slot.take() else { return Ok(()) };
        let (failure, arrived) =
            (is_private.then(|| slot.make_private().err()).flatten(), self.arrived.clone());
        let (Filling { slot, failure, coding, .. }, mut outcome) = store
            .read_into(stretch, Filling { slot, arrived, failure, coding: self.coding.take(), taken: 0 })
            .await;
        if outcome.is_ok() && stretch.unpacks_to.is_some() && failure.is_none() && !slot.is_right() {
            outcome = Err(StoreError::Changed(stretch.path.clone()));
        }
        match (&outcome, failure) {
            (Err(_), _) => self.slot.insert(slot).rewind(),
            (Ok(()), Some(error)) => self.fail_cache(&error),
            (Ok(()), None) => self.commit(slot).await,
        }
        self.coding = coding.filter(|_| self.outcome == Outcome::Landed);
        outcome
    }

    /// The whole chunk, after a read that failed. If that used up the slot, the chunk is left to the next attempt.
    pub async fn supply(&mut self, bytes: &[u8]) {
        self.outcome = Outcome::Failed;
        while let Some(mut slot) = self.slot.take() {
            match slot.write(bytes) {
                Ok(()) => self.commit(slot).await,
                Err(error) => self.fail_cache(&error),
            }
        }
    }

    fn fail_load(&self, error: RelayError) {
        _ = self.inbox.send(Input::Fail(error));
    }

    async fn commit(&mut self, mut slot: Slot) {
        // A lender would read storage again with no grant, and is not blamed anyway.
        let deserves_second_try = slot.is_exposed() && !matches!(self.source, Source::Lender(_));
        if deserves_second_try && slot.begin_again_if_wrong() {
            (self.slot, self.is_second_try) = (Some(slot), true);
            return;
        }
        match slot.land().await {
            Ok(()) => self.outcome = Outcome::Landed,
            Err(CommitError::Mismatch) => self.outcome = Outcome::Corrupt,
            Err(CommitError::Io(error)) => self.fail_cache(&error),
        }
    }

    fn fail_cache(&self, error: &impl Display) {
        self.fail_load(RelayError::Cache(format!("cannot write to its tier: {error}")));
    }
}

impl Sink for Filling {
    fn take(&mut self, piece: &[u8]) {
        self.arrived.fetch_add(piece.len() as u64, Relaxed);
        self.failure = self.failure.take().or_else(|| self.slot.write(piece).err());
        self.taken += piece.len();
    }

    fn take_decoded(&mut self, block: &[u8], coded: &[u8]) {
        self.coding.iter_mut().for_each(|coding| coding.push_block(self.taken, coded));
        self.take(block);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.slot = None;
        let outcome = std::mem::replace(&mut self.outcome, Outcome::Failed);
        _ = self.inbox.send(Input::Event(Event::Fetched(self.source, self.id, outcome)));
    }
}
