//! How an agent reads storage while no registry has answered it, and it remembers nobody.
//!
//! It may be one of thousands that each read a copy. So it begins at a place drawn by lot, and at first makes one read at a time
//! unless storage answers promptly. What they have read between them is then of use when they meet.

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Addr, Directory, Time, lot, ms,
    timing::{DEAD, PENALTY, PROOF},
    transfer::Window,
};

/// Slow reads may only show a store that is far away, which needs many at once. Promise 4 allows for this long.
const CAUTION: Time = ms(30_000);

#[derive(Default)]
pub struct Lone {
    is_alone: bool,
    /// In flight, and begun while we were alone.
    reads: ChunkSet,
    rests_until: Time,
    cautious_until: Option<Time>,
    /// When we first knew of another agent.
    met: Option<Time>,
}

impl Lone {
    /// Where the agent begins among so many chunks.
    pub fn start(directory: &Directory, me: Addr, chunks: u32) -> ChunkId {
        if directory.is_guess { (lot(me, 0) % u64::from(chunks.max(1))) as ChunkId } else { 0 }
    }

    pub fn handle_directory(&mut self, directory: &Directory, now: Time) {
        let has_company = directory.members.len() > 1 || directory.seats.len() > 1;
        self.met = has_company.then(|| self.met.unwrap_or(now));
        // Until then storage is still at work on the others' reads, and no planner knows what they will bring.
        self.is_alone = directory.is_guess || (self.is_alone && self.met.is_some_and(|at| now < at + PROOF));
        self.cautious_until = self.is_alone.then(|| self.cautious_until.unwrap_or(now + CAUTION));
    }

    /// Whether another read may begin beside these.
    pub fn has_room(&self, reads: &Window, now: Time) -> bool {
        let is_prompt = |(_, asked)| reads.latest().is_some_and(|took| took.max(now - asked) < DEAD);
        self.cautious_until.is_none_or(|until| until <= now)
            || (self.rests_until <= now && reads.oldest().is_none_or(is_prompt))
    }

    pub fn handle_read(&mut self, chunk: ChunkId) {
        if self.is_alone && self.met.is_none() {
            self.reads.insert(chunk);
        }
    }

    /// `took` is for one that has landed.
    pub fn handle_fetched(&mut self, chunk: ChunkId, took: Option<Time>, now: Time) {
        self.reads.remove(chunk);
        if let Some(took) = took.filter(|_| self.is_alone) {
            self.rests_until = now + (took.saturating_sub(DEAD) * 2).min(PENALTY);
        }
    }

    /// Whether this read is to be given up, and not to count as its domain's. No planner knew of the others' reads when it
    /// granted ours, and if storage is this crowded many of them are of the same chunk.
    pub fn is_forfeit(&self, chunk: ChunkId, now: Time) -> bool {
        self.reads.contains(chunk) && self.met.is_some_and(|at| at + PROOF < now)
    }
}
