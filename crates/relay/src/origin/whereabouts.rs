//! Which of a version's places one transfer reads. It stays with a place until a chunk is bad there and good in another.

use std::{collections::HashMap, sync::Arc};

use chainload_model::ChunkId;
use chainload_store::Location;
use parking_lot::Mutex;

pub struct Whereabouts(Mutex<Known>);

struct Known {
    usual: Arc<Location>,
    /// For the next attempt at each chunk that was found elsewhere, since `usual` may have changed again by then.
    found: HashMap<ChunkId, Arc<Location>>,
}

impl Whereabouts {
    pub fn new(first: Location) -> Self {
        Self(Mutex::new(Known { usual: first.into(), found: HashMap::new() }))
    }

    pub fn of(&self, chunk: ChunkId) -> Arc<Location> {
        let mut known = self.0.lock();
        known.found.remove(&chunk).unwrap_or_else(|| known.usual.clone())
    }

    /// Returns whether that is a change of place.
    pub fn handle_found(&self, chunk: ChunkId, place: Location) -> bool {
        let known = &mut *self.0.lock();
        let is_new = *known.usual != place;
        if is_new {
            known.usual = place.into();
        }
        known.found.insert(chunk, known.usual.clone());
        is_new
    }
}
