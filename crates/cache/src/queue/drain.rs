//! Keeps readers of cached versions from starving a queued load with leases that always overlap.
//!
//! They cannot simply queue behind it: a server's restarting worker would wait for a load that waits
//! for the server. So they are held back for a while, twice as long each time. A drain that outlasts
//! their leases lets the load in, and one that does not lets them go on.

use std::time::Duration;

/// Readers pass freely for this long at first, and for at least this long after each drain. It covers
/// the workers of one server starting together.
const OPEN: Duration = Duration::from_secs(30);
const FIRST_DRAIN: Duration = Duration::from_secs(1);

/// Those made for one queued load.
pub(crate) struct Drains {
    length: Duration,
    end: Duration,
}

impl Drains {
    pub fn new(now: Duration) -> Self {
        Self { length: Duration::ZERO, end: now }
    }

    /// A reader wants to pass. Only that starts a drain, so they do not grow while nobody comes.
    /// Returns the length of the one that holds it back.
    pub fn handle_reader(&mut self, now: Duration) -> Option<Duration> {
        if self.end + self.length.max(OPEN) <= now {
            self.length = (2 * self.length).max(FIRST_DRAIN);
            self.end = now + self.length;
        }
        (now < self.end).then_some(self.length)
    }
}
