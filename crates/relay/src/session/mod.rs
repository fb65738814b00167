//! One version's state machine, and the task that feeds it and carries out its actions.

mod lent_names;
pub mod order;
mod preemption;
mod refusals;
mod restorer;
pub mod table;
mod turns;
mod waiters;

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    net::{IpAddr, SocketAddr},
    ops::Range,
    sync::{Arc, Weak},
    time::{Duration, Instant, SystemTime},
};

use chainload_cache::SlotError;
use chainload_chain::{
    Action, Config, Directory, Event, Failure, Inventory, Node, Outcome, Part, Reason, Source, Status, Want,
};
use chainload_model::{ChunkId, ChunkSet, Digest, Manifest, ModelRef};
use chainload_origin::{
    Origin,
    lending::borrower::{self, Answer},
    manifests::fetch_manifest,
};
use chainload_registry::View;
use chainload_traffic::{Count, Supplier};
use chainload_transport::{Job, Transport, debts::Stopwatch};
use tokio::{
    sync::{mpsc, oneshot},
    task::AbortHandle,
    time::MissedTickBehavior,
};

use crate::{
    context::Context,
    control::{hearing::SLICE, lines::Lines},
    error::RelayError,
    input::{Inbox, Input, new_job},
    session::{
        preemption::Preemption,
        restorer::Restorer,
        table::TransferStatus,
        turns::{Lack, Turns},
        waiters::Waiters,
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
    metered: HashMap<ChunkId, (u32, bool)>,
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

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Event(mut event) => {
                let now = self.began.elapsed();
                match event {
                    Event::Fetched(_, chunk, Outcome::Landed) => self.turns.handle_landed(chunk, now),
                    Event::Fetched(Source::Storage, chunk, Outcome::Failed) => {
                        self.turns.handle_failed(chunk, now)
                    }
                    // Lenders are then our only way to storage.
                    Event::Fetched(Source::Lender(_), chunk, Outcome::Failed)
                        if self.context.storage.troubles.storage_for(self.status.version).is_some() =>
                    {
                        self.turns.handle_failed(chunk, now)
                    }
                    _ => {}
                }
                if let Event::Fetched(Source::Storage, chunk, outcome @ Outcome::BadSource(_)) = &mut event
                    && !(self.waiters.fill_of(*chunk).is_some()
                        && self.origin.iter().any(|it| it.has_refused(*chunk)))
                {
                    *outcome = Outcome::Failed;
                }
                if let Event::Fetched(.., Outcome::BadSource(failure))
                | Event::ManifestFailed(_, Some(failure)) = &event
                    && let Some(model) = &self.model
                    && let Some(handle) = self.context.sessions.lock().get_mut(&self.status.version)
                {
                    handle.refusals.note(model, failure);
                }
                if let Event::Fetched(_, chunk, outcome) = &event
                    && let Some((len, is_far)) = self.metered.remove(chunk)
                {
                    self.context.traffic.link.end_fetch(len, is_far, *outcome == Outcome::Landed);
                }
                match event {
                    Event::Fetched(source, chunk, Outcome::Landed) => self.count(source, chunk),
                    Event::Fetched(Source::Peer(peer) | Source::Lender(peer), chunk, Outcome::Corrupt) => {
                        self.context.caller.tell_of_rot(peer, self.status.version, chunk);
                    }
                    _ => {}
                }
                // The cache may have found the chunk's file changed, and dropped it, before we heard that it had landed.
                let is_lost = matches!(event, Event::Fetched(_, chunk, Outcome::Landed)
                    if self.waiters.fill_of(chunk).is_some_and(|fill| !fill.holds(chunk)));
                self.tell(event);
                if !is_lost {
                    return;
                }
            }
            Input::Heard(heard) => return self.lines.hearing.push(heard),
            Input::Accepted(peer, carrier, share) => {
                self.caller.get_or_insert(peer);
                return self.lines.accept(self.node.accept(self.began.elapsed()), peer, carrier, share);
            }
            Input::Seek(model, reply) => {
                self.model = Some(model);
                self.waiters.seekers.push(reply);
            }
            Input::Fill(model, fill, reply) => {
                self.context.storage.troubles.confirm(model.digest);
                self.context.storage.troubles.handle_new_load(model.digest);
                self.origin = Some(Origin::new(
                    model.clone(),
                    fill.manifest().clone(),
                    self.context.storage.clone(),
                    self.origin.take(),
                ));
                self.preemption = Preemption::of(&fill);
                self.manifest = Some(fill.manifest().clone());
                self.waiters.fills.push((fill, model, reply));
            }
            Input::Manifest(manifest) => {
                self.manifest_fetches.iter().flatten().for_each(AbortHandle::abort);
                self.inquiries.abort_all();
                self.manifest.get_or_insert(manifest);
            }
            Input::Restored(chunk) => return self.handle_restored(chunk),
            Input::Refetch(source, chunk) => return self.fetch(source, chunk),
            // A mate has its grant already.
            Input::Errand(_, by, reply) if self.directory.members.contains(&by) => {
                _ = reply.send(true);
                return;
            }
            Input::Errand(chunk, _, reply) => {
                self.errands.retain(|_, it| !it.is_closed());
                if let Entry::Vacant(place) = self.errands.entry(chunk) {
                    place.insert(reply);
                    self.tell(Event::Errand(chunk));
                }
                return;
            }
            Input::Fail(error) => self.waiters.fail(&error),
            Input::Queued(part) => self.queued.push(part),
            Input::Restock => {}
            Input::Involved(..) | Input::Request(..) => unreachable!("that is for the index"),
        }
        self.restock();
    }

    fn handle_restored(&mut self, chunk: ChunkId) {
        let Some(fill) = self.waiters.fill_of(chunk).filter(|fill| fill.holds(chunk)) else { return };
        if self.have.insert(chunk) {
            self.status.held_bytes += u64::from(fill.manifest().chunk(chunk).len);
        }
        self.tell(Event::Restored(chunk));
    }

    fn handle_view(&mut self, view: Option<&View>) {
        let Some(view) = view else { return };
        self.directory = self.context.membership.directory_of(view);
        self.tell(Event::Directory(self.directory.clone()));
        self.context.membership.mates.lock().handle_members(self.directory.members.iter().copied());
        let former = self.context.membership.mates.lock().former();
        self.tell(Event::FormerMates(former));
    }

    /// Tells the node what the cache holds and what local loads want.
    fn restock(&mut self) {
        let (cache, version) = (&self.context.cache, self.status.version);
        self.restorers.retain(|it| self.waiters.fills().any(|fill| it.is_for(fill)));
        // Before `have`, so that a chunk that lands meanwhile is in one or the other.
        let (mut restored_parts, mut restoring) = (ChunkSet::default(), ChunkSet::default());
        for fill in self.waiters.fills() {
            if !fill.part().is_subset(&restored_parts) && !self.restorers.iter().any(|it| it.is_for(fill)) {
                self.restorers.push(Restorer::start(fill, &self.inbox));
            }
            restored_parts.add_all(fill.part());
        }
        self.restorers.iter_mut().for_each(|it| restoring.add_all(&it.review()));
        self.manifest = self.manifest.take().or_else(|| cache.manifest(version));
        let mut part = Part::WHOLE;
        if let Some(manifest) = &self.manifest {
            let (wanted, missing) = self.waiters.chunks();
            if !self.waiters.fills.is_empty() {
                part = Part::new(&wanted, manifest.chunk_count());
            }
            self.have = cache.held(version);
            self.have.add_all(&wanted);
            self.have.remove_all(&missing);
            let bytes = |of| part.select(of).iter().map(|chunk| u64::from(manifest.chunk(chunk).len)).sum();
            self.status.total_bytes = bytes(ChunkSet::all(manifest.chunk_count()));
            self.status.held_bytes = bytes(self.have.clone());
            self.context
                .sessions
                .lock()
                .entry(version)
                .and_modify(|handle| handle.manifest = Some(manifest.clone()));
        }
        let lacks = self.waiters.lacks();
        self.turns.review(&lacks);
        if let Some(((served, oldest), manifest)) =
            self.waiters.served(&self.turns).zip(self.manifest.as_ref())
        {
            (part, self.model) = (Part::new(&served, manifest.chunk_count()), Some(oldest.clone()));
        }
        let want = self.waiters.want();
        self.status.loading = want != Want::Nothing;
        if !self.status.loading {
            self.inquiries.abort_all();
        }
        let parts = self.waiters.fills.iter().map(|(fill, name, _)| (name.clone(), fill.part().clone()));
        let sought =
            self.model.clone().filter(|_| want == Want::Manifest).map(|it| (it, ChunkSet::default()));
        let wanted = parts.chain(sought).collect();
        self.context.sessions.lock().entry(version).and_modify(|it| it.refusals.set_wanted(wanted));
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let is_on_disk = want != Want::Chunks && !self.have.is_empty() && !cache.is_in_memory(version);
        let first = self.choose_first(lacks);
        self.tell(Event::Inventory(Inventory {
            is_on_disk,
            manifest: self.manifest.clone(),
            have: self.have.clone(),
            restoring,
            want,
            part,
            parts: self.waiters.parts(&self.turns),
            first,
            wall_ms,
        }));
        self.publish_status();
    }

    /// What an early reader needs in order to start counts as one more waiter, and always goes first.
    fn choose_first(&mut self, mut lacks: Vec<Lack>) -> Option<ChunkSet> {
        self.queued.retain(|it| it.strong_count() > 0);
        let mut served = ChunkSet::default();
        lacks.iter().filter(|it| self.turns.serves(&it.chunks)).for_each(|it| served.add_all(&it.chunks));
        let queued = self.queued.iter().filter_map(Weak::upgrade).map(|it| it.common(&served));
        lacks.extend(queued.filter(|it| !it.is_empty()).map(|chunks| Lack { chunks, is_for_a_reader: true }));
        self.favoured = self.turns.first(&lacks);
        let is_in_order = self.context.in_order.lock().contains(&self.status.version);
        let Some(manifest) = self.manifest.as_ref().filter(|_| is_in_order) else {
            return self.favoured.clone();
        };
        let mut first = manifest.chunks_besides_weights();
        let chunks = first.common(&self.waiters.chunks().1);
        if self.favoured.is_some() && !chunks.is_empty() {
            lacks.push(Lack { chunks, is_for_a_reader: true });
            self.favoured = self.turns.first(&lacks);
        }
        self.favoured.iter().for_each(|it| first.add_all(it));
        Some(first)
    }

    fn carry_out(&mut self, action: Action) {
        let (context, inbox, version) = (self.context.clone(), self.inbox.clone(), self.status.version);
        match action {
            // Where nobody here wants the version, we call only because a peer has told us to.
            Action::Open(conn, peer) => self.lines.open(conn, peer, self.sponsor()),
            Action::Send(conn, message) if !self.lines.send(conn, &message) => self.tell(Event::Closed(conn)),
            Action::Send(..) => {}
            Action::Close(conn) => self.lines.close(conn),
            Action::Request(request) => _ = context.index.send(Input::Request(version, request)),
            Action::Fetch(source, chunk) => self.fetch(source, chunk),
            Action::Read(run) => self.fetch_all(Source::Storage, run),
            Action::Abort(Source::Peer(peer)) => _ = self.pipes.remove(&peer),
            Action::Abort(source) => self.origin.iter().for_each(|origin| origin.abort(source)),
            Action::AbortRead(_, chunk) => self.origin.iter().for_each(|origin| origin.abort_read(chunk)),
            Action::FetchManifest(source) => {
                let Some(model) = self.model.clone() else { return };
                let fetch = tokio::spawn(async move {
                    let fetched = fetch_manifest(source, &model, &context.storage).await;
                    _ = inbox.send(fetched.map_or_else(
                        |why| Input::Event(Event::ManifestFailed(source, why)),
                        |manifest| context.admit(manifest),
                    ));
                });
                let fetches = &mut self.manifest_fetches[usize::from(source == Source::Storage)];
                fetches.push_back(fetch.abort_handle());
                let surplus = fetches.len().saturating_sub(source.manifest_fetches());
                fetches.drain(..surplus).for_each(|earlier| earlier.abort());
            }
            Action::Inquire { peer, chunk, has_supplied } => {
                let name = chunk.and_then(|it| self.waiters.name_for(it));
                let Some(model) = name.or(self.model.as_ref()).cloned() else { return };
                self.question = chunk;
                while self.inquiries.try_join_next().is_some() {}
                self.inquiries.spawn(async move {
                    let answer = borrower::inquire(peer, model, chunk, has_supplied, &context.storage);
                    let answer = tokio::time::timeout(Node::INQUIRY, answer);
                    _ = inbox.send(match answer.await.ok().flatten() {
                        Some(Answer::Manifest(manifest)) => context.admit(manifest),
                        other => Input::Event(Event::Inquired(peer, chunk, other.is_some())),
                    });
                });
            }
            Action::Lend(chunk, may_read) => _ = self.errands.remove(&chunk).map(|it| it.send(may_read)),
            Action::TellName(lender) => {
                let Some(model) = self.model.clone() else { return };
                let call = tokio::spawn(borrower::tell_name(lender, model, context.storage.clone()));
                if self.name_calls.len() == Node::NAME_CALLS {
                    self.name_calls.pop_front().inspect(AbortHandle::abort);
                }
                self.name_calls.push_back(call.abort_handle());
            }
            Action::Fail(Failure::UnknownVersion(why)) => {
                let why = context
                    .caller
                    .mismatches
                    .mention_peers(format!("{why}; this node's store is {}", context.storage.store));
                self.handle_input(Input::Fail(RelayError::UnknownVersion(why)));
            }
            Action::Fail(Failure::BadManifest(why)) => {
                self.handle_input(Input::Fail(denial_or(RelayError::BadManifest, why)))
            }
            Action::Fail(Failure::BadSource(chunk, why)) => self.fail_for(chunk, why),
            Action::Note(note) => context.traffic.counters.note(version, note),
        }
    }

    /// The node takes all waiters for one, so it may blame one chunk and have asked others for another.
    /// A waiter fails only if it wants both one that our storage has refused, and the one that nobody could give.
    fn fail_for(&mut self, blamed: ChunkId, why: Reason) {
        let is_lacked = |it: &ChunkId| !self.have.contains(*it) && self.waiters.fill_of(*it).is_some();
        let asked = self.question.take().filter(is_lacked).unwrap_or(blamed);
        self.waiters.fail_for([blamed, asked], &denial_or(RelayError::BadSource, why));
        let reason =
            self.context.sessions.lock().get(&self.status.version).and_then(|it| it.refusals.reason(asked));
        if let Some(why) = reason {
            self.waiters.fail_for([asked], &denial_or(RelayError::BadSource, why));
        }
        self.restock();
    }

    fn fetch(&mut self, source: Source, id: ChunkId) {
        self.fetch_all(source, id..id + 1)
    }

    fn fetch_all(&mut self, source: Source, ids: Range<ChunkId>) {
        let mut reads = Vec::new();
        ids.for_each(|id| self.begin_fetch(source, id, &mut reads));
        if let Some(origin) = self.origin.as_mut().filter(|_| !reads.is_empty()) {
            origin.read_together(source, reads);
        }
    }

    /// One from storage is only added to the `reads`.
    fn begin_fetch(&mut self, source: Source, id: ChunkId, reads: &mut Vec<(String, Job)>) {
        let answer = |outcome| _ = self.inbox.send(Input::Event(Event::Fetched(source, id, outcome)));
        let (Some(fill), Some(_)) = (self.waiters.fill_of(id), &self.origin) else {
            return answer(Outcome::Failed);
        };
        let must_wait = !matches!(source, Source::Peer(_))
            && self.restorers.iter_mut().any(|it| it.is_for(fill) && it.has_head_start(id));
        let slot = match if must_wait { Err(SlotError::NoRoomYet) } else { fill.slot(id) } {
            Ok(slot) => slot,
            Err(SlotError::Present) => return answer(Outcome::Landed),
            Err(SlotError::Busy)
                if !fill.is_for_disk() && !fill.on_disk().contains(id) && !fill.holds(id) =>
            {
                return answer(Outcome::Failed);
            }
            // Our own disk is at work on it, or a victim has yet to be unlinked. Neither is the source's fault.
            Err(SlotError::Busy | SlotError::NoRoomYet) => {
                let inbox = self.inbox.clone();
                return drop(tokio::spawn(async move {
                    tokio::time::sleep(Node::TICK / 10).await;
                    inbox.send(Input::Refetch(source, id))
                }));
            }
        };
        let chunk = fill.manifest().chunk(id);
        tracing::trace!(chunk = id, ?source, "asked");
        let is_far = !matches!(source, Source::Peer(peer) if self.directory.members.contains(&peer));
        self.context.traffic.link.begin_fetch(chunk.len, is_far);
        self.metered.insert(id, (chunk.len, is_far));
        let mut job = new_job(source, id, chunk, slot, self.inbox.clone());
        job.arrived = self.context.traffic.link.arrived.clone();
        if let Source::Peer(peer) = source {
            let pipe =
                self.pipes.entry(peer).or_insert_with(|| self.context.rdma.open(peer, self.status.version));
            pipe.fetch(job, self.node.is_contested(peer));
        } else {
            let file = fill.manifest().files()[chunk.file].path.clone();
            reads.push((file, job));
        }
    }

    fn count(&mut self, source: Source, chunk: ChunkId) {
        let bytes = self.manifest.as_ref().map_or(0, |manifest| manifest.chunk(chunk).len.into());
        tracing::trace!(chunk, ?source, "landed");
        let status = &mut self.status;
        if self.have.insert(chunk) {
            status.held_bytes += bytes;
        }
        let (supplier, total) = match source {
            Source::Peer(peer) if self.directory.members.contains(&peer) => {
                (Supplier::Domain, &mut status.bytes_from_domain)
            }
            Source::Peer(_) => (Supplier::Fleet, &mut status.bytes_from_fleet),
            Source::Storage | Source::Lender(_) => (Supplier::Storage, &mut status.bytes_from_storage),
        };
        *total += bytes;
        self.context.traffic.counters.add(Count::ReceivedBytes(supplier), bytes);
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

fn denial_or(bad_data: fn(String) -> RelayError, reason: Reason) -> RelayError {
    if reason.is_denial { RelayError::Denied(reason.text) } else { bad_data(reason.text) }
}
