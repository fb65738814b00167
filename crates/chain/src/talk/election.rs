//! The planner is the most senior candidate that answers.
//!
//! Seniority comes from the registry and is remembered, so the rule works the same with etcd up,
//! down or out of reach: nodes that can reach each other pick the same planner.

use super::{ConnId, Level, Lines, Message, Role};
use crate::{
    Addr, Time,
    timing::{ANSWER, RETRY},
};

pub struct Election {
    level: Level,
    /// Ends with this node, which always answers.
    candidates: Vec<Addr>,
    stranger: Option<Addr>,
    knocks: Vec<Knock>,
    widened: Time,
}

struct Knock {
    conn: ConnId,
    at: Time,
    is_present: Option<bool>,
}

impl Election {
    pub fn new(
        level: Level,
        stranger: Option<Addr>,
        seniors: impl Iterator<Item = Addr>,
        lines: &Lines,
    ) -> Self {
        let seniors = stranger.into_iter().chain(seniors).take_while(|&addr| addr != lines.me);
        Self {
            level,
            candidates: seniors.chain([lines.me]).collect(),
            stranger,
            knocks: Vec::new(),
            widened: lines.now,
        }
    }

    pub fn handle_answer(&mut self, conn: ConnId, is_present: bool) {
        if let Some(knock) = self.knocks.iter_mut().find(|knock| knock.conn == conn) {
            knock.is_present = Some(is_present);
        }
    }

    /// The winner and an open line to it, once everyone more senior has failed to answer.
    pub fn poll_winner(&mut self, lines: &mut Lines) -> Option<(Addr, ConnId)> {
        let is_out = |k: &Knock| {
            k.is_present.map_or_else(|| lines.waited_for_answer(k.at) > ANSWER, |present| !present)
        };
        let first = self.knocks.iter().position(|knock| !is_out(knock));
        if let Some(place) = first.filter(|&place| self.knocks[place].is_present.is_some()) {
            let winner = self.knocks.remove(place).conn;
            self.cancel(lines);
            return Some((self.candidates[place], winner));
        }
        // While nobody answers, knock on twice as many doors each time.
        let is_quiet = self.knocks.iter().all(|knock| knock.is_present != Some(true));
        if first.is_none() || (is_quiet && lines.waited(self.widened) >= RETRY) {
            if self.knocks.len() == self.candidates.len() {
                self.cancel(lines);
            }
            self.widened = lines.now;
            for &addr in self.candidates.iter().skip(self.knocks.len()).take(self.knocks.len() + 1) {
                let knock = Message::Knock { level: self.level, if_leading: self.stranger == Some(addr) };
                let conn = lines.open(Role::Follower(self.level), addr, knock);
                self.knocks.push(Knock { conn, at: lines.now, is_present: None });
            }
        }
        None
    }

    pub fn passed_over(&self, winner: Addr) -> impl Iterator<Item = Addr> {
        self.candidates.iter().copied().take_while(move |&addr| addr != winner)
    }

    pub fn cancel(&mut self, lines: &mut Lines) {
        self.knocks.drain(..).for_each(|knock| lines.close(knock.conn));
    }
}
