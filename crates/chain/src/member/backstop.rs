//! What keeps promise 4 when all else has failed: a load that is given nothing for long reads its own storage.
//!
//! It has one clock, which only a chunk sets back. It needs no proof and nobody's leave, so no plan, however wrong and
//! however often it changes, can stop it. Others can only slow the clock, by giving the load reason to hope: a far
//! chain or slow storage is then waited for, and promise 5 is kept. The load stays in its ring meanwhile, and stops
//! reading as soon as a chunk comes in any other way, so nodes that starve together still read about one copy.

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Note, Proof, Time, lot, ms,
    talk::Lines,
    timing::{IDLE_BEAT, PENALTY, STALL, STUCK},
};

/// Longer than every other way out takes.
const STARVED: Time = ms(25_000);
/// Nodes that starve together begin this far apart, so that the first can feed the others.
const SPREAD_MS: u64 = 8000;
/// How many times longer a load waits while it has reason to hope.
const HOPE: u32 = 10;

#[derive(Default)]
pub struct Backstop {
    /// When a chunk last came in the usual way, and how far the clock has run since.
    fed: Time,
    hunger: Time,
    ticked: Time,
    /// When we last began a read unbidden, and those that have yet to end.
    read: Option<Time>,
    reads: ChunkSet,
    /// When it gave way to a peer that offered what it was reading. That happens once between two chunks.
    stood_aside: Option<Time>,
}

impl Backstop {
    pub fn new(now: Time) -> Self {
        Self { fed: now, ticked: now, ..Self::default() }
    }

    pub fn tick(&mut self, has_hope: bool, now: Time) {
        self.hunger += (now - std::mem::replace(&mut self.ticked, now)) / if has_hope { HOPE } else { 1 };
    }

    /// One long pause of our own is not starvation, but many are.
    pub fn handle_stop(&mut self, length: Time) {
        self.hunger += length.min(STUCK);
    }

    /// The manifest took so long through our own jammed link. The load has waited that long already.
    pub fn handle_late_manifest(&mut self, took: Time) {
        self.hunger += took.min(STUCK * 3);
    }

    /// A failure is proven, so promise 5 gives no reason to wait.
    pub fn handle_proof(&mut self, proof: Proof, lines: &mut Lines) {
        lines.note(Note::Proven { proof, chunks: None });
        self.read = Some(lines.now);
    }

    /// Storage is no quicker than our peers were, so only the clock counts again.
    pub fn stand_down(&mut self) {
        self.read = None;
    }

    pub fn may_stand_aside(&self) -> bool {
        self.stood_aside.is_none()
    }

    pub fn stand_aside(&mut self, now: Time) {
        self.stood_aside = Some(now);
    }

    /// Returns whether it is the first of a spell.
    pub fn handle_read(&mut self, chunk: ChunkId, now: Time) -> bool {
        self.reads.insert(chunk);
        self.read.replace(now).is_none_or(|last| last + PENALTY < now)
    }

    pub fn handle_fetched(&mut self, chunk: ChunkId, has_landed: bool, now: Time) {
        self.stood_aside.take_if(|_| has_landed);
        if !self.reads.remove(chunk) && has_landed {
            (self.fed, self.hunger) = (now, Time::ZERO);
        }
    }

    pub fn is_due(&self, lines: &Lines) -> bool {
        // One stray chunk must not start the whole wait again.
        let is_relapse =
            self.read.is_some_and(|at| lines.now < at + PENALTY) && self.fed + IDLE_BEAT < lines.now;
        (is_relapse || self.has_run_out(lines)) && self.stood_aside.is_none_or(|at| at + STALL < lines.now)
    }

    pub fn has_run_out(&self, lines: &Lines) -> bool {
        self.hunger > STARVED + ms(lot(lines.me, 0) % SPREAD_MS)
    }
}
