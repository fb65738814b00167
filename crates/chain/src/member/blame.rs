//! Why a node has stopped reading its own storage, for itself or for others.

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Failure, Time,
    timing::{IDLE_BEAT, PENALTY, STUCK},
};

pub struct OwnBlame {
    failure: Failure,
    /// The chunks that storage has refused since, or `None` if it has refused the whole version.
    refused: Option<ChunkSet>,
    began: Time,
    /// When a read last failed like this, and for how long we have been paused since.
    failed_at: Time,
    paused: Time,
    /// It is renewed whenever a chunk comes from elsewhere.
    until: Time,
    /// The planner has said that nobody can help.
    is_hopeless: bool,
}

impl OwnBlame {
    pub fn new(failure: Failure, now: Time) -> Self {
        Self {
            refused: failure.chunk().map(|chunk| ChunkSet::from_iter([chunk])),
            failure,
            began: now,
            failed_at: now,
            paused: Time::ZERO,
            until: now + PENALTY,
            is_hopeless: false,
        }
    }

    pub fn failure(&self) -> &Failure {
        &self.failure
    }

    /// Whether it says nothing about this chunk. A mirror that lacks one file may well have the next.
    pub fn spares(&self, chunk: ChunkId) -> bool {
        matches!(self.failure, Failure::BadSource(failed, _) if failed != chunk)
    }

    /// The chunks of those `parts` in which storage has refused nothing, if there are any.
    pub fn sound_parts(&self, parts: &[ChunkSet]) -> Option<ChunkSet> {
        let (refused, mut sound) = (self.refused.as_ref()?, ChunkSet::default());
        parts.iter().filter(|part| !part.meets(refused)).for_each(|part| sound.add_all(part));
        (!sound.is_empty()).then_some(sound)
    }

    pub fn handle_failed(&mut self, failure: &Failure, now: Time) {
        match (&mut self.refused, failure.chunk()) {
            (Some(refused), Some(chunk)) => _ = refused.insert(chunk),
            _ => self.refused = None,
        }
        if *failure == self.failure {
            (self.failed_at, self.paused) = (now, Time::ZERO);
        }
    }

    pub fn handle_landed(&mut self, now: Time) {
        (self.until, self.is_hopeless) = (now + PENALTY, false);
    }

    pub fn handle_pause(&mut self, length: Time) {
        self.paused += length;
    }

    /// With nothing landing, our storage may have been mended, and be the only way left.
    pub fn has_lapsed(&self, now: Time) -> bool {
        self.until < now
    }

    /// Whether lenders that stood down over another's name may not have heard ours yet, or not have answered.
    pub fn is_new(&self, now: Time) -> bool {
        now < self.began + IDLE_BEAT
    }

    pub fn is_hopeless(&self) -> bool {
        self.is_hopeless
    }

    /// The failure, if it is fresh enough to fail a load on. Otherwise it lapses, and storage is tried again.
    pub fn give_up(&mut self, now: Time) -> Option<Failure> {
        (self.until, self.is_hopeless) = (now, true);
        (now + self.paused <= self.failed_at + STUCK * 2).then(|| self.failure.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blame() -> OwnBlame {
        OwnBlame::new(Failure::UnknownVersion(String::new()), Time::ZERO)
    }

    #[test]
    fn only_a_fresh_failure_fails_a_load_however_often_the_blame_is_renewed() {
        assert!(blame().give_up(STUCK).is_some());
        let mut renewed = blame();
        renewed.handle_landed(PENALTY);
        assert!(!renewed.has_lapsed(PENALTY * 2) && renewed.give_up(PENALTY).is_none());
    }

    #[test]
    fn a_long_pause_makes_a_failure_stale() {
        let mut blame = blame();
        blame.handle_pause(PENALTY);
        assert!(blame.give_up(Time::ZERO).is_none());
    }
}
