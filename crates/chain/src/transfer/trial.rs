//! Finding out whether a node that is being bypassed is slow by itself.
//!
//! TCP shares a link equally, so a healthy node that competes with one standby looks just like one at half speed.
//! Now and then, ever more rarely, the sender shuts its standbys out for a moment. A healthy node then speeds up,
//! and leaves nothing for them to come back to.

use crate::{Time, health::SLOW};

/// Each wait for a trial is this many times longer than the last.
const SPACING: u32 = 6;

#[derive(Default)]
pub struct Trial {
    /// Since the bypass began, or since the last trial did.
    since: Option<Time>,
    count: u32,
    until: Time,
}

impl Trial {
    /// Returns whether standbys are shut out. The shares of our upload are those of all primaries and of the busiest
    /// standby, and `memory` is what a rate needs to show.
    pub fn poll(&mut self, primaries: f64, standby: f64, memory: Time, now: Time) -> bool {
        // However many compete, each gets about the same. A node that gets far less is slow for sure.
        let is_contested = primaries > (primaries + standby) * (1.0 - SLOW) && standby > (1.0 - SLOW) / 3.0;
        // Fetches in flight need one memory to drain, and the new rate another to show.
        let length = memory * 2;
        if !is_contested && now > self.until + length * 2 {
            *self = Self::default();
        } else if is_contested && now > self.until {
            let wait = memory.saturating_mul(SPACING.saturating_pow(self.count));
            if now - *self.since.get_or_insert(now) > wait {
                *self = Self { since: Some(now), count: self.count + 1, until: now + length };
            }
        }
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// When each trial begins, in tenths of a second.
    fn trials(primaries: f64) -> Vec<u64> {
        trials_against(primaries, 1.0 - primaries)
    }

    fn trials_against(primaries: f64, standby: f64) -> Vec<u64> {
        let (mut trial, mut was_on) = (Trial::default(), false);
        let begins = |&tenth: &u64| {
            let is_on = trial.poll(primaries, standby, ms(100), ms(tenth * 100));
            !std::mem::replace(&mut was_on, is_on) && is_on
        };
        (1..300).filter(begins).collect()
    }

    #[test]
    fn a_node_at_half_speed_is_tried_ever_more_rarely() {
        assert_eq!(trials(0.5), [3, 10, 47, 264]);
    }

    #[test]
    fn a_node_that_shares_equally_with_three_standbys_is_tried_too() {
        assert_eq!(trials_against(0.25, 0.25), trials(0.5));
    }

    #[test]
    fn a_node_that_crawls_or_that_nobody_bypasses_needs_no_trial() {
        assert!(trials(0.05).is_empty() && trials(1.0).is_empty());
    }
}
