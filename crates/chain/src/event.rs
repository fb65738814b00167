//! What goes into a [`Node`](crate::Node), and what comes out.

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet, Manifest};
use serde::{Deserialize, Serialize};

use crate::{Addr, ConnId, Level, Message, Time};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Addr,
    /// Off only to measure what stealing is worth.
    pub stealing: bool,
    pub budget: Budget,
}

/// What the whole fleet may ask of storage for this version. The fleet planner's copy counts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Budget {
    pub readers: u32,
    pub bytes_per_second: Option<u64>,
}

#[derive(Debug)]
pub enum Event {
    /// Due every [`Node::TICK`](crate::Node::TICK).
    Tick,
    Directory(Arc<Directory>),
    Budget(Budget),
    /// Due a few times a second.
    Traffic(Traffic),
    /// The local cache or its readers changed, other than by a fetch.
    Stock(Stock),
    Message(ConnId, Message),
    /// The connection broke, or could not be made. Never sent after [`Action::Close`].
    Closed(ConnId),
    /// Exactly one answers each [`Action::Fetch`].
    Fetched(Source, ChunkId, Outcome),
    /// One of [`Stock::restoring`] has landed, from our own disk.
    Restored(ChunkId),
    /// With a failure if our own storage gave one. Success arrives as [`Event::Stock`].
    ManifestFailed(Option<Failure>),
    /// Our own storage gave this when we read it for another node.
    LendingFailed(Failure),
}

/// The whole agent's, for all versions together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Bytes of chunks, since any fixed moment.
    pub sent: u64,
    pub received: u64,
    /// The part of `sent` that came from disk, which may be far slower than the link.
    pub sent_from_disk: u64,
    /// The best of any of its nodes.
    pub record: Record,
    pub send_cap: Option<u64>,
    /// The largest chunk that may still be crossing the link, unseen by these counts.
    pub largest_chunk: u32,
    /// How long ago any of its nodes last found the link choked, unless it has recovered.
    pub choked_ago: Option<Time>,
}

/// Bytes a second that an agent has seen sustained. Falling far below them is what marks a failure.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    pub link: u64,
    /// Into its domain. Only a domain planner learns this.
    pub uplink: u64,
}

impl Record {
    pub fn best(self, other: Self) -> Self {
        Self { link: self.link.max(other.link), uplink: self.uplink.max(other.uplink) }
    }
}

/// Who is registered, most senior first. It may be stale, and nodes may disagree.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    /// The agents of our own domain.
    pub members: Vec<Addr>,
    /// The senior agent of each domain.
    pub seats: Vec<Addr>,
    /// The names of the sites that our domain lies in, outermost first.
    pub site: Vec<String>,
}

impl Directory {
    pub(crate) fn without(&self, addr: Addr) -> Self {
        let others = |all: &[Addr]| all.iter().copied().filter(|&other| other != addr).collect();
        Self { members: others(&self.members), seats: others(&self.seats), site: self.site.clone() }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Stock {
    pub manifest: Option<Arc<Manifest>>,
    /// What peers can fetch from us. While we want chunks, what the load already has.
    pub have: ChunkSet,
    /// What the load lacks, and our own disk is bringing. Peers may be quicker, but storage is not read for it.
    pub restoring: ChunkSet,
    pub want: Want,
    /// Set while a reader takes files as they land. It needs these chunks first, and then the rest in
    /// chunk order, which is the order of the files' names.
    pub first: Option<ChunkSet>,
    /// Wall-clock milliseconds, which order chains by arrival. Skew only changes that order.
    pub wall_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Want {
    #[default]
    Nothing,
    Manifest,
    Chunks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Peer(Addr),
    Storage,
    /// Storage, through an idle agent's link to it.
    Lender(Addr),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// Verified and servable.
    Landed,
    /// Unreachable, stalled, aborted, or no longer there. A fetch that gets no byte for
    /// [`Node::STALL`](crate::Node::STALL) must end like this.
    Failed,
    /// A peer or lender sent bytes that do not match.
    Corrupt,
    /// Our own storage does not show us what was published.
    BadSource(Failure),
}

/// What one node's storage gave it in place of the version. Trying again would give the same.
#[derive(Clone, Debug, PartialEq)]
pub enum Failure {
    UnknownVersion(String),
    BadManifest(String),
    BadSource(ChunkId, String),
}

impl Failure {
    pub fn cause(&self) -> &str {
        let (Self::UnknownVersion(cause) | Self::BadManifest(cause) | Self::BadSource(_, cause)) = self;
        cause
    }
}

#[derive(Debug)]
pub enum Action {
    /// Messages may be sent at once. They arrive in order, or the connection closes.
    Open(ConnId, Addr),
    Send(ConnId, Message),
    /// What was sent before still arrives.
    Close(ConnId),
    Fetch(Source, ChunkId),
    /// Give up every fetch from this peer or lender. Each still gets its [`Event::Fetched`].
    Abort(Source),
    /// Replaces any earlier manifest fetch.
    FetchManifest(Source),
    /// Our own storage gave this, and no other node can help. Answer with a [`Stock`] that wants nothing.
    Fail(Failure),
    Note(Note),
}

/// A decision worth logging and counting.
#[derive(Clone, Debug, PartialEq)]
pub enum Note {
    Following {
        level: Level,
        planner: Addr,
    },
    Bypass {
        peer: Addr,
        reason: &'static str,
    },
    Steal {
        level: Level,
        victim: Addr,
        chunks: u64,
    },
    /// Chunks that were, or may have been, read from storage and must be read again.
    Reread {
        chunks: u64,
        reason: &'static str,
    },
    /// We have stopped reading this version from our own storage.
    Blamed(Failure),
    /// A planner changed its opinion of a follower.
    Judged {
        level: Level,
        peer: Addr,
        verdict: &'static str,
    },
    /// The planner answers, but the peers it names do not; we carry on without it.
    Seceded {
        level: Level,
    },
}
