//! The I/O around `chainload-chain`: connections, chunk streams, storage reads and lending.
//!
//! Each version in play has a session, which feeds one [`chainload_chain::Node`] and does what it
//! says. A crash loses only sessions, which peers rebuild; verified chunks are in the cache.

#[path = "../../traffic/src/background/mod.rs"]
mod background;
mod origin;
mod peers;
mod session;
mod stats;
#[cfg(test)]
mod tests;
#[path = "../../transport/src/trunk/mod.rs"]
mod trunk;

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock, Weak},
    time::Instant,
};

pub use background::Awaited;
use chainload_cache::{Cache, Fill};
pub use chainload_chain::UpstreamStatus;
use chainload_chain::{Budget, Status};
use chainload_hop::{Kept, Sender, threads};
use chainload_model::{Digest, Manifest, ModelRef};
use chainload_registry::{Refresher, View};
use chainload_store::{Store, StoreError};
use chainload_wire::{Dialer, Listener};
use futures::future::BoxFuture;
pub use origin::{lending::Reply as LenderReply, recheck::Lookup};
use parking_lot::Mutex;
pub use peers::protocol::Hello;
use serde::{Deserialize, Serialize};
pub use session::order::InOrder;
pub use stats::counters::{Count, Supplier};
pub use stats::trouble::{StorageFault, StorageTrouble};
use tokio::sync::{Semaphore, oneshot, watch};
pub use trunk::Frame as TrunkFrame;

use crate::{
    background::Background,
    origin::{
        lending,
        lent_manifests::LentManifests,
        pack::LentPacks,
        precheck::{self, Precheck},
        recheck::{Recheck, Subject},
        retired::Retired,
        verified_names::VerifiedNames,
    },
    peers::{allowance::Allowances, loose::LooseManifests, server, serving::Serving},
    session::{
        Handle,
        departure::Departure,
        hearing::{Debts, Upkeep},
        input::{Inbox, Input},
    },
    stats::{counters::Counters, traffic::Link, trouble::Troubles},
    trunk::Trunks,
};

#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// Bytes a second that this agent may send to peers.
    pub max_send_rate: Option<u64>,
    /// Bytes a second that the whole fleet may read from storage.
    pub max_storage_rate: Option<u64>,
    /// Nodes in the whole fleet that may read storage at once.
    pub storage_readers: u32,
    pub stealing: bool,
    /// Off, chunks to and from this agent travel as they are.
    pub coding: bool,
    /// Off, each domain reads storage for itself.
    pub cross_domain: bool,
}

impl RelayConfig {
    fn budget(&self) -> Budget {
        Budget { readers: self.storage_readers.max(1), bytes_per_second: self.max_storage_rate }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum RelayError {
    #[error("{0}")]
    UnknownVersion(String),
    #[error("{0}")]
    BadManifest(String),
    #[error("{0}")]
    BadSource(String),
    #[error("{0}")]
    Denied(String),
    #[error("{0}")]
    Cache(String),
    /// For its manifest. Ask again after [`Relay::until_fewer_manifests`].
    #[error("{0}")]
    NoRoom(String),
}

/// This agent's part in moving one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferStatus {
    pub version: Digest,
    pub loading: bool,
    pub held_bytes: u64,
    pub total_bytes: u64,
    pub bytes_from_domain: u64,
    pub bytes_from_fleet: u64,
    pub bytes_from_storage: u64,
    pub chain: Status,
}

#[derive(Clone)]
pub struct Relay(Arc<Shared>);

type Answerer = Box<dyn Fn(Vec<u8>, Instant) -> BoxFuture<'static, Vec<u8>> + Send + Sync>;

struct Shared {
    /// Where peers reach us.
    me: SocketAddr,
    config: RelayConfig,
    dialer: Dialer,
    cache: Cache,
    store: Store,
    view: watch::Receiver<Option<View>>,
    refresher: OnceLock<Refresher>,
    sessions: Mutex<HashMap<Digest, Handle>>,
    index: Inbox,
    trunks: Trunks,
    loose: LooseManifests,
    /// One entry for each [`InOrder`].
    in_order: Mutex<Vec<Digest>>,
    sender: Sender,
    /// It lives for as long as any bulk stream is fetching.
    kept: Mutex<Weak<Kept>>,
    background: Arc<Background>,
    allowances: Allowances,
    debts: Debts,
    upkeep: Upkeep,
    serving: Serving,
    lending_bytes: Semaphore,
    lent_manifests: LentManifests,
    lent_packs: LentPacks,
    precheck: Precheck,
    mates: Mutex<chainload_chain::Mates>,
    retired: Retired,
    names: VerifiedNames,
    counters: Arc<Counters>,
    departure: Departure,
    troubles: Troubles,
    link: Link,
    answerer: OnceLock<Answerer>,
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
        let link = Link::new(config.max_send_rate);
        let counters = Arc::<Counters>::default();
        let sent = counters.clone();
        let count_sent = move |wire_bytes, raw_bytes| {
            sent.add(Count::WireSentBytes, wire_bytes);
            sent.add(Count::SentBytes, raw_bytes);
        };
        let (index, inputs) = tokio::sync::mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            sender: Sender::new(config.max_send_rate, config.coding, count_sent),
            kept: Mutex::default(),
            background: Background::new(cache.clone(), counters.clone()).into(),
            troubles: Troubles::new(store.to_string(), counters.clone()),
            names: VerifiedNames::new(cache.clone()),
            me,
            config,
            dialer,
            cache,
            store: store.with_open_patience(precheck::PATIENCE),
            view,
            refresher: OnceLock::new(),
            retired: Retired::default(),
            sessions: Mutex::default(),
            index,
            trunks: Trunks::default(),
            loose: LooseManifests::default(),
            in_order: Mutex::default(),
            allowances: Allowances::default(),
            debts: Debts::default(),
            upkeep: Upkeep::default(),
            serving: Serving::default(),
            lending_bytes: Semaphore::new(2 * lending::BUFFER_BYTES as usize),
            lent_manifests: LentManifests::default(),
            lent_packs: LentPacks::default(),
            precheck: Precheck::new(),
            mates: Mutex::default(),
            counters,
            departure: Departure::default(),
            link,
            answerer: OnceLock::new(),
        });
        tokio::spawn(session::index::run(shared.clone(), inputs));
        tokio::spawn(session::watch_mates(shared.clone()));
        let served = shared.clone();
        tokio::spawn(async move { server::serve(listener.await, served).await });
        Self(shared)
    }

    /// The most bytes a second that this node's link has carried.
    pub fn peak_rate(&self) -> u64 {
        self.0.link.raise_peak(0)
    }

    /// The same, as an earlier agent found it.
    pub fn recall_peak_rate(&self, rate: u64) {
        self.0.link.raise_peak(rate);
    }

    /// Has the view brought up to date before each version's first plan. Only the first call counts.
    pub fn refresh_view_with(&self, refresher: Refresher) {
        _ = self.0.refresher.set(refresher);
    }

    /// From peers or storage. It waits out outages; drop it to cancel.
    pub async fn manifest(&self, model: &ModelRef) -> Result<Arc<Manifest>, RelayError> {
        let (reply, answer) = oneshot::channel();
        session::send(&self.0, model.digest, Input::Seek(model.clone(), reply));
        answer.await.expect("a session outlives its waiters")
    }

    /// Due before a load is admitted. It waits out outages, and says for what; drop it to cancel.
    pub async fn verify_name(&self, model: &ModelRef, waits_for: impl Fn(String)) -> Result<(), StoreError> {
        Box::pin(peers::names::verify(model, waits_for, &self.0)).await
    }

    pub async fn until_fewer_manifests(&self) {
        self.0.loose.until_fewer(&self.0.cache).await;
    }

    /// Whether these leave room for any one more, were no other load to hold one.
    pub fn manifests_leave_room(&self, manifests: &[Arc<Manifest>]) -> bool {
        peers::loose::leave_room(manifests, &self.0.cache)
    }

    /// Fetches what `fill` is missing. Drop it to cancel; fetches in flight still land.
    pub async fn fill(&self, model: &ModelRef, fill: Arc<Fill>) -> Result<(), RelayError> {
        let (reply, answer) = oneshot::channel();
        session::send(&self.0, model.digest, Input::Fill(model.clone(), fill, reply));
        answer.await.expect("a session outlives its waiters")
    }

    pub fn awaited(&self, version: Digest) -> Awaited {
        self.0.background.awaited(version)
    }

    pub fn transfers(&self) -> Vec<TransferStatus> {
        self.0.sessions.lock().values().filter_map(|handle| handle.status.clone()).collect()
    }

    pub fn storage_trouble(&self) -> Option<StorageTrouble> {
        self.0.troubles.storage()
    }

    pub fn storage_trouble_for(&self, version: Digest) -> Option<StorageTrouble> {
        self.0.troubles.storage_for(version)
    }

    /// Somebody has to wait, since storage cannot be listed for now.
    pub fn note_failed_listing(&self, lookup: Lookup, cause: &str) {
        let recheck = Recheck { store: self.0.store.clone(), subject: Subject::Lookup(lookup) };
        self.0.troubles.note_failed_read(recheck, StorageFault::Unreachable, cause);
    }

    pub fn note_good_listing(&self) {
        self.0.troubles.handle_good_listing();
    }

    pub fn lacking_lender(&self) -> Option<String> {
        self.0.troubles.lacking_lender()
    }

    /// The versions that storage has lately shown to be retired.
    pub fn retired(&self) -> Vec<Digest> {
        self.0.retired.versions()
    }

    /// The peers that this agent has lately found to be set up differently, and how.
    pub fn refusals(&self) -> Vec<(SocketAddr, String)> {
        self.0.troubles.peers()
    }

    pub fn count(&self, count: Count) -> u64 {
        self.0.counters.get(count)
    }

    /// Those that have ever been counted.
    pub fn counts(&self) -> Vec<(Count, u64)> {
        self.0.counters.list()
    }

    /// Sets how this agent answers [`Self::ask`], given the question and when it picked up. Only the first call counts.
    pub fn answer_with(
        &self,
        answer: impl Fn(Vec<u8>, Instant) -> BoxFuture<'static, Vec<u8>> + Send + Sync + 'static,
    ) {
        _ = self.0.answerer.set(Box::new(answer));
    }

    /// Puts a question to another agent. Returns once that has picked up, with its answer still to come.
    /// Neither step has a timeout of its own.
    pub async fn ask(
        &self,
        peer: SocketAddr,
        question: Vec<u8>,
    ) -> io::Result<impl Future<Output = io::Result<Vec<u8>>> + use<>> {
        let mut connection = self.0.connect(peer, chainload_chain::Node::STALL, |_| {}).await?;
        chainload_wire::frame::write(&mut connection, &Hello::Ask(question)).await?;
        let heard = self.0.allowances.messages(&connection)?;
        Ok(async move { heard.read(&mut connection).await.map(|(answer, _room)| answer) })
    }
}
