//! All that a lender needs of its agent's state machines.

use std::net::SocketAddr;

use chainload_chain::{Event, Failure};
use chainload_model::{ChunkId, Digest, ModelRef};

pub trait Host: Clone + Send + Sync + 'static {
    /// What to look for in storage, on an errand for `asked`.
    fn choose_name(&self, asked: ModelRef) -> ModelRef;

    /// Storage has failed an errand under this name. `None` is worth another try.
    fn handle_failed(&self, model: &ModelRef, failure: Option<Failure>);

    /// Whether to refuse an inquiry without asking storage. With no chunk, it is for the manifest.
    fn refuses(&self, model: &ModelRef, chunk: Option<ChunkId>) -> bool;

    /// Whether our domain may read the chunk `by` that agent's request. Its storage has not failed it.
    fn may_lend(&self, version: Digest, chunk: ChunkId, by: SocketAddr) -> impl Future<Output = bool> + Send;

    fn is_loading(&self, version: Digest) -> bool;

    /// Starts the version's state machine if there is none.
    fn tell(&self, version: Digest, event: Event);
}
