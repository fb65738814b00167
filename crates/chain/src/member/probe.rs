//! Whether a lender that keeps us waiting has failed, or is only busy.
//!
//! Giving up on a busy one would read a chunk twice with nothing wrong. So it is sent as much ballast as a link that
//! has not fallen carries in a moment, and given up only if it cannot answer in time. One that knows itself to be busy
//! answers ahead of the ballast. One that has never delivered may always have been slow, so it is first asked
//! whether it has carried about as much as we have.

use crate::{
    Addr, Time, Traffic,
    health::TRICKLE,
    talk::{ConnId, Lines, Message, Role},
    timing::{ANSWER, DEAD, PROOF},
};

/// Less would show nothing. The most bounds a message.
pub const BALLAST_BYTES: (f64, f64) = ((16 << 10) as f64, (4 << 20) as f64);

#[derive(Default)]
pub struct Probe {
    knock: Option<ConnId>,
    knocked: Time,
    /// The most bytes a second that it has delivered.
    peak: f64,
    /// Ballast that waits until the lender has had its chance to refuse. Until then, silence condemns only one known to be fast.
    held_back: Option<usize>,
}

impl Probe {
    pub fn note_speed(&mut self, speed: f64) {
        self.peak = self.peak.max(speed);
    }

    pub fn handle_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        self.knock.take_if(|knock| *knock == conn).into_iter().for_each(|conn| lines.close(conn));
    }

    /// Knocks while the lender is late with a read, which was `asked` for then.
    pub fn has_failed(
        &mut self,
        lender: Addr,
        asked: Option<Time>,
        traffic: &Traffic,
        lines: &mut Lines,
    ) -> bool {
        // While nothing at all comes, our own link has no queue to wait out.
        let is_idle = traffic.inflow == Some(0.0);
        let patience = if is_idle { PROOF } else { PROOF * 2 };
        let is_over = self.knock.is_some_and(|knock| {
            lines.waited_for_answer(self.knocked) > patience + lines.round_trip_of(knock) * 8
        });
        let may_be_slow = self.held_back.is_some() && lines.peak_of(lender) < traffic.peaks.link / 2;
        let has_failed = asked
            .is_some_and(|asked| lines.known_failure(lender, asked).is_some() || (is_over && !may_be_slow));
        let is_guess = is_idle && self.peak == 0.0;
        let peak = if is_guess { traffic.peaks.link as f64 } else { self.peak };
        let bytes = (peak * TRICKLE * ANSWER.as_secs_f64()).min(BALLAST_BYTES.1);
        if has_failed || is_over || asked.is_none() {
            self.knock.take().into_iter().for_each(|conn| lines.close(conn));
        } else if let Some(knock) = self.knock {
            // A refusal would have come before the pong.
            if let Some(bytes) = self.held_back.take_if(|_| lines.has_heard(knock)) {
                lines.send(knock, Message::Ballast(vec![0; bytes]));
            }
        } else if self.knocked + DEAD <= lines.now && bytes > BALLAST_BYTES.0 {
            let knock =
                lines.open(Role::Probe, lender, Message::Probe((bytes / ANSWER.as_secs_f64()) as u64));
            if is_guess {
                lines.send(knock, Message::Test(traffic.peaks.link));
            }
            lines.send(
                knock,
                if is_guess { Message::Ping } else { Message::Ballast(vec![0; bytes as usize]) },
            );
            (self.knock, self.knocked, self.held_back) =
                (Some(knock), lines.now, is_guess.then_some(bytes as usize));
        }
        has_failed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Node, PeakRates, talk::Offer, transfer::Allowance};

    const PEAK: u64 = 20_000_000;

    /// Whether a late lender that never answers our call is given up. It has told us this peak rate.
    fn is_given_up(peak: u64) -> bool {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (mut probe, mut lines) = (Probe::default(), Lines::new(addr(0), Time::ZERO));
        let other = lines.open(Role::Downloader, addr(1), Message::Pong);
        let allowance = Allowance { peak, ..Allowance::ALL };
        lines.handle_message(
            other,
            &Message::Offer(Offer { chunks: Default::default(), left: None, allowance }),
        );
        let peaks = PeakRates { link: PEAK, ..PeakRates::default() };
        let traffic = Traffic { inflow: Some(0.0), peaks, ..Traffic::default() };
        (1..400).any(|tick| {
            lines.advance(Node::TICK * tick);
            probe.has_failed(addr(1), Some(Time::ZERO), &traffic, &mut lines)
        })
    }

    #[test]
    fn a_lost_call_condemns_only_a_lender_that_is_known_to_be_fast() {
        assert_eq!([0, PEAK / 100, PEAK].map(is_given_up), [false, false, true]);
    }
}
