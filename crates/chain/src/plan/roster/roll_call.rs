//! Before a planner grants any read, it hears from everyone who might already hold the chunk or be
//! reading it. That is how promise 5 survives staggered arrivals and a change of planner. It goes
//! on summoning the absent, which is how groups merge when a partition heals.

use std::collections::BTreeMap;

use crate::{
    Addr, Node, Time,
    talk::{ConnId, Level, Lines, Message, Role, retry_after},
    timing::{ANSWER, BEAT, DEAD, IDLE_BEAT, RETRY},
};

pub struct RollCall {
    level: Level,
    began: Option<Time>,
    is_over: bool,
    absent: BTreeMap<Addr, Call>,
}

#[derive(Clone, Copy)]
struct Call {
    conn: ConnId,
    first_at: Time,
    at: Time,
    is_present: Option<bool>,
}

impl RollCall {
    pub fn new(level: Level) -> Self {
        Self { level, began: None, is_over: false, absent: BTreeMap::new() }
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether anyone has answered, and is yet to join.
    pub fn expects_more(&self) -> bool {
        self.absent.values().any(|call| call.is_present == Some(true))
    }

    pub fn handle_answer(&mut self, conn: ConnId, is_present: bool, lines: &mut Lines) {
        if let Some(call) = self.absent.values_mut().find(|call| call.conn == conn) {
            call.is_present = Some(is_present);
            lines.close(conn);
        }
    }

    pub fn poll(&mut self, absent: &[Addr], by_seniority: &[Addr], lines: &mut Lines) {
        let waited = lines.waited_for_answer(*self.began.insert(self.began.unwrap_or(lines.now)));
        self.absent.retain(|addr, call| {
            let is_current = absent.contains(addr);
            if !is_current {
                lines.close(call.conn);
            }
            is_current
        });
        for &addr in absent {
            let last = self.absent.get(&addr);
            // One that has answered and not joined may have had a late dismissal from its last planner.
            let gap = |call: &Call| {
                if call.is_present == Some(true) && !self.is_over {
                    BEAT * 2
                } else {
                    retry_after(call.at - call.first_at)
                }
            };
            if last.is_some_and(|call| lines.now < call.at + gap(call)) {
                continue;
            }
            let is_senior =
                by_seniority.iter().take_while(|&&other| other != addr).any(|&other| other == lines.me);
            let summon = Message::Summon { level: self.level, planner: lines.me, is_senior };
            let (conn, at) = (lines.open(Role::Planner(self.level), addr, summon), lines.now);
            let call = last.map_or(Call { conn, first_at: at, at, is_present: None }, |&last| {
                lines.close(last.conn);
                Call { conn, at, ..last }
            });
            self.absent.insert(addr, call);
        }
        // One that answers and does not join still follows another planner, who may be granting.
        // Missing a domain only costs a second copy, so the fleet planner is less patient.
        // A domain whose planner refuses us has lost it, and its deputy is about to call.
        let (for_silent, for_present, for_refusing) = match self.level {
            Level::Domain => (IDLE_BEAT, DEAD * 2 + IDLE_BEAT, Time::ZERO),
            Level::Fleet => (ANSWER / 2 + Node::TICK, DEAD, RETRY),
        };
        self.is_over |= self.absent.values().all(|call| match call.is_present {
            None => waited > for_silent && lines.waited(call.first_at) > RETRY * 2,
            Some(true) => waited > for_present,
            Some(false) => waited >= for_refusing,
        });
    }
}
