//! The last resort of a load that gets nowhere: it stops relying on its planner. This keeps promise 4 when
//! the planner can reach everyone and we cannot.

use crate::{Time, timing::STUCK};

/// Each time that we stop or lose our planner, planners start their clocks again. After this many they may never get anywhere.
const STOPS: u32 = 3;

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

    /// That also happens while a distant fleet settles on one, so it counts only once.
    pub fn handle_lost_planner(&mut self) {
        self.stops = self.stops.max(1);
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

    /// Whether that is why nothing comes. The fewer the stops, the longer we wait.
    pub fn is_flapping(&self, now: Time) -> bool {
        (now - self.progressed) * self.stops.min(STOPS) > STUCK * 2 * STOPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_is_our_own_fault_only_if_we_keep_stopping() {
        let mut stall_detector = StallDetector::new(Time::ZERO);
        assert!(!stall_detector.is_flapping(STUCK * 3));
        (0..STOPS).for_each(|_| stall_detector.handle_stop());
        assert!(stall_detector.is_flapping(STUCK * 3) && !stall_detector.is_flapping(STUCK));
    }
}
