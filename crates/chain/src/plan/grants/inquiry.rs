//! Telling a bad source from a node's bad view of it.
//!
//! A node whose storage refuses a version, or serves it wrong, blames only its own storage and stops
//! reading it. Others then read its chunks, and usually that is the end of it. If nobody can supply a
//! chunk that one node found wrong, every loader tries that one chunk, even if it has failed on others,
//! so a single node that can read it is heard, and reads on. Only then are loads given up, and only on the
//! nodes that have seen a fault for themselves.
//!
//! Each new load tries its storage afresh, which is a moment's hope. So hope stops the clocks and does not set them back,
//! or nodes that keep arriving or retrying would hold the others for ever. For a while, so does anyone who has yet to answer.

use std::mem;

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Time, ms,
    talk::Command,
    timing::{BEAT, IDLE_BEAT, STALL},
};

/// Bounds the wait for loaders that cannot reach storage at all, and for thousands of lenders to take turns.
const PATIENCE: Time = ms(10_000);
/// Bounds the wait for the absent. A dead senior hides its domain until its registration of 10 s has run out.
const ABSENCE: Time = ms(15_000);

/// What the fleet lacks, and some node could not read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Missing {
    Manifest,
    Chunk(ChunkId),
}

/// Who has yet to blame its storage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hope {
    /// Some node whose reads, or those of its lender, are not failing. No clock runs while there is one.
    Readers,
    /// Some node that wants the version, though its reads fail.
    Loaders,
    /// Only idle nodes.
    Lenders,
    Nobody,
}

#[derive(Default)]
pub struct Inquiry {
    /// And since when.
    missing: Option<(Missing, Time)>,
    /// How long ago everyone was first told to try it, since the last lender failed. It runs only while there is no hope.
    checked: Option<Time>,
    /// How long it has been missing. Neither counts the time in which the clocks stood still.
    waited: Time,
    /// How long the absent have been waited for, in all inquiries. A load that outlasts one must not wait again.
    awaited: Time,
    /// The first chunk that they were waited for. Only its arrival renews the wait, since retries of a bad source gain others.
    awaited_for: Option<ChunkId>,
    /// A chunk has come, which gave back the time that the manifest took.
    has_begun: bool,
    polled: Time,
    /// How many chunks the fleet held when last asked.
    held: u64,
    quiet_until: Time,
}

impl Inquiry {
    /// A slow read is under way, or a lender has used up its turn. The next must have as long.
    pub fn put_off(&mut self) {
        self.waited = Time::ZERO;
    }

    /// A node that gains the fleet a chunk can read, though it fails in between. Retries of a bad source soon gain none.
    pub fn note_held(&mut self, held: &ChunkSet) {
        // Once only, since each retry of a bad source may have to wait for the manifest again.
        if self.awaited_for.is_none() && !held.is_empty() && !mem::replace(&mut self.has_begun, true) {
            self.awaited = Time::ZERO;
        }
        if mem::replace(&mut self.held, held.len()) < held.len() {
            self.put_off();
        }
        if self.awaited_for.take_if(|chunk| held.contains(*chunk)).is_some() {
            self.awaited = Time::ZERO;
        }
    }

    pub fn chunk(&self) -> Option<ChunkId> {
        if let Some((Missing::Chunk(chunk), _)) = self.missing { Some(chunk) } else { None }
    }

    /// Returns a command for every node. `is_anyone_absent` says that `hope` may have left out a node that can help.
    pub fn poll(
        &mut self,
        missing: Option<Missing>,
        hope: Hope,
        is_anyone_absent: bool,
        now: Time,
    ) -> Option<Command> {
        let known = self.missing.filter(|&(known, _)| Some(known) == missing);
        self.checked.take_if(|_| known.is_none() || hope == Hope::Lenders);
        self.missing = known.or(missing.map(|missing| (missing, now)));
        let elapsed = now - mem::replace(&mut self.polled, now);
        let awaits_absent = is_anyone_absent && known.is_some() && self.awaited < ABSENCE;
        if is_anyone_absent {
            self.awaited_for = self.awaited_for.or(self.chunk());
        }
        if awaits_absent {
            self.awaited += elapsed;
        }
        if known.is_none() {
            self.waited = Time::ZERO;
        } else if hope != Hope::Readers && !awaits_absent {
            self.waited += elapsed;
            self.checked = self.checked.map(|ago| if hope == Hope::Nobody { ago + elapsed } else { ago });
        }
        let (missing, since) = self.missing.filter(|_| self.quiet_until <= now)?;
        let command = match (missing, hope, self.waited) {
            // In a mass restart, the node that can help may be a moment later than the one that needs it.
            (_, Hope::Nobody, _) if self.checked.is_some_and(|ago| ago >= BEAT * 6) => Command::GiveUp,
            (_, _, waited) if waited >= PATIENCE && hope != Hope::Readers => Command::GiveUp,
            // As after every mistyped digest.
            (Missing::Manifest, Hope::Lenders, waited) if waited >= STALL => Command::GiveUp,
            // A returned chunk waits for the next grant, and heads ask for one every second.
            _ if hope != Hope::Nobody && now < since + IDLE_BEAT => return None,
            (Missing::Manifest, Hope::Readers | Hope::Loaders, _) => return None,
            _ => {
                self.checked = self.checked.or((hope == Hope::Nobody).then_some(Time::ZERO));
                // Any check brings back the lenders that have stood down for being busy.
                Command::Check(if let Missing::Chunk(chunk) = missing { chunk } else { 0 })
            }
        };
        if matches!(command, Command::GiveUp) {
            self.missing = None;
        }
        // Commands are repeated for those who arrive meanwhile.
        self.quiet_until = now + BEAT * 2;
        Some(command)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first command that comes, and after how many milliseconds.
    fn first_command(missing: impl Fn(u64) -> Option<Missing>, hope: Hope) -> Option<(u64, String)> {
        let mut inquiry = Inquiry::default();
        let poll = |at| Some((at, format!("{:?}", inquiry.poll(missing(at), hope, false, ms(at))?)));
        (0..60_000).step_by(50).find_map(poll)
    }

    #[test]
    fn loads_are_given_up_soon_only_if_nobody_is_left_to_try() {
        let chunk = |_| Some(Missing::Chunk(7));
        assert_eq!(first_command(|_| Some(Missing::Manifest), Hope::Nobody), Some((0, "Check(0)".into())));
        assert_eq!(first_command(chunk, Hope::Nobody), Some((0, "Check(7)".into())));
        assert_eq!(first_command(chunk, Hope::Lenders), Some((1000, "Check(7)".into())));
        assert_eq!(first_command(chunk, Hope::Loaders), Some((1000, "Check(7)".into())));
        assert_eq!(first_command(|_| None, Hope::Nobody), None);
    }

    #[test]
    fn what_is_missing_is_given_up_soon_after_everyone_has_tried_it_and_never_while_one_is_reading() {
        for missing in [Missing::Manifest, Missing::Chunk(7)] {
            for (hope, expected) in [(Hope::Nobody, Some(1500)), (Hope::Readers, None)] {
                let mut inquiry = Inquiry::default();
                let mut poll = |at| inquiry.poll(Some(missing), hope, false, ms(at));
                assert_eq!(
                    (0..60_000).step_by(50).find(|&at| matches!(poll(at), Some(Command::GiveUp))),
                    expected
                );
            }
        }
    }

    #[test]
    fn the_absent_are_waited_for_only_once() {
        let mut inquiry = Inquiry::default();
        let mut poll = |at| inquiry.poll(Some(Missing::Chunk(7)), Hope::Nobody, true, ms(at));
        let ends = (0..19_000).step_by(50).filter(|&at| matches!(poll(at), Some(Command::GiveUp)));
        assert_eq!(Vec::from_iter(ends), [16_500, 18_500]);
    }

    #[test]
    fn retries_that_gain_other_chunks_do_not_renew_the_wait_for_the_absent() {
        let mut inquiry = Inquiry::default();
        let is_given_up = |&at: &u64| {
            inquiry.note_held(&ChunkSet::all(at as u32 / 4000));
            let command = inquiry.poll(Some(Missing::Chunk(99)), Hope::Nobody, true, ms(at));
            matches!(command, Some(Command::GiveUp))
        };
        assert_eq!((0..60_000).step_by(50).find(is_given_up), Some(16_500));
    }

    #[test]
    fn a_wait_for_the_manifest_leaves_as_long_for_a_later_chunk() {
        let mut inquiry = Inquiry::default();
        for at in (0..11_000).step_by(50) {
            inquiry.poll(Some(Missing::Manifest), Hope::Nobody, true, ms(at));
        }
        inquiry.note_held(&ChunkSet::all(7));
        let mut poll = |at| inquiry.poll(Some(Missing::Chunk(7)), Hope::Nobody, true, ms(at));
        let end = (11_000..22_000).step_by(50).find(|&at| matches!(poll(at), Some(Command::GiveUp)));
        assert!(end.is_none(), "given up at {end:?}");
    }

    #[test]
    fn nothing_is_commanded_while_others_keep_supplying_what_is_missing() {
        let moving_on = |at| Some(Missing::Chunk(at as u32 / 900));
        assert_eq!(first_command(moving_on, Hope::Loaders), None);
    }

    #[test]
    fn a_loader_that_never_reaches_storage_does_not_hold_up_the_rest_for_ever() {
        assert_eq!(
            first_command(|_| Some(Missing::Manifest), Hope::Loaders),
            Some((10_000, "GiveUp".into()))
        );
    }
}
