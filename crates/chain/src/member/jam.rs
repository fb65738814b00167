//! A rack's nodes share its uplink. When that is jammed, each fetch only lengthens the queue for all.

use crate::{Time, ms};

/// No window that fits its link queues for this long.
const JAMMED: Time = ms(6000);

/// Watches the fetches that cross the uplink: imports, and reads of storage.
#[derive(Default)]
pub struct Jam {
    is_on: bool,
    in_flight: usize,
}

impl Jam {
    /// `fastest` is the least that a chunk from the same source has taken.
    pub fn handle_landed(&mut self, took: Time, fastest: Option<Time>) {
        self.is_on = took > JAMMED.max(fastest.unwrap_or_default() * 3 / 2);
    }

    /// Counts afresh, before a round of fetches.
    pub fn set_in_flight(&mut self, count: usize) {
        self.in_flight = count;
    }

    pub fn begin(&mut self) {
        self.in_flight += 1;
    }

    pub fn has_room(&self) -> bool {
        !self.is_on || self.in_flight == 0
    }
}
