//! Drives `chainload-chain`: gives it events and the time, and has its actions carried out. Chunks move in
//! `chainload-transport`, and storage is read in `chainload-origin`.
//!
//! Each version in play has a session, which feeds one [`chainload_chain::Node`] and does what it
//! says. A crash loses only sessions, which peers rebuild; verified chunks are in the cache.

mod config;
mod context;
mod control;
mod error;
mod index;
mod input;
mod membership;
mod names;
mod server;
mod session;
mod sessions;
#[cfg(test)]
mod tests;

use std::{io, net::SocketAddr, sync::Arc, time::Instant};

use chainload_cache::{Cache, Fill};
pub use chainload_chain::UpstreamStatus;
use chainload_model::{ChunkSet, Digest, Manifest, ModelRef};
use chainload_origin::{
    Storage, loose,
    recheck::{Recheck, Subject},
};
pub use chainload_origin::{StorageFault, StorageTrouble, lending::Reply as LenderReply, recheck::Lookup};
use chainload_rdma::Rdma;
use chainload_registry::{Refresher, View};
use chainload_store::{Store, StoreError};
use chainload_traffic::NodeTraffic;
pub use chainload_traffic::{Awaited, Count, Supplier};
use chainload_transport::{Caller, Codings, Tcp};
pub use chainload_transport::{protocol::Hello, trunk::Frame as TrunkFrame};
use chainload_wire::{Dialer, Listener};
use futures::future::BoxFuture;
use tokio::sync::{oneshot, watch};

pub use crate::{
    config::RelayConfig,
    error::RelayError,
    session::{
        order::{InOrder, QueuedPart},
        table::TransferStatus,
    },
};
use crate::{
    context::Context, control::switchboard::Switchboard, input::Input, membership::Membership,
    server::Server, session::table::Table, sessions::Sessions,
};

#[derive(Clone)]
pub struct Relay {
    sessions: Sessions,
    server: Arc<Server>,
}

impl Relay {
    /// Starts serving peers, on the current runtime, once it has its listener.
    pub fn start(
        me: SocketAddr,
        config: RelayConfig,
        listener: impl Future<Output = Listener> + Send + 'static,
        dialer: Dialer,
        cache: Cache,
        store: Store,
        view: watch::Receiver<Option<View>>,
    ) -> Self {
        let traffic = Arc::new(NodeTraffic::new(config.max_send_rate, config.card.clone(), cache.clone()));
        let caller = Arc::new(Caller::new(me, dialer, traffic.counters.clone()));
        let (codings, table) =
            (Arc::new(Codings::new(config.coding, cache.buffers().clone())), Arc::<Table>::default());
        let tcp =
            Tcp::new(config.max_send_rate, caller.clone(), cache.clone(), traffic.clone(), codings.clone());
        let tcp = Arc::new(tcp);
        let rdma = Rdma::new(&config.rdma, caller.clone(), tcp.clone(), cache.clone(), traffic.clone());
        let (index, inputs) = tokio::sync::mpsc::unbounded_channel();
        let context = Arc::new(Context {
            tcp,
            rdma: rdma.into(),
            storage: Storage::new(store, cache.clone(), caller.clone(), traffic.clone(), codings).into(),
            switchboard: Switchboard::new(caller.clone(), traffic.counters.clone(), table.clone()).into(),
            membership: Membership::new(view, config.cross_domain).into(),
            sessions: table,
            config,
            cache,
            caller,
            traffic,
            index,
            loose: Default::default(),
            in_order: Default::default(),
            upkeep: Default::default(),
        });
        tokio::spawn(index::run(context.clone(), inputs));
        tokio::spawn(context.membership.clone().watch_mates());
        let sessions = Sessions(context);
        let server = Arc::new(Server::new(sessions.clone()));
        let served = server.clone();
        tokio::spawn(async move { served.serve(listener.await).await });
        Self { sessions, server }
    }

    fn context(&self) -> &Context {
        &self.sessions.0
    }

    /// The most bytes a second that this node's link has carried.
    pub fn peak_rate(&self) -> u64 {
        self.context().traffic.link.raise_peak(0)
    }

    /// The same, as an earlier agent found it.
    pub fn recall_peak_rate(&self, rate: u64) {
        self.context().traffic.link.raise_peak(rate);
    }

    /// Has the view brought up to date before each version's first plan. Only the first call counts.
    pub fn refresh_view_with(&self, refresher: Refresher) {
        _ = self.context().membership.refresher.set(refresher);
    }

    /// From peers or storage. It waits out outages; drop it to cancel.
    pub async fn manifest(&self, model: &ModelRef) -> Result<Arc<Manifest>, RelayError> {
        let (reply, answer) = oneshot::channel();
        self.sessions.send(model.digest, Input::Seek(model.clone(), reply));
        answer.await.expect("a session outlives its waiters")
    }

    /// Due before a load is admitted. It waits out outages, and says for what; drop it to cancel.
    pub async fn verify_name(&self, model: &ModelRef, waits_for: impl Fn(String)) -> Result<(), StoreError> {
        Box::pin(names::verify(model, waits_for, &self.context().storage, &self.context().membership)).await
    }

    pub async fn until_fewer_manifests(&self) {
        self.context().loose.until_fewer(&self.context().cache).await;
    }

    /// Whether these leave room for any one more, were no other load to hold one.
    pub fn manifests_leave_room(&self, manifests: &[Arc<Manifest>]) -> bool {
        loose::leave_room(manifests, &self.context().cache)
    }

    /// Fetches what `fill` is missing. Drop it to cancel; fetches in flight still land.
    pub async fn fill(&self, model: &ModelRef, fill: Arc<Fill>) -> Result<(), RelayError> {
        let (reply, answer) = oneshot::channel();
        self.sessions.send(model.digest, Input::Fill(model.clone(), fill, reply));
        answer.await.expect("a session outlives its waiters")
    }

    /// Holds for a transfer that is under way too, whoever began it.
    pub fn in_order(&self, version: Digest) -> InOrder {
        self.sessions.in_order(version)
    }

    /// For a reader that waits for another load to fetch its part, and will then copy that.
    pub fn queue_part(&self, version: Digest, chunks: &ChunkSet) -> QueuedPart {
        self.sessions.queue_part(version, chunks)
    }

    /// Begins no more reads of storage, and returns once those that were made have reached a peer, or will not.
    pub async fn hand_over(&self) {
        self.context().traffic.departure.hand_over().await;
    }

    pub fn awaited(&self, version: Digest) -> Awaited {
        self.context().traffic.background.awaited(version)
    }

    pub fn transfers(&self) -> Vec<TransferStatus> {
        self.context().sessions.lock().values().filter_map(|handle| handle.status.clone()).collect()
    }

    pub fn storage_trouble(&self) -> Option<StorageTrouble> {
        self.context().storage.troubles.storage()
    }

    pub fn storage_trouble_for(&self, version: Digest) -> Option<StorageTrouble> {
        self.context().storage.troubles.storage_for(version)
    }

    /// When this node's storage last refused one of these chunks, if the version's session remembers that.
    pub fn last_refusal(&self, version: Digest, chunks: &ChunkSet) -> Option<Instant> {
        self.context().sessions.lock().get(&version)?.refusals.latest(chunks)
    }

    /// Whether another agent, whose store is there, has found this version's files gone or changed `since` then.
    pub fn is_bad_elsewhere(&self, version: Digest, since: std::time::Instant) -> bool {
        self.storage_trouble_for(version).is_some_and(|it| it.shared >= Some(since))
    }

    /// Somebody has to wait, since storage cannot be listed for now.
    pub fn note_failed_listing(&self, lookup: Lookup, cause: &str) {
        let recheck =
            Recheck { store: self.context().storage.store.clone(), subject: Subject::Lookup(lookup) };
        self.context().storage.troubles.note_failed_read(recheck, StorageFault::Unreachable, cause);
    }

    pub fn note_good_listing(&self) {
        self.context().storage.troubles.handle_good_listing();
    }

    pub fn rdma_trouble(&self) -> Option<String> {
        self.context().rdma.trouble()
    }

    pub fn lacking_lender(&self) -> Option<String> {
        self.context().storage.troubles.lacking_lender()
    }

    /// The versions that storage has lately shown to be retired.
    pub fn retired(&self) -> Vec<Digest> {
        self.context().storage.retired.versions()
    }

    /// The peers that this agent has lately found to be set up differently, and how.
    pub fn refusals(&self) -> Vec<(SocketAddr, String)> {
        self.context().caller.mismatches.peers()
    }

    pub fn count(&self, count: Count) -> u64 {
        self.context().traffic.counters.get(count)
    }

    /// Those that have ever been counted.
    pub fn counts(&self) -> Vec<(Count, u64)> {
        self.context().traffic.counters.list()
    }

    /// Sets how this agent answers [`Self::ask`], given the question and when it picked up. Only the first call counts.
    pub fn answer_with(
        &self,
        answer: impl Fn(Vec<u8>, Instant) -> BoxFuture<'static, Vec<u8>> + Send + Sync + 'static,
    ) {
        _ = self.server.answerer.set(Box::new(answer));
    }

    /// Puts a question to another agent. Returns once that has picked up, with its answer still to come.
    /// Neither step has a timeout of its own.
    pub async fn ask(
        &self,
        peer: SocketAddr,
        question: Vec<u8>,
    ) -> io::Result<impl Future<Output = io::Result<Vec<u8>>> + use<>> {
        let mut connection =
            self.context().caller.connect(peer, chainload_chain::Node::STALL, |_| {}).await?;
        chainload_wire::frame::write(&mut connection, &Hello::Ask(question)).await?;
        let heard = self.context().caller.allowances.messages(&connection)?;
        Ok(async move { heard.read(&mut connection).await.map(|(answer, _room)| answer) })
    }
}
