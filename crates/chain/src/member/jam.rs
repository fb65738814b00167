//! A rack's nodes share its uplink. When that is jammed, each fetch only lengthens the queue for all.

use crate::{Time, ms};

/// No window that fits its link queues for this long.
const JAMMED: Time = ms(6000);
/// Until a fetch has landed, nothing shows that the uplink is clear.
const FIRST_BYTES: u32 = 1 << 20;

/// Limits the fetches that cross the uplink: imports, and reads of storage.
pub struct Jam {
    limit: usize,
    in_flight: usize,
    /// How long the last fetch queued, if it was jammed.
    pub delay: Time,
}

impl Jam {
    pub fn new(chunk_bytes: u32) -> Self {
        Self { limit: (FIRST_BYTES / chunk_bytes).max(1) as usize, in_flight: 0, delay: Time::ZERO }
    }

    /// `fastest` is the least that an earlier chunk from the same source took.
    pub fn handle_landed(&mut self, took: Time, fastest: Option<Time>) {
        self.delay = if took < JAMMED { Time::ZERO } else { took };
        self.limit = match () {
            _ if took < JAMMED => usize::MAX,
            // Perhaps the path is that slow, and more would run side by side.
            _ if took < fastest.unwrap_or_default() * 3 / 2 => self.limit.min(self.in_flight) + 1,
            _ => 1,
        };
    }

    /// Counts afresh, before a round of fetches.
    pub fn set_in_flight(&mut self, count: usize) {
        self.in_flight = count;
    }

    pub fn begin(&mut self) {
        self.in_flight += 1;
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.limit
    }
}
