//! Readers that bear on the order of a transfer: those that take files as they land, and those that are queued behind it.

use std::sync::Arc;

use chainload_model::{ChunkSet, Digest};

use crate::{
    Relay, Shared,
    session::{input::Input, send, send_if_running},
};

/// While it lives, its version is fetched in the order that an engine reads it.
pub struct InOrder {
    shared: Arc<Shared>,
    version: Digest,
}

impl Relay {
    /// Holds for a transfer that is under way too, whoever began it.
    pub fn in_order(&self, version: Digest) -> InOrder {
        self.0.in_order.lock().push(version);
        send_if_running(&self.0, version, Input::Restock);
        InOrder { shared: self.0.clone(), version }
    }
}

impl Drop for InOrder {
    fn drop(&mut self) {
        let mut versions = self.shared.in_order.lock();
        let at = versions.iter().position(|&version| version == self.version);
        versions.swap_remove(at.expect("each guard has its entry"));
        drop(versions);
        send_if_running(&self.shared, self.version, Input::Restock);
    }
}

/// While it lives, these chunks count as one more reader's in the transfer that is under way.
pub struct QueuedPart {
    _chunks: Arc<ChunkSet>,
}

impl Relay {
    /// For a reader that waits for another load to fetch its part, and will then copy that.
    pub fn queue_part(&self, version: Digest, chunks: &ChunkSet) -> QueuedPart {
        let chunks = Arc::new(chunks.clone());
        send(&self.0, version, Input::Queued(Arc::downgrade(&chunks)));
        QueuedPart { _chunks: chunks }
    }
}
