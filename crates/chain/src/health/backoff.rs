//! Resting after a failure, for twice as long each time.

use crate::Time;

/// So that whatever has recovered is tried again soon.
const MAX_DOUBLINGS: u32 = 4;

#[derive(Clone, Copy, Default)]
pub struct Backoff {
    failures: u32,
    until: Time,
}

impl Backoff {
    /// Failures that come together count once.
    pub fn fail(&mut self, first_rest: Time, now: Time) {
        if !self.is_resting(now) {
            self.until = now + self.stretch(first_rest);
            self.failures += 1;
        }
    }

    pub fn succeed(&mut self) {
        self.failures = 0;
    }

    /// `time`, doubled for each failure.
    fn stretch(&self, time: Time) -> Time {
        time * (1 << self.failures.min(MAX_DOUBLINGS))
    }

    /// Since the last success.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn rests_double_and_failures_within_one_count_once() {
        let mut backoff = Backoff::default();
        for at in [0, 50, 100] {
            backoff.fail(ms(100), ms(at));
        }
        assert_eq!(backoff.failures(), 2);
        assert!(backoff.is_resting(ms(299)) && !backoff.is_resting(ms(300)));

        backoff.succeed();
        backoff.fail(ms(100), ms(300));
        assert!(!backoff.is_resting(ms(400)));
    }
}
