//! Whether calls get through in both directions. A line carries words both ways whoever opened it, so a node behind a
//! firewall or a frozen proxy is heard like any other. But chunks go only to those who can call their source.

use serde::{Deserialize, Serialize};

use super::{Conn, Lines};
use crate::{Time, ms, timing::DEAD};

/// A call that has taken this long, beyond its round trips, has outlasted one lost packet.
pub const LATE_CALL: Time = ms(1500);

/// Calls have so far succeeded in only one direction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OneWay {
    /// Nobody has called it. That is a fault only if someone has tried.
    Outward,
    /// Nobody has answered it, not even one that is speaking to it on another line.
    Inward,
}

#[derive(Default)]
pub(super) struct Calls {
    was_called: bool,
    /// When one of ours was first answered.
    answered: Option<Time>,
    has_called_in_vain: bool,
}

impl Calls {
    pub fn handle_heard(&mut self, conn: &Conn, now: Time) {
        match conn.twin {
            Some(_) => {}
            None if conn.is_ours => _ = self.answered.get_or_insert(now),
            None => self.was_called = true,
        }
    }
}

impl Lines {
    pub fn one_way(&self) -> Option<OneWay> {
        match self.calls.answered {
            Some(at) if !self.calls.was_called && self.is_late_for_a_call(at) => Some(OneWay::Outward),
            None if self.calls.has_called_in_vain => Some(OneWay::Inward),
            _ => None,
        }
    }

    pub(super) fn note_calls_in_vain(&mut self) {
        if self.calls.answered.is_none() && !self.is_choked {
            let is_speaking = |peer| self.spoke.get(&peer).is_some_and(|&at| self.now < at + DEAD);
            let mut ours =
                self.conns.values().filter(|conn| conn.is_ours && conn.peer.is_some_and(is_speaking));
            self.calls.has_called_in_vain |= ours.any(|conn| self.is_late_for_a_call(conn.liveness.heard()));
        }
    }

    fn is_late_for_a_call(&self, since: Time) -> bool {
        self.waited_for_answer(since) > LATE_CALL
    }
}
