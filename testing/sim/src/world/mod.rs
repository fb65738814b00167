//! The simulated fleet, and the loop that plays a scenario on it.

mod agent;
mod cache;
mod connections;
mod cpu;
mod faults;
mod index;
mod membership;
mod readers;
mod streams;

use std::{mem, net::IpAddr, sync::Arc};

use chainload_chain::{Addr, ConnId, Event, Failure};
use chainload_model::{ChunkSet, Manifest};
use rustc_hash::FxHashMap;

use self::{agent::Host, cache::Order, connections::Connection, readers::Act, streams::Stream};
pub use self::{
    cache::Cache,
    index::INDEX,
    readers::{Process, Stage},
};
use crate::{
    HostId, ModelId, Report, Scenario, Step, Time, Traffic, Violation, When, agenda::Agenda, ms,
    network::Network, promises::Account, registry::Registry,
};

/// Nodes have this long to fall idle after the last load.
const WIND_DOWN: Time = ms(20_000);
/// Only a fleet that keeps losing what it gains takes this long.
const FOREVER: Time = ms(3_600_000);

pub struct World<'a> {
    pub scenario: &'a Scenario,
    is_traced: bool,
    has_parts: bool,
    rng: fastrand::Rng,
    pub agenda: Agenda<Due>,
    pub network: Network,
    registry: Registry,
    pub manifests: Vec<Arc<Manifest>>,
    pub hosts: Vec<Host>,
    /// Connections, streams and transfers are numbered from one sequence, and numbers are never reused.
    last_number: u64,
    connections: FxHashMap<u64, Connection>,
    streams: FxHashMap<u64, Stream>,
    /// Steps that wait for progress, with the least share last.
    triggers: Vec<(f64, usize)>,
    /// Timed steps and recoveries that have yet to happen.
    steps_left: usize,
    /// The steps whose faults are in force, and whom they struck.
    strikes: Vec<(usize, Vec<HostId>)>,
    last_waited: Time,
    /// When the bucket will have answered every read so far.
    answered_by: Time,
    /// Whether anything has happened yet that frees the fleet from promise 5.
    pub has_failures: bool,
    /// By lender and borrower: when a read was last seen to be long overdue.
    pub overdue: FxHashMap<(HostId, HostId), Time>,
    /// When the last message from each host to each will be through the queues, and the longest that queues have
    /// kept one host from hearing another. That excuses nothing, but helps to explain a breach.
    last_due: FxHashMap<(HostId, HostId), Time>,
    pub longest_silence: Time,
    pub accounts: Vec<Account>,
    pub uplink_bytes: Vec<u64>,
    pub site_bytes: Vec<u64>,
    /// By rack: of chunks that it had, and lost every copy of.
    pub dropped_bytes: Vec<u64>,
    pub received_bytes: u64,
    pub kept_bytes: u64,
    pub report: Report,
    pub violation: Option<Violation>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    Step(usize),
    Recovery(usize),
    /// The next turn of a host that flaps or starves, under this step.
    Turn(usize, HostId),
    Registry,
    /// The past is over.
    Beginning,
    Inspection,
    Reader(HostId, u64, Act),
    /// The host has time for its next task.
    Cpu(HostId),
    /// Waits while the host is paused.
    Agent(HostId, Task),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    Tick {
        model: ModelId,
        transfer: u64,
    },
    /// The reader or the cache has done something.
    Restock(ModelId),
    Admit(ModelId),
    /// A lender hears that the borrower of this stream wants the chunk.
    Errand(u64, u32),
    Answers(ModelId),
    Cache,
    View,
    Connection {
        number: u64,
        side: usize,
    },
    /// The kernel of `to` has had time to answer a call, or after that its agent has.
    Dialled {
        model: ModelId,
        number: u64,
        id: ConnId,
        to: HostId,
        has_waited: bool,
    },
    Stream(u64),
    /// A bucket begins to answer a read on that stream.
    FirstByte(u64, chainload_model::ChunkId),
    /// Its storage has failed it on another's errand, by one bad chunk or altogether.
    LendingFailed(ModelId, Option<chainload_model::ChunkId>),
    /// It has begun a read for another, whatever comes of it.
    Lent {
        model: ModelId,
        chunk: chainload_model::ChunkId,
        is_refused: bool,
    },
}

/// Plays the scenario to its end. With `is_traced`, prints what every node hears and does.
pub fn run(scenario: &Scenario, is_traced: bool) -> Result<Report, Violation> {
    let mut world = World::new(scenario, is_traced);
    while let Some(due) = world.agenda.pop().filter(|_| world.violation.is_none()) {
        world.report.events += 1;
        match due {
            Due::Step(step) => world.take_step(step),
            Due::Recovery(step) => {
                world.steps_left -= 1;
                world.recover(step);
            }
            Due::Turn(step, host) => world.take_turn(step, host),
            Due::Registry => world.poll_registry(),
            Due::Beginning => {
                world.has_failures = false;
                world.hosts.iter_mut().for_each(|host| host.was_struck = false);
            }
            Due::Inspection if world.inspect() => break,
            Due::Inspection => world.agenda.after(ms(250), Due::Inspection),
            Due::Reader(host, number, act) => world.act(host, number, act),
            Due::Cpu(host) => world.run_next(host),
            Due::Agent(host, task) => world.perform(host, task),
        }
    }
    world.check_totals();
    world.violation.map_or(Ok(world.report), Err)
}

impl<'a> World<'a> {
    fn new(scenario: &'a Scenario, is_traced: bool) -> Self {
        let (fleet, racks) = (&scenario.fleet, scenario.fleet.racks.len());
        let manifests: Vec<_> = scenario
            .models
            .iter()
            .enumerate()
            .map(|(id, model)| Arc::new(model.manifest(id, scenario.skewed_files)))
            .collect();
        let account = |manifest: &Arc<Manifest>| Account {
            read_by: vec![Default::default(); racks],
            in_rack: vec![Default::default(); racks],
            first_held: vec![None; manifest.chunk_count() as usize],
            ..Account::default()
        };
        let mut world = Self {
            scenario,
            is_traced,
            has_parts: scenario.script.iter().any(|(_, step)| match step {
                Step::Run(_, _, reader) => reader.files != u64::MAX,
                step => matches!(step, Step::LoadPart(..)),
            }),
            rng: fastrand::Rng::with_seed(scenario.seed),
            agenda: Agenda::new(),
            network: Network::new(fleet),
            registry: Registry::new(racks, fleet.sites.clone()),
            hosts: (0..fleet.hosts()).map(|id| Host::new(scenario, id)).collect(),
            accounts: manifests.iter().map(account).collect(),
            manifests,
            last_number: 0,
            connections: FxHashMap::default(),
            streams: FxHashMap::default(),
            triggers: Vec::new(),
            steps_left: 0,
            strikes: Vec::new(),
            last_waited: Time::ZERO,
            answered_by: Time::ZERO,
            has_failures: false,
            overdue: FxHashMap::default(),
            last_due: FxHashMap::default(),
            longest_silence: Time::ZERO,
            uplink_bytes: vec![0; racks],
            site_bytes: vec![0; fleet.sites.count()],
            dropped_bytes: vec![0; racks],
            received_bytes: 0,
            kept_bytes: 0,
            report: Report { traffic: vec![Traffic::default(); fleet.hosts()], ..Report::default() },
            violation: None,
        };
        if !fleet.cold_agents {
            world.start_long_ago();
        }
        if !scenario.begins.is_zero() {
            world.agenda.at(scenario.begins - ms(1), Due::Beginning);
        }
        for (step, (when, _)) in scenario.script.iter().enumerate() {
            match *when {
                When::At(time) => world.schedule_step(step, time),
                When::Progress(share) => world.triggers.push((share, step)),
            }
        }
        world.triggers.sort_by(|a, b| b.0.total_cmp(&a.0));
        world.agenda.at(Time::ZERO, Due::Registry);
        world.agenda.at(Time::ZERO, Due::Inspection);
        world
    }

    fn schedule_step(&mut self, step: usize, time: Time) {
        self.steps_left += 1;
        self.agenda.at(time, Due::Step(step));
    }

    fn take_step(&mut self, number: usize) {
        self.steps_left -= 1;
        let step = &self.scenario.script[number].1;
        let (Step::Load(who, _)
        | Step::LoadPart(who, ..)
        | Step::Leave(who, _)
        | Step::Run(who, ..)
        | Step::Pin(who, ..)
        | Step::Cancel(who, _)
        | Step::Evict(who, _)
        | Step::Hold(who, ..)
        | Step::Strike(who, ..)) = step;
        let hosts = self.find(who);
        self.trace(|| format!("STEP {step:?} on {hosts:?}"));
        match *step {
            Step::Load(_, model) => {
                let all = ChunkSet::all(self.manifests[model].chunk_count());
                hosts.into_iter().for_each(|host| self.load(host, model, &all))
            }
            Step::LoadPart(_, model, ref part) => {
                hosts.into_iter().for_each(|host| self.load(host, model, part))
            }
            Step::Leave(_, model) => hosts.into_iter().for_each(|host| self.leave(host, model)),
            Step::Run(_, model, reader) => {
                hosts.into_iter().for_each(|host| self.run_reader(host, model, reader))
            }
            Step::Pin(_, model, pinned) => {
                hosts.into_iter().for_each(|host| self.order(host, model, Order::Pin(pinned)))
            }
            Step::Cancel(_, model) => hosts.into_iter().for_each(|host| self.cancel(host, model)),
            Step::Evict(_, model) => hosts.into_iter().for_each(|host| self.evict(host, model)),
            Step::Hold(_, model, share) => hosts.into_iter().for_each(|host| self.hold(host, model, share)),
            Step::Strike(_, fault, duration) => self.strike(number, hosts, fault, duration),
        }
    }

    /// A cancelled load lets its reads land, so it cannot be idle until the bucket has answered them.
    fn idle_by(&self) -> Time {
        let usual = self.last_waited + WIND_DOWN;
        usual.max(self.answered_by.min(usual) + WIND_DOWN / 4)
    }

    /// Once those who must finish have, mends everything, and waits for the rest. Returns true at the end.
    fn inspect(&mut self) -> bool {
        let now = self.agenda.now;
        if now > FOREVER {
            self.violate("promise 4", "loads are still going".into());
        } else if self.check_progress() || self.steps_left > 0 {
            self.last_waited = now;
        } else if !self.strikes.is_empty() {
            self.strikes.clone().into_iter().for_each(|(step, _)| self.recover(step));
            self.last_waited = now;
        } else if self.idle_by() < now {
            self.violate("going idle", format!("these are still busy: {:?}", self.busy_nodes()));
        } else {
            return self.busy_nodes().is_empty();
        }
        false
    }

    fn perform(&mut self, host: HostId, task: Task) {
        if !self.wait_for_cpu(host, task) {
            self.perform_now(host, task);
        }
    }

    fn perform_now(&mut self, host: HostId, task: Task) {
        if self.hosts[host].pauses > 0 {
            return self.hosts[host].parked.push(task);
        }
        match task {
            Task::Tick { model: INDEX, transfer } => self.tick_index(host, transfer),
            Task::Answers(model) => self.hand_over_answers(host, model),
            Task::Tick { model, transfer } => self.tick(host, model, transfer),
            Task::Restock(model) => self.restock(host, model),
            Task::Admit(model) => self.admit(host, model),
            Task::Cache => self.poll_cache(host, None),
            Task::View => self.adopt_view(host),
            Task::Connection { number, side } => self.poll_connection(number, side),
            Task::Dialled { .. } => self.hear_kernel(host, task),
            Task::FirstByte(number, chunk) => self.answer_read(number, chunk),
            Task::Errand(number, chunk) => self.hear_errand(host, number, chunk),
            Task::Stream(number) => self.poll_stream(number),
            Task::LendingFailed(model, chunk) if self.hosts[host].is_running => {
                let failure = match chunk {
                    Some(chunk) => Failure::BadSource(chunk, "lending".into()),
                    None => Failure::UnknownVersion("lending".into()),
                };
                self.wake(host, model);
                self.tell(host, model, Event::LendingFailed(failure));
            }
            Task::Lent { model, chunk, is_refused } if self.hosts[host].is_running => {
                self.wake(host, model);
                self.tell(host, model, Event::Lent(chunk));
                if is_refused {
                    self.tell(host, model, Event::NotLent(chunk));
                }
            }
            Task::LendingFailed(..) | Task::Lent { .. } => {}
        }
    }

    fn resume(&mut self, host: HostId) {
        let mut parked = mem::take(&mut self.hosts[host].parked);
        self.rng.shuffle(&mut parked);
        parked.into_iter().for_each(|task| self.agenda.after(Time::ZERO, Due::Agent(host, task)));
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn up_to(&mut self, most: Time) -> Time {
        Time::from_nanos(self.rng.u64(..=most.as_nanos() as u64))
    }

    fn note(&mut self, kind: impl Into<String>) {
        *self.report.notes.entry(kind.into()).or_default() += 1;
    }

    fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:9.4} {}", self.agenda.now.as_secs_f64(), line());
        }
    }
}

pub fn addr_of(host: HostId) -> Addr {
    ([10, 0, (host >> 8) as u8, host as u8], 1).into()
}

fn host_of(addr: Addr) -> HostId {
    let IpAddr::V4(ip) = addr.ip() else { unreachable!("nodes pass on only addresses that they were given") };
    usize::from(ip.to_bits() as u16)
}
