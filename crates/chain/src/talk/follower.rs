//! The lower end of the conversation with a planner: finding one, joining it and reporting to it.

use std::mem;

use chainload_model::ChunkSet;

use super::{ConnId, Level, Lines, Message, Report, Standing, election::Election};
use crate::{Addr, Directory, Note, Time, ms};

/// Chains keep running without a planner, so there is no hurry to replace one.
const PLANNER_LOST: Time = ms(1000);
/// Long enough to get real work done alone, before trying the others again.
const SECESSION: Time = ms(30_000);

pub struct Follower {
    level: Level,
    planner: Option<(Addr, ConnId)>,
    election: Option<Election>,
    should_elect: bool,
    /// A planner that went silent, which the next election need not wait for.
    lost: Option<Addr>,
    /// A planner that knows us, though we do not know it.
    stranger: Option<Addr>,
    alone_until: Option<Time>,
    told: Standing,
    reported: Time,
    /// Builds up until the next report.
    pub news: Report,
    /// An ask is open until a grant answers it.
    pub has_asked: bool,
}

impl Follower {
    pub fn new(level: Level) -> Self {
        Self {
            level,
            planner: None,
            election: None,
            should_elect: false,
            lost: None,
            stranger: None,
            alone_until: None,
            told: Standing::default(),
            reported: Time::ZERO,
            news: Report::default(),
            has_asked: false,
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
        self.planner.filter(|&(_, line)| line == conn).map(|_| message)
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.planner.take_if(|(_, line)| *line == conn);
        if let Some(election) = &mut self.election {
            election.handle_answer(conn, false);
        }
    }

    /// Groups merge under the more senior planner.
    pub fn handle_summon(&mut self, by: Addr, directory: &Directory, me: Addr) {
        let rank = |addr| self.seniors(directory).iter().position(|&senior| senior == addr);
        if rank(by).is_none() && self.planner().is_none_or(|planner| planner == me) {
            self.stranger = Some(by).filter(|&by| by != me);
            self.should_elect = true;
        } else if let Some(planner) = self.planner().filter(|&planner| planner != by) {
            // A junior summoner suggests that it cannot reach ours, or that seniority has changed.
            // Our own planner may not call us back from a stranger, who would only summon us again.
            self.should_elect |= rank(planner).map_or(by != me, |rank| rank > 0);
        }
    }

    /// Keeps a planner. When this returns true, the caller must [`Self::join`].
    pub fn poll_election(&mut self, directory: &Directory, lines: &mut Lines) -> bool {
        self.should_elect |= self.alone_until.take_if(|until| *until < lines.now).is_some();
        if let Some((addr, conn)) = self.planner.take_if(|(_, conn)| lines.overdue(*conn) > PLANNER_LOST) {
            lines.close(conn);
            self.lost = Some(addr);
        }
        if self.election.is_none() && (mem::take(&mut self.should_elect) || self.planner.is_none()) {
            let (lost, stranger, is_alone) = (self.lost.take(), self.stranger.take(), self.is_alone());
            let seniors = stranger.iter().chain(self.seniors(directory)).copied();
            let seniors = seniors.filter(|&addr| !is_alone && Some(addr) != lost);
            self.election = Some(Election::new(self.level, seniors, lines));
        }
        let Some((winner, conn)) = self.election.as_mut().and_then(|e| e.poll_winner(lines)) else {
            return false;
        };
        self.election = None;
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

    pub fn join(&mut self, standing: Standing, have: ChunkSet, permit: ChunkSet, lines: &mut Lines) {
        (self.news, self.has_asked, self.told) = (Report::default(), false, standing.clone());
        let (level, follower, standing) = (self.level, lines.me, standing.into());
        self.send(Message::Join { level, follower, standing, have, permit }, lines);
    }

    pub fn ask(&mut self, chunks: u32) {
        if chunks > 0 && !mem::replace(&mut self.has_asked, true) {
            self.news.ask = chunks;
        }
    }

    pub fn set_standing(&mut self, standing: Standing) {
        if standing != self.told {
            self.news.standing = Some(standing.clone());
            self.told = standing;
        }
    }

    /// Sends what a planner must act on at once, and other news in place of a beat.
    pub fn poll_report(&mut self, lines: &mut Lines) {
        let Some((_, conn)) = self.planner else { return };
        let (news, beat) = (&self.news, lines.their_beat(conn));
        lines.set_beat(conn, beat);
        let is_urgent = news.standing.is_some() || news.ask > 0 || !news.returned.is_empty();
        let is_due = self.reported + beat * 3 / 4 <= lines.now && *news != Report::default();
        if is_urgent || is_due {
            self.report(lines);
        }
    }

    pub fn report(&mut self, lines: &mut Lines) {
        self.reported = lines.now;
        let news = mem::take(&mut self.news);
        self.send(Message::Report(news.into()), lines);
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
        self.alone_until = Some(lines.now + SECESSION);
    }

    pub fn leave(&mut self, lines: &mut Lines) {
        if let Some(mut election) = self.election.take() {
            election.cancel(lines);
        }
        if let Some((_, conn)) = self.planner.take() {
            lines.close(conn);
        }
    }

    fn seniors<'a>(&self, directory: &'a Directory) -> &'a [Addr] {
        match self.level {
            Level::Domain => &directory.members,
            Level::Fleet => &directory.seats,
        }
    }
}
