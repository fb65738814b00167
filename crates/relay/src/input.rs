//! Everything that a session or the index can be told.

use std::{
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
};

use chainload_cache::{Fill, Slot};
use chainload_chain::{Event, Request, Source};
use chainload_model::{Chunk, ChunkId, ChunkSet, Digest, Manifest, ModelRef};
use chainload_transport::{Job, Report, allowance::Share};
use tokio::sync::{mpsc, oneshot};

use crate::{
    control::{carrier::Carrier, hearing::Heard},
    error::RelayError,
};

pub type Inbox = mpsc::UnboundedSender<Input>;

pub type Reply<T> = oneshot::Sender<Result<T, RelayError>>;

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
    /// Whether we may read this chunk for that agent.
    Errand(ChunkId, SocketAddr, oneshot::Sender<bool>),
    Fail(RelayError),
    /// See [`QueuedPart`](crate::session::order::QueuedPart).
    Queued(Weak<ChunkSet>),
    /// For the index, from that version's session.
    Involved(Digest, Inbox),
    /// The same, and only after that.
    Request(Digest, Request),
    /// What local loads want has changed.
    Restock,
}

/// A fetch whose end is told to `inbox`.
pub fn new_job(source: Source, id: ChunkId, chunk: Chunk, slot: Slot, inbox: Inbox) -> Job {
    Job::new(source, id, chunk, slot, move |report| {
        _ = inbox.send(match report {
            Report::Ended(outcome) => Input::Event(Event::Fetched(source, id, outcome)),
            Report::BrokenOff => Input::Event(Event::BrokenOff(id)),
            Report::TierFailed(why) => Input::Fail(RelayError::Cache(why)),
        });
    })
}
