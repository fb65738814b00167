use std::collections::HashMap;

use chainload_cache::policy::Policy;
use chainload_model::{Digest, ModelRef};

/// Evicts the version that was asked for longest ago.
#[derive(Default)]
pub struct Lru {
    now: i64,
    last_use: HashMap<Digest, i64>,
}

impl Policy for Lru {
    fn handle_use(&mut self, model: &ModelRef) {
        self.now += 1;
        self.last_use.insert(model.digest, self.now);
    }

    fn worth(&self, version: Digest) -> i64 {
        self.last_use.get(&version).copied().unwrap_or(0)
    }
}
