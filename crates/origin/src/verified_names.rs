//! The names that a store has been seen to give versions, by this node or by a peer.
//!
//! A digest proves a version's bytes, but not its name. No load is admitted under any other name than these, so the cache
//! is their lasting record, and the rest only bridge the time until admission.

use std::collections::VecDeque;

use chainload_cache::Cache;
use chainload_model::{Digest, ModelRef};
use parking_lot::Mutex;

/// More than load at once. One that is forgotten is looked up again.
const MAX_RECENT: usize = 1024;

pub struct VerifiedNames {
    cache: Cache,
    /// The latest comes first.
    recent: Mutex<VecDeque<ModelRef>>,
}

impl VerifiedNames {
    pub fn new(cache: Cache) -> Self {
        Self { cache, recent: Mutex::default() }
    }

    pub fn insert(&self, model: ModelRef) {
        let mut recent = self.recent.lock();
        recent.retain(|it| *it != model);
        recent.push_front(model);
        recent.truncate(MAX_RECENT);
    }

    pub fn contains(&self, model: &ModelRef) -> bool {
        self.of(model.digest).contains(model)
    }

    pub fn of(&self, version: Digest) -> Vec<ModelRef> {
        let recent = Vec::from_iter(self.recent.lock().iter().filter(|it| it.digest == version).cloned());
        let mut cached = self.cache.models();
        cached.retain(|it| it.digest == version && !recent.contains(it));
        [recent, cached].concat()
    }
}
