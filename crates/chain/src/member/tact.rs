//! Giving way on a standby's upload, which belongs first to the node that we bypass.
//!
//! If that node is slow by itself, the queue is at its end, and our fetches come promptly. If it is slow
//! because we crowd it, the queue is at the standby, and we wait in it too.

use crate::{Time, ms};

/// A fetch has queued if it takes this many times the quickest, and `JITTER` more.
const QUEUED: u32 = 4;
const JITTER: Time = ms(15);
/// What each prompt fetch adds to a share.
const STEP: f64 = 0.05;

/// How much we take from one standby, as shares of what we might.
pub struct Tact {
    /// Of the upload that the bypassed node seems to leave.
    pub vacated: f64,
    /// Of what we fall short by, when nothing shows that any upload is free.
    pub spare: f64,
}

impl Default for Tact {
    fn default() -> Self {
        Self { vacated: 1.0, spare: 0.3 }
    }
}

impl Tact {
    /// `quickest` is the least that a chunk has taken, from anyone.
    pub fn handle_landed(&mut self, took: Time, quickest: Time) {
        (self.vacated, self.spare) = if took > quickest * QUEUED + JITTER {
            ((self.vacated * 0.9).max(0.3), (self.spare * 0.7).max(0.1))
        } else {
            ((self.vacated + STEP).min(1.0), (self.spare + STEP).min(1.0))
        };
    }
}
