//! Neighbouring domain planners tell each other where their lanes leave, without the fleet planner.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Addr, Time,
    talk::{ConnId, Exit, Lines, MAX_ADDRS, Message, Role, Route},
    timing::{BEAT, PROOF},
};

#[derive(Default)]
pub struct Border {
    upstream: BTreeMap<Addr, Neighbour>,
    watchers: BTreeSet<ConnId>,
    ours: Vec<Exit>,
}

struct Neighbour {
    conn: Option<ConnId>,
    dialled: Option<Time>,
    heard: Time,
    /// Kept when its planner goes away: its nodes are probably still there.
    exits: Vec<Exit>,
}

impl Border {
    pub fn exits_of(&self, domain: Addr) -> &[Exit] {
        self.upstream.get(&domain).map_or(&[], |neighbour| &neighbour.exits)
    }

    pub fn unreachable(&self, lines: &Lines) -> impl Iterator<Item = Addr> {
        let handshake = |n: &Neighbour| n.conn.map_or(Time::ZERO, |conn| lines.round_trip_of(conn) * 4);
        let silent = self
            .upstream
            .iter()
            .filter(move |(_, n)| lines.waited_for_answer(n.heard + handshake(n)) > PROOF)
            .filter(|&(&addr, _)| !lines.is_congested(addr));
        silent.map(|(&addr, _)| addr)
    }

    /// Returns whether an upstream domain's exits have changed.
    pub fn handle_message(&mut self, conn: ConnId, message: Message, lines: &mut Lines) -> bool {
        // Each plan is made from all the exits of all our neighbours.
        let others = self.upstream.values().filter(|n| n.conn != Some(conn));
        let room = (4 * MAX_ADDRS).saturating_sub(others.map(|n| n.exits.len()).sum());
        if let Message::WatchExits = message {
            self.watchers.insert(conn);
            lines.send(conn, Message::Exits(self.ours.clone()));
        } else if let Some(neighbour) = self.upstream.values_mut().find(|n| n.conn == Some(conn)) {
            neighbour.heard = lines.now;
            if let Message::Exits(exits) = message {
                neighbour.exits = exits.into_iter().take(room).collect();
                return true;
            }
        }
        false
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.watchers.remove(&conn);
        self.upstream.values_mut().for_each(|neighbour| _ = neighbour.conn.take_if(|line| *line == conn));
    }

    pub fn watch(&mut self, route: &Route, lines: &mut Lines) {
        let wanted: BTreeSet<_> = route.domains().collect();
        for (_, gone) in self.upstream.extract_if(.., |addr, _| !wanted.contains(addr)) {
            gone.conn.into_iter().for_each(|conn| lines.close(conn));
        }
        for addr in route.domains() {
            let new = Neighbour { conn: None, dialled: None, heard: lines.now, exits: Vec::new() };
            let neighbour = self.upstream.entry(addr).or_insert(new);
            if neighbour.conn.is_none() && neighbour.dialled.is_none_or(|at| at + BEAT <= lines.now) {
                neighbour.dialled = Some(lines.now);
                neighbour.conn = Some(lines.open(Role::Border, addr, Message::WatchExits));
            }
        }
    }

    pub fn publish(&mut self, exits: Vec<Exit>, lines: &mut Lines) {
        if exits != self.ours {
            self.watchers.iter().for_each(|&conn| lines.send(conn, Message::Exits(exits.clone())));
            self.ours = exits;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Node, ms};

    /// Whether a planner that never answers on the border's line is given up. Its answers on another take so long.
    fn is_unreachable(round_trip: Time, keeps_speaking: bool) -> bool {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (mut border, mut lines) = (Border::default(), Lines::new(addr(0), Time::ZERO));
        let other = lines.open(Role::Downloader, addr(1), Message::Pong);
        lines.handle_reached(other);
        lines.handle_message(other, &Message::Pong);
        lines.tick();
        lines.ping(other);
        (1..=12).for_each(|step| _ = lines.advance(round_trip / 12 * step));
        lines.handle_message(other, &Message::Pong);
        border.watch(&Route::through(addr(1)), &mut lines);
        while lines.now < PROOF * 2 {
            lines.advance(lines.now + Node::TICK);
            if keeps_speaking {
                lines.handle_word(addr(1), Time::ZERO);
            }
        }
        border.unreachable(&lines).eq([addr(1)])
    }

    #[test]
    fn a_silent_line_accuses_no_planner_that_is_heard_through_a_queue() {
        assert!(!is_unreachable(ms(600), true));
        assert!(is_unreachable(ms(1), true), "no queue explains it");
        assert!(is_unreachable(ms(600), false), "it is silent on every line");
    }
}
