//! A latecomer joins the ring at once, and must relay from its first moment: every node's upload is
//! needed. So it defers what those before it already have, and starts with what is flowing now.

use std::collections::BTreeSet;

use chainload_model::ChunkSet;

use super::roster::Roster;
use crate::{
    Addr, Time, ms,
    talk::{Lines, Message, Order},
};

/// How long a domain that has just begun to load listens for how far the others have got.
const NEW: Time = ms(1000);

#[derive(Default)]
pub struct Latecomers {
    welcomed: BTreeSet<Addr>,
    began: Time,
    /// What this whole domain defers, having come later than the one it feeds.
    deferred: ChunkSet,
}

impl Latecomers {
    pub fn welcome(&mut self, roster: &Roster, lines: &mut Lines) {
        let loaders = || roster.entries.values().filter(|entry| entry.is_loading());
        if self.welcomed.is_empty() {
            (self.began, self.deferred) = (lines.now, ChunkSet::default());
        }
        let earlier = std::mem::replace(&mut self.welcomed, loaders().map(|entry| entry.addr).collect());
        let mut missed = self.deferred.clone();
        if let Some(leader) = loaders().filter(|e| earlier.contains(&e.addr)).max_by_key(|e| e.have.len()) {
            missed.add_all(&leader.have);
        }
        for &addr in self.welcomed.difference(&earlier).filter(|_| !missed.is_empty()) {
            roster.order(addr, Order::Defer(missed.clone()), lines);
        }
    }

    pub fn is_deferring(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Stops deferring once little else is left, and says so.
    pub fn poll_lap(&mut self, roster: &Roster) -> bool {
        let all = u64::from(roster.chunk_count().unwrap_or(0));
        let is_over = self.is_deferring() && self.deferred.union_len(&roster.held) >= all - all / 32;
        if is_over {
            self.deferred.clear();
        }
        is_over
    }

    /// What we tell a domain that is to feed us.
    pub fn greeting(&self, roster: &Roster) -> Message {
        let mut settled = roster.held.clone();
        settled.add_all(&self.deferred);
        Message::WatchExits { since: roster.since(), settled }
    }

    pub fn handle_downstream(
        &mut self,
        since: Option<u64>,
        settled: &ChunkSet,
        roster: &Roster,
        lines: &mut Lines,
    ) {
        let is_late = since < roster.since() && lines.now < self.began + NEW && self.deferred.is_empty();
        if is_late && !settled.is_empty() {
            self.deferred = settled.clone();
            self.welcomed.iter().for_each(|&addr| roster.order(addr, Order::Defer(settled.clone()), lines));
        }
    }
}
