//! From a refusal by our own storage to the failure of a load: whom we wait for, and when we try again.

use super::{Load, Member, OwnBlame};
use crate::{
    Directory, Failure, Note, Part, Source, Time, Want,
    talk::{Command, Lines},
    timing::{DEAD, PENALTY, STUCK},
};

impl Member {
    pub fn handle_manifest_failed(&mut self, source: Source, failure: Option<Failure>, lines: &mut Lines) {
        self.manifest_fetcher.handle_failed(source, failure.is_some(), lines.now);
        if let Some(failure) = failure.filter(|_| self.want == Want::Manifest) {
            self.blame_storage(failure, lines);
        }
    }

    /// A node that wants the version goes by its own reads, since the other may have named it wrongly.
    pub fn handle_lending_failed(&mut self, failure: Failure, lines: &mut Lines) {
        // While loads hang on one chunk, we stand down only for failing on that one.
        let checked = self.checked.filter(|_| lines.now < self.checked_at + DEAD);
        let is_beside_the_point = failure.chunk().zip(checked).is_some_and(|(failed, it)| failed != it);
        if self.want == Want::Nothing && !is_beside_the_point {
            self.blame_storage(failure, lines);
        }
    }

    /// What we have failed to lend may be there under this one.
    pub fn handle_new_name(&mut self) {
        self.blame.take_if(|_| self.want == Want::Nothing);
    }

    pub(super) fn blame_storage(&mut self, failure: Failure, lines: &mut Lines) {
        if self.want != Want::Nothing {
            self.doubted_until = lines.now + PENALTY;
        }
        match &mut self.blame {
            Some(blame) => blame.handle_failed(&failure, lines.now),
            None => {
                lines.note(Note::Blamed(failure.clone()));
                self.blame = Some(OwnBlame::new(failure, lines.now));
            }
        }
    }

    /// An inquiry is into the one chunk that everyone was asked to check, and says nothing of a part without it.
    /// That waits for an inquiry of its own. But they come one after another, and a hopeless load must fail within a minute,
    /// so one that has long had nothing ends with any.
    pub(super) fn outlasts_inquiry(&self, now: Time) -> bool {
        let running = self.load.as_ref().filter(|load| load.is_running);
        let Some((load, chunk)) = running.zip(self.checked) else { return false };
        (self.canvass.hunger(now) < PENALTY || self.is_fetching_from_peers())
            && !load.needs.part.contains(chunk)
    }

    /// Returns whether the load is to fail now.
    pub(super) fn poll_canvass(&mut self, known: &Directory, lines: &mut Lines) -> bool {
        let Some(blame) = self.blame.as_ref().filter(|_| self.want != Want::Nothing) else { return false };
        let hunger = self.canvass.hunger(lines.now);
        // It runs beside the planner's inquiry, so that the silent are not waited for twice.
        let is_stuck = hunger > STUCK
            && (self.waits_until < lines.now
                || self.canvass.has_just_lost_a_supplier(&self.former_mates, lines));
        // A part is also told to wait for others' loads, which may take any time.
        let is_left_out =
            hunger > PENALTY && self.load.as_ref().is_some_and(|it| it.needs.part != Part::WHOLE);
        let is_due = (is_stuck || is_left_out) && !self.load.as_ref().is_some_and(Load::is_fetching);
        let chunk = || {
            let needs = &self.load.as_ref()?.needs;
            let all = 0..needs.manifest.chunk_count();
            self.checked.into_iter().chain(blame.failure().chunk()).chain(all).find(|&it| needs.lacks(it))
        };
        self.canvass.poll(chunk, is_due, [&known.members, &known.seats, &self.former_mates], lines)
    }

    /// Our storage is blamed, and nobody else has supplied anything for a long while. We ask it once more, and wait for no planner.
    pub(super) fn handle_lapse(&mut self, lines: &mut Lines) {
        match self.load.as_mut().filter(|load| load.is_running) {
            Some(load) if load.is_fetching() => {}
            Some(load) => {
                let failed = self.blame.as_ref().and_then(|blame| blame.failure().chunk());
                let failed = failed.filter(|&chunk| load.needs.wanted.contains(chunk));
                if let Some(chunk) = failed.or(load.needs.wanted.without(&load.needs.restoring).min()) {
                    load.head.check(chunk);
                    load.check_own(chunk, lines);
                }
            }
            // A manifest fetcher has kept trying its own storage.
            None if self.want == Want::Manifest => {
                let has_run_out =
                    self.manifest_fetcher.has_run_out(lines.now) && self.waits_until < lines.now;
                if self.follower.planner().is_none() || has_run_out {
                    self.obey(Command::GiveUp, lines);
                }
            }
            None => self.blame = None,
        }
    }
}
