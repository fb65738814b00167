//! Real state machines in the middle of a load, into whose conversations messages are forged.
//! A forgery may stall the load, but no node may panic, spin, or fetch a chunk that does not exist.

#[cfg(test)]
mod findings;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use chainload_chain::{
    Action, Addr, Budget, Command, Config, ConnId, Directory, Event, FollowerState, Inventory, Level,
    Message, Node, Outcome, PeakRates, Request, Roll, Source, Time, Traffic, Want,
};
use chainload_model::{ChunkId, Manifest};
use serde::{Deserialize, Serialize};

use crate::{Target, sample, sorts::blanks};

pub const FLEET: Target = Target { name: "fleet", seeds: || CALM.seeds(), run: |bytes| CALM.run(bytes) };
pub const LATE_LENDERS: Target =
    Target { name: "late-lenders", seeds: || LATE.seeds(), run: |bytes| LATE.run(bytes) };

const CALM: Scene = Scene { loaders: 5, lenders_deliver: true, middle_tick: 15 };
/// The loader is about to give up on its lenders by then.
const LATE: Scene = Scene { loaders: 1, lenders_deliver: false, middle_tick: 100 };

/// Two domains of three.
const NODES: usize = 6;
/// Long enough for an honest load, and for the timers that a forgery sets off.
const TICKS: u8 = 120;
/// It comes before every node, so a planner takes its word first.
const FORGER: Addr = Addr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::UNSPECIFIED), 0);
const LONGEST_LOAD: Time = Time::from_secs(600);
const MAX_FORGERIES: usize = 16;
const MAX_ACTIONS_AT_ONCE: usize = 10_000;

#[derive(Clone, Copy)]
struct Scene {
    /// The other nodes are idle.
    loaders: usize,
    lenders_deliver: bool,
    middle_tick: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Forgery {
    pub tick: u8,
    pub node: u8,
    /// One of the node's open connections, or a new one.
    pub line: Option<u8>,
    /// `None` breaks the connection.
    pub message: Option<Message>,
}

impl Forgery {
    pub fn read_all(mut bytes: &[u8]) -> Vec<Self> {
        let next = || {
            let (forgery, rest) = postcard::take_from_bytes(bytes).ok()?;
            bytes = rest;
            Some(forgery)
        };
        std::iter::from_fn(next).take(MAX_FORGERIES).collect()
    }

    pub fn pick(&self, lines: &[ConnId]) -> Option<ConnId> {
        Some(lines[usize::from(self.line?).checked_rem(lines.len())?])
    }

    pub fn event(&self, conn: ConnId) -> Event {
        self.message.clone().map_or(Event::Closed(conn), |it| Event::Message(conn, it))
    }
}

struct Fleet {
    scene: Scene,
    now: Time,
    manifest: Arc<Manifest>,
    nodes: Vec<(Node, Inventory)>,
    /// Each open connection's other end. A forger's has none.
    ends: BTreeMap<(usize, ConnId), Option<(usize, ConnId)>>,
    /// What arrives at the next tick.
    underway: VecDeque<(usize, Event)>,
    /// Reads that a node has asked of a lender that never delivers.
    overdue: Vec<(usize, Source, ChunkId)>,
    /// Every message of an honest run, as the forgery that would repeat it.
    heard: Vec<Forgery>,
}

fn addr(node: usize) -> Addr {
    ([0, 0, 0, node as u8], 1).into()
}

fn directory_of(node: usize) -> Directory {
    let members = (0..3).map(|at| addr(node / 3 * 3 + at)).collect();
    Directory { members, seats: vec![addr(0), addr(3)], ..Directory::default() }
}

fn node_at(place: Addr) -> Option<usize> {
    (0..NODES).find(|&node| addr(node) == place)
}

impl Fleet {
    fn new(scene: Scene) -> Self {
        let (mut nodes, mut underway) = (Vec::new(), VecDeque::new());
        for node in 0..NODES {
            let budget = Budget { readers: 4, bytes_per_second: None };
            let want = if node < scene.loaders { Want::Manifest } else { Want::Nothing };
            let inventory = Inventory { want, wall_ms: node as u64, ..Inventory::default() };
            let directory = Arc::new(directory_of(node));
            underway
                .extend([(node, Event::Directory(directory)), (node, Event::Inventory(inventory.clone()))]);
            if !scene.lenders_deliver {
                // A probe's ballast is sized by what the borrower's own link has carried.
                let peaks = PeakRates { link: 400_000, ..PeakRates::default() };
                let idle = Traffic { peaks, inflow: Some(0.0), ..Traffic::default() };
                underway.push_back((node, Event::Traffic(idle)));
            }
            nodes.push((
                Node::new(
                    Config { me: addr(node), stealing: true, budget, spent: Default::default() },
                    Time::ZERO,
                ),
                inventory,
            ));
        }
        let (ends, overdue, heard) = Default::default();
        Self { scene, now: Time::ZERO, manifest: sample::manifest(), nodes, ends, underway, overdue, heard }
    }

    fn tick(&mut self) -> VecDeque<(usize, Event)> {
        self.now += Node::TICK;
        self.underway.extend((0..NODES).map(|node| (node, Event::Tick)));
        std::mem::take(&mut self.underway)
    }

    /// Runs on with no more forgeries. A lender that answers probes is waited for long, but not for ever.
    fn finishes(&mut self) -> bool {
        while !self.is_loaded() && self.now < LONGEST_LOAD {
            self.tick().into_iter().for_each(|(node, event)| self.deliver(node, event));
        }
        self.is_loaded()
    }

    fn run(scene: Scene, forgeries: &[Forgery]) -> Self {
        let mut fleet = Self::new(scene);
        for tick in 0..TICKS {
            for (node, event) in fleet.tick() {
                if forgeries.is_empty() || cfg!(test) {
                    fleet.peaks(tick, node, &event);
                }
                fleet.deliver(node, event);
            }
            forgeries.iter().filter(|it| it.tick % TICKS == tick).for_each(|it| fleet.forge(it));
        }
        fleet.nodes.iter().for_each(|(node, _)| drop(node.status()));
        fleet
    }

    fn lines(&self, node: usize) -> Vec<ConnId> {
        self.ends.keys().filter(|(at, _)| *at == node).map(|&(_, conn)| conn).collect()
    }

    fn peaks(&mut self, tick: u8, node: usize, event: &Event) {
        if let Event::Message(conn, message) = event {
            let line = self.lines(node).iter().position(|line| line == conn).map(|line| line as u8);
            self.heard.push(Forgery { tick, node: node as u8, line, message: Some(message.clone()) });
        }
    }

    fn forge(&mut self, forgery: &Forgery) {
        let node = usize::from(forgery.node) % NODES;
        let conn = forgery.pick(&self.lines(node)).unwrap_or_else(|| self.nodes[node].0.accept(self.now));
        self.ends.entry((node, conn)).or_insert(None);
        self.deliver(node, forgery.event(conn));
    }

    fn deliver(&mut self, node: usize, mut event: Event) {
        let inventory = &mut self.nodes[node].1;
        match &mut event {
            Event::Closed(conn) if !self.ends.contains_key(&(node, *conn)) => return,
            Event::Fetched(_, chunk, Outcome::Landed) => {
                inventory.have.insert(*chunk);
                if inventory.have.len() == u64::from(self.manifest.chunk_count()) {
                    self.restock(node, Want::Nothing);
                }
            }
            Event::Inventory(told) => *told = inventory.clone(),
            _ => {}
        }
        self.nodes[node].0.handle(self.now, event);
        for _ in 0..MAX_ACTIONS_AT_ONCE {
            let Some(action) = self.nodes[node].0.poll_action() else {
                return assert!(!self.nodes[node].0.is_spinning(), "node {node} talks to itself without end");
            };
            self.carry_out(node, action);
        }
        panic!("node {node} does not stop acting");
    }

    fn restock(&mut self, node: usize, want: Want) {
        self.nodes[node].1.want = want;
        self.underway.push_back((node, Event::Inventory(Inventory::default())));
    }

    fn carry_out(&mut self, node: usize, action: Action) {
        match action {
            Action::Open(conn, place) => {
                let far = node_at(place).map(|peer| (peer, self.nodes[peer].0.accept(self.now)));
                self.ends.insert((node, conn), far);
                match far {
                    Some(far) => _ = self.ends.insert(far, Some((node, conn))),
                    None => self.underway.push_back((node, Event::Closed(conn))),
                }
            }
            Action::Send(conn, message) => {
                if let Some(&Some((peer, far))) = self.ends.get(&(node, conn)) {
                    self.underway.push_back((peer, Event::Message(far, message)));
                }
            }
            Action::Close(conn) => {
                if let Some(Some((peer, far))) = self.ends.remove(&(node, conn)) {
                    self.underway.push_back((peer, Event::Closed(far)));
                }
            }
            Action::Fetch(source, chunk) => {
                assert!(chunk < self.manifest.chunk_count(), "node {node} fetches chunk {chunk}");
                if matches!(source, Source::Lender(_)) && !self.scene.lenders_deliver {
                    return self.overdue.push((node, source, chunk));
                }
                let outcome = if self.serves(source, chunk) { Outcome::Landed } else { Outcome::Failed };
                self.underway.push_back((node, Event::Fetched(source, chunk, outcome)));
            }
            Action::Read(run) => {
                assert!(run.end <= self.manifest.chunk_count(), "node {node} reads chunks {run:?}");
                self.underway
                    .extend(run.map(|it| (node, Event::Fetched(Source::Storage, it, Outcome::Landed))));
            }
            Action::Abort(source) | Action::AbortRead(source, _) => {
                for (.., chunk) in self.overdue.extract_if(.., |it| (it.0, it.1) == (node, source)) {
                    self.underway.push_back((node, Event::Fetched(source, chunk, Outcome::Failed)));
                }
            }
            Action::FetchManifest(_) if self.nodes[node].1.want == Want::Manifest => {
                self.nodes[node].1.manifest = Some(self.manifest.clone());
                self.restock(node, Want::Chunks);
            }
            Action::Request(Request::Roll(ticket)) => {
                self.underway.push_back((node, Event::Roll(Roll::of_all(ticket, &directory_of(node)))));
            }
            Action::Request(Request::Budget(Some(_))) => {
                self.underway
                    .push_back((node, Event::Readers(chainload_chain::Readers { share: 4, slots: 8 })));
            }
            Action::Fail(_) => self.restock(node, Want::Nothing),
            _ => {}
        }
    }

    fn serves(&self, source: Source, chunk: ChunkId) -> bool {
        match source {
            Source::Storage => true,
            Source::Lender(place) => node_at(place).is_some(),
            Source::Peer(place) => node_at(place).is_some_and(|peer| self.nodes[peer].1.have.contains(chunk)),
        }
    }

    fn is_loaded(&self) -> bool {
        self.nodes[..self.scene.loaders]
            .iter()
            .all(|(_, inventory)| inventory.have.len() == u64::from(self.manifest.chunk_count()))
    }
}

impl Scene {
    fn run(self, bytes: &[u8]) -> bool {
        let forgeries = Forgery::read_all(bytes);
        Fleet::run(self, &forgeries);
        !forgeries.is_empty()
    }

    /// Two of each sort of message in an honest load. The first bytes of a message tell its sort, as do link stats.
    fn honest_forgeries(self) -> Vec<Forgery> {
        let (mut fleet, mut counts) = (Fleet::run(self, &[]), BTreeMap::new());
        assert!(fleet.finishes(), "an honest fleet finishes");
        let is_wanted = |forgery: &Forgery| {
            let bytes = postcard::to_stdvec(&forgery.message).expect("a Vec takes any length");
            let has_stats =
                matches!(&forgery.message, Some(Message::Report(report)) if report.stats.is_some());
            let count = counts.entry((bytes[..bytes.len().min(3)].to_vec(), has_stats)).or_insert(0);
            *count += 1;
            *count <= 2
        };
        fleet.heard.into_iter().filter(is_wanted).collect()
    }

    /// An honest load has no ping, census or failure. So here is every sort in the middle of the load:
    /// for a planner, for its follower, and as a connection's first message.
    fn blank_forgeries(self) -> impl Iterator<Item = Forgery> {
        blanks::<Message>().into_iter().flat_map(move |message| {
            let forge =
                |(node, line)| Forgery { tick: self.middle_tick, node, line, message: Some(message.clone()) };
            [(0, Some(0)), (1, Some(0)), (1, None)].map(forge)
        })
    }

    fn forgeries(self) -> impl Iterator<Item = Forgery> {
        self.honest_forgeries()
            .into_iter()
            .chain(self.blank_forgeries())
            .chain(self.complaints())
            .chain(self.exaggerations())
    }

    /// Blind mutation seldom finds a number that is wrong in just the right way, and those have set planners spinning.
    fn exaggerations(self) -> impl Iterator<Item = Forgery> {
        let count = sample::manifest().chunk_count();
        let join = |level, count| {
            let state =
                FollowerState { want: Want::Manifest, chunk_count: Some(count), ..Default::default() };
            let (follower, (have, permit, spent)) = (FORGER, Default::default());
            Message::Join { level, follower, state: state.into(), have, permit, spent }
        };
        let joins = [Level::Domain, Level::Fleet]
            .into_iter()
            .flat_map(move |level| [1, count + 1, count * 1000].map(|count| join(level, count)))
            .map(|message| (None, message));
        let revokes = (0..4).map(|line| (Some(line), Message::Command(Command::Revoke(u32::MAX))));
        joins.chain(revokes).flat_map(move |(line, message)| {
            let forge = |(tick, node)| Forgery { tick, node, line, message: Some(message.clone()) };
            [(1, 0), (self.middle_tick, 0), (self.middle_tick, 3)].map(forge)
        })
    }

    /// These links never queue. So here are the honest stats again, as from a node that another keeps waiting.
    fn complaints(self) -> impl Iterator<Item = Forgery> {
        self.honest_forgeries().into_iter().filter_map(|mut forgery| {
            let Some(Message::Report(report)) = &mut forgery.message else { return None };
            let stats = report.stats.as_mut()?;
            (stats.has_backlog, stats.has_any_backlog, stats.waiting_on) = (true, true, Some(addr(0)));
            Some(forgery)
        })
    }

    fn seeds(self) -> Vec<Vec<u8>> {
        self.forgeries().map(|it| postcard::to_stdvec(&it).expect("a Vec takes any length")).collect()
    }
}

pub fn sample_messages() -> Vec<Message> {
    CALM.forgeries().chain(LATE.honest_forgeries()).filter_map(|forgery| forgery.message).collect()
}

#[test]
fn the_seeds_include_messages_that_a_calm_load_seldom_sends() {
    let all = format!("{:?}", sample_messages());
    for sort in ["Ping", "Pong", "GiveUp", "Census(", "has_any_backlog: true", "waiting_on: Some"] {
        assert!(all.contains(sort), "no {sort}");
    }
}

#[test]
fn the_seeds_have_every_message_and_command() {
    use crate::sorts::assert_every_variant;
    let messages = || CALM.forgeries().filter_map(|forgery| forgery.message);
    let command = |message| if let Message::Command(command) = message { Some(command) } else { None };
    assert_every_variant(messages());
    assert_every_variant(messages().filter_map(command));
}
