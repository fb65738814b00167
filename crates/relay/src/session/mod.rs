//! One version's state machine, and the task that feeds it and carries out its actions.

mod actions;
mod inputs;
mod lent_names;
pub mod order;
mod preemption;
mod refusals;
mod restorer;
mod stock;
pub mod table;
mod turns;
mod waiters;

use std::{
    collections::{HashMap, VecDeque},
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use chainload_chain::{Config, Directory, Event, Node, Status, Way};
use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, ModelRef};
use chainload_origin::Origin;
use chainload_transport::{Transport, debts::Stopwatch};
use tokio::{
    sync::{mpsc, oneshot},
    task::AbortHandle,
    time::MissedTickBehavior,
};

use crate::{
    context::Context,
    control::{hearing::SLICE, lines::Lines},
    input::{Inbox, Input},
    session::{
        preemption::Preemption, restorer::Restorer, table::TransferStatus, turns::Turns, waiters::Waiters,
    },
};

/// Status, budget and idle inventory are refreshed five times a second.
const CHORE_TICKS: u32 = 4;
/// A server has a model and a few adapters.
const FEW_SESSIONS: usize = 4;
/// A load of so many chunks may get ten in a millisecond, and rests that long after each turn to take them together.
const MANY_CHUNKS: u32 = 1 << 14;
const GATHERING: Duration = Duration::from_millis(1);
/// More than the planner of a rack has.
const MANY_LINES: usize = 48;

/// The caller lists it in the [`table`], from which it removes itself once it is idle.
pub fn start(context: Arc<Context>, version: Digest) -> Inbox {
    let (inbox, inputs) = mpsc::unbounded_channel();
    tokio::spawn(Session::new(context, version, inbox.clone()).run(inputs));
    inbox
}

struct Session {
    context: Arc<Context>,
    inbox: Inbox,
    began: Instant,
    node: Node,
    directory: Arc<Directory>,
    manifest: Option<Arc<Manifest>>,
    /// What the node was last told that we hold, and what has landed since.
    have: ChunkSet,
    waiters: Waiters,
    turns: Turns,
    /// See [`order::QueuedPart`].
    queued: Vec<Weak<ChunkSet>>,
    /// What the node was last told to fetch before the rest, for the sake of some of the waiters.
    favoured: Option<ChunkSet>,
    /// Of the latest load, if that is a prefetch.
    preemption: Option<Preemption>,
    /// The name under which the manifest is sought, and that lenders are told.
    model: Option<ModelRef>,
    origin: Option<Origin>,
    restorers: Vec<Restorer>,
    /// From other nodes, and from our own storage. The oldest come first.
    manifest_fetches: [VecDeque<AbortHandle>; 2],
    /// The latest calls that tell a lender our name for the version.
    name_calls: VecDeque<AbortHandle>,
    inquiries: tokio::task::JoinSet<()>,
    /// What others were last asked for, since a load failed.
    question: Option<ChunkId>,
    /// Reads for other domains, which wait for our planner's grant.
    errands: HashMap<ChunkId, oneshot::Sender<bool>>,
    lines: Lines,
    /// The index has been told that we are involved.
    is_listed: bool,
    /// Who called first. It pays for the session while nobody here wants the version.
    caller: Option<IpAddr>,
    pipes: HashMap<SocketAddr, Box<dyn Transport>>,
    /// Fetches in flight, as the meter was told of them: their lengths, and whether they cross the uplink.
    metered: HashMap<ChunkId, (u32, Way)>,
    status: TransferStatus,
}

impl Session {
    fn new(context: Arc<Context>, version: Digest, inbox: Inbox) -> Self {
        let config = &context.config;
        let budget = config.budget();
        let mut node = Node::new(
            Config {
                me: context.caller.me,
                stealing: config.stealing,
                budget,
                spent: context.traffic.link.recall(version),
            },
            Default::default(),
        );
        // The first knock comes before the first tick, and a jammed agent must not answer it.
        let traffic = context.traffic_for(version, &node);
        node.handle(Default::default(), Event::Traffic(traffic));
        let status = TransferStatus {
            version,
            loading: false,
            held_bytes: 0,
            total_bytes: 0,
            bytes_from_domain: 0,
            bytes_from_fleet: 0,
            bytes_from_storage: 0,
            chain: Status::default(),
        };
        Self {
            lines: Lines::new(context.switchboard.clone(), inbox.clone(), Some(version)),
            context,
            inbox,
            began: Instant::now(),
            node,
            directory: Arc::default(),
            manifest: None,
            have: ChunkSet::default(),
            waiters: Waiters::default(),
            turns: Turns::default(),
            queued: Vec::new(),
            favoured: None,
            preemption: None,
            model: None,
            origin: None,
            restorers: Vec::new(),
            manifest_fetches: Default::default(),
            name_calls: VecDeque::new(),
            inquiries: Default::default(),
            question: None,
            errands: HashMap::new(),
            is_listed: false,
            caller: None,
            pipes: HashMap::new(),
            metered: HashMap::new(),
            status,
        }
    }

    async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        // A roll call that missed a node that has just started would read storage for what that one holds.
        if let Some(refresher) = self.context.membership.refresher.get() {
            refresher.refresh().await;
        }
        let (mut view, mut losses) = (self.context.membership.view.clone(), self.context.cache.losses());
        let mut ticker = tokio::time::interval(Node::TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut batch, mut ticks, mut ticked) = (Vec::new(), 0u32, Instant::now());
        // Who paid for the last tick.
        let mut payer = None;
        self.handle_view(view.borrow_and_update().as_ref());
        self.restock();
        loop {
            let mut is_tick = false;
            tokio::select! {
                _ = inputs.recv_many(&mut batch, 256) => batch.drain(..).for_each(|input| self.handle_input(input)),
                Ok(()) = view.changed() => self.handle_view(view.borrow_and_update().as_ref()),
                lost = losses.recv() => if lost.ok().is_none_or(|version| version == self.status.version) {
                    self.restock();
                },
                _ = ticker.tick() => {
                    is_tick = payer.is_none_or(|payer| self.context.upkeep.allows_tick(payer, ticked));
                    let interval = Node::tick_interval(self.status.loading, self.context.sessions.lock().len());
                    if interval > Node::TICK {
                        ticker.reset_after(interval);
                    }
                }
                () = std::future::ready(()), if self.lines.hearing.is_behind => {}
            }
            let (began, mut watch) = (Instant::now(), None);
            let speakers = self.lines.hear(&mut watch, |event| self.node.handle(self.began.elapsed(), event));
            watch = watch.or_else(|| is_tick.then(Stopwatch::start));
            if is_tick {
                self.tell(Event::Traffic(self.context.traffic_for(self.status.version, &self.node)));
                self.tell(Event::Tick);
                ticks = (ticks + 1) % CHORE_TICKS;
                if ticks == 0 && !self.do_chores(&inputs) {
                    return;
                }
            }
            if self.waiters.settle(self.manifest.as_ref()) {
                self.restock();
            }
            self.list_if_involved();
            while let Some(action) = self.node.poll_action() {
                self.list_if_involved();
                self.carry_out(action);
            }
            let work = watch.map_or(Duration::ZERO, |mut watch| watch.lap());
            if is_tick {
                (ticked, payer) = (began, if work > SLICE { self.caller } else { self.sponsor() });
                payer.inspect(|&payer| self.context.upkeep.charge(payer, work));
            } else {
                // A message is paid for by its sender, with all that it sets off.
                self.context.switchboard.debts.charge(speakers.into_iter(), work);
            }
            if let Some(rest) = self.rest_after(work) {
                tokio::time::sleep(rest).await;
            } else if began.elapsed() >= SLICE {
                tokio::task::yield_now().await;
            }
        }
    }

    /// A turn costs as much as there are followers, however little they have said. So where many versions share the
    /// thread, one with many lines lets its news add up.
    fn rest_after(&self, work: Duration) -> Option<Duration> {
        if self.status.loading && self.manifest.as_ref().is_some_and(|it| it.chunk_count() > MANY_CHUNKS) {
            return (!self.lines.hearing.is_behind).then_some(GATHERING);
        }
        let is_costly = self.lines.len() > MANY_LINES && work > Duration::from_micros(200);
        (is_costly && !self.lines.hearing.is_behind && self.context.sessions.lock().len() > FEW_SESSIONS)
            .then(|| (work * 16).min(Node::TICK / 2))
    }

    fn list_if_involved(&mut self) {
        if !self.is_listed && self.node.is_involved() {
            self.is_listed = true;
            _ = self.context.index.send(Input::Involved(self.status.version, self.inbox.clone()));
        }
    }

    fn sponsor(&self) -> Option<IpAddr> {
        self.caller.filter(|_| !self.status.loading)
    }

    fn tell(&mut self, event: Event) {
        self.node.handle(self.began.elapsed(), event);
    }

    fn handle_restored(&mut self, chunk: ChunkId) {
        let Some(fill) = self.waiters.fill_of(chunk).filter(|fill| fill.holds(chunk)) else { return };
        if self.have.insert(chunk) {
            self.status.held_bytes += u64::from(fill.manifest().chunk(chunk).len);
        }
        self.tell(Event::Restored(chunk));
    }

    /// Returns false if the session has ended.
    fn do_chores(&mut self, inputs: &mpsc::UnboundedReceiver<Input>) -> bool {
        let (context, version) = (self.context.clone(), self.status.version);
        self.pipes.retain(|_, pipe| !pipe.is_closed());
        // A reader of this very version would only have to ask for the same chunks again.
        let is_unwanted = self.waiters.fills.is_empty() && !context.traffic.background.is_awaited(version);
        if is_unwanted && self.preemption.take_if(Preemption::is_overdue).is_some() {
            tracing::info!(
                version = version.short(),
                "giving up a prefetch's fetches, since a reader needs their room"
            );
            self.tell(Event::Abandon);
        }
        let lacks = if self.waiters.fills.len() > 1 { self.waiters.lacks() } else { Vec::new() };
        if self.turns.poll(&lacks, self.began.elapsed())
            || self.favoured.as_ref().is_some_and(|it| it.is_subset(&self.have))
        {
            self.restock();
        }
        // Chunks also arrive by being copied from other versions.
        if !self.status.loading && context.cache.held(version) != self.have {
            self.restock();
        }
        self.publish_status();
        self.manifest
            .iter()
            .for_each(|manifest| context.traffic.background.measure_link(manifest.chunk_bytes()));
        if self.status.loading {
            tracing::debug!(?version, held = self.status.held_bytes, "{:?}", self.node.status());
        }
        let mut sessions = context.sessions.lock();
        if self.node.is_idle() && !self.status.loading && inputs.is_empty() {
            context.traffic.departure.forget(version);
            sessions.remove(&version);
            context.traffic.link.remember(version, self.node.spent());
            return false;
        }
        true
    }

    fn publish_status(&self) {
        if let Some(handle) = self.context.sessions.lock().get_mut(&self.status.version) {
            handle.refusals.set_coming(self.metered.keys().copied().collect());
            let mut chain = self.node.status();
            let explain = |it| self.context.storage.troubles.explain_wait(self.status.version, it);
            chain.waiting_for =
                chain.waiting_for.map(|it| self.context.caller.mismatches.mention_peers(explain(it)));
            handle.status = Some(TransferStatus { chain, ..self.status.clone() });
        }
    }
}
