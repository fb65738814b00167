//! Under a cap on the rate, a chunk is paid for before it is granted. The bytes come from the schedule's one bucket.
//!
//! A chunk that comes back unread is refunded. So what has been read never exceeds what the bucket has paid, whoever reads it.

use std::mem;

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Action, Part, Request, Time, lot,
    plan::roster::{Roster, entry::Reach},
    talk::{Command, Lines, Sizes},
    timing::{BEAT, DEAD, IDLE_BEAT},
};

/// An order is for a chunk, or for at most this much of the cap, in seconds.
const ORDER: f64 = 0.1;

#[derive(Default)]
pub struct Purse {
    /// Bytes a second. With none, everything is free.
    cap: Option<u64>,
    /// A planner may have no manifest, so it asks a loader.
    sizes: Option<Sizes>,
    /// When it last did, and how often it has. They may be megabytes, so each answer is awaited longer.
    asked_sizes: Option<(Time, u32)>,
    credit: u64,
    /// See [`Demand::drawn_bytes`](crate::Demand::drawn_bytes).
    pub drawn: u64,
    /// With no cap there are none.
    pub purchases: usize,
    /// By slice: the purchase that was last made of it.
    bought: Vec<usize>,
    /// The slice that is on offer.
    offered: Option<usize>,
    /// Granted, and to be refunded if they come back.
    paid: ChunkSet,
    /// Any loader may be reading this one for an inquiry, so it stays paid.
    checked: ChunkSet,
    /// Since the last order: the price of the first chunk that we could not afford, and of all.
    unafforded: Option<(u64, u64)>,
    /// Since when an order has been open.
    ordered: Option<Time>,
    /// How many chunks had landed when storage began to fail every loader.
    failing_since: Option<u64>,
    /// When one last had to wait.
    kept_waiting: Option<Time>,
}

impl Purse {
    pub fn new(cap: Option<u64>) -> Self {
        Self { cap, ..Self::default() }
    }

    pub fn handle_sizes(&mut self, sizes: Sizes) {
        self.sizes = self.sizes.take().or(self.cap.and(Some(sizes)));
    }

    pub fn handle_paid(&mut self, bytes: u64, now: Time) {
        self.kept_waiting = self.is_waiting(now).then_some(now).or(self.kept_waiting);
        (self.credit, self.ordered) = (self.credit.saturating_add(bytes), None);
    }

    pub fn handle_unpaid(&mut self, bytes: u32) {
        self.drawn = self.drawn.saturating_add(self.cap.map_or(0, |_| bytes.into()));
    }

    /// The schedule has forgotten the version, and its order with it.
    pub fn handle_withdrawn(&mut self) {
        self.ordered = None;
    }

    /// These may have been read, so another grant of them is paid for again.
    pub fn forfeit(&mut self, chunks: &ChunkSet) {
        self.paid.remove_all(chunks);
    }

    pub fn is_waiting(&self, now: Time) -> bool {
        self.ordered.is_some_and(|at| at + BEAT <= now)
    }

    /// Whether the cap is what sets the version's pace.
    pub fn is_tight(&self, now: Time) -> bool {
        self.is_waiting(now) || self.kept_waiting.is_some_and(|at| now < at + DEAD)
    }

    /// Due before any grant.
    pub fn settle(&mut self, roster: &Roster, lines: &mut Lines) {
        if let Some(sizes) = &self.sizes {
            let landed = self.paid.common(&roster.held);
            self.paid.remove_all(&landed);
            self.drawn = landed.iter().fold(self.drawn, |sum, it| sum.saturating_add(sizes.of(it)));
            let returned = self.paid.common(&roster.grants.pool).without(&self.checked);
            self.paid.remove_all(&returned);
            self.credit = returned.iter().fold(self.credit, |sum, it| sum.saturating_add(sizes.of(it)));
        } else if self.cap.is_some()
            && self.asked_sizes.is_none_or(|(at, count)| at + IDLE_BEAT * count <= lines.now)
        {
            let count = self.asked_sizes.map_or(0, |it| it.1);
            self.asked_sizes = ask_for_sizes(roster, count == 0, lines).then_some((lines.now, count + 1));
        }
    }

    /// Those of the `free` chunks whose slice has waited longest. Only a few may be affordable, and each part must get on.
    pub fn in_turn(&mut self, slices: &[Part], free: ChunkSet) -> ChunkSet {
        if self.cap.is_none() {
            return free;
        }
        self.bought.resize(slices.len(), 0);
        self.offered =
            (0..slices.len()).filter(|&at| slices[at].count(&free) > 0).min_by_key(|&at| self.bought[at]);
        self.offered.map_or(&Part::WHOLE, |at| &slices[at]).select(free)
    }

    /// Pays for as many of these as it can, `first` ones first, and returns them.
    pub fn buy(&mut self, chunks: ChunkSet, first: &ChunkSet) -> ChunkSet {
        let Some(sizes) = &self.sizes else {
            return if self.cap.is_none() { chunks } else { ChunkSet::default() };
        };
        let mut bought = chunks.common(&self.checked).common(&self.paid);
        let chunks = chunks.without(&bought);
        for chunk in chunks.common(first).iter().chain(chunks.without(first).iter()) {
            let price = sizes.of(chunk);
            match &mut self.unafforded {
                None if price <= self.credit => {
                    self.credit -= price;
                    bought.insert(chunk);
                }
                short => short.get_or_insert((price, 0)).1 += price,
            }
        }
        self.purchases += usize::from(!bought.is_empty());
        if let Some(slice) = self.offered.take().filter(|_| !bought.is_empty()) {
            self.bought[slice] = self.purchases;
        }
        self.paid.add_all(&bought);
        bought
    }

    /// Whether loaders may be asked to try this chunk.
    pub fn buy_check(&mut self, chunk: ChunkId) -> bool {
        self.checked = [chunk].into_iter().collect();
        !self.buy(self.checked.clone(), &ChunkSet::default()).is_empty()
    }

    /// Due after any grants. Orders what they lacked, if the schedule knows the version.
    pub fn order(&mut self, is_known: bool, roster: &Roster, lines: &mut Lines) {
        let Some((short, cap)) = mem::take(&mut self.unafforded).zip(self.cap) else { return };
        let is_failing = roster.unblamed().all(|it| it.storage_failures > 0);
        self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(roster.grants.landed));
        // What storage refuses is refunded, and pays for the next try. More would only lie idle, unless an inquiry waits for it.
        let is_trying = self.failing_since == Some(roster.grants.landed)
            && !roster.grants.granted().is_empty()
            && self.checked.is_subset(&self.paid);
        if is_known && self.ordered.is_none() && !is_trying {
            let (next, all) = short;
            let bytes = all.min((cap as f64 * ORDER) as u64).max(next).saturating_sub(self.credit);
            lines.act(Action::Request(Request::Pay(bytes)));
            self.ordered = Some(lines.now);
        }
    }
}

/// Asks one follower that is loading, if there is any. That is our own if it may be, and otherwise drawn by lot.
pub fn ask_for_sizes(roster: &Roster, may_be_own: bool, lines: &mut Lines) -> bool {
    let draw = lines.now.as_millis() as u64;
    let loaders = roster.present().filter(|it| it.is_loading());
    let chosen =
        loaders.min_by_key(|it| (!(may_be_own && it.reach == Reach::Home), it.health, lot(it.addr, draw)));
    chosen.inspect(|it| roster.command(it.addr, Command::TellSizes, lines)).is_some()
}
