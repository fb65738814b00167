//! One fetch of one chunk. However it ends, its slot is released and then its session is told.

use std::{
    fmt::Display,
    io,
    sync::{Arc, atomic::AtomicU64},
    time::Instant,
};

use chainload_cache::{CommitError, Slot};
use chainload_chain::{Node, Outcome, Source};
use chainload_codec::Malformed;
use chainload_hop::{Coding, Decoder};
use chainload_model::{Chunk, ChunkId};
use chainload_wire::ReadHalf;

use crate::protocol::patience;

pub struct Job {
    pub id: ChunkId,
    pub chunk: Chunk,
    source: Source,
    /// `None` once it has been committed or given up.
    pub slot: Option<Slot>,
    pub outcome: Outcome,
    /// Its first bytes were wrong, and its source is to be asked once more before it is blamed.
    is_second_try: bool,
    /// Counts bytes as they come off the wire.
    pub arrived: Arc<AtomicU64>,
    /// Where the next read of a pack is to leave the chunk's coding. It stays only if the chunk lands.
    pub coding: Option<Coding>,
    report: Box<dyn Fn(Report) + Send + Sync>,
    watcher: Option<Box<dyn FnOnce(Option<Job>) + Send + Sync>>,
}

pub enum Report {
    /// The last, and it comes exactly once.
    Ended(Outcome),
    /// Storage sent some of its bytes, and then failed.
    BrokenOff,
    /// Our own tier cannot be written, which fails the load whatever its source.
    TierFailed(String),
}

impl Job {
    pub fn new(
        source: Source,
        id: ChunkId,
        chunk: Chunk,
        slot: Slot,
        report: impl Fn(Report) + Send + Sync + 'static,
    ) -> Self {
        let (slot, outcome, arrived) = (Some(slot), Outcome::Failed, Arc::default());
        Self {
            id,
            chunk,
            source,
            slot,
            outcome,
            is_second_try: false,
            arrived,
            coding: None,
            report: Box::new(report),
            watcher: None,
        }
    }

    /// `watcher` hears when it ends. If it failed on the way, the watcher gets it back as new, and its session is not yet told.
    pub fn watch(&mut self, watcher: impl FnOnce(Option<Job>) + Send + Sync + 'static) {
        self.watcher = Some(Box::new(watcher));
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
        decoder.arrived = Some(self.arrived.clone());
        // The slot stays in the job, so that one that is cancelled can be asked for elsewhere.
        while let Some(slot) = &mut self.slot {
            // The cipher and the decoder write to the core's cache, and the hash takes it from there to the tier.
            let is_from_socket = decoder.is_bare() && !from.is_encrypted();
            let written = match if is_from_socket { slot.spare() } else { slot.spare_blocks() } {
                Ok([]) => break,
                Ok(spare) => match decoder.read(from, spare).await {
                    Err(error) if error.get_ref().is_some_and(|cause| cause.is::<Malformed>()) => {
                        (self.slot, self.outcome) = (None, Outcome::Corrupt);
                        return Err(error);
                    }
                    count => slot.advance(count?),
                },
                Err(error) => Err(error),
            };
            if let Err(error) = written {
                self.slot = None;
                self.fail_cache(&error);
                return Err(error);
            }
        }
        if let Some(slot) = self.slot.take() {
            self.commit(slot).await;
        }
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

    /// Verifies a full slot, and sets the outcome.
    pub async fn commit(&mut self, mut slot: Slot) {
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

    pub fn note_broken_off(&self) {
        (self.report)(Report::BrokenOff);
    }

    pub fn fail_cache(&self, error: &impl Display) {
        (self.report)(Report::TierFailed(format!("cannot write to its tier: {error}")));
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if let Some(watcher) = self.watcher.take() {
            watcher(self.slot.take().map(|mut slot| {
                slot.rewind();
                let report = std::mem::replace(&mut self.report, Box::new(|_| {}));
                let mut again = Self::new(self.source, self.id, self.chunk, slot, |_| {});
                (again.report, again.arrived, again.is_second_try) =
                    (report, self.arrived.clone(), self.is_second_try);
                again
            }));
        }
        self.slot = None;
        let outcome = std::mem::replace(&mut self.outcome, Outcome::Failed);
        (self.report)(Report::Ended(outcome));
    }
}
