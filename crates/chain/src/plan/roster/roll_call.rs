//! Before a planner grants any read, it hears from everyone who might already hold the chunk or be
//! reading it. That is how promise 5 survives staggered arrivals and a change of planner. It goes
//! on summoning the absent, which is how groups merge when a partition heals, and how kernels get to speak.
//!
//! Planning begins once the call is *over*, which is a guess. A second read needs it to be *complete*, which is not.

use std::collections::BTreeMap;

use crate::{
    Addr, Node, Time,
    talk::{ConnId, Level, Lines, Message, Role, retry_after},
    timing::{ANSWER, BEAT, DEAD, FARTHEST, IDLE_BEAT, PENALTY, PROOF, RETRY},
};

pub struct RollCall {
    level: Level,
    began: Option<Time>,
    is_over: bool,
    is_complete: bool,
    absent: BTreeMap<Addr, Call>,
}

#[derive(Clone, Copy)]
struct Call {
    conn: ConnId,
    first_at: Time,
    at: Time,
    is_present: Option<bool>,
    round_trip: Time,
}

impl RollCall {
    pub fn new(level: Level) -> Self {
        Self { level, began: None, is_over: false, is_complete: false, absent: BTreeMap::new() }
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether everyone has joined us or has failed, so that no other planner can be granting.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Our own node has left us, which lets another planner complete its call.
    pub fn reopen(&mut self) {
        self.is_complete = false;
    }

    /// Whether one who has been absent since then has failed. One that is merely far has had time to hear our summons,
    /// and to find us.
    pub fn has_failed(&self, addr: Addr, since: Time, lines: &Lines) -> bool {
        let call = self.absent.get(&addr);
        let allowance = match call.map_or(Time::ZERO, |call| call.round_trip).max(lines.round_trip()) {
            FARTHEST => Time::ZERO,
            round_trip => round_trip * 8,
        };
        lines.has_stopped(addr, since) || lines.waited(since) > PROOF + allowance
    }

    /// Whether anyone has answered, and is yet to join.
    pub fn expects_more(&self) -> bool {
        self.absent.values().any(|call| call.is_present == Some(true))
    }

    pub fn handle_answer(&mut self, conn: ConnId, is_present: bool, lines: &mut Lines) {
        if let Some(call) = self.absent.values_mut().find(|call| call.conn == conn) {
            (call.is_present, call.round_trip) = (Some(is_present), lines.round_trip_of(conn));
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
            // While our own link is jammed, nobody's absence proves anything. But a jam may never end.
            call.first_at = if lines.is_aside && waited < PENALTY { lines.now } else { call.first_at };
            call.round_trip = call.round_trip.max(lines.round_trip_of(call.conn));
            is_current
        });
        for &addr in absent {
            let last = self.absent.get(&addr);
            // One that has answered and not joined may have had a late dismissal from its last planner.
            let gap = |call: &Call| {
                if call.is_present == Some(true) && !self.is_complete {
                    BEAT * 2
                } else {
                    retry_after(call.at.saturating_sub(call.first_at))
                }
            };
            if last.is_some_and(|call| lines.role(call.conn).is_some() || lines.now < call.at + gap(call)) {
                continue;
            }
            let round_trip_ms =
                if lines.is_aside { 0 } else { lines.typical_round_trip().as_millis() as u16 };
            let is_senior =
                by_seniority.iter().take_while(|&&other| other != addr).any(|&other| other == lines.me);
            let summon = Message::Summon { level: self.level, planner: lines.me, is_senior, round_trip_ms };
            let (conn, at) = (lines.open(Role::Planner(self.level), addr, summon), lines.now);
            let first = Call { conn, first_at: at, at, is_present: None, round_trip: Time::ZERO };
            self.absent.insert(addr, last.map_or(first, |&last| Call { conn, at, ..last }));
        }
        self.is_complete |= self.absent.iter().all(|(&addr, call)| {
            // One that answers at once follows another planner, and may be keeping away from us for a while.
            let is_elsewhere = call.is_present == Some(true)
                && call.round_trip < BEAT
                && lines.waited(call.first_at) < PENALTY * 3 / 4;
            // One that has lately stopped may do so again, and is not worth that wait.
            lines.has_lately_stopped(addr) || (!is_elsewhere && self.has_failed(addr, call.first_at, lines))
        });
        // Missing a domain only costs a second copy, so the fleet planner is less patient.
        // A domain whose planner refuses us has lost it, and its deputy is about to call.
        let (for_silent, for_present, for_refusing) = match self.level {
            Level::Domain => (IDLE_BEAT, PROOF, Time::ZERO),
            Level::Fleet => (ANSWER / 2 + Node::TICK, DEAD, RETRY),
        };
        self.is_over |= self.absent.values().all(|call| match call.is_present {
            None => waited > for_silent && (lines.is_aside || lines.waited(call.first_at) > RETRY * 2),
            Some(true) => waited > for_present,
            Some(false) => waited >= for_refusing,
        });
    }
}
