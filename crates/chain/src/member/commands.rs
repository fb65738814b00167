//! What a member does on its planner's word.

use chainload_model::ChunkSet;

use super::{ManifestFetcher, Member};
use crate::{
    Action, Source, Want,
    talk::{Command, ConnId, Lines, Message, Sizes},
    timing::PENALTY,
};

impl Member {
    pub fn handle_planner(&mut self, conn: ConnId, message: Message, lines: &mut Lines) {
        let was_dismissed = self.follower.is_dismissed();
        match self.follower.handle_message(conn, message) {
            // That inquiry was into the loads before ours. Another follows.
            Some(Message::Command(Command::GiveUp))
                if self.blame.as_ref().is_some_and(|blame| blame.is_new(lines.now)) => {}
            Some(Message::Command(Command::GiveUp)) if self.outlasts_inquiry(lines.now) => {}
            Some(Message::Command(command)) => self.obey(command, lines),
            None if self.follower.is_dismissed() && !was_dismissed => {
                self.is_sought = self.want != Want::Nothing
            }
            _ => {}
        }
    }

    /// A summons that was hung up before we could answer is from a planner that is done. To seek another would wake it again.
    pub fn handle_planner_closed(&mut self, conn: ConnId, lines: &mut Lines) {
        if !self.is_sought && self.follower.has_just_joined(conn, lines.now) {
            self.follower.leave(lines);
            self.is_enlisted = false;
        }
        self.follower.handle_closed(conn, lines.now);
    }

    pub(super) fn obey(&mut self, command: Command, lines: &mut Lines) {
        match (command, &mut self.load) {
            (Command::ManifestFrom(source), None) if self.want == Want::Manifest => {
                self.manifest_fetcher.fetch(source, lines);
            }
            (Command::ManifestFrom(Source::Lender(lender)), Some(load))
                if load.is_running && self.blame.is_some() =>
            {
                lines.act(Action::TellName(lender));
            }
            (Command::Wait, _) => self.waits_until = lines.now + PENALTY,
            (Command::Census(_), _) => self.follower.news.answers += 1,
            (Command::Lend(granted, refused), _) => {
                // The next planner must hear of these from now on, though their reads have yet to begin.
                let granted = granted.common(&self.errands);
                self.unread.add_all(&granted.without(&self.spent));
                self.spent.add_all(&granted);
                self.answer_errands(&granted, true, lines);
                self.answer_errands(&refused, false, lines);
            }
            (Command::Dismiss, _) => {
                self.was_fed = false;
                self.follower.leave(lines);
                self.is_enlisted = self.want != Want::Nothing;
                self.is_sought = self.is_enlisted;
                self.blame.take_if(|_| !self.is_enlisted);
                self.since = self.since.filter(|_| self.is_enlisted);
            }
            (Command::Plan(plan), load) => {
                load.iter_mut().for_each(|load| load.follow(&plan, lines));
                self.was_fed |= plan.feeds.iter().any(|feed| feed.distance > 0);
                self.plan = plan;
            }
            (Command::Grant(chunks), Some(load)) => {
                self.follower.has_asked = false;
                load.head.grant(&chunks.common(&ChunkSet::all(load.needs.manifest.chunk_count())));
                if !load.is_running {
                    load.head.give_back();
                }
            }
            (Command::Check(chunk), Some(load)) if load.is_running => {
                // Those with no blame have the first try, which is usually enough.
                let is_repeated = self.checked.replace(chunk) == Some(chunk);
                if load.needs.wanted.contains(chunk) {
                    load.head.check(chunk);
                    if is_repeated && self.blame.as_ref().is_some_and(|blame| blame.spares(chunk)) {
                        load.check_own(chunk, lines);
                    }
                }
            }
            (Command::Check(chunk), _) => {
                (self.checked, self.checked_at) = (Some(chunk), lines.now);
                self.blame.take_if(|blame| blame.spares(chunk) && self.want == Want::Nothing);
            }
            (Command::GiveUp, load) => {
                let Some(blame) = self.blame.as_mut().filter(|_| self.want != Want::Nothing) else { return };
                if !self.canvass.allows_failure() {
                    return;
                }
                let verdict = blame.give_up(lines.now);
                // With the blame gone, a manifest is read again.
                if verdict.is_some() || self.want == Want::Manifest {
                    (self.blame, self.manifest_fetcher) = (None, ManifestFetcher::new(lines.now));
                }
                let Some(failure) = verdict else { return };
                load.iter_mut().for_each(|load| load.stop(lines));
                self.want = Want::Nothing;
                lines.act(Action::Fail(failure));
            }
            (Command::Revoke(count), Some(load)) => {
                load.head.give_up(count as usize, load.needs.first.as_ref().unwrap_or(&ChunkSet::default()))
            }
            (Command::TellSizes, Some(load)) => {
                self.follower.send(Message::Sizes(Sizes::new(&load.needs.manifest)), lines)
            }
            (Command::Withdraw(chunks), Some(load)) => load.head.withdraw(&chunks),
            (Command::Covered { chunks, replace }, Some(load)) => load.cover(chunks, replace),
            _ => {}
        }
    }
}
