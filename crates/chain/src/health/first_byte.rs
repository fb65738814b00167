//! Telling a delay that is none of our making.
//!
//! A link that others flood and one that has fallen both give a trickle, with a long queue. But on a fallen link the
//! queue is our own, and the first byte that we ask for after a rest comes at once. If even that byte is late, the delay is
//! distance or someone else's queue, and we get a share of the link only by keeping more in flight.

use super::{SLOW, TRICKLE};
use crate::{
    Time, ms,
    timing::{FARTHEST, PROOF},
};

/// A stream may take 250 ms to show its first bytes, and a tick to see them. This leaves a margin for a handshake.
pub const LATE: Time = ms(450);
/// Time enough for windows to grow. A link that still trickles then is tested again.
const STANDS: Time = ms(30_000);
/// A link that trickles for this long with no rest is given a chance of one,
const BUSY: Time = ms(6000);
/// for at most this long. A fetch that hangs must not hold up the rest.
const REST: Time = ms(8000);

#[derive(Default)]
pub struct FirstByte {
    /// When we asked after a rest, and the bytes that had ever arrived by the next tick.
    asked: Option<(Time, Option<u64>)>,
    /// When we last asked after a rest, and when a fetch last ended.
    rested: Time,
    ended: Time,
    /// How long the last took, and when that last held good.
    took: Option<(Time, Time)>,
    /// The bytes of a fetch that was given up may be in the queue until then.
    littered_until: Time,
}

impl FirstByte {
    /// We ask with nothing on its way to us. What we are sending may hold up the request, which then shows nothing.
    pub fn handle_asked(&mut self, may_be_sending: bool, now: Time) {
        (self.rested, self.took) = (now, self.took.filter(|_| now < self.ended + PROOF));
        self.asked = (!may_be_sending && self.littered_until <= now).then_some((now, None));
    }

    /// The link works at this share of its peak rate. A delay stands while we get more than a fallen link would give,
    /// and less than a free one.
    pub fn note_share(&mut self, share: f64, now: Time) {
        self.took.take_if(|(_, at)| share > SLOW || *at + STANDS < now);
        self.took.iter_mut().filter(|_| share > TRICKLE).for_each(|(_, at)| *at = now);
    }

    pub fn handle_ended(&mut self, has_landed: bool, now: Time) {
        self.ended = now;
        if has_landed {
            self.handle_came(now);
        } else {
            (self.asked, self.littered_until) = (None, now + PROOF);
        }
    }

    pub fn note_arrived(&mut self, total: u64, now: Time) {
        if self.asked.as_mut().is_some_and(|(_, before)| *before.get_or_insert(total) < total) {
            self.handle_came(now);
        }
    }

    /// Zero unless it was late.
    pub fn delay(&self) -> Time {
        self.took.filter(|&(took, _)| took >= LATE).map_or(Time::ZERO, |(took, _)| took.min(FARTHEST))
    }

    /// Whether it is time to look again.
    pub fn is_due(&self, now: Time) -> bool {
        self.delay().is_zero()
            && (now - self.rested).as_millis() % (BUSY + REST).as_millis() >= BUSY.as_millis()
    }

    fn handle_came(&mut self, now: Time) {
        self.took = self.asked.take().map(|(asked, _)| (now - asked, now)).or(self.took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay that is found by asking at 10 s, and seeing the first byte so much later.
    fn found(first_byte: &mut FirstByte, may_be_sending: bool, after: u64) -> Time {
        first_byte.handle_asked(may_be_sending, ms(10_000));
        first_byte.note_arrived(0, ms(10_050));
        first_byte.note_arrived(1, ms(10_000 + after));
        first_byte.delay()
    }

    #[test]
    fn a_late_first_byte_counts_only_if_nothing_of_ours_can_have_held_it_up() {
        assert_eq!(found(&mut FirstByte::default(), false, 900), ms(900));
        assert_eq!(found(&mut FirstByte::default(), false, 300), Time::ZERO);
        assert_eq!(found(&mut FirstByte::default(), true, 900), Time::ZERO);
        let mut littered = FirstByte::default();
        littered.handle_ended(false, ms(9000));
        assert_eq!(found(&mut littered, false, 900), Time::ZERO);
    }

    #[test]
    fn a_delay_stands_only_while_the_link_gives_neither_plenty_nor_a_trickle() {
        let stands = |share| {
            let mut first_byte = FirstByte::default();
            found(&mut first_byte, false, 900);
            (11..100).for_each(|second| first_byte.note_share(share, ms(second * 1000)));
            !first_byte.delay().is_zero()
        };
        assert_eq!([0.03, 0.2, 0.9].map(stands), [false, true, false]);
    }
}
