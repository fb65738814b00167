//! Whether the other end of a connection is still there. This is the only failure detector.
//!
//! Each end promises a word every beat. Silence counts only beyond the round trip, which is measured as it goes,
//! so a deep queue does not look like a death.

use crate::{
    Time,
    talk::Message,
    timing::{DEAD, IDLE_BEAT},
};

const BEATS_PER_PING: u32 = 2;

pub struct Liveness {
    heard: Time,
    spoke: Time,
    our_beat: Time,
    their_beat: Time,
    pinged: Time,
    is_pong_due: bool,
    /// The worst recent one.
    round_trip: Time,
}

impl Liveness {
    pub fn new(now: Time) -> Self {
        let (our_beat, their_beat, round_trip) = (IDLE_BEAT, IDLE_BEAT, Time::ZERO);
        Self { heard: now, spoke: now, our_beat, their_beat, pinged: now, is_pong_due: false, round_trip }
    }

    pub fn handle_heard(&mut self, message: &Message, now: Time) {
        self.heard = now;
        match *message {
            Message::Beat { every_ms } => self.their_beat = Time::from_millis(every_ms.into()),
            // More than `DEAD` was a pause, and no queue.
            Message::Pong(_) if std::mem::take(&mut self.is_pong_due) => {
                self.round_trip = (now - self.pinged).min(DEAD).max(self.round_trip / 2);
            }
            _ => {}
        }
    }

    pub fn handle_spoke(&mut self, now: Time) {
        self.spoke = now;
    }

    /// When their next word should have come, even after a lost packet.
    pub fn due(&self) -> Time {
        self.heard + self.their_beat + self.round_trip * 3
    }

    pub fn round_trip(&self) -> Time {
        self.round_trip
    }

    /// The round trip, or how long the next has taken so far.
    pub fn delay(&self, now: Time) -> Time {
        self.round_trip.max(if self.is_pong_due { now - self.pinged } else { Time::ZERO })
    }

    pub fn their_beat(&self) -> Time {
        self.their_beat
    }

    /// Returns the message that announces a change.
    pub fn set_beat(&mut self, every: Time) -> Option<Message> {
        (std::mem::replace(&mut self.our_beat, every) != every).then(|| self.beat())
    }

    /// What to send, if anything is due.
    pub fn poll(&mut self, now: Time) -> Option<Message> {
        if !self.is_pong_due && self.pinged + self.our_beat * BEATS_PER_PING <= now {
            (self.pinged, self.is_pong_due) = (now, true);
            return Some(Message::Ping(0));
        }
        (self.spoke + self.our_beat <= now).then(|| self.beat())
    }

    fn beat(&self) -> Message {
        Message::Beat { every_ms: self.our_beat.as_millis().try_into().unwrap_or(u16::MAX) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// How long the other end may stay silent, after its pongs have taken these times.
    fn allowance(round_trips: &[u64]) -> Time {
        let (mut liveness, mut now) = (Liveness::new(Time::ZERO), Time::ZERO);
        for &took in round_trips {
            now += IDLE_BEAT * BEATS_PER_PING;
            assert!(matches!(liveness.poll(now), Some(Message::Ping(_))));
            now += ms(took);
            liveness.handle_heard(&Message::Pong(0), now);
        }
        liveness.due() - now
    }

    #[test]
    fn a_deep_queue_earns_patience_until_it_drains() {
        assert_eq!(allowance(&[0]), IDLE_BEAT);
        assert_eq!(allowance(&[800]), IDLE_BEAT + ms(2400));
        assert_eq!(allowance(&[800, 0, 0, 0]), IDLE_BEAT + ms(300));
    }

    #[test]
    fn a_long_pause_earns_no_more_than_a_short_one() {
        assert_eq!(allowance(&[60_000]), allowance(&[2000]));
    }
}
