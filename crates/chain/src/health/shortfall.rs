//! Telling a slow link from a hiccup, by what it has cost (a CUSUM test).
//!
//! Acting against a healthy node makes no upload, and squeezes it for longer than any hiccup lasts. So nothing is done
//! until the time lost is worth it. A link that has all but stopped gets there at once, and one at half speed later.

use crate::{Time, kv};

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
        let missing = 1.0 - kv("tol", TOLERANCE) - share.min(1.0 + TOLERANCE);
        self.lost_seconds = (self.lost_seconds + missing * elapsed.as_secs_f64()).max(0.0);
        Time::from_secs_f64(self.lost_seconds)
    }
}
