//! The node's own disk as one more source of a load, beside its links.

use std::{sync::Arc, time::Duration};

use chainload_cache::Fill;
use chainload_model::ChunkSet;
use tokio::task::AbortHandle;

use crate::{
    RelayError,
    session::input::{Inbox, Input},
};

/// A fetch that the disk left a chunk to may fail, and a disk that hung may come back.
const BETWEEN_PASSES: Duration = Duration::from_millis(250);

/// Dropping it stops the reading.
pub struct Restorer {
    fill: Arc<Fill>,
    counted_on: ChunkSet,
    task: AbortHandle,
}

impl Restorer {
    pub fn start(fill: &Arc<Fill>, inbox: &Inbox) -> Self {
        let task = tokio::spawn(restore(fill.clone(), inbox.clone())).abort_handle();
        Self { fill: fill.clone(), counted_on: fill.on_disk(), task }
    }

    pub fn is_for(&self, fill: &Arc<Fill>) -> bool {
        Arc::ptr_eq(&self.fill, fill)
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
