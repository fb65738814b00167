//! The lower end of the conversation with a planner: finding one, joining it and reporting to it.

use std::{collections::BTreeMap, mem};

use chainload_model::ChunkSet;

use super::{
    Command, ConnId, FollowerState, Level, Lines, LinkStats, Message, Report, election::Election, retry_after,
};
use crate::{
    Addr, Directory, Note, Time,
    timing::{IDLE_BEAT, PENALTY},
};

pub struct Follower {
    level: Level,
    planner: Option<(Addr, ConnId)>,
    election: Option<Election>,
    should_elect: bool,
    elected: Time,
    /// Planners that went silent: how often, and until when they may not stand.
    lost: BTreeMap<Addr, (u32, Time)>,
    /// A planner that knows us for its junior, though we do not know it.
    stranger: Option<Addr>,
    alone_until: Option<Time>,
    told: FollowerState,
    reported_stats: LinkStats,
    reported: Time,
    /// Builds up until the next report.
    pub news: Report,
    /// An ask is open until a grant answers it.
    pub has_asked: bool,
    /// Whether to go back to the others, instead of giving up alone.
    pub may_appeal: bool,
    pub has_lost_planner: bool,
}

impl Follower {
    pub fn new(level: Level) -> Self {
        Self {
            level,
            planner: None,
            election: None,
            should_elect: false,
            elected: Time::ZERO,
            lost: BTreeMap::new(),
            stranger: None,
            alone_until: None,
            told: FollowerState::default(),
            reported_stats: LinkStats::default(),
            reported: Time::ZERO,
            news: Report::default(),
            has_asked: false,
            may_appeal: false,
            has_lost_planner: false,
        }
    }

    pub fn planner(&self) -> Option<Addr> {
        self.planner.map(|(addr, _)| addr)
    }

    pub fn is_alone(&self) -> bool {
        self.alone_until.is_some()
    }

    /// Returns the message if it is our planner's.
    pub fn handle_message(&mut self, conn: ConnId, message: Message) -> Option<Message> {
        if let (Some(election), Message::Present) = (&mut self.election, &message) {
            election.handle_answer(conn, true);
        }
        self.planner.filter(|&(_, line)| line == conn)?;
        // A planner that hears nobody else cannot know that nobody can help.
        let is_given_up = self.is_alone() && matches!(message, Message::Command(Command::GiveUp));
        if is_given_up && self.may_appeal {
            (self.alone_until, self.should_elect) = (None, true);
            return None;
        }
        Some(message)
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.has_lost_planner |= self.planner.take_if(|(_, line)| *line == conn).is_some();
        if let Some(election) = &mut self.election {
            election.handle_answer(conn, false);
        }
    }

    /// Groups merge under the more senior planner.
    pub fn handle_summon(&mut self, by: Addr, is_senior: bool, directory: &Directory, me: Addr) {
        let seniors = self.seniors(directory);
        if seniors.contains(&by) {
            // A junior summoner suggests that it cannot reach ours, or that seniority has changed.
            self.should_elect |= self.planner().is_some_and(|ours| ours != by && ours != seniors[0]);
        } else if is_senior && by != me && self.stranger.is_none() {
            (self.stranger, self.should_elect) = (Some(by), true);
        }
    }

    /// Keeps a planner. When this returns true, the caller must [`Self::join`].
    pub fn poll_election(&mut self, directory: &Directory, lines: &mut Lines) -> bool {
        self.should_elect |= self.alone_until.take_if(|until| *until < lines.now).is_some();
        // Chains keep running without a planner, so there is no hurry to replace one.
        if let Some((addr, conn)) = self.planner.take_if(|(_, conn)| lines.overdue(*conn) > IDLE_BEAT) {
            lines.close(conn);
            self.has_lost_planner = true;
            self.shun(addr, lines.now);
        }
        let (seniors, is_alone) = (self.seniors(directory), self.is_alone());
        // Without this, two groups stay apart for as long as the senior one has no reason to call a roll.
        let is_makeshift = !is_alone && seniors.first().is_some_and(|&first| Some(first) != self.planner());
        self.should_elect |=
            is_makeshift && self.election.is_none() && self.elected + retry_after(Time::ZERO) < lines.now;
        if self.election.is_none() && (mem::take(&mut self.should_elect) || self.planner.is_none()) {
            // One that has been lost more than once stays out for as long as it keeps stopping.
            let is_shunned = |&addr: &Addr| {
                self.lost.get(&addr).is_some_and(|&(times, until)| {
                    lines.now <= until || (times > 1 && lines.has_lately_stopped(addr))
                })
            };
            let may_stand = |addr: &Addr| !is_alone && !is_shunned(addr);
            self.stranger = self.stranger.filter(|addr| may_stand(addr) && !seniors.contains(addr));
            let seniors = seniors.iter().copied().filter(may_stand);
            self.election = Some(Election::new(self.level, self.stranger, seniors, lines));
        }
        let Some((winner, conn)) = self.election.as_mut().and_then(|e| e.poll_winner(lines)) else {
            return false;
        };
        if let (Some(election), Some(planner)) = (self.election.take(), self.planner())
            && election.passed_over(winner).any(|addr| addr == planner)
        {
            self.shun(planner, lines.now);
        }
        self.elected = lines.now;
        self.stranger.take_if(|stranger| *stranger != winner && !self.should_elect);
        if self.planner() == Some(winner) {
            lines.close(conn);
            return false;
        }
        if let Some((_, old)) = self.planner.replace((winner, conn)) {
            lines.close(old);
        }

        lines.note(Note::Following { level: self.level, planner: winner });
        true
    }

    pub fn join(&mut self, state: FollowerState, [have, permit, spent]: [ChunkSet; 3], lines: &mut Lines) {
        (self.news, self.has_asked, self.told) = (Report::default(), false, state.clone());
        self.reported_stats = LinkStats::default();
        let (level, follower, state) = (self.level, lines.me, state.into());
        self.send(Message::Join { level, follower, state, have, permit, spent }, lines);
    }

    pub fn ask(&mut self, chunks: u32) {
        if chunks > 0 && !mem::replace(&mut self.has_asked, true) {
            self.news.ask = chunks;
        }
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
                stats.is_stalled,
                stats.has_fallen,
                stats.has_backlog,
                stats.has_any_backlog,
                stats.waiting_on,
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

    /// Sends what a planner must act on at once, and other news in place of a heartbeat.
    pub fn poll_report(&mut self, lines: &mut Lines) {
        let Some((_, conn)) = self.planner else { return };
        let (news, beat) = (&self.news, lines.their_beat(conn));
        lines.set_beat(conn, beat);
        let is_urgent = news.state.is_some() || news.ask > 0 || news.answers > 0 || !news.returned.is_empty();
        let is_due = self.reported + beat * 3 / 4 <= lines.now && *news != Report::default();
        if is_urgent || is_due {
            self.reported = lines.now;
            let news = mem::take(&mut self.news);
            self.send(Message::Report(news.into()), lines);
        }
    }

    pub fn send(&self, message: Message, lines: &mut Lines) {
        if let Some((_, conn)) = self.planner {
            lines.send(conn, message);
        }
    }

    /// Plans for ourselves for a while. This is what keeps promise 4 under lopsided partitions.
    pub fn secede(&mut self, lines: &mut Lines) {
        lines.note(Note::Seceded { level: self.level });
        self.leave(lines);
        self.alone_until = Some(lines.now + PENALTY);
    }

    pub fn leave(&mut self, lines: &mut Lines) {
        if let Some(mut election) = self.election.take() {
            election.cancel(lines);
        }
        if let Some((_, conn)) = self.planner.take() {
            lines.close(conn);
        }
    }

    /// A lost planner sits out one election, and longer each time it is lost again. Otherwise one that flaps
    /// would be elected whenever it woke, and never last long enough to grant anything.
    fn shun(&mut self, planner: Addr, now: Time) {
        let (times, until) = self.lost.entry(planner).or_default();
        (*until, *times) = (now + PENALTY / 2 * (*times).min(6), *times + 1);
    }

    fn seniors<'a>(&self, directory: &'a Directory) -> &'a [Addr] {
        match self.level {
            Level::Domain => &directory.members,
            Level::Fleet => &directory.seats,
        }
    }
}
