//! Whether chunks travel coded, and the codings that have come and may go on as they are.

use std::sync::{Arc, Weak};

use chainload_cache::Buffers;
use chainload_hop::Kept;
use parking_lot::Mutex;

pub struct Codings {
    /// Off, chunks to and from this agent travel as they are.
    pub is_on: bool,
    /// It lives for as long as any bulk stream is fetching.
    kept: Mutex<Weak<Kept>>,
    budget: Buffers,
}

impl Codings {
    pub fn new(is_on: bool, budget: Buffers) -> Self {
        Self { is_on, kept: Mutex::default(), budget }
    }

    /// Codings are kept for as long as anybody holds what this returns.
    pub fn keep(&self) -> Arc<Kept> {
        let mut current = self.kept.lock();
        let kept = current.upgrade().unwrap_or_else(|| Kept::new(self.budget.clone()).into());
        *current = Arc::downgrade(&kept);
        kept
    }

    pub fn kept(&self) -> Option<Arc<Kept>> {
        self.kept.lock().upgrade()
    }
}
