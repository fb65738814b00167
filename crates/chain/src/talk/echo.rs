//! Whether our own link is jammed. If it is, even the quickest peer is slow to answer.

use super::{Lines, Message, Role};
use crate::{Time, ms};

const EVERY: Time = ms(500);
const JAMMED: Time = ms(350);

#[derive(Default)]
pub struct Echo {
    round: u8,
    sent: Time,
    is_awaited: bool,
}

impl Echo {
    pub fn handle_pong(&mut self, round: u8) {
        self.is_awaited &= round != self.round;
    }

    /// Those that we pinged may all have died. A chunk that we asked for since is as good as an answer.
    pub fn handle_landed(&mut self, asked: Time) {
        self.is_awaited &= asked < self.sent;
    }

    /// Asks only while there is reason to.
    pub fn is_jammed(&mut self, is_suspected: bool, lines: &mut Lines) -> bool {
        if self.is_awaited {
            self.is_awaited = lines.waited(self.sent) <= JAMMED;
            return !self.is_awaited;
        }
        if is_suspected && self.sent + EVERY <= lines.now {
            let peers =
                lines.remote(|role| matches!(role, Role::Planner(_) | Role::Follower(_) | Role::Intake));

            *self = Self { round: self.round.wrapping_add(1), sent: lines.now, is_awaited: true };
            peers.into_iter().for_each(|conn| lines.send(conn, Message::Ping(self.round)));
        }
        false
    }
}
