//! What goes into a [`Node`](crate::Node), and what comes out.

use std::{ops::Range, sync::Arc};

use chainload_model::{ChunkId, ChunkSet, Manifest};

use crate::{
    Addr, Budget, ConnId, Demand, Directory, Health, Level, Message, Part, Proof, Readers, Roll, Source,
    Ticket, Traffic, Trouble, Want,
};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Addr,
    /// Off only to measure what stealing is worth.
    pub stealing: bool,
    /// For all versions together. The fleet planner's copy counts, except for a load that starves.
    pub budget: Budget,
    /// What earlier nodes of this agent read from storage: see [`Node::spent`](crate::Node::spent).
    pub spent: ChunkSet,
}

/// From a node, for the agent's [`Index`](crate::Index).
#[derive(Clone, Copy, Debug)]
pub enum Request {
    /// Answered by [`Event::Roll`].
    Roll(Ticket),
    /// Answered by [`Event::Readers`]. `None` once there is nothing to read.
    Budget(Option<Demand>),
    /// For so many more bytes of the cap on the rate. Answered by [`Event::Paid`], unless the demand ends first.
    Pay(u64),
}

#[derive(Debug)]
pub enum Event {
    /// Due every [`Node::TICK`](crate::Node::TICK).
    Tick,
    Directory(Arc<Directory>),
    /// See [`Mates`](crate::Mates). Due with each directory.
    FormerMates(Vec<Addr>),
    /// The version's share of those that may read storage.
    Readers(Readers),
    Paid(u64),
    Roll(Roll),
    /// Due before every tick.
    Traffic(Traffic),
    /// The local cache or its readers changed, other than by a fetch.
    Inventory(Inventory),
    Message(ConnId, Message),
    /// The other end's kernel has answered our call, which shows the round trip.
    Reached(ConnId),
    /// This agent's kernel refuses our calls, or has answered them for a second while the agent has not.
    Stopped(Addr),
    /// The connection broke, or could not be made. Never sent after [`Action::Close`].
    Closed(ConnId),
    /// Exactly one answers each [`Action::Fetch`].
    Fetched(Source, ChunkId, Outcome),
    /// Ahead of that: storage has sent some of the chunk in vain.
    BrokenOff(ChunkId),
    /// One of [`Inventory::restoring`] has landed, from our own disk.
    Restored(ChunkId),
    /// With a failure if our own storage gave one. Success arrives as [`Event::Inventory`].
    ManifestFailed(Source, Option<Failure>),
    /// Answers [`Action::Inquire`]: whether that agent can read it. A manifest arrives as [`Event::Inventory`] instead.
    Inquired(Addr, Option<ChunkId>, bool),
    /// Our own storage gave this when we read it for another node.
    LendingFailed(Failure),
    /// Another node knows the version by a name that we have not tried.
    NewName,
    /// A node of another domain, whose storage has not failed it, asks us to read this chunk. That would count against our
    /// domain, so it needs a grant from our planner. Answered by [`Action::Lend`], unless that planner is silent.
    Errand(ChunkId),
    /// We are about to read this chunk from storage for another node. One that wants the version must refuse instead,
    /// unless storage has failed that node.
    Lent(ChunkId),
    /// Storage has refused that read, and sent none of it.
    NotLent(ChunkId),
    /// The load has stopped, and the room of its fetches in flight is needed. Each is still answered.
    Abandon,
}

#[derive(Clone, Debug, Default)]
pub struct Inventory {
    pub manifest: Option<Arc<Manifest>>,
    /// What peers can fetch from us. While we want chunks, what the load already has.
    pub have: ChunkSet,
    /// What the load lacks, and our own disk is bringing. Peers may be quicker, but storage is not read for it.
    pub restoring: ChunkSet,
    /// Peers would get what we have from our disk, which is slower than a link.
    pub is_on_disk: bool,
    pub want: Want,
    /// The chunks that are wanted, held or not. It may change while they are being fetched.
    pub part: Part,
    /// What each of those who make up `part` wants. One of them may go on while storage refuses another.
    pub parts: Vec<ChunkSet>,
    /// Set while a reader takes files as they land. It needs these chunks first, and then the rest in
    /// chunk order, which is the order of the files' names.
    pub first: Option<ChunkSet>,
    /// Wall-clock milliseconds, which order chains by arrival. Skew only changes that order.
    pub wall_ms: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// Verified and servable.
    Landed,
    /// Unreachable, stalled, aborted, or no longer there. A fetch that gets no byte for
    /// [`Node::STALL`](crate::Node::STALL) must end like this, or for as long as it had been coming if that is more.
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
    BadManifest(Reason),
    BadSource(ChunkId, Reason),
}

impl Failure {
    /// `None` if it is about the whole version.
    pub fn chunk(&self) -> Option<ChunkId> {
        if let Self::BadSource(chunk, _) = self { Some(*chunk) } else { None }
    }

    pub fn cause(&self) -> &str {
        match self {
            Self::UnknownVersion(text) => text,
            Self::BadManifest(reason) | Self::BadSource(_, reason) => &reason.text,
        }
    }
}

/// For whoever waits for the load. The chain only carries it.
#[derive(Clone, Debug, PartialEq)]
pub struct Reason {
    pub text: String,
    /// This node may not read the data, which says nothing against the data.
    pub is_denial: bool,
}

impl From<&str> for Reason {
    fn from(text: &str) -> Self {
        Self { text: text.into(), is_denial: false }
    }
}

#[derive(Debug)]
pub enum Action {
    /// Messages may be sent at once. They arrive in order, or the connection closes.
    Open(ConnId, Addr),
    Send(ConnId, Message),
    /// What was sent before still arrives.
    Close(ConnId),
    /// Its answer comes again whenever it changes.
    Request(Request),
    Fetch(Source, ChunkId),
    /// The same for neighbours in one file of our own storage, with one request. Each gets its [`Event::Fetched`].
    Read(Range<ChunkId>),
    /// Give up every fetch from this peer or lender. Each still gets its [`Event::Fetched`].
    Abort(Source),
    /// The same for one read of storage, our own or a lender's.
    AbortRead(Source, ChunkId),
    /// A read of storage replaces an earlier one. A fetch from a peer or lender runs beside it, and replaces earlier ones
    /// beyond [`Source::manifest_fetches`].
    FetchManifest(Source),
    /// Whether we may run an [`Event::Errand`].
    Lend(ChunkId, bool),
    /// Tell this lender by what name we know the version. Nothing comes back.
    TellName(Addr),
    /// Ask this agent whether its storage gives it this chunk, or for the manifest. It has [`Node::INQUIRY`](crate::Node::INQUIRY).
    /// If it has supplied this load, it is called until it answers.
    Inquire {
        peer: Addr,
        chunk: Option<ChunkId>,
        has_supplied: bool,
    },
    /// Our own storage gave this, and no other node can help. Answer with an [`Inventory`] without the loads that it ends.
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
        reason: Trouble,
    },
    Steal {
        level: Level,
        victim: Addr,
        chunks: u64,
    },
    /// This domain was granted chunks that another is late in reading.
    Hedge {
        domain: Addr,
        chunks: u64,
    },
    /// Chunks that this domain has now read from storage more than once.
    Reread {
        chunks: u64,
    },
    /// This lets the domain read so many chunks again. With no count, it does not know which were read.
    Proven {
        proof: Proof,
        chunks: Option<u64>,
    },
    /// We have stopped reading this version from our own storage.
    Blamed(Failure),
    /// A planner changed its opinion of a follower.
    Judged {
        level: Level,
        peer: Addr,
        verdict: Health,
    },
    /// A load has been given nothing for so long that it reads its own storage unbidden.
    Starved,
    /// The planner answers, but the peers it names do not; we carry on without it.
    Seceded {
        level: Level,
        proof: Proof,
    },
}
