//! Telling a link that has fallen from one that is far, behind someone else's queue, or asked for too little.
//!
//! All give a trickle. But on a fallen link the queue is our own, and goes when we stop asking. So we stop, and watch
//! the round trip. If it becomes short, we ask for more than enough to fill a working link, and count what comes.

use super::window::SLACK;
use crate::{
    Time, Traffic,
    health::FALLEN,
    talk::{ConnId, Lines},
    timing::{BEAT, IDLE_BEAT, PENALTY, PROOF, STALL},
};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Drain {
    #[default]
    Idle,
    /// Since then.
    Draining(Time),
    /// Since then, when the node had received so many bytes.
    Filling(Time, u64),
    Fallen,
    /// It is not tried again until then.
    Far(Time),
}

impl Drain {
    /// `is_trickling` if work is waiting at the other end of `conn`, and next to none gets through.
    pub fn tick(
        &mut self,
        is_trickling: bool,
        is_holder: bool,
        traffic: &Traffic,
        conn: ConnId,
        lines: &mut Lines,
    ) {
        let is_silent = lines.waited(lines.now - lines.delay(conn)) > PROOF;
        *self = match *self {
            Self::Far(until) if lines.now < until => *self,
            _ if !is_trickling => Self::Idle,
            Self::Idle | Self::Far(_) => Self::Draining(lines.now),
            _ if is_silent => Self::Fallen,
            Self::Draining(since) => match lines.ping(conn) {
                // A queue that held up all our peers, or one who was only sending, was on a link that was full already.
                Some((sent, took)) if sent >= since && took < SLACK => {
                    let was_full = traffic.is_jammed || (is_holder && lines.round_trip_of(conn) > BEAT);
                    if was_full { Self::Fallen } else { Self::Filling(lines.now, traffic.received) }
                }
                Some((sent, _)) if sent >= since + STALL => Self::Far(lines.now + PENALTY),
                _ => *self,
            },
            Self::Filling(since, before) => {
                // All that is on its way may be about to land.
                let most = (traffic.received - before + traffic.in_flight) as f64;
                let waited = lines.waited(since);
                let has_fallen = waited >= IDLE_BEAT && most < sliver(traffic) * waited.as_secs_f64();
                if has_fallen { Self::Fallen } else { *self }
            }
            Self::Fallen => Self::Fallen,
        }
    }

    pub fn is_on(self) -> bool {
        matches!(self, Self::Draining(_))
    }
}

/// The most bytes a second that our link would carry, had it fallen.
pub fn sliver(traffic: &Traffic) -> f64 {
    traffic.peaks.link as f64 * FALLEN
}
