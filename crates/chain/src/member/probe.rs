//! Whether a lender that keeps us waiting has failed, or is only busy.
//!
//! Giving up on a busy one would read a chunk twice with nothing wrong. It answers a knock at once,
//! which one whose link has failed cannot.

use crate::{
    Addr, Time, ms,
    talk::{ConnId, Lines, Message, Role},
};

/// Allows for one lost SYN.
const ANSWER: Time = ms(1300);
const BALLAST_BYTES: usize = 16 << 10;
const EVERY: Time = ms(2000);

#[derive(Default)]
pub struct Probe {
    knock: Option<ConnId>,
    knocked: Time,
}

impl Probe {
    pub fn handle_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        self.knock.take_if(|knock| *knock == conn).into_iter().for_each(|conn| lines.close(conn));
    }

    /// Knocks while the lender is late. One that hangs up has stood aside, and gives no answer either.
    pub fn has_failed(&mut self, lender: Addr, is_late: bool, lines: &mut Lines) -> bool {
        if let Some(conn) = self.knock.take_if(|_| !is_late || lines.waited(self.knocked) > ANSWER) {
            lines.close(conn);
            return is_late;
        }
        if is_late && self.knock.is_none() && self.knocked + EVERY <= lines.now {
            let knock = Message::Probe(vec![0; BALLAST_BYTES]);
            (self.knock, self.knocked) = (Some(lines.open(Role::Probe, lender, knock)), lines.now);
        }
        false
    }
}
