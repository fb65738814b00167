//! Telling a link that has fallen from one that is far, or behind someone else's queue.
//!
//! Both give a trickle and a long round trip. But on a fallen link the queue is our own, and goes when we stop asking.
//! So we stop, and watch the round trip. One too short to have held our window back proves that the link is full,
//! and so does silence that is a failure by itself.

use super::window::SLACK;
use crate::{
    Time,
    talk::{ConnId, Lines},
    timing::{PENALTY, PROOF, STALL},
};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Drain {
    #[default]
    Idle,
    /// Since then.
    Draining(Time),
    Fallen,
    /// It is not tried again until then.
    Far(Time),
}

impl Drain {
    /// `is_trickling` if work is waiting at the other end of `conn`, and next to none gets through.
    pub fn tick(&mut self, is_trickling: bool, conn: ConnId, lines: &mut Lines) {
        *self = match *self {
            Self::Far(until) if lines.now < until => *self,
            _ if !is_trickling => Self::Idle,
            Self::Idle | Self::Far(_) => Self::Draining(lines.now),
            Self::Draining(since) => match lines.ping(conn) {
                _ if lines.waited(lines.now - lines.delay(conn)) > PROOF => Self::Fallen,
                Some((sent, took)) if sent >= since && took < SLACK && lines.waited(since) > Time::ZERO => {
                    Self::Fallen
                }
                Some((sent, _)) if sent >= since + STALL => Self::Far(lines.now + PENALTY),
                _ => *self,
            },
            Self::Fallen => Self::Fallen,
        }
    }

    pub fn is_on(self) -> bool {
        matches!(self, Self::Draining(_))
    }
}
