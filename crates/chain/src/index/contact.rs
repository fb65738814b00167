//! The line to one member or seat, and what it shows of that agent.

use crate::{
    Addr, ConnId, Level, Message, Time,
    talk::{Answer, Coverage, Lines, Role},
    timing::{ANSWER, BEAT, DEAD, FAR, IDLE_BEAT, PENALTY, RETRY},
};

/// Counts roll calls. An answer is good for those that began before its question was sent.
pub type Round = u64;

#[derive(Default)]
pub struct Contact {
    state: State,
    /// Its kernel has said so, since we last heard it or stopped listening.
    stopped_at: Option<Time>,
    /// Since when we have wanted a word from it.
    since: Time,
    /// When we last dialled, and in which round.
    dialled: Option<(Time, Round)>,
    /// An open line cannot show that an agent has stopped. A new call can.
    probe: Option<(ConnId, Time)>,
    /// A member's worst of late, since a queue that has gone must not excuse its silence. A seat's worst ever, since an
    /// uplink's queue comes back with each load, and to miss the domain behind it costs a copy.
    pub round_trip: Time,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Down,
    /// It has yet to answer the first question, of this round.
    Calling(ConnId, Round),
    Listed {
        conn: ConnId,
        coverage: Coverage,
        answered: Round,
        asked: Option<(Round, Time)>,
    },
}

impl Contact {
    pub fn new(now: Time) -> Self {
        Self { since: now, ..Self::default() }
    }

    pub fn handle_stopped(&mut self, now: Time) {
        self.stopped_at = Some(now);
    }

    pub fn handle_listing(&mut self, coverage: Coverage, is_answer: bool) {
        let (conn, answered, asked) = match self.state {
            State::Down => unreachable!("its line is closed"),
            State::Calling(conn, round) if is_answer => (conn, round, None),
            State::Calling(..) => return,
            State::Listed { conn, asked: Some((round, _)), .. } if is_answer => (conn, round, None),
            State::Listed { conn, answered, asked, .. } => (conn, answered, asked),
        };
        self.state = State::Listed { conn, coverage, answered, asked };
    }

    /// Keeps a line open, and a question on it until `round` is answered. Returns whether a line has ended, and its list with it.
    pub fn poll(&mut self, addr: Addr, level: Level, round: Round, lines: &mut Lines) -> bool {
        let has_ended = self.conn().is_some_and(|conn| lines.role(conn).is_none());
        if has_ended {
            self.state = State::Down;
        }
        let kept = if level == Level::Fleet { self.round_trip } else { Time::ZERO };
        match &mut self.state {
            State::Down => {
                // An agent that has just come back may hold the version that is asked for next.
                let gap = |at: Time, is_asked| match is_asked {
                    true => RETRY,
                    false => (at.saturating_sub(self.since) / 16).clamp(ANSWER * 2, PENALTY / 2),
                };
                if self.dialled.is_none_or(|(at, last)| at + gap(at, last < round) <= lines.now) {
                    let conn = lines.open(Role::Planner(level), addr, Message::Watch(level));
                    (self.state, self.dialled) = (State::Calling(conn, round), Some((lines.now, round)));
                    self.round_trip = kept;
                    // If it had woken, it would have answered on the line that has just ended.
                    self.stopped_at.take_if(|_| !has_ended);
                }
            }
            State::Calling(conn, _) => self.round_trip = self.round_trip.max(lines.round_trip_of(*conn)),
            State::Listed { conn, answered, asked, .. } => {
                self.since = lines.heard(*conn).expect("its line is open");
                self.stopped_at.take_if(|at| *at < self.since);
                self.round_trip = lines.round_trip_of(*conn).max(kept);
                if level == Level::Domain && *answered < round && asked.is_none() {
                    lines.send(*conn, Message::Watch(level));
                    *asked = Some((round, lines.now));
                }
                let is_late = asked
                    .is_some_and(|(_, at)| lines.waited(at.max(self.since)) > RETRY + self.round_trip * 3)
                    || lines.overdue(*conn) > BEAT;
                let is_probing = self
                    .probe
                    .is_some_and(|(it, at)| lines.role(it).is_some() || lines.now < at + ANSWER * 2);
                if is_late && !is_probing && !lines.is_lagging() {
                    self.probe = Some((lines.open(Role::Probe, addr, Message::Ping), lines.now));
                }
            }
        }
        has_ended
    }

    pub fn is_far_and_unheard(&self) -> bool {
        matches!(self.state, State::Calling(..)) && self.round_trip > FAR
    }

    /// Even if it has stopped, a deputy may be planning in its place.
    pub fn is_out_of_reach(&self, lines: &Lines) -> bool {
        !matches!(self.state, State::Listed { .. }) || lines.waited(self.since) > DEAD + self.round_trip * 4
    }

    pub fn hang_up(&self, lines: &mut Lines) {
        self.conn().into_iter().chain(self.probe.map(|(conn, _)| conn)).for_each(|conn| lines.close(conn));
    }

    /// Why its list does not settle a roll call of this round, if it does not.
    ///
    /// A member must have answered since the call began. Of two planners in one domain, the later then always hears
    /// of the earlier, which promise 5 needs. To miss a domain costs only another copy, so a seat need only be prompt.
    pub fn doubt(&self, level: Level, round: Round, lines: &Lines) -> Option<Answer> {
        match self.state {
            State::Down if self.dialled.is_none_or(|(_, last)| last < round) => Some(Answer::Silent),
            _ if self.stopped_at.is_some() => Some(Answer::Stopped),
            State::Down => Some(Answer::Refused),
            State::Calling(..) => Some(Answer::Silent),
            State::Listed { conn, .. } if lines.overdue(conn) > ANSWER - BEAT => Some(Answer::Silent),
            State::Listed { answered, .. } if level == Level::Domain => {
                (answered < round).then_some(Answer::Asked)
            }
            State::Listed { coverage: Coverage::Gathering, .. } => Some(Answer::Gathering),
            State::Listed { coverage: Coverage::Partial, .. } => Some(Answer::Partial),
            State::Listed { coverage: Coverage::Whole | Coverage::Unbounded, .. } => None,
        }
    }

    /// What a member does to its domain's listing.
    pub fn coverage(&self, addr: Addr, lines: &Lines) -> Coverage {
        let patience =
            if self.round_trip.is_zero() { BEAT } else { (BEAT + self.round_trip * 4).min(IDLE_BEAT * 2) };
        match self.doubt(Level::Domain, 0, lines) {
            None | Some(Answer::Stopped) => Coverage::Whole,
            _ if lines.failure(addr, self.since, self.round_trip).is_some() => Coverage::Whole,
            Some(Answer::Silent) if lines.waited(self.since) < patience => Coverage::Gathering,
            _ => Coverage::Partial,
        }
    }

    fn conn(&self) -> Option<ConnId> {
        match self.state {
            State::Down => None,
            State::Calling(conn, _) | State::Listed { conn, .. } => Some(conn),
        }
    }
}
