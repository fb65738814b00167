//! Reads that are late, and taking them back.

use chainload_model::ChunkId;

use super::{Channel, Head, runs};
use crate::{
    Action, Addr, Cause, Note, Proof, Source, Time,
    member::read_meter,
    proof::is_long_overdue,
    talk::Lines,
    timing::{DEAD, LATE_READ, PROOF, STALL},
    transfer::{Needs, Window},
};

/// The witness to how long a lender has kept us waiting.
pub struct Recall(());

impl Head {
    /// Notes the reads that are late, so that another domain may make them too, and stops those that `can_replace` names.
    pub fn watch_late(
        &mut self,
        needs: &Needs,
        lines: &mut Lines,
        can_replace: impl Fn((ChunkId, Time), &Window, &Lines) -> bool,
    ) {
        self.recalled.retain(|&chunk, _| !needs.have.contains(chunk));
        for (chunk, _) in self.recalled.extract_if(.., |_, at| *at + PROOF < lines.now) {
            self.returned.insert(chunk);
        }
        for (&source, Channel { window, depth, following, .. }) in &self.channels {
            // Only the planner can tell whether what is usual here is slow.
            let patience = depth.usual(0).map_or(DEAD, |usual| (usual * 2).clamp(LATE_READ, DEAD));
            for (chunk, asked) in window.chunks() {
                let patience =
                    if following.contains(chunk) { patience * runs::MAX_CHUNKS / 2 } else { patience };
                let is_late = self.late.contains(chunk) || lines.waited(depth.due_since(asked)) > patience;
                if !is_late || self.abandoned.contains(chunk) {
                    continue;
                }
                if self.late.insert(chunk) {
                    self.newly_late.insert(chunk);
                }
                if self.lone.is_forfeit(chunk, lines.now) || can_replace((chunk, asked), window, lines) {
                    self.abandoned.insert(chunk);
                    self.recalled.extend((source != Source::Storage).then_some((chunk, lines.now)));
                    lines.act(Action::AbortRead(source, chunk));
                }
            }
        }
    }

    /// Stops the reads that an outpaced node has had for long, to be granted afresh.
    pub fn cancel_outpaced(&mut self, lines: &mut Lines) {
        for (&source, channel) in self.channels.iter().filter(|(_, it)| it.is_outpaced) {
            // A slow lender is better than none.
            let may_cancel = source == Source::Storage || !self.needs_lenders();
            for (chunk, asked) in channel.window.chunks().filter(|_| may_cancel) {
                if lines.waited(asked) >= read_meter::SPAN
                    && self.cancelled.insert(chunk)
                    && self.abandoned.insert(chunk)
                {
                    lines.act(Action::AbortRead(source, chunk));
                }
            }
        }
    }

    /// Takes reads back from a lender that has failed, or is long overdue both by what reads take it and by what they take us,
    /// once we have none left to make.
    pub fn recall_overdue(&mut self, is_running: bool, lines: &mut Lines) {
        let own = Some(self.own_reads().0).filter(|own| is_running && own.is_empty() && !lines.is_full());
        // The last read may have queued behind a few of ours, or shown that storage has slowed down.
        let Some(ours) = own.and_then(|own| Some(own.fastest()?.max(own.latest()? / 4))) else { return };
        for (&source, channel) in &mut self.channels {
            let (Source::Lender(lender), Some((_, asked))) = (source, channel.window.oldest()) else {
                continue;
            };
            let waited = lines.waited(channel.depth.due_since(asked));
            let is_overdue = self.permit.heads > 0
                && channel.usual().is_some_and(|it| is_long_overdue(waited, it.max(ours)));
            let overdue = is_overdue.then(|| Proof::new(Recall(()), Cause::Overdue(lender)));
            if let Some(proof) = lines.known_failure(lender, asked).filter(|_| waited > STALL).or(overdue) {
                lines.note(Note::Proven { proof, chunks: Some(channel.window.len() as u64) });
                channel.was_overdue = true;
                lines.act(Action::Abort(source));
            }
        }
    }

    /// What we are reading when our link falls is better read by others, and its queue keeps us from saying so.
    pub fn set_fallen(&mut self, has_fallen: bool, has_peers: bool, lines: &mut Lines) {
        self.has_fallen = has_fallen;
        // Only once, or no read might ever end. With nobody else to fetch from, we would only begin them again.
        if has_fallen && has_peers && !self.only_borrows && !std::mem::replace(&mut self.has_let_go, true) {
            self.abandon_reads(lines);
            self.abandoned = self.windows().flat_map(Window::chunks).map(|(chunk, _)| chunk).collect();
            self.abort_borrowing(|_| true, lines);
        }
    }

    fn abandon_reads(&mut self, lines: &mut Lines) {
        self.abandoned = self.own_reads().0.chunks().map(|(chunk, _)| chunk).collect();
        lines.act(Action::Abort(Source::Storage));
    }

    /// The same, with what lenders read for us.
    pub fn abandon_all(&mut self, lines: &mut Lines) {
        self.abandoned = self.windows().flat_map(Window::chunks).map(|(chunk, _)| chunk).collect();
        lines.act(Action::Abort(Source::Storage));
        self.abort_borrowing(|_| true, lines);
    }

    pub fn abort_borrowing(&self, from: impl Fn(Addr) -> bool, lines: &mut Lines) {
        for (source, window) in self.sources() {
            if matches!(source, Source::Lender(lender) if from(lender)) && !window.is_empty() {
                lines.act(Action::Abort(source));
            }
        }
    }

    /// And it counts as read.
    pub fn has_abandoned(&self, chunk: ChunkId, now: Time) -> bool {
        self.abandoned.contains(chunk) && !self.lone.is_forfeit(chunk, now)
    }
}
