//! The last resort of a load that gets nowhere: it stops relying on its planner. This keeps promise 4 when
//! the planner can reach everyone and we cannot.

use crate::{Addr, Cause, Proof, Time, timing::STUCK};

/// Each time that we stop, planners start their clocks again. After this many they may never get anywhere.
const STOPS: u32 = 3;

/// The witness to our own pauses of a second or more.
pub struct Stops(());

pub struct StallDetector {
    progressed: Time,
    stops: u32,
    asked: Time,
}

impl StallDetector {
    pub fn new(now: Time) -> Self {
        Self { progressed: now, stops: 0, asked: now }
    }

    pub fn handle_stop(&mut self) {
        self.stops += 1;
    }

    /// Whether to ask our upstreams again. An offer is made only once, and may have been garbled on its way.
    pub fn should_ask_again(&mut self, now: Time) -> bool {
        let is_due = self.asked + STUCK < now;
        self.asked = if is_due { now } else { self.asked };
        is_due
    }

    /// When something last came.
    pub fn progressed(&self) -> Time {
        self.progressed
    }

    /// If our own stops are why nothing comes. The fewer they are, the longer we wait.
    pub fn flapping(&self, me: Addr, now: Time) -> Option<Proof> {
        let is_flapping = (now - self.progressed) * self.stops.min(STOPS) > STUCK * 2 * STOPS;
        is_flapping.then(|| Proof::new(Stops(()), Cause::Stopped(me)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_is_our_own_fault_only_if_we_keep_stopping() {
        let mut stall_detector = StallDetector::new(Time::ZERO);
        let is_flapping = |it: &StallDetector, now| it.flapping(([10, 0, 0, 1], 1).into(), now).is_some();
        assert!(!is_flapping(&stall_detector, STUCK * 3));
        (0..STOPS).for_each(|_| stall_detector.handle_stop());
        assert!(is_flapping(&stall_detector, STUCK * 3) && !is_flapping(&stall_detector, STUCK));
    }
}
