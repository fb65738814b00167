//! The lower end of the conversation with a planner: finding one, joining it and reporting to it.

use std::mem;

use chainload_model::ChunkSet;

use super::{
    Command, ConnId, FollowerState, Lines, LinkStats, Message, ReadRate, Report, election::Election,
};
use crate::{
    Addr, Directory, Level, Note, Part, Proof, Time,
    timing::{IDLE_BEAT, PENALTY, PROOF, TICK},
};

/// An election knocks on all who are gone, and looks them over as each line ends. If so many of the oldest are, a
/// later one summons us as a stranger would.
const MAX_CANDIDATES: usize = 1024;

#[derive(Default)]
pub struct Follower {
    level: Level,
    planner: Option<(Addr, ConnId)>,
    pub election: Election,
    alone_until: Option<(Time, Proof)>,
    told: FollowerState,
    reported_stats: LinkStats,
    reported_rate: Option<ReadRate>,
    reported: Time,
    joined: Time,
    /// Builds up until the next report.
    pub news: Report,
    /// See [`Report::pace_ms`].
    pub pace: Option<Time>,
    /// Reads that the planner takes for late. It would have them made again, so it hears at once when one lands.
    late: ChunkSet,
    /// An ask is open until a grant answers it.
    pub has_asked: bool,
    asked_of: Part,
    /// Whether to go back to the others, instead of giving up alone.
    pub may_appeal: bool,
    pub has_lost_planner: bool,
    /// Our planner is done, and we stay only for a senior who may yet answer.
    is_dismissed: bool,
    /// The planner before this one, and until when.
    lost: Option<(Addr, Time)>,
}

impl Follower {
    pub fn new(level: Level) -> Self {
        Self { level, election: Election::new(level), ..Self::default() }
    }

    pub fn planner(&self) -> Option<Addr> {
        self.planner.map(|(addr, _)| addr)
    }

    pub fn line(&self) -> Option<(Addr, ConnId)> {
        self.planner
    }

    pub fn lost_planner(&self) -> Option<Addr> {
        self.lost.map(|(addr, _)| addr)
    }

    pub fn has_just_joined(&self, conn: ConnId, now: Time) -> bool {
        self.planner.is_some_and(|(_, line)| line == conn) && now < self.joined + TICK
    }

    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed
    }

    pub fn is_alone(&self) -> bool {
        self.alone_until.is_some()
    }

    pub fn why_alone(&self) -> Option<Proof> {
        self.alone_until.map(|(_, proof)| proof)
    }

    /// Our planner needs that only if we get nowhere. `progressed` is when we last did.
    pub fn detour(&self, progressed: Time, lines: &Lines) -> Option<Proof> {
        (lines.waited(progressed) > PROOF * 2).then(|| self.election.detour(lines))?
    }

    /// Returns the message if it is our planner's.
    pub fn handle_message(&mut self, conn: ConnId, message: Message) -> Option<Message> {
        self.election.handle_message(conn, &message);
        self.planner.filter(|&(_, line)| line == conn)?;
        // A senior who is far away may want us yet.
        if matches!(message, Message::Command(Command::Dismiss)) && self.election.expects_answer() {
            self.is_dismissed = true;
            return None;
        }
        // A planner that hears nobody else cannot know that nobody can help.
        let is_given_up = self.is_alone() && matches!(message, Message::Command(Command::GiveUp));
        if is_given_up && self.may_appeal {
            self.alone_until = None;
            return None;
        }
        Some(message)
    }

    pub fn handle_closed(&mut self, conn: ConnId, now: Time) {
        if let Some((planner, _)) = self.planner.take_if(|(_, line)| *line == conn) {
            (self.has_lost_planner, self.lost) = (!self.is_dismissed, Some((planner, now)));
        }
        self.election.handle_closed(conn);
    }

    /// Groups merge under the more senior planner.
    pub fn handle_summon(
        &mut self,
        conn: ConnId,
        by: Addr,
        is_senior: bool,
        directory: &Directory,
        lines: &mut Lines,
    ) {
        let is_known = self.seniors(directory).contains(&by);
        if is_known || is_senior {
            self.election.handle_summon(conn, by, !is_known, lines);
        } else {
            lines.close(conn);
        }
    }

    /// Whether so many are older that no election comes to us.
    pub fn is_hidden(&self, directory: &Directory, me: Addr) -> bool {
        let seniors = self.seniors(directory);
        seniors.len() == MAX_CANDIDATES && !seniors.contains(&me)
    }

    /// Keeps a planner. When this returns true, the caller must [`Self::join`].
    pub fn poll_election(&mut self, directory: &Directory, lines: &mut Lines) -> bool {
        self.alone_until.take_if(|(until, _)| *until < lines.now);
        let seniors = if self.is_alone() { &[] } else { self.seniors(directory) };
        let Some(winner) = self.election.poll_winner(seniors, lines).filter(|&new| Some(new) != self.planner)
        else {
            return false;
        };
        if let Some((former, old)) =
            self.planner.replace(winner).filter(|&(_, old)| lines.role(old).is_some())
        {
            self.has_lost_planner |= lines.overdue(old) > IDLE_BEAT;
            self.lost = Some((former, lines.now));
            self.election.leave(old, lines);
        }
        self.lost.take_if(|(_, at)| *at + PROOF < lines.now);
        lines.note(Note::Following { level: self.level, planner: winner.0 });
        true
    }

    pub fn join(&mut self, state: FollowerState, [have, permit, spent]: [ChunkSet; 3], lines: &mut Lines) {
        (self.news, self.has_asked, self.told) = (Report::default(), false, state.clone());
        (self.reported_stats, self.reported_rate, self.is_dismissed) = Default::default();
        self.joined = lines.now;
        let (level, follower, state) = (self.level, lines.me, state.into());
        self.send(Message::Join { level, follower, state, have, permit, spent }, lines);
    }

    pub fn ask(&mut self, chunks: u32, of: &Part) {
        if chunks > 0 && (!mem::replace(&mut self.has_asked, true) || self.asked_of != *of) {
            (self.news.ask, self.news.ask_of, self.asked_of) = (chunks, of.clone(), of.clone());
        }
    }

    /// As the planner was last told.
    pub fn state(&self) -> &FollowerState {
        &self.told
    }

    pub fn set_state(&mut self, state: FollowerState) {
        if state != self.told {
            self.news.state = Some(state.clone());
            self.told = state;
        }
    }

    /// Speeds are news only when they have moved by an eighth.
    pub fn set_stats(&mut self, new: LinkStats) {
        let speeds = |stats: LinkStats| {
            [stats.speed, stats.receiving, stats.potential, stats.peaks.link, stats.peaks.uplink]
        };
        let flags = |stats: LinkStats| {
            (
                stats.is_trickling,
                stats.is_trickling && stats.may_be_sending,
                stats.is_stalled,
                stats.is_import_stalled,
                stats.has_fallen,
                stats.is_far,
                stats.is_short_of_cpu,
                stats.has_backlog,
                stats.has_any_backlog,
                stats.waiting_on,
                stats.crawl.map(|crawl| {
                    (crawl.through, crawl.seconds, crawl.rate.is_some(), crawl.inflow.is_some())
                }),
            )
        };
        let has_moved = speeds(self.reported_stats)
            .into_iter()
            .zip(speeds(new))
            .any(|(old, new)| old.abs_diff(new) > old / 8);
        if has_moved || flags(self.reported_stats) != flags(new) {
            (self.reported_stats, self.news.stats) = (new, Some(new));
        }
    }

    /// The same for a quarter.
    pub fn set_read_rate(&mut self, new: Option<ReadRate>) {
        let flags = |it: ReadRate| (it.is_timed, it.is_fresh, it.at_most.map(|most| most.has_paused));
        let rates = |it: ReadRate| [it.rate, it.at_most.map_or(0, |most| most.rate)];
        let is_known = self.reported_rate.zip(new).is_some_and(|(old, new)| {
            flags(old) == flags(new)
                && std::iter::zip(rates(old), rates(new)).all(|(old, new)| old.abs_diff(new) <= old / 4)
        });
        if !is_known {
            (self.reported_rate, self.news.read_rate) = (new, new);
        }
    }

    /// Sends what a planner must act on at once, and other news in place of a heartbeat.
    pub fn poll_report(&mut self, lines: &mut Lines) {
        let Some((_, conn)) = self.planner else { return };
        let (news, beat) = (&self.news, lines.their_beat(conn));
        lines.set_beat(conn, beat);
        let is_urgent = news.state.is_some()
            || news.ask > 0
            || news.answers > 0
            || !news.returned.is_empty()
            || !news.late.is_empty()
            || !news.errands.is_empty()
            || !news.gained.is_disjoint(&self.late)
            || !news.unread.is_empty();
        let is_due = self.reported + beat * 3 / 4 <= lines.now && *news != Report::default();
        if is_urgent || is_due {
            self.reported = lines.now;
            let pace_ms = self.pace.and_then(|pace| pace.as_millis().try_into().ok());
            let news = Report { pace_ms, ..mem::take(&mut self.news) };
            self.late.add_all(&news.late);
            self.late.remove_all(&news.gained);
            self.send(Message::Report(news.into()), lines);
        }
    }

    pub fn send(&self, message: Message, lines: &mut Lines) {
        if let Some((_, conn)) = self.planner {
            lines.send(conn, message);
        }
    }

    /// Plans for ourselves for a while. This is what keeps promise 4 under lopsided partitions.
    pub fn secede(&mut self, proof: Proof, lines: &mut Lines) {
        lines.note(Note::Seceded { level: self.level, proof });
        self.leave(lines);
        self.alone_until = Some((lines.now + PENALTY, proof));
    }

    pub fn leave(&mut self, lines: &mut Lines) {
        self.election.hang_up(|_| true, lines);
        self.planner = None;
    }

    fn seniors<'a>(&self, directory: &'a Directory) -> &'a [Addr] {
        let all = match self.level {
            Level::Domain => &directory.members,
            Level::Fleet => &directory.seats,
        };
        &all[..all.len().min(MAX_CANDIDATES)]
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, net::Ipv4Addr};

    use super::*;
    use crate::{Action, timing::RETRY};

    #[test]
    fn an_election_ends_without_knocking_on_thousands_who_are_gone() {
        let members = Vec::from_iter((0..16_384).map(|it| Addr::from((Ipv4Addr::from(0x0a00_0001 + it), 1))));
        let (me, mut knocked) = (members[16_383], BTreeSet::new());
        let (mut follower, mut lines) = (Follower::new(Level::Domain), Lines::new(me, Time::ZERO));
        let directory = Directory { members, ..Directory::default() };
        // Its own node is the last resort, and the only one that is knocked on through the inbox.
        let has_ended = (1..20_000).any(|step| {
            lines.advance(RETRY * step);
            follower.poll_election(&directory, &mut lines);
            let opened = lines
                .actions
                .drain(..)
                .filter_map(|it| if let Action::Open(_, to) = it { Some(to) } else { None });
            knocked.extend(opened);
            !lines.inbox.is_empty()
        });
        assert!(has_ended && knocked.len() <= 1024, "{} knocks", knocked.len());
    }
}
