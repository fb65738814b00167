//! What an agent does around its nodes: one for each version, made on demand and dropped when idle.

use std::sync::Arc;

use chainload_chain::{
    Action, Config, ConnId, Directory, Event, Failure, Inventory, Meter, Node, Note, Part, PeakRates, Source,
    Traffic, Want, Way,
};
use chainload_model::{ChunkId, ChunkSet};
use rustc_hash::FxHashMap;

use super::{
    Cache, Due, Process, Stage, Task, World, addr_of,
    cache::Order,
    cpu::{Cpu, Work},
    host_of,
    index::{INDEX, Indexer},
};
use crate::{Fault, HostId, Landing, ModelId, Scenario, Time, Wait, ms};

#[derive(Default)]
pub struct Host {
    pub is_running: bool,
    pub started: Time,
    /// Counts the agent's deaths.
    pub life: u32,
    pub pauses: u32,
    /// Since when it has not run, while it is paused.
    pub paused_at: Time,
    pub parked: Vec<Task>,
    pub cpu: Cpu,
    pub indexer: Option<Indexer>,
    /// Each with the number of its step.
    pub faults: Vec<(usize, Fault)>,
    /// The steps under which it is paused just now.
    pub off_turns: Vec<usize>,
    pub was_struck: bool,
    pub well_since: Time,
    /// Remembered across restarts.
    pub view: Option<Arc<Directory>>,
    pub has_view: bool,
    pub mates: chainload_chain::Mates,
    pub view_revision: u64,
    pub copies: Vec<Copy>,
    /// If memory is limited. The copies then only show what it holds and wants.
    pub cache: Option<Cache>,
    pub sent_bytes: u64,
    pub landed_bytes: u64,
    /// What each of its rack-mates has sent it.
    pub bytes_from_mates: FxHashMap<HostId, u64>,
    /// The same, with the parts of chunks that are on their way or were given up.
    pub arrived_bytes: u64,
    pub arrived_from_storage: u64,
    /// The chunks that it has begun to read from storage, less what it gave up.
    pub read_bytes: u64,
    /// When its last read landed, and its best rates of late.
    pub read_rates: crate::promises::ReadRates,
    pub meter: Meter,
    /// Those on which it has read storage for others.
    pub lent_streams: std::collections::BTreeSet<u64>,
    /// Messages sent since a recent time.
    pub burst: crate::promises::Burst,
    pub read_storage_at: Option<Time>,
}

/// One host's share in one model.
#[derive(Default)]
pub struct Copy {
    pub has_manifest: bool,
    pub have: ChunkSet,
    pub coming: ChunkSet,
    /// When it last asked for each chunk to be read from storage.
    pub read_since: FxHashMap<ChunkId, Time>,
    /// What its last node had read from storage.
    pub spent: ChunkSet,
    /// Since when a reader has been waiting.
    pub asked: Option<Time>,
    /// What each of the readers wants, while `asked` is set.
    pub parts: Vec<ChunkSet>,
    pub is_admitted: bool,
    pub must_evict: bool,
    /// How its own storage has failed it since the load began, and when.
    pub failures_seen: Vec<(Failure, Time)>,
    /// When its storage last refused each chunk, or the whole version.
    pub refused: FxHashMap<Option<ChunkId>, Time>,
    pub progressed: Time,
    /// The soonest that an early engine can finish, given when each chunk landed.
    pub ingested: Time,
    pub transfer: Option<Transfer>,
}

impl Copy {
    pub fn wanted(&self) -> ChunkSet {
        let mut all = ChunkSet::default();
        self.parts.iter().for_each(|part| all.add_all(part));
        all
    }
}

pub struct Transfer {
    number: u64,
    pub node: Node,
    pub is_listed: bool,
    /// What the node was last told to load.
    pub part: Part,
    /// The number of each connection, and which side of it this is.
    pub connections: FxHashMap<ConnId, (u64, usize)>,
    pub streams: FxHashMap<SourceKey, u64>,
    /// From other hosts, from its own storage, and the inquiries.
    pub manifest_streams: [Vec<u64>; 3],
    /// The stream of each read for another rack that waits for a grant.
    pub errands: FxHashMap<ChunkId, u64>,
    /// On their way from the index.
    pub answers: Vec<Event>,
}

/// A [`Source`] that can be hashed.
pub type SourceKey = (bool, Option<HostId>);

pub fn key_of(source: Source) -> SourceKey {
    match source {
        Source::Peer(addr) => (false, Some(host_of(addr))),
        Source::Lender(addr) => (true, Some(host_of(addr))),
        Source::Storage => (true, None),
    }
}

impl Host {
    pub fn new(scenario: &Scenario, id: HostId) -> Self {
        let copies = scenario.models.iter().map(|_| Copy::default()).collect();
        let meter = Meter::new(scenario.fleet.send_caps.get(id).copied());
        Self { copies, meter, cache: scenario.memory.map(Cache::new), ..Self::default() }
    }
}

impl World<'_> {
    pub(super) fn load(&mut self, host: HostId, model: ModelId, part: &ChunkSet) {
        assert!(self.scenario.memory.is_none(), "a scenario with memory runs readers");
        self.start_if_cold(host);
        let copy = &mut self.hosts[host].copies[model];
        copy.parts.retain(|_| copy.asked.is_some());
        copy.parts.push(part.clone());
        copy.asked.get_or_insert(self.agenda.now);
        self.perform(host, Task::Restock(model));
    }

    pub(super) fn leave(&mut self, host: HostId, model: ModelId) {
        let parts = &mut self.hosts[host].copies[model].parts;
        if parts.len() < 2 {
            return self.cancel(host, model);
        }
        parts.remove(0);
        self.perform(host, Task::Restock(model));
    }

    pub(super) fn cancel(&mut self, host: HostId, model: ModelId) {
        self.end_loads(host, model, |_| true);
        self.perform(host, Task::Restock(model));
    }

    pub(super) fn evict(&mut self, host: HostId, model: ModelId) {
        if self.scenario.memory.is_some() {
            return self.order(host, model, Order::Evict);
        }
        self.hosts[host].copies[model].must_evict = true;
        self.perform(host, Task::Restock(model));
    }

    pub(super) fn hold(&mut self, host: HostId, model: ModelId, share: f64) {
        let count = self.manifests[model].chunk_count();
        let first = self.rng.u32(..count);
        let fleet = &self.scenario.fleet;
        let (link, uplink) = (fleet.link_of(host), fleet.uplink_of(fleet.rack_of(host)));
        self.hosts[host].meter.peaks =
            PeakRates { link: link as u64, uplink: link.min(uplink) as u64, burst: 0 };
        let copy = &mut self.hosts[host].copies[model];
        copy.has_manifest = true;
        for chunk in (0..(f64::from(count) * share) as u32).map(|n| (first + n) % count) {
            copy.have.insert(chunk);
            self.accounts[model].first_held[chunk as usize] = Some(Time::ZERO);
        }
        self.list_versions(host);
    }

    /// Tells the node what the cache holds and what the reader wants.
    pub(super) fn restock(&mut self, host: HostId, model: ModelId) {
        if self.scenario.memory.is_some() {
            return self.poll_cache(host, Some(model));
        }
        if !self.hosts[host].is_running {
            return;
        }
        let (now, was_struck) = (self.agenda.now, self.hosts[host].was_struck);
        let copy = &mut self.hosts[host].copies[model];
        if std::mem::take(&mut copy.must_evict) && copy.asked.is_none() && copy.coming.is_empty() {
            copy.have.clear();
            copy.has_manifest &= copy.transfer.is_some();
            self.note_loss(model);
            self.list_versions(host);
        }
        let copy = &mut self.hosts[host].copies[model];
        let is_complete = copy.wanted().is_subset(&copy.have);
        if let Some(asked) = copy.asked.take_if(|_| is_complete) {
            copy.is_admitted = false;
            let (took, ingested) = (now - asked, copy.ingested.max(now) - asked);
            self.report.waits.push(Wait { host, model, took, ingested, was_struck });
        }
        let is_queued = copy.asked.is_some() && copy.has_manifest && !copy.is_admitted;
        self.tell_inventory(host, model);
        if is_queued {
            let delay = self.up_to(ms(20));
            self.agenda.after(delay, Due::Agent(host, Task::Admit(model)));
        }
    }

    pub(super) fn tell_inventory(&mut self, host: HostId, model: ModelId) {
        let copy = &self.hosts[host].copies[model];
        if copy.transfer.is_some() {
            let inventory = self.inventory(host, model);
            self.hosts[host].copies[model].failures_seen.retain(|_| inventory.want != Want::Nothing);
            self.transfer(host, model).part = inventory.part.clone();
            self.tell(host, model, Event::Inventory(inventory));
        } else if copy.asked.is_some() {
            self.wake(host, model);
        }
    }

    pub(super) fn admit(&mut self, host: HostId, model: ModelId) {
        let copy = &mut self.hosts[host].copies[model];
        if copy.asked.is_some() && copy.has_manifest && !copy.is_admitted {
            copy.is_admitted = true;
            self.restock(host, model);
        }
    }

    pub(super) fn land(&mut self, host: HostId, model: ModelId, chunk: ChunkId) {
        let (now, manifest) = (self.agenda.now, &self.manifests[model]);
        self.report.landings.extend((model == 0).then_some(Landing { at: now, host, chunk }));
        self.hosts[host].landed_bytes += u64::from(manifest.chunk(chunk).len);
        let copy = &mut self.hosts[host].copies[model];
        copy.have.insert(chunk);
        copy.progressed = now;
        if let Some(rate) = self.scenario.ingest {
            let rest = 1.0 - f64::from(chunk) / f64::from(manifest.chunk_count());
            let rest = Time::from_secs_f64(rest * manifest.total_bytes() as f64 / rate);
            copy.ingested = copy.ingested.max(now + rest);
        }
        self.kept_bytes += u64::from(manifest.chunk(chunk).len);
        self.accounts[model].first_held[chunk as usize].get_or_insert(now);
        self.accounts[model].in_rack[self.network.rack_of[host]].insert(chunk);
        let share_of = |part: &ChunkSet| part.intersection_len(&copy.have) as f64 / part.len() as f64;
        let shares = copy.parts.iter().filter(|part| part.contains(chunk)).map(share_of);
        let share = shares.fold(copy.have.len() as f64 / f64::from(manifest.chunk_count()), f64::max);
        if share == 1.0 {
            self.agenda.after(Time::ZERO, Due::Agent(host, Task::Restock(model)));
        }
        while let Some((_, step)) =
            self.triggers.pop_if(|(least, _)| *least <= share && now >= self.scenario.begins)
        {
            self.schedule_step(step, now);
        }
    }

    /// Makes the node, if there is none.
    pub(super) fn wake(&mut self, host: HostId, model: ModelId) -> &mut Transfer {
        if self.hosts[host].copies[model].transfer.is_none() {
            let (fleet, now, number) = (&self.scenario.fleet, self.agenda.now, self.next_number());
            let budget = fleet.budget();
            let spent = self.hosts[host].copies[model].spent.clone();
            let mut node =
                Node::new(Config { me: addr_of(host), stealing: fleet.stealing, budget, spent }, now);
            let inventory = self.inventory(host, model);
            let part = inventory.part.clone();
            node.handle(now, Event::Inventory(inventory));
            if let Some(view) = self.hosts[host].view.clone().filter(|_| self.hosts[host].has_view) {
                node.handle(now, Event::Directory(view));
                node.handle(now, Event::FormerMates(self.hosts[host].mates.former()));
            }
            let (connections, streams, answers) = Default::default();
            self.hosts[host].copies[model].transfer = Some(Transfer {
                number,
                node,
                connections,
                streams,
                answers,
                part,
                is_listed: false,
                errands: FxHashMap::default(),
                manifest_streams: Default::default(),
            });
            let traffic = self.traffic(host, model);
            self.transfer(host, model).node.handle(now, Event::Traffic(traffic));
            self.agenda.after(Time::ZERO, Due::Agent(host, Task::Tick { model, transfer: number }));
        }
        self.transfer(host, model)
    }

    pub(super) fn transfer(&mut self, host: HostId, model: ModelId) -> &mut Transfer {
        self.hosts[host].copies[model].transfer.as_mut().expect("the node is awake")
    }

    pub(super) fn tick(&mut self, host: HostId, model: ModelId, number: u64) {
        let copy = &mut self.hosts[host].copies[model];
        let Some(transfer) = copy.transfer.as_ref().filter(|transfer| transfer.number == number) else {
            return;
        };
        if transfer.node.is_idle() && copy.asked.is_none() {
            assert!(copy.coming.is_empty(), "an idle node has no fetches");
            return self.drop_transfer(host, model, true);
        }
        let lines = transfer.connections.len();
        self.charge(host, Work::Tick(lines));
        let traffic = self.traffic(host, model);
        self.tell(host, model, Event::Traffic(traffic));
        self.tell(host, model, Event::Tick);
        let copies = &self.hosts[host].copies;
        let versions = copies.iter().filter(|it| it.transfer.is_some()).count();
        let delay =
            Node::tick_interval(copies[model].asked.is_some(), versions) + self.up_to(Time::from_micros(500));
        self.agenda.after(delay, Due::Agent(host, Task::Tick { model, transfer: number }));
    }

    fn traffic(&mut self, host: HostId, model: ModelId) -> Traffic {
        self.count_arrivals(host);
        self.note_card(host, false);
        let (lending, read_bytes) = (self.count_lending(host), self.count_read(host));
        self.hosts[host].meter.note_lending(lending, self.agenda.now);
        let agent = &mut self.hosts[host];
        let ran = self.report.traffic[host].cpu.div_f64(self.scenario.fleet.cores.unwrap_or(1.0));
        agent.meter.note_cpu(|| [ran, Time::ZERO], self.agenda.now);
        agent.meter.note_arrived(agent.arrived_bytes, self.agenda.now);
        let node = &agent.copies[model].transfer.as_ref().expect("the node is awake").node;
        Traffic {
            read_bytes,
            ..node.consult(&mut agent.meter, self.manifests[model].digest(), self.agenda.now)
        }
    }

    pub(super) fn way(&self, host: HostId, source: Source) -> Way {
        Way::of(source, |peer| self.network.rack_of[host_of(peer)] == self.network.rack_of[host])
    }

    /// Only a host whose storage is apart knows its card. Any other's would show all that it fetches.
    pub(super) fn note_card(&mut self, host: HostId, is_beginning: bool) {
        if self.scenario.fleet.storage_is_apart {
            self.count_arrivals(host);
            let agent = &mut self.hosts[host];
            let total = agent.arrived_bytes - agent.arrived_from_storage;
            agent.meter.note_card(|| Some(total), is_beginning, self.agenda.now);
        }
    }

    pub(super) fn drop_transfer(&mut self, host: HostId, model: ModelId, with_notice: bool) {
        let copy = &mut self.hosts[host].copies[model];
        let Some(transfer) = copy.transfer.take() else { return };
        copy.coming.clear();
        copy.has_manifest &= !copy.have.is_empty();
        copy.is_admitted = false;
        copy.spent = transfer.node.spent().clone();
        for number in transfer.streams.into_values().chain(transfer.manifest_streams.into_iter().flatten()) {
            self.drop_stream(number);
        }
        for (number, side) in transfer.connections.into_values() {
            self.close(number, side, with_notice);
        }
        self.hosts[host].indexer.iter_mut().for_each(|it| it.index.forget(self.manifests[model].digest()));
        self.list_versions(host);
    }

    /// Gives the node an event, and carries out what it decides.
    pub(super) fn tell(&mut self, host: HostId, model: ModelId, event: Event) {
        if !matches!(event, Event::Tick | Event::Traffic(_) | Event::Inventory(_)) {
            let name = || if model == INDEX { "index".to_owned() } else { format!("m{model}") };
            self.trace(|| format!("h{host} {} <- {event:?}", name()));
        }
        let now = self.agenda.now;
        if model == INDEX {
            self.indexer(host).index.handle(now, event);
            return self.poll_index(host);
        }
        self.transfer(host, model).node.handle(now, event);
        self.list_if_involved(host, model);
        while self.violation.is_none()
            && let Some(action) = self.transfer(host, model).node.poll_action()
        {
            self.list_if_involved(host, model);
            self.trace(|| format!("h{host} m{model} -> {action:?}"));
            match action {
                Action::Open(id, addr) => self.open(host, model, id, host_of(addr)),
                Action::Send(id, message) => self.send(host, model, id, message),
                Action::Close(id) => self.hang_up(host, model, id),
                Action::Request(request) => self.ask_index(host, model, request),
                Action::Fetch(source, chunk) => self.fetch(host, model, source, chunk..chunk + 1),
                Action::Read(run) => self.fetch(host, model, Source::Storage, run),
                Action::AbortRead(source, chunk) => self.abort_read(host, model, source, chunk),
                Action::Abort(source) => self.abort(host, model, source),
                Action::FetchManifest(source) => self.fetch_manifest(host, model, source),
                Action::Lend(chunk, may_read) => self.answer_errand(host, model, chunk, may_read),
                // Every host knows a model by the same name.
                Action::TellName(_) => {}
                Action::Inquire { peer, chunk, .. } => self.inquire(host, model, Source::Lender(peer), chunk),
                Action::Fail(failure) => {
                    self.check_failure(host, model, &failure);
                    self.report.failed_loads += 1;
                    self.end_loads(host, model, |process| matches!(process.stage, Stage::Fetching(_)));
                    self.agenda.after(Time::ZERO, Due::Agent(host, Task::Restock(model)));
                }
                Action::Note(note) => {
                    self.check_proof(host, model, &note, kind_of(&note));
                    self.note(kind_of(&note));
                }
            }
        }
    }

    fn end_loads(&mut self, host: HostId, model: ModelId, is_it: fn(&Process) -> bool) {
        if self.scenario.memory.is_some() {
            return self.end_readers(host, |_, process| process.model == model && is_it(process));
        }
        let copy = &mut self.hosts[host].copies[model];
        (copy.asked, copy.is_admitted) = (None, false);
    }

    fn inventory(&self, host: HostId, model: ModelId) -> Inventory {
        let copy = &self.hosts[host].copies[model];
        let want = match copy.asked {
            Some(_) if !copy.has_manifest => Want::Manifest,
            Some(_) if copy.is_admitted => Want::Chunks,
            _ => Want::Nothing,
        };
        let ahead =
            self.share_of(host, |f| if let Fault::ClockAhead(by) = f { by.as_secs_f64() } else { 0.0 });
        let ahead = Time::from_secs_f64(ahead);
        let manifest = copy.has_manifest.then(|| self.manifests[model].clone());
        let wall_ms = (self.agenda.now + ahead).as_millis() as u64;
        let first = self.scenario.ingest.map(|_| ChunkSet::from_iter([0]));
        let part = Part::new(&copy.wanted(), self.manifests[model].chunk_count());
        let (have, parts) = (copy.have.clone(), copy.parts.clone());
        Inventory { manifest, have, want, part, parts, first, wall_ms, ..Inventory::default() }
    }
}

fn kind_of(note: &Note) -> String {
    match note {
        Note::Following { level, .. } => format!("{level:?} election"),
        Note::Bypass { reason, .. } => format!("bypass: {}", reason.name()),
        Note::Steal { level, .. } => format!("{level:?} steal"),
        Note::Hedge { .. } => "hedge".to_owned(),
        Note::Reread { .. } => "reread".to_owned(),
        Note::Proven { proof, .. } => {
            format!("proof: {}", format!("{:?}", proof.cause()).split('(').next().unwrap_or_default())
        }
        Note::Starved => "backstop".to_owned(),
        Note::Blamed(_) => "blame".to_owned(),
        Note::Judged { level, verdict, .. } => format!("{level:?} verdict: {}", verdict.name()),
        Note::Seceded { level, .. } => format!("{level:?} secession"),
    }
}
