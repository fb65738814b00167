//! Whether our own link is jammed. If it is, even the quickest peer is slow to answer.

use std::mem;

use super::{ConnId, Lines, Message, Role};
use crate::{Time, ms};

const EVERY: Time = ms(500);
const JAMMED: Time = ms(350);

#[derive(Default)]
pub struct Echo {
    round: u8,
    sent: Time,
    /// Those pinged in this round, until any of them answers.
    awaited: Vec<ConnId>,
}

impl Echo {
    pub fn handle_pong(&mut self, round: u8) {
        if round == self.round {
            self.awaited.clear();
        }
    }

    /// Those that we pinged may all have died. A chunk that we asked for since is as good as an answer.
    pub fn handle_landed(&mut self, asked: impl FnOnce() -> Option<Time>) {
        if !self.awaited.is_empty() && asked().is_some_and(|asked| asked >= self.sent) {
            self.awaited.clear();
        }
    }

    /// Asks only while there is reason to.
    pub fn is_jammed(&mut self, is_suspected: bool, lines: &mut Lines) -> bool {
        if !self.awaited.is_empty() {
            // No answer comes on a connection that has been closed meanwhile.
            let is_open = |conn: &ConnId| lines.role(*conn).is_some();
            return lines.waited(self.sent) > JAMMED
                && mem::take(&mut self.awaited).into_iter().filter(is_open).count() > 1;
        }
        if is_suspected && self.sent + EVERY <= lines.now {
            let awaited =
                lines.remote(|role| matches!(role, Role::Planner(_) | Role::Follower(_) | Role::Intake));
            *self = Self { round: self.round.wrapping_add(1), sent: lines.now, awaited };
            self.awaited.iter().for_each(|&conn| lines.send(conn, Message::Ping(self.round)));
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Node;

    fn is_jammed_after_silence(hang_up: bool) -> bool {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let (mut echo, conns) = (Echo::default(), [Role::Intake; 2].map(|role| lines.add(role)));
        (1..=20).any(|ticks| {
            lines.advance(Node::TICK * ticks);
            if hang_up && !echo.awaited.is_empty() {
                conns.into_iter().for_each(|conn| lines.close(conn));
            }
            echo.is_jammed(true, &mut lines)
        })
    }

    #[test]
    fn silence_is_a_jam_only_on_connections_that_are_still_open() {
        assert!(is_jammed_after_silence(false));
        assert!(!is_jammed_after_silence(true));
    }
}
