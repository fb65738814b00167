//! An agent that is told to stop first passes on what it has read from storage. Once it has gone, its planner
//! grants again whatever it was reading, or alone held.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use chainload_model::{ChunkId, ChunkSet, Digest};
use parking_lot::Mutex;

/// For a peer to ask for a chunk that has landed, or to receive one that was sent and tell its planner.
const QUIET: Duration = Duration::from_millis(500);
/// Storage that hangs, or a peer that crawls, must not keep the next agent waiting.
const PATIENCE: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Departure(Mutex<State>);

#[derive(Default)]
struct State {
    has_begun: bool,
    reads: usize,
    /// Read from storage in a session that still runs, and not yet sent to any peer.
    unsent: HashMap<Digest, ChunkSet>,
    last_progress: Option<Instant>,
}

/// A read of storage that is in flight.
pub struct Reading<'a>(&'a Departure);

impl Departure {
    /// `None` once the agent is leaving.
    pub fn begin_read(&self) -> Option<Reading<'_>> {
        let mut state = self.0.lock();
        (!state.has_begun).then(|| {
            state.reads += 1;
            Reading(self)
        })
    }

    pub fn note_read(&self, version: Digest, chunk: ChunkId) {
        self.0.lock().unsent.entry(version).or_default().insert(chunk);
    }

    /// A peer that is taking other chunks may yet come to the unsent ones.
    pub fn note_sent(&self, version: Digest, chunk: ChunkId) {
        let mut state = self.0.lock();
        if let Some(unsent) = state.unsent.get_mut(&version).filter(|unsent| !unsent.is_empty()) {
            unsent.remove(chunk);
            state.last_progress = Some(Instant::now());
        }
    }

    pub fn forget(&self, version: Digest) {
        self.0.lock().unsent.remove(&version);
    }

    /// Begins no more reads of storage, and returns once those that were made have reached a peer, or will not.
    pub async fn hand_over(&self) {
        let began = Instant::now();
        self.0.lock().has_begun = true;
        while self.is_busy() && began.elapsed() < PATIENCE {
            tokio::time::sleep(BETWEEN_LOOKS).await;
        }
    }

    fn is_busy(&self) -> bool {
        let state = self.0.lock();
        state.reads > 0 || state.last_progress.is_some_and(|at| at.elapsed() < QUIET)
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.reads -= 1;
        state.last_progress = Some(Instant::now());
    }
}
