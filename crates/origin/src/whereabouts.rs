//! Which of a version's places one transfer reads. It stays with a place until a chunk is bad there and good in another.
//! A place that is down counts as bad once that has lasted.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_model::ChunkId;
use chainload_store::{Location, is_source};
use parking_lot::Mutex;

/// Longer than a hiccup, and rare enough that looking elsewhere adds little to a store that is overloaded.
const OUTAGE: Duration = Duration::from_secs(10);

pub struct Whereabouts(Mutex<Known>);

struct Known {
    usual: Arc<Location>,
    /// The version's places in the store itself, as first recorded.
    in_store: Vec<Arc<Location>>,
    /// For the next attempt at each chunk that was found elsewhere, since `usual` may have changed again by then.
    found: HashMap<ChunkId, Arc<Location>>,
    /// The first failure since the last good read, or the last look elsewhere.
    down_since: Option<Instant>,
}

impl Whereabouts {
    /// A record names at least one place.
    pub fn new(places: Vec<Location>) -> Self {
        let mut in_store = Vec::from_iter(places.into_iter().map(Arc::new));
        let usual = in_store[0].clone();
        in_store.retain(|place| !is_source(&place.folder));
        Self(Mutex::new(Known { usual, in_store, found: HashMap::new(), down_since: None }))
    }

    pub fn of(&self, chunk: ChunkId) -> Arc<Location> {
        let mut known = self.0.lock();
        known.found.remove(&chunk).unwrap_or_else(|| known.usual.clone())
    }

    /// Returns whether it is time to look elsewhere.
    pub fn handle_read(&self, is_down: bool) -> bool {
        let (since, now) = (&mut self.0.lock().down_since, Instant::now());
        let is_due = is_down && since.is_some_and(|since| now - since >= OUTAGE);
        *since = is_down.then(|| since.filter(|_| !is_due).unwrap_or(now));
        is_due
    }

    /// The look elsewhere has failed too. A directory that hangs gets one trial at a time, and a place on a mount of its
    /// own could take them all, so the places take turns.
    pub fn handle_no_answer(&self) {
        let known = &mut *self.0.lock();
        if let Some(at) = known.in_store.iter().position(|place| *place == known.usual) {
            known.usual = known.in_store[(at + 1) % known.in_store.len()].clone();
        }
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
