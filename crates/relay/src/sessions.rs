//! Getting word to a version's session, which is started when it is first needed.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use chainload_chain::{Event, Failure};
use chainload_model::{ChunkId, Digest, ModelRef};
use chainload_origin::lending::Host;
use chainload_transport::allowance::{Share, Use};
use tokio::sync::oneshot;

use crate::{
    context::Context,
    control::carrier::Carrier,
    input::Input,
    session::{self, table::Handle},
};

#[derive(Clone)]
pub struct Sessions(pub Arc<Context>);

impl Sessions {
    /// Starts the version's session if there is none.
    pub fn send(&self, version: Digest, input: Input) {
        self.deliver(version, input, None);
    }

    pub fn send_if_running(&self, version: Digest, input: Input) {
        if let Some(handle) = self.0.sessions.lock().get(&version) {
            _ = handle.inbox.send(input);
        }
    }

    /// Hands a peer's line to the version's session, unless that peer has started too many.
    pub fn accept(&self, version: Digest, peer: IpAddr, carrier: Carrier, open: Share) -> io::Result<()> {
        let is_running = self.0.sessions.lock().contains_key(&version);
        let is_known = is_running || self.0.cache.manifest(version).is_some();
        let share =
            if is_known { None } else { Some(self.0.caller.allowances.at(peer, Use::Sessions).try_one()?) };
        self.deliver(version, Input::Accepted(peer, carrier, open), share);
        Ok(())
    }

    fn deliver(&self, version: Digest, input: Input, share: Option<Share>) {
        let mut sessions = self.0.sessions.lock();
        let handle = sessions
            .entry(version)
            .or_insert_with(|| Handle::new(session::start(self.0.clone(), version), share));
        _ = handle.inbox.send(input);
    }
}

/// A session is told of names under the lock, or an old name's failure could come after the news of a sound one.
impl Host for Sessions {
    fn choose_name(&self, asked: ModelRef) -> ModelRef {
        let mut sessions = self.0.sessions.lock();
        let Some(handle) = sessions.get_mut(&asked.digest) else { return asked };
        if handle.names.learn(&asked) {
            handle.tell(Event::NewName);
        }
        handle.names.choose(asked)
    }

    /// After a failure that would come again, and with no other name to try, the planner has to find another lender.
    fn handle_failed(&self, model: &ModelRef, failure: Option<Failure>) {
        let Some(failure) = failure else { return };
        let mut sessions = self.0.sessions.lock();
        let Some(handle) = sessions.get_mut(&model.digest) else { return };
        handle.refusals.note(model, &failure);
        if handle.names.handle_failed(model) {
            handle.tell(Event::LendingFailed(failure));
        }
    }

    fn refuses(&self, model: &ModelRef, chunk: Option<ChunkId>) -> bool {
        self.0.sessions.lock().get(&model.digest).is_some_and(|it| it.refusals.refuses(model, chunk))
    }

    async fn may_lend(&self, version: Digest, chunk: ChunkId, by: SocketAddr) -> bool {
        let (reply, answer) = oneshot::channel();
        self.send(version, Input::Errand(chunk, by, reply));
        answer.await.unwrap_or(false)
    }

    fn is_loading(&self, version: Digest) -> bool {
        self.0.sessions.lock().get(&version).and_then(|it| it.status.as_ref()).is_some_and(|it| it.loading)
    }

    fn tell(&self, version: Digest, event: Event) {
        self.send(version, Input::Event(event));
    }
}
