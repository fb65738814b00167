use std::collections::HashMap;

use chainload_cache::policy::Policy;
use chainload_model::{Digest, ModelRef};

/// Counts are halved after this many loads.
const HALF_LIFE: u64 = 64;

/// Evicts the version that has been asked for least often of late.
#[derive(Default)]
pub struct Frequency {
    loads: u64,
    counts: HashMap<Digest, i64>,
}

impl Policy for Frequency {
    fn handle_use(&mut self, model: &ModelRef) {
        self.loads += 1;
        *self.counts.entry(model.digest).or_default() += 256;
        if self.loads.is_multiple_of(HALF_LIFE) {
            self.counts.values_mut().for_each(|count| *count /= 2);
            self.counts.retain(|_, count| *count > 0);
        }
    }

    fn worth(&self, version: Digest) -> i64 {
        self.counts.get(&version).copied().unwrap_or(0)
    }
}
