//! Tells a device that is slow from one that was away. No I/O.
//!
//! An outage makes slow only the calls that began before it ended. So a slow call says something of the next only if
//! it began just after another slow one had come back.

use std::time::{Duration, Instant};

/// A device that is only slow gets up to this many times the usual patience.
pub const MAX_SLACK: u32 = 32;

#[derive(Default)]
pub struct Pace {
    /// How long the slowest call of late has taken.
    slowest: Duration,
    /// When a slow call last came back.
    last_slow: Option<Instant>,
}

#[derive(Clone, Copy)]
pub struct Timer {
    began: Instant,
    least: Duration,
    follows_a_slow_one: bool,
}

pub struct Sample {
    timer: Timer,
    ended: Instant,
}

impl Pace {
    /// For a call that gets at `least` so long, from a caller whose `usual` patience may be more.
    pub fn time(&self, began: Instant, least: Duration, usual: Duration) -> Timer {
        Timer { began, least, follows_a_slow_one: self.was_slow_within(2 * usual, began) }
    }

    pub fn learn(&mut self, Sample { timer, ended }: Sample) {
        let took = ended - timer.began;
        let is_slow = took > timer.least / 2;
        if timer.follows_a_slow_one || !is_slow {
            self.slowest = self.slowest.max(took);
        }
        self.last_slow = self.last_slow.max(is_slow.then_some(ended));
    }

    pub fn forget_a_little(&mut self) {
        self.slowest = self.slowest * 7 / 8;
    }

    /// What is beyond the usual lapses, since a node that loads from its peers makes few calls to unlearn it by.
    pub fn slack(&self, now: Instant, usual: Duration) -> Duration {
        let most = usual * MAX_SLACK;
        (self.slowest * 2).min(if self.was_slow_within(most, now) { most } else { usual })
    }

    fn was_slow_within(&self, span: Duration, now: Instant) -> bool {
        self.last_slow.is_some_and(|it| now - it < span)
    }
}

impl Timer {
    pub fn stop(self, ended: Instant) -> Sample {
        Sample { timer: self, ended }
    }
}

#[test]
fn only_slow_calls_in_a_row_earn_patience_and_that_lapses() {
    let (usual, start) = (Duration::from_secs(12), Instant::now());
    let at = |seconds| start + Duration::from_secs(seconds);
    let slack_after = |calls: &[(u64, u64)], now| {
        let mut pace = Pace::default();
        for &(began, ended) in calls {
            pace.learn(pace.time(at(began), usual, usual).stop(at(ended)));
        }
        pace.slack(at(now), usual).as_secs()
    };
    assert_eq!(slack_after(&[(0, 110)], 111), 0);
    assert_eq!(slack_after(&[(0, 110), (200, 310)], 311), 0);
    assert_eq!(slack_after(&[(0, 30), (35, 65)], 66), 60);
    assert_eq!(slack_after(&[(0, 30), (35, 65)], 500), 12);
}
