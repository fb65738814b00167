//! One volume of one pod. It has a thread, which alone touches its record, its lease and its mounts.

mod calls;
mod containers;
mod guard;
mod life;
mod record;
mod target;
mod turns;
mod watch;

use std::{
    io,
    path::Path,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use chainload_client::Client;
pub use guard::serve_if_started_as_a_guard;
pub use record::Record;
pub use target::Target;
use tokio::sync::oneshot;
use tonic::Status;
pub use turns::Turns;

use self::{
    calls::{Call, Caller, Calls},
    guard::Guard,
    life::Volume,
};
use crate::{cluster::Events, request::Request};

#[derive(Clone)]
pub struct Handle {
    calls: mpsc::Sender<Call>,
    thread: Arc<JoinHandle<()>>,
    request: Arc<Request>,
}

impl Handle {
    pub fn start(
        record: Record,
        agent: &Client,
        events: &Events,
        cgroups: &Path,
        turns: &Turns,
    ) -> io::Result<Self> {
        let ((sender, calls), events) = (Calls::new(), events.of(&record.request.pod));
        let (request, turn) = (Arc::new(record.request.clone()), turns.join(&record));
        let volume =
            Volume { guard: Guard::of(&record, cgroups), record, calls, events, turn, agent: agent.clone() };
        let thread = thread::Builder::new().name("volume".into()).spawn(|| volume.live())?;
        Ok(Self { calls: sender, thread: thread.into(), request })
    }

    pub async fn publish(&self) -> Result<(), Status> {
        self.call(Call::Publish).await.unwrap_or_else(|| Err(Status::aborted("it was being unmounted")))
    }

    pub async fn unpublish(&self) -> Result<(), Status> {
        self.call(Call::Unpublish).await.unwrap_or(Ok(()))
    }

    pub fn is_for(&self, request: &Request) -> bool {
        (&self.request.wanted, &self.request.part) == (&request.wanted, &request.part)
    }

    pub fn is_forgotten(&self) -> bool {
        self.request.is_forgotten()
    }

    /// Whether nothing is left of the volume.
    pub fn has_gone(&self) -> bool {
        self.thread.is_finished()
    }

    /// `None` if it has gone.
    async fn call(&self, kind: fn(Caller) -> Call) -> Option<Result<(), Status>> {
        let (caller, answer) = oneshot::channel();
        self.calls.send(kind(caller)).ok()?;
        answer.await.ok()
    }
}
