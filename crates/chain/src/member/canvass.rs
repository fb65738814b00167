//! What keeps promise 12 when no plan does: before a load fails, its own node asks every agent that it knows of.
//!
//! A planner names only idle lenders, only those that it can reach, and each for a short turn. So its word that nobody
//! can help is needed to fail a load, and is not enough. Whoever says that it can read for us is then borrowed from,
//! with no grant. Our storage has failed us, so promise 5 does not stand in the way.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::ChunkId;

use crate::{
    Action, Addr, Node, Source, Time, lot,
    talk::Lines,
    timing::{ANSWER, IDLE_BEAT},
};

/// Each step asks this many times as many as have been asked. One that can help thus costs storage few reads,
/// and five steps reach 600.
const WIDENING: usize = 4;

#[derive(Default)]
pub struct Canvass {
    /// When a chunk last came, or the load began. The second leaves out our helper's.
    gained: Time,
    fed: Time,
    /// It lasts until a chunk comes. So one that says yes, and then fails, cannot keep a load from ending.
    round: Option<Round>,
    helper: Option<Addr>,
    /// What our last helper could not read. The next is sought at once.
    unread: Option<ChunkId>,
    /// The load is to fail, unless someone can help.
    is_last_resort: bool,
}

#[derive(Default)]
struct Round {
    /// `None` for the manifest.
    chunk: Option<ChunkId>,
    asked: BTreeSet<Addr>,
    /// Since when.
    awaited: BTreeMap<Addr, Time>,
    is_over: bool,
}

impl Canvass {
    pub fn new(now: Time) -> Self {
        Self { gained: now, fed: now, ..Self::default() }
    }

    pub fn hunger(&self, now: Time) -> Time {
        now - self.gained
    }

    /// Whom to borrow from, while nothing comes in any other way.
    pub fn helper(&self, now: Time) -> Option<Addr> {
        self.helper.filter(|_| self.fed + IDLE_BEAT < now)
    }

    /// Returns whether the load may fail now. If not, [`Self::poll`] says when.
    pub fn allows_failure(&mut self) -> bool {
        self.is_last_resort = !self.round.as_ref().is_some_and(|round| round.is_over);
        !self.is_last_resort
    }

    pub fn handle_fetched(&mut self, source: Source, chunk: ChunkId, has_landed: bool, now: Time) {
        let is_helper = self.helper.map(Source::Lender) == Some(source);
        // The last sound chunks of a bad source may still be going round.
        if has_landed && (is_helper || !self.is_last_resort || self.question() == Some(chunk)) {
            let fed = if is_helper { self.fed } else { now };
            *self = Self { fed, helper: self.helper, ..Self::new(now) };
        } else if is_helper {
            (self.helper, self.unread) = (None, Some(chunk));
        }
    }

    pub fn handle_answer(&mut self, by: Addr, chunk: Option<ChunkId>, can_read: bool) {
        let round = self.round.as_mut().filter(|round| round.chunk == chunk);
        let Some(round) = round.filter(|round| round.awaited.contains_key(&by)) else { return };
        round.awaited.remove(&by);
        if can_read && *self.helper.get_or_insert(by) != by {
            // It has its turn if the first fails us.
            round.asked.remove(&by);
        }
    }

    /// What the helper was asked, which it is to read first.
    pub fn question(&self) -> Option<ChunkId> {
        self.round.as_ref()?.chunk
    }

    /// Asks about `chunk`, if that `is_due` or the load is to fail. Returns whether it may fail now.
    pub fn poll(
        &mut self,
        chunk: impl FnOnce() -> Option<ChunkId>,
        is_due: bool,
        known: [&[Addr]; 3],
        lines: &mut Lines,
    ) -> bool {
        if self.helper.is_some() || !(is_due || self.is_last_resort || self.unread.is_some()) {
            return false;
        }
        let (now, me) = (lines.now, lines.me);
        let round =
            self.round.get_or_insert_with(|| Round { chunk: self.unread.or_else(chunk), ..Round::default() });
        round.awaited.retain(|_, since| now < *since + Node::INQUIRY);
        if round.awaited.values().all(|&since| since + ANSWER < now) {
            // Mates come first. Each node begins with another, or all would borrow from the same one.
            let lists = known.into_iter().enumerate();
            let all =
                lists.flat_map(|(rank, list)| list.iter().map(move |&it| (rank, lot(it, lot(me, 0)), it)));
            let left = BTreeSet::from_iter(all.filter(|(.., it)| *it != me && !round.asked.contains(it)));
            for (.., addr) in left.into_iter().take((round.asked.len() * WIDENING).max(1)) {
                if round.asked.insert(addr) {
                    round.awaited.insert(addr, now);
                    lines.act(Action::Inquire(addr, round.chunk));
                }
            }
        }
        round.is_over = round.awaited.is_empty();
        round.is_over && std::mem::take(&mut self.is_last_resort)
    }
}
