//! Whether the other end of a connection is still there. This is the only failure detector.
//!
//! Each end promises a word every beat. Silence counts only beyond the round trip, which is measured as it goes,
//! so a deep queue does not look like a death.

use crate::{
    Time,
    talk::Message,
    timing::{BEAT, FARTHEST, IDLE_BEAT, QUEUE},
};

const BEATS_PER_PING: u32 = 2;

#[derive(Default)]
pub struct Liveness {
    heard: Time,
    has_heard: bool,
    spoke: Time,
    our_beat: Time,
    their_beat: Time,
    pinged: Time,
    is_pong_due: bool,
    /// The worst recent one.
    round_trip: Option<Time>,
    /// The best ever, which is distance and no queue.
    least: Option<Time>,
    /// When the last ping to be answered was sent, and how long that took.
    last_ping: Option<(Time, Time)>,
    /// How long the one before took.
    ping_before: Time,
    /// When the first was sent of the pings that have all met a queue.
    queued: Option<Time>,
}

impl Liveness {
    pub fn new(now: Time) -> Self {
        Self {
            heard: now,
            spoke: now,
            pinged: now,
            our_beat: IDLE_BEAT,
            their_beat: IDLE_BEAT,
            ..Self::default()
        }
    }

    pub fn handle_reached(&mut self, now: Time) {
        (self.round_trip, self.heard) = (Some((now - self.heard).min(FARTHEST)), now);
    }

    pub fn handle_heard(&mut self, message: &Message, now: Time) {
        (self.heard, self.has_heard) = (now, true);
        match *message {
            Message::Heartbeat { every_ms } => self.their_beat = Time::from_millis(every_ms.into()),
            Message::Pong if std::mem::take(&mut self.is_pong_due) => {
                let took = now - self.pinged;
                self.queued = (took > QUEUE).then(|| self.queued.unwrap_or(self.pinged));
                self.round_trip = Some(took.min(FARTHEST).max(self.round_trip.unwrap_or_default() / 2));
                self.ping_before =
                    self.last_ping.replace((self.pinged, took)).map_or(Time::ZERO, |(_, took)| took);
            }
            _ => {}
        }
    }

    /// Call when our own link is clear, so that the last round trip was none of our making.
    pub fn note_distance(&mut self) {
        let last = self.last_ping.map(|(_, took)| took).or(self.round_trip);
        self.least = self.least.into_iter().chain(last).min();
    }

    /// Pools what we know of the distance with what other lines to the same peer do.
    pub fn share_distance(&mut self, known: &mut Time) {
        *known = self.least.unwrap_or(Time::MAX).min(*known);
        self.least = Some(*known).filter(|&least| least != Time::MAX);
    }

    pub fn handle_spoke(&mut self, now: Time) {
        self.spoke = now;
    }

    /// When their next word should have come, even after a lost packet.
    pub fn due(&self) -> Time {
        self.heard + self.their_beat + self.round_trip.unwrap_or_default() * 3
    }

    pub fn heard(&self) -> Time {
        self.heard
    }

    pub fn has_heard(&self) -> bool {
        self.has_heard
    }

    pub fn round_trip(&self) -> Option<Time> {
        self.round_trip
    }

    pub fn least(&self) -> Option<Time> {
        self.least
    }

    /// By the best round trip that it has ever had.
    pub fn is_near(&self) -> Option<bool> {
        self.least.map(|least| least < BEAT / 2)
    }

    pub fn last_ping(&self) -> Option<(Time, Time)> {
        self.last_ping
    }

    /// The last round trip, or how long the next has taken so far.
    pub fn delay(&self, now: Time) -> Time {
        let last = self.last_ping.map_or(Time::ZERO, |(_, took)| took.min(FARTHEST));
        last.max(if self.is_pong_due || self.round_trip.is_none() && !self.has_heard {
            now - self.pinged
        } else {
            Time::ZERO
        })
    }

    /// A delay that two pings in a row have met, or one for longer than a lost packet explains.
    pub fn standing_delay(&self, now: Time) -> Time {
        let last = self.last_ping.map_or(Time::ZERO, |(_, took)| took);
        let next = if self.is_pong_due { now - self.pinged } else { Time::ZERO };
        last.min(self.ping_before.max(next)).max(if last.max(next) > FARTHEST {
            FARTHEST
        } else {
            Time::ZERO
        })
    }

    /// For how long no ping has got through without meeting a queue.
    pub fn queue_age(&self, now: Time) -> Time {
        self.queued.or(self.is_pong_due.then_some(self.pinged)).map_or(Time::ZERO, |since| now - since)
    }

    /// The part of the delay that distance and jitter do not explain.
    pub fn queueing(&self, now: Time) -> Time {
        self.delay(now).saturating_sub(self.least.unwrap_or(FARTHEST) * 2)
    }

    /// One at a time, and not until the handshake is over, which it would measure too.
    pub fn ping(&mut self, now: Time) -> Option<Message> {
        (self.has_heard && !std::mem::replace(&mut self.is_pong_due, true))
            .then(|| self.pinged = now)
            .map(|()| Message::Ping)
    }

    pub fn their_beat(&self) -> Time {
        self.their_beat
    }

    /// Returns the message that announces a change.
    pub fn set_beat(&mut self, every: Time) -> Option<Message> {
        (std::mem::replace(&mut self.our_beat, every) != every).then(|| self.beat())
    }

    /// What to send, if anything is due.
    pub fn poll(&mut self, is_anxious: bool, now: Time) -> Option<Message> {
        if self.pinged + if is_anxious { BEAT } else { self.our_beat * BEATS_PER_PING } <= now
            && let Some(ping) = self.ping(now)
        {
            return Some(ping);
        }
        (self.spoke + self.our_beat <= now).then(|| self.beat())
    }

    fn beat(&self) -> Message {
        Message::Heartbeat { every_ms: self.our_beat.as_millis().try_into().unwrap_or(u16::MAX) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// How long the other end may stay silent, after its pongs have taken these times.
    fn allowance(round_trips: &[u64]) -> Time {
        let (mut liveness, mut now) = (Liveness::new(Time::ZERO), Time::ZERO);
        liveness.handle_heard(&Message::Ping, now);
        for &took in round_trips {
            now += IDLE_BEAT * BEATS_PER_PING;
            assert!(matches!(liveness.poll(false, now), Some(Message::Ping)));
            now += ms(took);
            liveness.handle_heard(&Message::Pong, now);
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
        assert_eq!(allowance(&[60_000]), allowance(&[2500]));
    }
}
