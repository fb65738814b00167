//! The readers that a prefetch stands aside for: those whose loads of other versions are using the node's link.

use std::{
    collections::HashMap,
    sync::Weak,
    time::{Duration, Instant},
};

use chainload_cache::{Fill, Priority};
use chainload_model::Digest;
use tokio::time::timeout;

use super::table::{LoadState, LoadTable, Step};

/// A load that has gained nothing for this long leaves the link idle. It outlasts the repair of a chain.
const STALLED_AFTER: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

pub(super) struct Rivals<'a> {
    table: &'a LoadTable,
    own: Digest,
    known: HashMap<Digest, Rival>,
}

/// The readers of one version. It outlasts them for a while, since a reader that comes or goes is no gain.
struct Rival {
    /// With the bytes that each held at the last look.
    fills: Vec<(Weak<Fill>, u64)>,
    has_manifest: bool,
    is_present: bool,
    seen: Instant,
    /// How long any of them has waited since the last gain.
    stalled_for: Duration,
}

impl<'a> Rivals<'a> {
    pub fn of(own: Digest, table: &'a LoadTable) -> Self {
        Self { table, own, known: HashMap::new() }
    }

    /// Ends once there is one, or once there is none.
    pub async fn until(&mut self, is_there_one: bool) {
        let mut changes = self.table.watch();
        while self.look() != is_there_one {
            _ = timeout(if self.known.is_empty() { Duration::MAX } else { BETWEEN_LOOKS }, changes.changed())
                .await;
        }
    }

    fn look(&mut self) -> bool {
        let mut present = HashMap::<_, Vec<_>>::new();
        let is_other = |it: &LoadState| it.priority == Priority::Reader && it.model.digest != self.own;
        for load in self.table.states().into_iter().filter(is_other) {
            match load.step {
                Step::Manifest => _ = present.entry(load.model.digest).or_default(),
                Step::Filling(fill) => {
                    let held_bytes = fill.upgrade().map_or(0, |it| it.held_bytes());
                    present.entry(load.model.digest).or_default().push((fill, held_bytes));
                }
                _ => {}
            }
        }
        self.known.retain(|version, it| {
            it.is_present &= present.contains_key(version);
            it.seen.elapsed() < STALLED_AFTER
        });
        for (version, fills) in present {
            self.known.entry(version).or_insert_with(Rival::new).note(fills);
        }
        self.known.values().any(|it| it.is_present && it.stalled_for < STALLED_AFTER)
    }
}

impl Rival {
    fn new() -> Self {
        let (seen, stalled_for) = (Instant::now(), Duration::ZERO);
        Self { fills: Vec::new(), has_manifest: false, is_present: false, seen, stalled_for }
    }

    fn note(&mut self, fills: Vec<(Weak<Fill>, u64)>) {
        let before: HashMap<_, _> = self.fills.iter().map(|(fill, bytes)| (fill.as_ptr(), bytes)).collect();
        let has_gained = fills.iter().any(|(fill, bytes)| {
            !self.has_manifest || before.get(&fill.as_ptr()).is_some_and(|&had| bytes > had)
        });
        if has_gained {
            self.stalled_for = Duration::ZERO;
        } else if self.is_present {
            self.stalled_for += self.seen.elapsed();
        }
        self.has_manifest |= has_gained;
        (self.fills, self.is_present, self.seen) = (fills, true, Instant::now());
    }
}
