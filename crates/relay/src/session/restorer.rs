//! The node's own disk as one more source of a load, beside its links.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::Fill;
use chainload_model::{ChunkId, ChunkSet};
use tokio::task::AbortHandle;

use crate::{
    error::RelayError,
    input::{Inbox, Input},
};

/// A fetch that the disk left a chunk to may fail, and a disk that hung may come back.
const BETWEEN_PASSES: Duration = Duration::from_millis(250);
/// Several passes, and little beside the 12 s for which a silent read of storage keeps its chunk.
const HEAD_START: Duration = Duration::from_secs(2);

/// Dropping it stops the reading.
pub struct Restorer {
    fill: Arc<Fill>,
    counted_on: ChunkSet,
    /// Since when a read of storage has been held back for each.
    head_starts: HashMap<ChunkId, Instant>,
    task: AbortHandle,
}

impl Restorer {
    pub fn start(fill: &Arc<Fill>, inbox: &Inbox) -> Self {
        let task = tokio::spawn(restore(fill.clone(), inbox.clone())).abort_handle();
        Self { fill: fill.clone(), counted_on: fill.on_disk(), head_starts: HashMap::new(), task }
    }

    pub fn is_for(&self, fill: &Arc<Fill>) -> bool {
        Arc::ptr_eq(&self.fill, fill)
    }

    /// Whether a read of storage should wait a moment, since a disk that has come back holds the chunk. Otherwise reads
    /// that hang, one after another, could keep the disk from it for ever.
    pub fn has_head_start(&mut self, id: ChunkId) -> bool {
        let has_it = self.fill.on_disk().contains(id)
            && self.head_starts.entry(id).or_insert_with(Instant::now).elapsed() < HEAD_START;
        if !has_it {
            self.head_starts.remove(&id);
        }
        has_it
    }

    /// The chunks that storage must not be read for. A disk that has hung is still tried, but not counted
    /// on again: one that kept coming back, only to hang, would keep the load from storage for ever.
    pub fn review(&mut self) -> ChunkSet {
        self.counted_on = self.counted_on.common(&self.fill.on_disk());
        self.counted_on.clone()
    }
}

impl Drop for Restorer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn restore(fill: Arc<Fill>, inbox: Inbox) {
    loop {
        let session = inbox.clone();
        if let Err(error) = fill.race(move |chunk| _ = session.send(Input::Restored(chunk))).await {
            _ = inbox.send(Input::Fail(RelayError::Cache(format!("cannot write to its tier: {error}"))));
            return;
        }
        tokio::time::sleep(BETWEEN_PASSES).await;
    }
}
