//! What keeps promise 12 when no plan does: before a load fails, its own node asks every agent that it knows of.
//!
//! A planner names only idle lenders, only those that it can reach, and each for a short turn. So its word that nobody
//! can help is needed to fail a load, and is not enough. Whoever says that it can read for us is then borrowed from,
//! with no grant. Our storage has failed us, so promise 5 does not stand in the way.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Action, Addr, Cause, Outcome, Source, Time, lot, ms,
    talk::Lines,
    timing::{ANSWER, IDLE_BEAT, INQUIRY, STALL},
};

/// Each step asks this many times as many as have been asked. One that can help thus costs storage few reads,
/// and five steps reach 600.
const WIDENING: usize = 4;
/// A no may have had a passing cause. It lasts this long, or half as long as the load has had no chunk.
const NO_LASTS: Time = ms(10_000);
/// Outlasts a freeze of 20 s. The canvass runs meanwhile, so a hopeless load still fails within a minute.
const RESTART: Time = ms(25_000);
/// Each costs a load that is about to fail a call.
const MAX_SUPPLIERS: usize = 32;

#[derive(Default)]
pub struct Canvass {
    /// When a chunk last came, or the load began. The second leaves out our helper's.
    gained: Time,
    fed: Time,
    /// It lasts until a chunk comes. So one that says yes, and then fails, cannot keep a load from ending.
    round: Option<Round>,
    helper: Option<Addr>,
    /// Those who have given this load a chunk, or begun to. One that restarts may be in no list meanwhile.
    suppliers: Vec<Addr>,
    /// When one of them last did.
    supplied: Time,
    /// What one of them had begun to give us, and has not come since.
    broken_off: ChunkSet,
    /// What our last helper could not read. The next is sought at once.
    unread: Option<ChunkId>,
    /// The load is to fail, unless someone can help.
    is_last_resort: bool,
    /// Since when our own storage has not even refused us.
    outage: Option<Time>,
    has_begun_again: bool,
}

#[derive(Default)]
struct Round {
    /// `None` for the manifest.
    chunk: Option<ChunkId>,
    asked: BTreeSet<Addr>,
    /// Since when.
    awaited: BTreeMap<Addr, Time>,
    /// When each is to be asked again, of those who were quick to say no.
    refused: BTreeMap<Addr, Time>,
    is_over: bool,
}

impl Canvass {
    pub fn new(now: Time) -> Self {
        Self { gained: now, fed: now, ..Self::default() }
    }

    /// For when a reader comes or leaves. Old suppliers are forgotten, or one that has gone for good would be waited for each time.
    pub fn handle_new_part(&mut self, now: Time) {
        let mut suppliers = std::mem::take(&mut self.suppliers);
        suppliers.retain(|_| now < self.supplied + INQUIRY);
        let broken_off =
            if suppliers.is_empty() { ChunkSet::default() } else { std::mem::take(&mut self.broken_off) };
        *self = Self { suppliers, supplied: self.supplied, broken_off, ..Self::new(now) };
    }

    pub fn hunger(&self, now: Time) -> Time {
        now - self.gained
    }

    /// Whom to borrow from, while nothing comes in any other way.
    pub fn helper(&self, now: Time) -> Option<Addr> {
        self.helper.filter(|_| self.fed + IDLE_BEAT < now)
    }

    /// It may only be restarting. We would wait for it in any case, but those whom we feed do not know of it.
    pub fn has_just_lost_a_supplier(&self, former_mates: &[Addr], lines: &Lines) -> bool {
        let is_lost = |it: &Addr| {
            // One that gives wrong bytes has not gone away, so there is nothing to wait for.
            let failure = lines.known_failure(*it, self.supplied.saturating_sub(RESTART));
            former_mates.contains(it) || failure.is_some_and(|it| !matches!(it.cause(), Cause::Faulty(_)))
        };
        // Only a planner may have proof of a freeze yet.
        lines.now < self.supplied + RESTART
            && (!self.broken_off.is_empty() || self.suppliers.iter().any(is_lost))
    }

    /// Returns whether the load may fail now. If not, [`Self::poll`] says when.
    pub fn allows_failure(&mut self) -> bool {
        self.is_last_resort = !self.round.as_ref().is_some_and(|round| round.is_over);
        !self.is_last_resort
    }

    pub fn handle_fetched(&mut self, source: Source, chunk: ChunkId, outcome: &Outcome, now: Time) {
        let has_landed = *outcome == Outcome::Landed;
        if source == Source::Storage {
            self.handle_own_read(outcome, now);
        }
        // A peer is asked only for what it has offered.
        match (source, outcome) {
            (_, Outcome::Landed) => _ = self.broken_off.remove(chunk),
            (Source::Peer(_), Outcome::Failed) => _ = self.broken_off.insert(chunk),
            _ => {}
        }
        let is_first_try =
            matches!((source, outcome), (Source::Peer(by), Outcome::Failed) if !self.suppliers.contains(&by));
        if let (Source::Peer(by) | Source::Lender(by), true) = (source, has_landed || is_first_try) {
            self.supplied = now;
            if !self.suppliers.contains(&by) {
                self.suppliers.insert(0, by);
                self.suppliers.truncate(MAX_SUPPLIERS);
            }
        }
        let is_helper = self.helper.map(Source::Lender) == Some(source);
        // The last sound chunks of a bad source may still be going round.
        if has_landed && (is_helper || !self.is_last_resort || self.question() == Some(chunk)) {
            let fed = if is_helper { self.fed } else { now };
            let Self { suppliers, supplied, broken_off, helper, .. } = std::mem::take(self);
            *self = Self { fed, suppliers, supplied, broken_off, helper, ..Self::new(now) };
        } else if let Some(helper) = self.helper.filter(|_| is_helper) {
            self.note_refusal(helper, now);
            (self.helper, self.unread) = (None, Some(chunk));
        }
    }

    /// What others said while storage was down says nothing now. Once only, or one that comes and goes would keep a load from ending.
    fn handle_own_read(&mut self, outcome: &Outcome, now: Time) {
        if *outcome == Outcome::Failed {
            self.outage.get_or_insert(now);
        } else if self.outage.take().is_some_and(|since| since + IDLE_BEAT < now) && !self.has_begun_again {
            self.has_begun_again = self.round.take().is_some();
        }
    }

    pub fn handle_answer(&mut self, by: Addr, chunk: Option<ChunkId>, can_read: bool, now: Time) {
        let Some(round) = self.round.as_mut().filter(|round| round.chunk == chunk) else { return };
        let Some(since) = round.awaited.remove(&by) else { return };
        if can_read && *self.helper.get_or_insert(by) != by {
            // It has its turn if the first fails us.
            round.asked.remove(&by);
        } else if !can_read && now < since + STALL {
            self.note_refusal(by, now);
        }
    }

    fn note_refusal(&mut self, by: Addr, now: Time) {
        let until = now + NO_LASTS.max(self.hunger(now) / 2);
        self.round.iter_mut().for_each(|round| _ = round.refused.insert(by, until));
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
        if let Some(round) = self.round.as_mut().filter(|_| !self.is_last_resort) {
            for (addr, _) in round.refused.extract_if(.., |_, until| *until < lines.now) {
                round.asked.remove(&addr);
                round.is_over = false;
            }
        }
        if self.helper.is_some() || !(is_due || self.is_last_resort || self.unread.is_some()) {
            return false;
        }
        let (now, me) = (lines.now, lines.me);
        let round =
            self.round.get_or_insert_with(|| Round { chunk: self.unread.or_else(chunk), ..Round::default() });
        round.awaited.retain(|_, since| now < *since + INQUIRY);
        if round.awaited.values().all(|&since| since + ANSWER < now) {
            // Mates come first. Each node begins with another, or all would borrow from the same one.
            let lists = known.into_iter().chain([&self.suppliers[..]]).enumerate();
            let all =
                lists.flat_map(|(rank, list)| list.iter().map(move |&it| (rank, lot(it, lot(me, 0)), it)));
            let left = BTreeSet::from_iter(all.filter(|(.., it)| *it != me && !round.asked.contains(it)));
            for (.., addr) in left.into_iter().take((round.asked.len() * WIDENING).max(1)) {
                if round.asked.insert(addr) {
                    round.awaited.insert(addr, now);
                    let has_supplied = self.suppliers.contains(&addr);
                    lines.act(Action::Inquire { peer: addr, chunk: round.chunk, has_supplied });
                }
            }
        }
        round.is_over = round.awaited.is_empty();
        round.is_over && std::mem::take(&mut self.is_last_resort)
    }
}

#[test]
fn a_no_is_asked_again_until_the_load_is_to_fail() {
    let (mut lines, mate) = (Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO), ([10, 0, 0, 2], 1).into());
    let mut canvass = Canvass::default();
    let mut asks_at = |canvass: &mut Canvass, seconds| {
        lines.now = Time::from_secs(seconds);
        canvass.poll(|| Some(0), true, [&[mate], &[], &[]], &mut lines);
        canvass.handle_answer(mate, Some(0), false, lines.now);
        lines.actions.pop_front().is_some()
    };
    assert_eq!(Vec::from_iter((6..100).filter(|&at| asks_at(&mut canvass, at))), [6, 17, 28, 43, 65, 98]);
    assert!(canvass.allows_failure());
    assert!(asks_at(&mut canvass, 200) && !canvass.allows_failure() && !asks_at(&mut canvass, 900));
}

#[test]
fn readers_that_keep_coming_do_not_keep_a_lost_supplier() {
    let mut canvass = Canvass::default();
    canvass.handle_fetched(Source::Lender(([10, 0, 0, 2], 1).into()), 0, &Outcome::Landed, ms(100_000));
    let kept = [110, 125, 140].map(|seconds| {
        canvass.handle_new_part(Time::from_secs(seconds));
        canvass.suppliers.len()
    });
    assert_eq!(kept, [1, 1, 0]);
}
