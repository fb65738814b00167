//! Which link takes the next chunk, and when a link is given up. Nothing here does I/O.
//!
//! A chunk goes where it would arrive soonest. So every link has about the same time's work, whatever its speed.

use std::time::Duration;

/// How far back a link's speed looks, in seconds of work.
const MEMORY: f64 = 0.25;
/// A link that has had no work for this long is tried again, since it may have healed.
const FORGET: Duration = Duration::from_millis(250);
/// Longer than TCP takes to recover a lost tail, and short enough for a window's chunks to be asked again within a second.
const LEAST_PATIENCE: f64 = 0.3;
/// How many times longer than its whole queue should take.
const PATIENCE: f64 = 3.0;
/// A chunk leaves its own NUMA node only to arrive more than twice as soon.
const DETOUR: f64 = 2.01;

/// One link's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    queued: u64,
    /// When it last delivered a chunk, or was given one while idle.
    since: Duration,
    /// What it has lately delivered, and in how many seconds.
    work: (f64, f64),
}

impl Pace {
    pub fn handle_asked(&mut self, len: u32, now: Duration) {
        if self.is_idle() {
            self.work = self.speed(now).map_or((0.0, 0.0), |_| self.work);
            self.since = now;
        }
        self.queued += u64::from(len);
    }

    pub fn handle_delivered(&mut self, len: u32, now: Duration) {
        let (took, (bytes, seconds)) = (self.waited(now), self.work);
        let kept = (-took / MEMORY).exp();
        self.work = (bytes * kept + f64::from(len), seconds * kept + took);
        (self.queued, self.since) = (self.queued - u64::from(len), now);
    }

    pub fn handle_withdrawn(&mut self, len: u32) {
        self.queued -= u64::from(len);
    }

    pub fn is_idle(&self) -> bool {
        self.queued == 0
    }

    /// One that has yet to show its speed is held to the `best` of the others.
    pub fn is_stuck(&self, best: Option<f64>, now: Duration) -> bool {
        let patience = |speed: f64| (self.queued as f64 / speed * PATIENCE).max(LEAST_PATIENCE);
        self.speed(now).or(best).is_some_and(|speed| self.waited(now) > patience(speed))
    }

    fn speed(&self, now: Duration) -> Option<f64> {
        let is_stale = self.is_idle() && now > self.since + FORGET;
        (self.work.1 > 0.0 && !is_stale).then(|| self.work.0 / self.work.1)
    }

    fn waited(&self, now: Duration) -> f64 {
        if self.is_idle() { 0.0 } else { now.saturating_sub(self.since).as_secs_f64() }
    }

    /// A link that is late will be as late again. One of unknown speed gets a single chunk, unless all are unknown.
    fn seconds_for(&self, len: u32, best: Option<f64>, now: Duration) -> f64 {
        let (queued, len) = (self.queued as f64, f64::from(len));
        match (self.speed(now), best) {
            (Some(speed), _) => (queued / speed).max(self.waited(now)) + len / speed,
            (None, None) => queued + len,
            (None, Some(_)) if self.is_idle() => 0.0,
            (None, Some(_)) => f64::INFINITY,
        }
    }
}

pub fn best_speed(links: impl Iterator<Item = Pace>, now: Duration) -> Option<f64> {
    links.filter_map(|link| link.speed(now)).max_by(f64::total_cmp)
}

/// The link for a chunk. Each comes with whether it is on the chunk's own NUMA node.
pub fn soonest(links: &[(Pace, bool)], len: u32, now: Duration) -> Option<usize> {
    let best = best_speed(links.iter().map(|link| link.0), now);
    let cost = |&(pace, is_home): &(Pace, bool)| {
        pace.seconds_for(len, best, now) * if is_home { 1.0 } else { DETOUR }
    };
    links.iter().map(cost).enumerate().min_by(|a, b| a.1.total_cmp(&b.1)).map(|(place, _)| place)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const LEN: u32 = 1000;
    const SECONDS: u64 = 10;

    /// The chunks that arrive in the second half of a load, by links that carry so many a second in each half.
    /// A link that is stuck gives its chunks back and begins anew, and only one that has slowed may ever be.
    fn delivered(speeds: &[[u32; 2]], window: u64) -> u32 {
        let (mut links, mut progress) = (vec![(Pace::default(), true); speeds.len()], vec![0; speeds.len()]);
        let mut count = 0;
        for now in (0..SECONDS * 1000).map(Duration::from_millis) {
            let half = usize::from(now.as_secs() >= SECONDS / 2);
            let best = best_speed(links.iter().map(|link| link.0), now);
            for (((pace, _), progress), speed) in links.iter_mut().zip(&mut progress).zip(speeds) {
                *progress = if pace.is_idle() { 0 } else { *progress + speed[half] };
                if *progress >= LEN {
                    pace.handle_delivered(LEN, now);
                    (*progress, count) = (*progress - LEN, count + half as u32);
                } else if pace.is_stuck(best, now) {
                    assert!(speed.contains(&0), "a steady link was given up");
                    (*pace, *progress) = Default::default();
                }
                assert!(pace.waited(now) < 1.0, "a chunk has waited for a second");
            }
            while links.iter().map(|link| link.0.queued).sum::<u64>() < window * u64::from(LEN) {
                let place = soonest(&links, LEN, now).unwrap();
                links[place].0.handle_asked(LEN, now);
            }
        }
        count
    }

    proptest! {
        /// Each link but the first may die, or come to life, halfway.
        #[test]
        fn links_together_deliver_nearly_the_sum_of_their_speeds(
            first in 100..400u32,
            others in vec((20..400u32, 0..4usize), 0..8),
        ) {
            let fates = others.iter().map(|&(speed, fate)| [[speed, 0], [0, speed], [speed; 2], [speed; 2]][fate]);
            let speeds = Vec::from_iter(fates.chain([[first; 2]]));
            let sum = |half: usize| speeds.iter().map(|it| it[half]).sum::<u32>();
            let window = u64::from(sum(0).min(sum(1)) / 20) + 2 * speeds.len() as u64;
            let ratio = f64::from(delivered(&speeds, window)) / f64::from(sum(1) * SECONDS as u32 / 2);
            prop_assert!(ratio > 0.9, "{ratio}");
        }
    }

    #[test]
    fn a_chunk_stays_on_its_numa_node_unless_that_more_than_doubles_its_wait() {
        let link = |queued| Pace { queued: queued * u64::from(LEN), work: (1000.0, 1.0), ..Pace::default() };
        let chosen = |home| soonest(&[(link(3), false), (link(home), true)], LEN, Duration::ZERO);
        assert_eq!([3, 7, 8].map(chosen), [Some(1), Some(1), Some(0)]);
    }
}
