//! Whether a lender that keeps us waiting has failed, or is only busy.
//!
//! Giving up on a busy one would read a chunk twice with nothing wrong. So it is sent as much ballast as a link that
//! has not fallen carries in a moment, and given up only if it cannot answer in time. One that knows itself to be busy,
//! or has never carried much more, answers ahead of the ballast.

use crate::{
    Addr, Time, Traffic,
    health::TRICKLE,
    talk::{ConnId, Lines, Message, Role},
    timing::{ANSWER, DEAD, PROOF},
};

/// The least is for a lender that has never delivered. The most bounds a message.
pub const BALLAST_BYTES: (f64, f64) = ((16 << 10) as f64, (4 << 20) as f64);

#[derive(Default)]
pub struct Probe {
    knock: Option<ConnId>,
    knocked: Time,
    /// The most bytes a second that it has delivered.
    peak: f64,
    has_guessed: bool,
}

impl Probe {
    pub fn note_speed(&mut self, speed: f64) {
        self.peak = self.peak.max(speed);
    }

    pub fn handle_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        self.knock.take_if(|knock| *knock == conn).into_iter().for_each(|conn| lines.close(conn));
    }

    /// Knocks while the lender is late.
    pub fn has_failed(&mut self, lender: Addr, is_late: bool, traffic: &Traffic, lines: &mut Lines) -> bool {
        // While nothing at all comes, our own link has no queue to wait out.
        let is_idle = traffic.inflow == Some(0.0);
        let patience = if is_idle { PROOF } else { PROOF * 2 };
        if let Some(conn) = self.knock.take_if(|knock| {
            !is_late
                || lines.waited_for_answer(self.knocked) > patience + lines.round_trip_of(*knock) * 8
                || lines.known_failure(lender, self.knocked).is_some()
        }) {
            lines.close(conn);
            return is_late;
        }
        if is_late && self.knock.is_none() && self.knocked + DEAD <= lines.now {
            // One that has never delivered is first asked whether it has carried about as much as we have.
            let is_guess = is_idle && self.peak == 0.0 && !std::mem::replace(&mut self.has_guessed, true);
            let peak = if is_guess { traffic.peaks.link as f64 } else { self.peak };
            let bytes = (peak * TRICKLE * ANSWER.as_secs_f64()).clamp(BALLAST_BYTES.0, BALLAST_BYTES.1);
            let knock =
                lines.open(Role::Probe, lender, Message::Probe((bytes / ANSWER.as_secs_f64()) as u64));
            if is_guess {
                lines.send(knock, Message::Test(traffic.peaks.link));
            }
            lines.send(knock, Message::Ballast(vec![0; bytes as usize]));
            (self.knock, self.knocked) = (Some(knock), lines.now);
        }
        false
    }
}

/// Whether ballast that needs this `rate` would show that the lender's link has fallen, if it came late.
/// The least ballast is sent on no evidence, and may be too much for a link that was always slow.
pub fn can_show_fall(rate: f64, lender: &Traffic) -> bool {
    let least = BALLAST_BYTES.0 / ANSWER.as_secs_f64();
    lender.speed < rate && (rate > least || lender.peaks.link as f64 > least * 4.0)
}
