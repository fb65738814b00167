//! The readers that a prefetch stands aside for: those whose loads of other versions are using the node's link.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use chainload_cache::Priority;
use chainload_model::Digest;
use tokio::time::timeout;

use super::table::{LoadTable, Step};

/// A load that has gained nothing for this long leaves the link idle. It outlasts the repair of a chain.
const STALLED_AFTER: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

pub(super) struct Rivals<'a> {
    table: &'a LoadTable,
    own: Digest,
    /// For each version, what its readers' loads hold, and since when.
    held: HashMap<Digest, (Option<u64>, Instant)>,
}

impl<'a> Rivals<'a> {
    pub fn of(own: Digest, table: &'a LoadTable) -> Self {
        Self { table, own, held: HashMap::new() }
    }

    /// Ends once there is one, or once there is none.
    pub async fn until(&mut self, is_there_one: bool) {
        let mut changes = self.table.watch();
        while self.look() != is_there_one {
            _ = timeout(if self.held.is_empty() { Duration::MAX } else { BETWEEN_LOOKS }, changes.changed())
                .await;
        }
    }

    fn look(&mut self) -> bool {
        let mut now = HashMap::<_, Option<u64>>::new();
        for load in self
            .table
            .states()
            .iter()
            .filter(|it| it.priority == Priority::Reader && it.model.digest != self.own)
        {
            match &load.step {
                Step::Manifest => _ = now.entry(load.model.digest).or_default(),
                Step::Filling(fill) => {
                    *now.entry(load.model.digest).or_default().get_or_insert(0) +=
                        fill.upgrade().map_or(0, |it| it.held_bytes());
                }
                _ => {}
            }
        }
        self.held.retain(|version, (bytes, _)| now.get(version) == Some(bytes));
        now.into_iter()
            .for_each(|(version, bytes)| _ = self.held.entry(version).or_insert((bytes, Instant::now())));
        self.held.values().any(|(_, since)| since.elapsed() < STALLED_AFTER)
    }
}
