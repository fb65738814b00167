//! Everything that a session or the index can be told.

use std::{
    net::IpAddr,
    sync::{Arc, Weak},
};

use chainload_cache::Fill;
use chainload_chain::{Event, Request, Source};
use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, ModelRef};
use tokio::sync::mpsc;

use crate::{
    RelayError,
    peers::allowance::Share,
    session::{control::Carrier, hearing::Heard, waiters::Reply},
};

/// Each queued message of a control connection has a clone, so its count is the backlog.
pub type Backlog = Arc<()>;

pub type Inbox = mpsc::UnboundedSender<Input>;

pub enum Input {
    Event(Event),
    Heard(Heard),
    Accepted(IpAddr, Carrier, Share),
    Seek(ModelRef, Reply<Arc<Manifest>>),
    Fill(ModelRef, Arc<Fill>, Reply<()>),
    Manifest(Arc<Manifest>),
    Restored(ChunkId),
    /// A fetch that could not have its slot yet.
    Refetch(Source, ChunkId),
    Fail(RelayError),
    /// See [`QueuedPart`](super::order::QueuedPart).
    Queued(Weak<ChunkSet>),
    /// For the index, from that version's session.
    Involved(Digest, Inbox),
    /// The same, and only after that.
    Request(Digest, Request),
    /// What local loads want has changed.
    Restock,
}
