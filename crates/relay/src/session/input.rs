//! Everything that a session can be told.

use std::sync::Arc;

use chainload_cache::Fill;
use chainload_chain::{Event, Source};
use chainload_model::{ChunkId, Manifest, ModelRef};
use chainload_wire::Connection;
use tokio::sync::mpsc;

use crate::{
    RelayError,
    peers::allowance::Share,
    session::{hearing::Heard, waiters::Reply},
};

/// Each queued message of a control connection has a clone, so its count is the backlog.
pub type Backlog = Arc<()>;

pub type Inbox = mpsc::UnboundedSender<Input>;

pub enum Input {
    Event(Event),
    Heard(Heard),
    Accepted(Connection, Share),
    Seek(ModelRef, Reply<Arc<Manifest>>),
    Fill(ModelRef, Arc<Fill>, Reply<()>),
    Manifest(Arc<Manifest>),
    Restored(ChunkId),
    /// A fetch that could not have its slot yet.
    Refetch(Source, ChunkId),
    Fail(RelayError),
    /// What local loads want has changed.
    Restock,
}
