//! Showing that no follower can supply a chunk: each has said that it lacks it, or has failed.

use std::mem;

use chainload_model::ChunkSet;

use super::{Roster, entry::Entry};
use crate::{
    Cause, Level, Proof, Time,
    health::Health,
    ms,
    plan::grants::account::Proofs,
    talk::{Command, Lines, Message},
};

/// The registry takes well under this to announce an agent. One that started just before a chunk was dropped may hold it.
const ANNOUNCEMENT: Time = ms(1000);

/// The witness to what every follower has said that it holds.
pub struct Census(());

impl Roster {
    /// Gains are reported late or not at all, so ask before calling a chunk lost. Returns what it asked about.
    pub fn take_census(&mut self, lines: &mut Lines) -> Option<ChunkSet> {
        let is_early = self.dropped_at.is_some_and(|at| lines.now < at + ANNOUNCEMENT);
        if !self.queried.is_empty() && !is_early && self.unanswered().next().is_none() {
            (self.queried, self.is_dirty) = (ChunkSet::default(), true);
        }
        let lost = Some(mem::take(&mut self.lost).without(&self.held)).filter(|lost| !lost.is_empty())?;
        // A member reports all that it has gained, whatever it is asked.
        let asked = if self.level == Level::Fleet { lost.clone() } else { ChunkSet::default() };
        self.tell_all(&Message::Command(Command::Census(asked.into())), lines);
        self.entries.values_mut().for_each(|entry| entry.unanswered_censuses += 1);
        self.queried.add_all(&lost);
        self.is_dirty = true;
        Some(lost)
    }

    /// Those who owe an answer to a census.
    fn unanswered(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| entry.unanswered_censuses > 0 && entry.health != Health::Failed)
    }

    /// Whether any of them is worth waiting for.
    pub fn awaits_census(&self) -> bool {
        self.unanswered().any(|entry| entry.health != Health::Silent && !entry.is_suspect)
    }

    pub fn queried(&self) -> &ChunkSet {
        &self.queried
    }

    /// Chunks that may exist on a follower that has not failed, whether or not `held` has them.
    pub fn trapped(&self) -> ChunkSet {
        let mut trapped = self.trapped.clone();
        trapped.add_all(&self.queried);
        trapped
    }

    /// Those of `chunks` that no follower can supply, and why not.
    pub fn prove_lost(&self, chunks: &ChunkSet, lines: &Lines) -> Proofs {
        let is_whole = || self.is_whole(lines) && !self.present().any(|entry| entry.state.is_incomplete);
        if chunks.is_empty() || !is_whole() {
            return Proofs::new();
        }
        let mut rest = chunks.clone();
        for may_exist in [&self.held, &self.lost, &self.trapped, &self.queried, &self.grants.forgone()] {
            rest.remove_all(may_exist);
        }
        let uncounted = self.entries.values().filter_map(|entry| Some((entry.failure?, &entry.have)));
        let mut proofs = Proofs::new();
        for (proof, had) in self.written_off.values().map(|(proof, had)| (*proof, had)).chain(uncounted) {
            proofs.push((proof, rest.common(had)));
            rest.remove_all(had);
        }
        // One whom we have not asked may hold anything.
        let unasked = self.why_alone.or_else(|| self.roll_call.excuse(lines));
        proofs.push((unasked.unwrap_or(Proof::new(Census(()), Cause::Dropped)), rest));
        proofs.retain(|(_, chunks)| !chunks.is_empty());
        proofs
    }
}
