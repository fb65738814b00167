//! Telling a slow link from a hiccup, by what it has cost (a CUSUM test).
//!
//! Acting against a healthy node makes no upload, and squeezes it for longer than any hiccup lasts. So nothing is done
//! until the time lost is worth it. A link that has all but stopped gets there at once, and one at half speed later.

use crate::Time;

/// A link may be this much under its rate for ever. What it does better than that pays off earlier losses.
const TOLERANCE: f64 = 0.15;

#[derive(Clone, Copy, Default)]
pub struct Shortfall {
    lost_seconds: f64,
    at: Option<Time>,
}

impl Shortfall {
    /// Since the last call, the link has done this share of what it should have. Returns the time lost so far.
    pub fn add(&mut self, share: f64, now: Time) -> Time {
        let elapsed = now - self.at.replace(now).unwrap_or(now);
        let missing = 1.0 - TOLERANCE - share.min(1.0 + TOLERANCE);
        self.lost_seconds = (self.lost_seconds + missing * elapsed.as_secs_f64()).max(0.0);
        Time::from_secs_f64(self.lost_seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// After how many milliseconds half a second has been lost, within a minute.
    fn noticed(share: impl Fn(u64) -> f64) -> Option<u64> {
        let mut shortfall = Shortfall::default();
        (0..60_000).step_by(50).find(|&at| shortfall.add(share(at), ms(at)) > ms(500))
    }

    #[test]
    fn the_slower_a_link_the_sooner_it_is_noticed() {
        assert_eq!([0.0, 0.5, 0.9].map(|share| noticed(|_| share)), [Some(600), Some(1450), None]);
    }

    #[test]
    fn hiccups_are_forgiven() {
        assert_eq!(noticed(|at| if at % 3000 < 300 { 0.0 } else { 1.0 }), None);
    }
}
