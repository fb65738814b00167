//! The stretches of numbers in which a record has seen no edit. No I/O.
//!
//! A record that was restored from a backup has one between the backup and its next edit, though it cannot tell which.
//! An entry from within it is one that the record never had, however many it has dropped since.

use serde::{Deserialize, Serialize};

/// They take up to 4 kB. The widest for their age stay, and so does any that is a fifth as wide as it is old.
const MOST: usize = 128;

/// In order, and each without its two ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gaps(Vec<(u64, u64)>);

impl Gaps {
    pub fn contain(&self, number: u64) -> bool {
        self.0.iter().any(|&(from, to)| from < number && number < to)
    }

    /// An edit numbered `next` has followed the record's `highest`.
    pub fn skip(&mut self, highest: u64, next: u64) {
        self.0.extend(gap(highest, next));
        if self.0.len() > MOST {
            self.0.sort_by_key(|&(from, to)| next.saturating_sub(from) / to.saturating_sub(from).max(1));
            self.0.truncate(MOST);
            self.0.sort();
        }
    }

    /// What neither of two records has seen, each with its highest number.
    pub fn of_both(records: [(&Self, u64); 2]) -> Self {
        let [ours, theirs] = records.map(|(gaps, highest)| [&gaps.0[..], &[(highest, u64::MAX)]].concat());
        let shared = ours.iter().flat_map(|a| theirs.iter().filter_map(|b| gap(a.0.max(b.0), a.1.min(b.1))));
        Self(shared.filter(|it| it.1 != u64::MAX).collect())
    }
}

fn gap(from: u64, to: u64) -> Option<(u64, u64)> {
    (from.saturating_add(1) < to).then_some((from, to))
}
