//! What agents list to each other, and what the [`Index`](crate::Index) makes of that for one version's planner.

use std::collections::BTreeMap;

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::bounds;
use crate::{Addr, Level, Time};

/// The start of a version's digest. Two that begin alike only cost a summons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key([u8; 8]);

/// What has changed since the last on this line.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    #[serde(with = "bounds::keys")]
    pub added: Vec<Key>,
    #[serde(with = "bounds::keys")]
    pub removed: Vec<Key>,
    pub coverage: Coverage,
    /// It was made after the last question came.
    pub is_answer: bool,
}

/// How much of its domain a seat speaks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Coverage {
    /// Members are about to answer.
    Gathering,
    /// One is late, and has not been proven to have failed.
    Partial,
    #[default]
    Whole,
    /// One has too many versions to list.
    Unbounded,
}

/// Names one roll call of a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ticket {
    pub level: Level,
    pub number: u64,
}

/// Whoever is not on it has said that it has nothing to do with the version.
#[derive(Clone, Debug)]
pub struct Roll {
    pub(crate) ticket: Ticket,
    pub(crate) replies: BTreeMap<Addr, Reply>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reply {
    /// It has listed the version, and must be summoned. Any other is only waited for.
    pub is_involved: bool,
    pub answer: Answer,
    pub round_trip: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Prompt,
    /// It is heard, but has not answered since this roll call began.
    Asked,
    /// See [`Coverage`].
    Gathering,
    Partial,
    Silent,
    /// Its line has ended.
    Refused,
    /// Its kernel has said so.
    Stopped,
}

impl Key {
    pub fn of(version: Digest) -> Self {
        Self(std::array::from_fn(|at| version.0[at]))
    }
}

impl Listing {
    /// Each fits a message. A list that was cut short would hide a holder.
    pub fn pieces(&self) -> impl Iterator<Item = Self> {
        let last = self.added.len().max(self.removed.len()) / bounds::MAX_KEYS;
        (0..=last).map(move |number| {
            let piece = |keys: &[Key]| keys.chunks(bounds::MAX_KEYS).nth(number).unwrap_or_default().to_vec();
            Self {
                added: piece(&self.added),
                removed: piece(&self.removed),
                coverage: self.coverage,
                is_answer: self.is_answer && number == last,
            }
        })
    }
}

impl Reply {
    pub fn is_heard(self) -> bool {
        !matches!(self.answer, Answer::Silent | Answer::Refused | Answer::Stopped)
    }

    /// Whether it is worth waiting for, if we know.
    pub fn is_present(self) -> Option<bool> {
        match self.answer {
            Answer::Prompt | Answer::Gathering => Some(true),
            Answer::Asked | Answer::Silent => None,
            Answer::Partial => Some(self.is_involved),
            Answer::Refused | Answer::Stopped => Some(false),
        }
    }
}

impl Roll {
    /// Those who are to be summoned.
    pub fn involved(&self) -> impl Iterator<Item = Addr> {
        self.replies.iter().filter(|(_, reply)| reply.is_involved).map(|(&addr, _)| addr)
    }

    /// For a node that is played without an index: any of these may have the version.
    pub fn of_all(ticket: Ticket, directory: &crate::Directory) -> Self {
        let all = if ticket.level == Level::Domain { &directory.members } else { &directory.seats };
        let reply = Reply { is_involved: true, answer: Answer::Silent, round_trip: Time::ZERO };
        Self { ticket, replies: all.iter().map(|&addr| (addr, reply)).collect() }
    }
}
