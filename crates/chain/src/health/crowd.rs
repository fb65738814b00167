//! Whether the agent has lately been at work on several versions at once. Its fleet probably has many, then.

use std::collections::BTreeMap;

use chainload_model::Digest;

use crate::{Time, timing::PROOF};

const SEVERAL: usize = 3;
/// Longer than a restart, whose adapters end well before its models.
const MEMORY: Time = Time::from_secs(300);

#[derive(Default)]
pub struct Crowd {
    /// Fewer than [`SEVERAL`].
    seen: BTreeMap<Digest, Time>,
    until: Time,
}

impl Crowd {
    pub fn note(&mut self, version: Digest, now: Time) -> bool {
        self.seen.retain(|_, at| now < *at + PROOF);
        self.seen.insert(version, now);
        if self.seen.len() == SEVERAL {
            self.seen.clear();
            self.until = now + MEMORY;
        }
        now < self.until
    }
}

#[test]
fn three_versions_at_once_are_a_crowd_for_minutes_but_two_or_three_in_turn_are_none() {
    let mut crowd = Crowd::default();
    let mut note = |version, seconds| crowd.note(Digest::of(&[version]), Time::from_secs(seconds));
    assert!(![(0, 0), (1, 0), (0, 1), (1, 1), (2, 10), (3, 10)].map(|(a, b)| note(a, b)).contains(&true));
    assert_eq!([note(4, 11), note(4, 200), note(4, 400)], [true, true, false]);
}
