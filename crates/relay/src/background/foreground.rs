//! Which versions a reader is waiting for. A chain is as slow as its slowest node, so a node inherits the
//! priority of those that fetch from it. Round a ring that sustains itself, until the version has landed.

use std::{collections::HashMap, time::Duration};

use chainload_model::Digest;
use tokio::time::Instant;

/// Longer than the gap between two requests of a peer that we are holding up.
const INHERITED: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Foreground {
    /// One entry for each reader on this node.
    readers: Vec<Digest>,
    /// When a peer last asked for a chunk on a reader's behalf.
    requested: HashMap<Digest, Instant>,
}

impl Foreground {
    pub fn add_reader(&mut self, version: Digest) {
        self.readers.push(version);
    }

    pub fn remove_reader(&mut self, version: Digest) {
        let at = self.readers.iter().position(|&other| other == version);
        self.readers.swap_remove(at.expect("each reader has its entry"));
    }

    pub fn handle_request(&mut self, version: Digest, now: Instant) {
        self.requested.retain(|_, &mut at| now < at + INHERITED);
        self.requested.insert(version, now);
    }

    pub fn contains(&self, version: Digest, now: Instant) -> bool {
        self.readers.contains(&version)
            || self.requested.get(&version).is_some_and(|&at| now < at + INHERITED)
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
        assert!(foreground.contains(version, now) && !foreground.contains(other, now));

        foreground.remove_reader(version);
        assert!(!foreground.contains(version, now));
        foreground.handle_request(version, now);
        assert!(foreground.contains(version, now) && !foreground.contains(version, now + INHERITED));
    }

    #[test]
    fn a_ring_returns_to_the_background_once_its_only_reader_has_gone() {
        let (mut ring, mut now) = ([Foreground::default(), Foreground::default()], Instant::now());
        let version = Digest::of(b"a");
        ring[0].handle_request(version, now);
        for (asker, asked) in [(0, 1), (1, 0)].repeat(100) {
            now += INHERITED / 10;
            if ring[asker].contains(version, now) {
                ring[asked].handle_request(version, now);
            }
        }
        chainload_abilities::known_bug("P4a", "still urgent", || {
            assert!(!ring[0].contains(version, now), "still urgent")
        });
    }
}
