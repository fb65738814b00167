//! Which versions a reader is waiting for. A chain is as slow as its slowest node, so a node inherits the
//! priority of those that fetch from it. Round a ring that would sustain itself, so each request says how old
//! its word of a reader is. That grows with time and with every hop, and the word dies of age.

use std::{collections::HashMap, time::Duration};

use chainload_model::Digest;
use tokio::time::Instant;

/// Longer than the gap between two requests of a peer that we are holding up.
const INHERITED: Duration = Duration::from_secs(2);
/// An age counts in these, and at least one for each hop. So word of a reader lasts 32 s, or 255 hops.
const AGE_STEP: Duration = Duration::from_millis(125);

#[derive(Default)]
pub struct Foreground {
    /// One entry for each reader on this node.
    readers: Vec<Digest>,
    requested: HashMap<Digest, Requested>,
}

struct Requested {
    /// When a peer last asked for a chunk on a reader's behalf.
    at: Instant,
    /// When the freshest word of a reader grows too old.
    until: Instant,
}

impl Foreground {
    pub fn add_reader(&mut self, version: Digest) {
        self.readers.push(version);
    }

    pub fn remove_reader(&mut self, version: Digest) {
        let at = self.readers.iter().position(|&other| other == version);
        self.readers.swap_remove(at.expect("each reader has its entry"));
    }

    pub fn has_reader(&self, version: Digest) -> bool {
        self.readers.contains(&version)
    }

    pub fn handle_request(&mut self, version: Digest, age: u8, now: Instant) {
        self.requested.retain(|_, it| now < it.at + INHERITED);
        let until = now + AGE_STEP * (u8::MAX - age).into();
        let until = self.requested.get(&version).map_or(until, |it| it.until.max(until));
        self.requested.insert(version, Requested { at: now, until });
    }

    /// The age of our word of a reader, as we pass it on. `None` if the version is in the background.
    pub fn age(&self, version: Digest, now: Instant) -> Option<u8> {
        if self.has_reader(version) {
            return Some(0);
        }
        let Requested { until, .. } = self.requested.get(&version).filter(|it| now < it.at + INHERITED)?;
        let steps_left = until.duration_since(now).as_nanos().div_ceil(AGE_STEP.as_nanos()) as u8;
        Some(u8::MAX - steps_left.checked_sub(1)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_in_the_foreground_until_its_last_reader_has_gone_and_peers_have_stopped_asking() {
        let (mut foreground, now) = (Foreground::default(), Instant::now());
        let [version, other] = [b"a", b"b"].map(|bytes| Digest::of(bytes));
        foreground.add_reader(version);
        foreground.add_reader(version);
        foreground.remove_reader(version);
        assert_eq!([version, other].map(|it| foreground.age(it, now)), [Some(0), None]);

        foreground.remove_reader(version);
        assert_eq!(foreground.age(version, now), None);
        foreground.handle_request(version, 0, now);
        assert_eq!([now, now + INHERITED].map(|at| foreground.age(version, at)), [Some(1), None]);
    }

    /// How many of a ring are in the foreground after a minute in which each asks the next so often.
    fn urgent(nodes: usize, every: Duration, has_reader: bool) -> usize {
        let mut ring = Vec::from_iter((0..nodes).map(|_| Foreground::default()));
        let (version, mut now) = (Digest::of(b"a"), Instant::now());
        ring[0].add_reader(version);
        for round in 0..60_000 / every.as_millis() {
            now += every;
            if round == 10 && !has_reader {
                ring[0].remove_reader(version);
            }
            for (asker, age) in Vec::from_iter(ring.iter().map(|it| it.age(version, now)).enumerate()) {
                age.inspect(|&age| ring[(asker + 1) % nodes].handle_request(version, age, now));
            }
        }
        ring.iter().filter(|node| node.age(version, now).is_some()).count()
    }

    #[test]
    fn a_ring_returns_to_the_background_once_its_only_reader_has_gone() {
        for (nodes, every) in [(2, 5), (2, 200), (16, 1500)] {
            assert_eq!(urgent(nodes, Duration::from_millis(every), false), 0);
        }
    }

    #[test]
    fn a_long_ring_stays_in_the_foreground_for_one_reader() {
        assert_eq!(urgent(250, Duration::from_millis(100), true), 250);
    }
}
