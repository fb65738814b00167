//! One read of storage into one slot.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use chainload_cache::Slot;
use chainload_chain::Outcome;
use chainload_hop::Coding;
use chainload_store::{Run, Sink, Store, StoreError, Stretch};
use chainload_transport::Job;

/// Reads the job's chunk straight into its place in the cache, and verifies it there.
/// With `is_private`, one read shows whether storage is wrong.
/// After an error the chunk can be read afresh, and wrong bytes from a pack are one.
pub async fn fill(
    job: &mut Job,
    store: &Store,
    stretch: &Stretch,
    is_private: bool,
) -> Result<(), StoreError> {
    fill_along(job, (store, None), stretch, is_private).await
}

/// The same, as one of a run.
pub async fn fill_along(
    job: &mut Job,
    (store, run): (&Store, Option<Run>),
    stretch: &Stretch,
    is_private: bool,
) -> Result<(), StoreError> {
    let Some(mut slot) = job.slot.take() else { return Ok(()) };
    let (failure, arrived) = (is_private.then(|| slot.make_private().err()).flatten(), job.arrived.clone());
    let (Filling { slot, failure, coding, taken, .. }, mut outcome) = store
        .read_along(run, stretch, Filling { slot, arrived, failure, coding: job.coding.take(), taken: 0 })
        .await;
    if outcome.is_ok() && stretch.unpacks_to.is_some() && failure.is_none() && !slot.is_right() {
        outcome = Err(StoreError::Changed(stretch.path.clone()));
    }
    if outcome.is_err() && taken > 0 {
        job.note_broken_off();
    }
    match (&outcome, failure) {
        (Err(_), _) => job.slot.insert(slot).rewind(),
        (Ok(()), Some(error)) => job.fail_cache(&error),
        (Ok(()), None) => job.commit(slot).await,
    }
    job.coding = coding.filter(|_| job.outcome == Outcome::Landed);
    outcome
}

/// A slot, while storage fills it.
struct Filling {
    slot: Slot,
    arrived: Arc<AtomicU64>,
    failure: Option<io::Error>,
    coding: Option<Coding>,
    taken: usize,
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
