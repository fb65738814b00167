//! How long to wait for a registry's answer. To give up on one that is merely slow, and ask again, only makes it slower.

use std::time::Duration;

use parking_lot::Mutex;

/// Three times what the last answers took, within bounds. A new connection and a request take two round trips.
pub struct Patience {
    least: Duration,
    most: Duration,
    now: Mutex<Duration>,
}

impl Patience {
    pub fn new(least: Duration, first: Duration, most: Duration) -> Self {
        Self { least, most, now: first.into() }
    }

    pub fn get(&self) -> Duration {
        *self.now.lock()
    }

    /// How much of it is owed to slow answers.
    pub fn extra(&self) -> Duration {
        self.get() - self.least
    }

    /// For an answer, or for as long as none came. One quick answer does not undo many slow ones.
    pub fn handle_wait(&self, took: Duration) {
        let mut now = self.now.lock();
        *now = (took * 3).max(*now * 3 / 4).clamp(self.least, self.most);
    }
}

#[test]
fn it_rises_at_once_and_falls_by_steps() {
    let seconds = Duration::from_secs;
    let patience = Patience::new(seconds(8), seconds(8), seconds(24));
    let after = [0, 5, 60, 0, 0, 0, 0].map(|took| {
        patience.handle_wait(seconds(took));
        patience.get().as_secs()
    });
    assert_eq!(after, [8, 15, 24, 18, 13, 10, 8]);
}
