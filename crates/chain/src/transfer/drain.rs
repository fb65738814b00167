//! Telling a link that has fallen from one that is far, behind someone else's queue, or asked for too little.
//!
//! All give a trickle. But on a fallen link the queue is our own, and goes when we stop asking. So we stop, and watch
//! the round trip. If a long one becomes short, our trickle had filled the link. If it was short all along, we ask for
//! more than enough to fill a working link, and count what comes.

use super::window::SLACK;
use crate::{
    Time, Traffic,
    health::FALLEN,
    talk::{ConnId, Lines},
    timing::{BEAT, IDLE_BEAT, PENALTY, PROOF, QUEUE, STALL},
};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Drain {
    #[default]
    Idle,
    Draining {
        since: Time,
        /// When our last fetch was still in flight. The queue cannot go before that.
        emptied: Time,
        /// The longest round trip meanwhile, which is how long the queue may take to go.
        longest: Time,
        /// The bytes a second that came while there was a queue.
        filled_by: Option<f64>,
    },
    /// Since then, when the node had received so many bytes.
    Filling(Time, u64),
    /// With the bytes a second that filled the link, if a queue showed that.
    Fallen(Option<f64>),
    /// It is not tried again until then.
    Far(Time),
}

impl Drain {
    /// `is_trickling` if work is waiting at the other end of `conn`, and less than `sliver` gets through.
    pub fn tick(
        &mut self,
        (is_trickling, sliver): (bool, f64),
        is_fetching: bool,
        traffic: &Traffic,
        conn: ConnId,
        lines: &mut Lines,
    ) {
        let now = lines.now;
        let late = lines.waited(now - lines.delay(conn));
        *self = match *self {
            Self::Far(until) if now < until => *self,
            _ if !is_trickling => Self::Idle,
            Self::Idle | Self::Far(_) => {
                Self::Draining { since: now, emptied: now, longest: IDLE_BEAT, filled_by: None }
            }
            Self::Fallen(_) => *self,
            _ if late > PROOF && traffic.steady_inflow.is_some_and(|rate| rate < sliver) => {
                Self::Fallen(None)
            }
            Self::Draining { since, emptied, longest, filled_by } => match lines.ping(conn) {
                Some((sent, took)) if sent >= since && took < SLACK => match filled_by {
                    Some(rate) if !is_fetching && rate < sliver => Self::Fallen(filled_by),
                    _ => Self::Filling(now, traffic.arrived),
                },
                // The first ping to follow our chunks still meets the messages that had waited behind them.
                Some((sent, _)) if sent >= (since + STALL).max(emptied + longest + BEAT) => {
                    Self::Far(now + PENALTY)
                }
                _ => Self::Draining {
                    since,
                    longest: if filled_by.is_some() { longest.max(late) } else { longest },
                    emptied: if is_fetching { now } else { emptied },
                    filled_by: filled_by.or(traffic.steady_inflow.filter(|_| is_fetching && late > QUEUE)),
                },
            },
            Self::Filling(since, before) => {
                let (came, waited) = (traffic.arrived.saturating_sub(before) as f64, lines.waited(since));
                let has_fallen = waited >= IDLE_BEAT
                    && traffic.steady_inflow.is_some()
                    && came < sliver * waited.as_secs_f64();
                if has_fallen { Self::Fallen(None) } else { *self }
            }
        }
    }

    /// Whether it would take too long for so many bytes in flight to land, so that they had better be given up.
    pub fn cannot_wait_for(self, bytes: f64) -> bool {
        matches!(self, Self::Draining { filled_by: Some(rate), .. } if bytes > rate * STALL.as_secs_f64())
    }

    pub fn is_on(self) -> bool {
        matches!(self, Self::Draining { .. })
    }
}

/// The most bytes a second that our link would carry, had it fallen.
pub fn sliver(traffic: &Traffic) -> f64 {
    traffic.peaks.link as f64 * FALLEN
}
