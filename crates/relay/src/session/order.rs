//! Readers that bear on the order of a transfer: those that take files as they land, and those that are queued behind it.

use std::sync::Arc;

use chainload_model::{ChunkSet, Digest};

use crate::{input::Input, sessions::Sessions};

/// While it lives, its version is fetched in the order that an engine reads it.
pub struct InOrder {
    sessions: Sessions,
    version: Digest,
}

impl Sessions {
    pub fn in_order(&self, version: Digest) -> InOrder {
        self.0.in_order.lock().push(version);
        self.send_if_running(version, Input::Restock);
        InOrder { sessions: self.clone(), version }
    }
}

impl Drop for InOrder {
    fn drop(&mut self) {
        let mut versions = self.sessions.0.in_order.lock();
        let at = versions.iter().position(|&version| version == self.version);
        versions.swap_remove(at.expect("each guard has its entry"));
        drop(versions);
        self.sessions.send_if_running(self.version, Input::Restock);
    }
}

/// While it lives, these chunks count as one more reader's in the transfer that is under way.
pub struct QueuedPart {
    _chunks: Arc<ChunkSet>,
}

impl Sessions {
    pub fn queue_part(&self, version: Digest, chunks: &ChunkSet) -> QueuedPart {
        let chunks = Arc::new(chunks.clone());
        self.send(version, Input::Queued(Arc::downgrade(&chunks)));
        QueuedPart { _chunks: chunks }
    }
}
