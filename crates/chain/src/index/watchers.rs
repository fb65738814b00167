//! Those who have asked for our versions, or for our domain's, and what they have been told.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use crate::{
    ConnId, Message,
    talk::{Coverage, Key, Lines, Listing},
};

/// To all watchers at once, which is 2 MiB. Any who would need more are told that we may have every version.
const MAX_SENT: usize = 1 << 18;

#[derive(Default)]
pub struct Watchers {
    lines: BTreeMap<ConnId, Watcher>,
    told: BTreeSet<Key>,
    coverage: Coverage,
}

#[derive(Clone, Copy, PartialEq)]
enum Watcher {
    /// It is owed the whole list.
    New,
    /// It is owed an answer, even if nothing has changed.
    Asking,
    Told,
}

impl Watchers {
    pub fn len(&self) -> usize {
        self.lines.len()
    }

    pub fn handle_watch(&mut self, conn: ConnId) {
        let watcher = self.lines.entry(conn).or_insert(Watcher::New);
        if *watcher == Watcher::Told {
            *watcher = Watcher::Asking;
        }
    }

    pub fn forget_closed(&mut self, lines: &Lines) {
        self.lines.retain(|&conn, _| lines.role(conn).is_some());
    }

    /// `changed` has every version for which `has` may have changed since the last call.
    pub fn tell(
        &mut self,
        changed: &BTreeSet<Key>,
        has: impl Fn(Key) -> bool,
        coverage: Coverage,
        lines: &mut Lines,
    ) {
        let mut news = Listing { coverage, ..Listing::default() };
        for &key in changed {
            match has(key) {
                true => news.added.extend(self.told.insert(key).then_some(key)),
                false => news.removed.extend(self.told.take(&key)),
            }
        }
        let is_news = mem::replace(&mut self.coverage, coverage) != coverage
            || news.added.len() + news.removed.len() > 0;
        let mut room = MAX_SENT;
        for (&conn, watcher) in &mut self.lines {
            let mut listing = match mem::replace(watcher, Watcher::Told) {
                Watcher::New => Listing {
                    added: self.told.iter().copied().collect(),
                    removed: Vec::new(),
                    coverage,
                    is_answer: true,
                },
                Watcher::Asking => Listing { is_answer: true, ..news.clone() },
                Watcher::Told if is_news => news.clone(),
                Watcher::Told => continue,
            };
            match room.checked_sub(listing.added.len() + listing.removed.len()) {
                Some(left) => room = left,
                None => {
                    (listing.added, listing.removed, listing.coverage) = (vec![], vec![], Coverage::Unbounded)
                }
            }
            listing.pieces().for_each(|piece| lines.send(conn, Message::Versions(piece)));
        }
    }
}
