//! Telling a link that has fallen from one that is far, behind someone else's queue, or not what sets the pace.
//!
//! All give a trickle. But on a fallen link the queue is our own, and goes when we stop asking. So we stop, and watch
//! the round trip. If a long one becomes short, our trickle had filled the link. If it was short all along, we ask for
//! more than enough chunks to fill a working link, and for [ballast](Probe), and count what comes. Slow chunks alone prove
//! nothing: small files, a disk at either end or a cap may be why.

use std::mem;

use super::window::SLACK;
use crate::{
    Addr, Time, Traffic,
    health::{FALLEN, Probe},
    ms,
    talk::{ConnId, Lines},
    timing::{BEAT, DEAD, IDLE_BEAT, PENALTY, PROOF, QUEUE, STALL},
};

/// By then chunks have used up what a shaper had saved, and shown their pace.
const HEAD_START: Time = ms(400);

#[derive(Default)]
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
    /// There is no queue, and the probe is to come once no other upstream has one.
    Drained,
    /// Since then, when the node had received so many bytes. Only a mate is probed. Between domains, many nodes would fill
    /// one narrow uplink with ballast, and a false fall there lets nobody read a chunk again that its domain still holds.
    Filling(Time, u64, Option<Probe>),
    /// With the bytes a second that filled the link, if a queue showed that.
    Fallen(Option<f64>),
    /// Ballast outran so many bytes a second. It is not tried again until then, unless much less comes.
    Cleared(Time, f64),
    /// It is not tried again until then.
    Far(Time),
}

impl Drain {
    /// `held_up` is since when work has waited at the other end of `conn`, if less than `sliver` gets through.
    pub fn tick(
        &mut self,
        (held_up, sliver): (Option<Time>, f64),
        is_fetching: bool,
        traffic: &Traffic,
        conn: ConnId,
        lines: &mut Lines,
    ) {
        let now = lines.now;
        let late = lines.waited(now - lines.delay(conn));
        let next = match *self {
            Self::Far(until) if now < until => return,
            Self::Cleared(until, rate) if now < until && traffic.inflow.is_none_or(|it| it > rate / 2.0) => {
                return;
            }
            _ if held_up.is_none() => Self::Idle,
            Self::Idle | Self::Far(_) | Self::Cleared(..) => {
                Self::Draining { since: now, emptied: now, longest: IDLE_BEAT, filled_by: None }
            }
            Self::Fallen(_) => return,
            _ if late > PROOF && traffic.steady_inflow.is_some_and(|rate| rate < sliver) => {
                Self::Fallen(None)
            }
            Self::Draining { since, emptied, longest, filled_by } => match lines.ping(conn) {
                Some((sent, took)) if sent >= since && took < SLACK => match filled_by {
                    Some(rate) if !is_fetching && rate < sliver => Self::Fallen(filled_by),
                    _ => Self::Drained,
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
            Self::Drained => return,
            Self::Filling(since, before, ref mut probe) => {
                let waited = lines.waited(since);
                let chunks = traffic.arrived.saturating_sub(before) as f64 / waited.as_secs_f64();
                if waited < HEAD_START || chunks >= sliver {
                    return;
                }
                let (mut all, mut is_full) = (chunks, true);
                if let Some(probe) = probe {
                    all += probe.bytes() / waited.as_secs_f64();
                    probe.tick(chunks, lines);
                    // If words are late too, an agent may be busy, and only ballast that goes on coming slowly shows the link.
                    lines.ping(conn);
                    let is_heard = late.max(lines.round_trip_of(conn)) < HEAD_START;
                    is_full = probe.has_had_time(lines) && (is_heard || probe.has_kept_coming());
                }
                match () {
                    _ if waited < IDLE_BEAT => return,
                    _ if probe.as_ref().is_some_and(|it| it.outruns(chunks)) => {
                        // The longer this has gone on, the rarer the tests, so that ballast adds little to a cap.
                        let rest = held_up.map_or(DEAD, |since| (now - since).clamp(DEAD, PENALTY));
                        Self::Cleared(now + rest, chunks)
                    }
                    _ if is_full && traffic.steady_inflow.is_some() && all < sliver => Self::Fallen(None),
                    _ => return,
                }
            }
        };
        self.set(next, lines);
    }

    pub fn is_drained(&self) -> bool {
        matches!(self, Self::Drained)
    }

    pub fn is_filling(&self) -> bool {
        matches!(self, Self::Drained | Self::Filling(..))
    }

    pub fn is_probing(&self) -> bool {
        matches!(self, Self::Filling(.., Some(_)))
    }

    pub fn begin_filling(&mut self, mate: Option<Addr>, traffic: &Traffic, lines: &mut Lines) {
        *self = Self::Filling(lines.now, traffic.arrived, mate.map(|it| Probe::call(it, lines)));
    }

    pub fn handle_ballast(&mut self, conn: ConnId, now: Time) {
        if let Self::Filling(.., Some(probe)) = self {
            probe.handle_ballast(conn, now);
        }
    }

    /// The line to the upstream has closed, so what comes from now on says nothing.
    pub fn handle_disconnected(&mut self, lines: &mut Lines) {
        if self.is_filling() {
            self.set(Self::Idle, lines);
        }
    }

    pub fn set(&mut self, next: Self, lines: &mut Lines) {
        if let Self::Filling(.., Some(probe)) = mem::replace(self, next) {
            probe.hang_up(lines);
        }
    }

    /// Whether it would take too long for so many bytes in flight to land, so that they had better be given up.
    pub fn cannot_wait_for(&self, bytes: f64) -> bool {
        matches!(self, Self::Draining { filled_by: Some(rate), .. } if bytes > rate * STALL.as_secs_f64())
    }

    pub fn is_on(&self) -> bool {
        matches!(self, Self::Draining { .. })
    }
}

/// The most bytes a second that our link would carry, had it fallen.
pub fn sliver(traffic: &Traffic) -> f64 {
    traffic.peaks.link as f64 * FALLEN
}
