//! What to simulate: a fleet, some models, and a script of loads and faults.

use chainload_cache::{Placement, Priority};
use chainload_chain::Budget;
use chainload_model::{ChunkSet, Digest, FileEntry, Manifest, Part};

use crate::{Bucket, HostId, ModelId, Sites, Time};

#[derive(Clone, Debug)]
pub struct Scenario {
    /// For delays, and for whatever the script leaves to chance.
    pub seed: u64,
    pub fleet: Fleet,
    /// With `None` everything fits, and the cache is not in the loop.
    pub memory: Option<Memory>,
    pub models: Vec<Model>,
    /// A few large files among many that are smaller than a chunk, instead of equal ones.
    pub skewed_files: bool,
    /// The share of its size that a chunk takes between agents. Storage sends all of it.
    pub coded_size: f64,
    /// Loads start early, for an engine that takes so many bytes a second, in order. Only without [`Memory`].
    pub ingest: Option<f64>,
    pub script: Vec<(When, Step)>,
    /// Until then, agents only acquire a past. Its faults excuse nothing later, and no step waits for its progress.
    pub begins: Time,
    /// A host that can reach storage never goes this long without a chunk.
    pub starved: Time,
}

/// Rates are bytes a second, each way.
#[derive(Clone, Debug)]
pub struct Fleet {
    pub racks: Vec<usize>,
    pub sites: Sites,
    pub link: f64,
    pub uplink: f64,
    /// By host: the share of `link` that it has had from the start. Those not listed have all of it.
    pub node_speeds: Vec<f64>,
    /// The same by rack, of `uplink`.
    pub uplink_speeds: Vec<f64>,
    /// Pairs of hosts, and the share of `link` that the path between them has had from the start.
    pub slow_paths: Vec<([HostId; 2], f64)>,
    /// How long a packet can wait in a link's buffer.
    pub queue: Time,
    /// That buffer holds at least so many bytes, however short its time.
    pub buffer_bytes: usize,
    /// Whether small messages and requests pass what waits in that buffer.
    pub small_first: bool,
    /// A stream may have this many bytes on their way, or four chunks if that is more.
    pub window_bytes: usize,
    pub storage: f64,
    pub storage_per_node: f64,
    /// By host: the share of that which it has. Those not listed have all of it.
    pub storage_speeds: Vec<f64>,
    /// Storage has a network of its own, so its bytes cross no link or uplink.
    pub storage_is_apart: bool,
    /// One way, between any two hosts.
    pub latency: Time,
    /// By host: what it adds to that. Those not listed add nothing.
    pub far_hosts: Vec<Time>,
    /// Now and then a host's messages are held up, for this long at most. That is no failure.
    pub longest_hold: Time,
    pub storage_latency: Time,
    /// With `None`, storage answers reads in the order asked.
    pub bucket: Option<Bucket>,
    /// The fleet's storage budget.
    pub readers: u32,
    pub max_storage_rate: Option<u64>,
    /// By host: its `--max-send-rate`. Those not listed have none.
    pub send_caps: Vec<u64>,
    pub stealing: bool,
    /// An agent starts only with its first load.
    pub cold_agents: bool,
    /// The share of a core that each agent has for planning. With `None`, planning takes no time.
    pub cores: Option<f64>,
}

/// The caps of every host's tiers.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub accel_bytes: u64,
    pub ram_bytes: u64,
}

/// A process that asks for a model, and holds a lease on it unless it is a prefetch.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    pub placement: Placement,
    pub priority: Priority,
    pub no_wait: bool,
    /// A bit for each file that it wants, over and over.
    pub files: u64,
    pub lease: Time,
    /// Halfway through its lease another starts. That happens so many times, and then for as long as
    /// a reader with no successors waits on its host.
    pub successors: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub bytes: u64,
    pub files: u64,
    pub chunk_bytes: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum When {
    At(Time),
    /// When any host first has this share of a model that it is loading.
    Progress(f64),
}

#[derive(Clone, Debug)]
pub enum Step {
    /// Only without [`Memory`].
    Load(Who, ModelId),
    /// The same for these chunks, beside any others that the host is loading.
    LoadPart(Who, ModelId, ChunkSet),
    /// The load that has waited longest is given up.
    Leave(Who, ModelId),
    /// Only with [`Memory`].
    Run(Who, ModelId, Reader),
    /// Or unpin. Only with [`Memory`].
    Pin(Who, ModelId, bool),
    /// Kills the model's readers, waiting or not.
    Cancel(Who, ModelId),
    /// Has no effect on a host that is using the model.
    Evict(Who, ModelId),
    /// This share of the model is in the cache, from some earlier day. Only without [`Memory`].
    Hold(Who, ModelId, f64),
    /// With no duration, it lasts until everyone who can finish in spite of it has finished.
    Strike(Who, Fault, Option<Time>),
}

/// Roles are looked up at the moment of the step.
#[derive(Clone, Debug)]
pub enum Who {
    All,
    Host(HostId),
    Hosts(Vec<HostId>),
    Rack(usize),
    Site(usize),
    /// Of this rack.
    DomainPlanner(usize),
    FleetPlanner,
    /// The last so many to read storage.
    Heads(usize),
    /// The so many that have sent the most.
    Busiest(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The host's link drops to this share.
    Slow(f64),
    SlowUplink(f64),
    /// The same for its way to storage alone.
    SlowStorage(f64),
    /// The host sends and takes peers' chunks at this share of its link's rate, as under a cap, with a slow disk or with
    /// small files. Its link is as good as ever, so that is no failure.
    SlowWork(f64),
    /// The host moves this much further from every other, one way. That is no failure.
    Far(Time),
    Freeze,
    /// Frozen and awake by turns, each of up to this long.
    Flap(Time),
    /// Frozen for the first of these and awake for the second, again and again. No lucky draw ends such a spell.
    Stutter(Time, Time),
    /// Like `Flap`, but in turns so short that this is load, and no failure.
    Starve(Time),
    /// The agent dies; the cache and the reader stay.
    Crash,
    /// Power is lost, with no word to peers. The disk had only some of the chunks.
    Reboot,
    Wipe,
    Cut(Cut),
    /// Sends wrong bytes for this share of chunks.
    Corrupt(f64),
    NoStorage,
    /// The same, but a read fails only after 30 s, as at a web server that takes requests and answers none.
    HungStorage,
    /// This share of storage reads fail.
    StorageErrors(f64),
    /// Every storage read of this chunk fails, after the store's usual latency.
    ChunkErrors(u32),
    /// Storage gives the struck hosts wrong bytes for one chunk in this many.
    BadSource(u32),
    /// Storage refuses them the chunks of this quarter of the first model, as a mirror that lacks a file does.
    Lacks(u32),
    /// Storage gives them nothing, not even a manifest, as with a bad credential or a missing mount.
    Denied,
    /// The wall clock is this far ahead. That is no failure.
    ClockAhead(Time),
    NoEtcd,
    /// Every registration is lost, for everyone.
    EtcdEmptied,
}

/// A partition between the struck hosts and the rest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cut {
    Both,
    /// They lose packets that they send.
    Mute,
    /// They lose packets sent to them.
    Deaf,
    /// Only connections that they opened work.
    NoInbound,
    /// Like `NoInbound`, but calls to them connect, as to a frozen proxy.
    Unanswered,
    NoOutbound,
    /// Both ways, but only from this one other host.
    From(HostId),
}

impl Scenario {
    pub fn new(fleet: Fleet, model: Model) -> Self {
        Self { models: vec![model], ..Self::empty(fleet) }
    }

    pub(crate) fn empty(fleet: Fleet) -> Self {
        Self {
            seed: 0,
            fleet,
            memory: None,
            models: Vec::new(),
            skewed_files: false,
            coded_size: 1.0,
            ingest: None,
            script: Vec::new(),
            begins: Time::ZERO,
            starved: Time::from_secs(60),
        }
    }

    pub fn at(mut self, seconds: f64, step: Step) -> Self {
        self.script.push((When::At(Time::from_secs_f64(seconds)), step));
        self
    }

    /// Adds a model of one chunk, which only this host loads.
    pub fn with_adapter(mut self, seconds: f64, host: HostId, bytes: u32) -> Self {
        self.models.push(Model { bytes: bytes.into(), files: 1, chunk_bytes: bytes });
        let model = self.models.len() - 1;
        self.at(seconds, Step::Load(Who::Host(host), model))
    }

    /// Seconds for the first model to cross the tightest link that it must.
    pub fn floor(&self) -> f64 {
        let Fleet { link, uplink, storage, .. } = self.fleet;
        self.models[0].bytes as f64 / link.min(uplink).min(storage)
    }

    /// Seconds for a model to cross the tightest link between storage and this host.
    pub fn floor_of(&self, host: HostId, model: ModelId) -> f64 {
        let fleet = &self.fleet;
        let rack = fleet.rack_of(host);
        let rate = fleet.link_of(host).min(fleet.uplink_of(rack)).min(fleet.storage);
        let rate = if fleet.sites.around(rack).is_empty() { rate } else { rate.min(fleet.sites.link) };
        self.models[model].bytes as f64 / rate
    }

    pub(crate) fn has_fault(&self, is_it: impl Fn(Fault) -> bool) -> bool {
        self.script.iter().any(|(_, step)| matches!(step, Step::Strike(_, fault, _) if is_it(*fault)))
    }
}

impl Fleet {
    /// The target's links, with every rate divided by `scale`.
    pub fn larkspur(racks: Vec<usize>, scale: f64) -> Self {
        Self {
            racks,
            sites: Sites::default(),
            link: 12.5e9 / scale,
            uplink: 25e9 / scale,
            node_speeds: Vec::new(),
            uplink_speeds: Vec::new(),
            slow_paths: Vec::new(),
            queue: Time::from_millis(100),
            buffer_bytes: crate::link::BUFFER_BYTES,
            small_first: true,
            window_bytes: 0,
            storage: 40e9 / scale,
            storage_per_node: 2e9 / scale,
            storage_speeds: Vec::new(),
            storage_is_apart: false,
            latency: Time::from_micros(200),
            far_hosts: Vec::new(),
            longest_hold: Time::ZERO,
            storage_latency: Time::from_millis(2),
            bucket: None,
            readers: 32,
            stealing: true,
            max_storage_rate: None,
            send_caps: Vec::new(),
            cold_agents: false,
            cores: None,
        }
    }

    pub(crate) fn budget(&self) -> Budget {
        Budget { readers: self.readers, bytes_per_second: self.max_storage_rate }
    }

    pub fn hosts(&self) -> usize {
        self.racks.iter().sum()
    }

    /// Streams fill these queues if they are asked for enough, as TCP does. Set the latency and rates first.
    pub fn set_queues(&mut self, queue: Time, small_first: bool) {
        (self.queue, self.small_first) = (queue, small_first);
        self.window_bytes =
            (self.link * ((self.latency + self.sites.latency + queue) * 2).as_secs_f64()) as usize;
    }

    pub fn link_of(&self, host: HostId) -> f64 {
        self.link * self.node_speeds.get(host).unwrap_or(&1.0)
    }

    pub fn storage_of(&self, host: HostId) -> f64 {
        self.storage_per_node * self.storage_speeds.get(host).unwrap_or(&1.0)
    }

    pub fn uplink_of(&self, rack: usize) -> f64 {
        self.uplink * self.uplink_speeds.get(rack).unwrap_or(&1.0)
    }

    pub fn rack_of(&self, host: HostId) -> usize {
        let ends = self.racks.iter().scan(0, |end, size| {
            *end += size;
            Some(*end)
        });
        ends.take_while(|&end| end <= host).count()
    }
}

impl Reader {
    pub fn new(lease: Time) -> Self {
        Self {
            placement: Placement::Memory,
            priority: Priority::Reader,
            no_wait: false,
            files: u64::MAX,
            lease,
            successors: None,
        }
    }

    pub(crate) fn part(self, manifest: &Manifest) -> Part {
        let files = (0..manifest.files().len()).filter(|file| self.files >> (file % 64) & 1 == 1);
        Part::new(manifest, files, ChunkSet::default())
    }

    pub(crate) fn is_lone(self) -> bool {
        self.priority == Priority::Reader && self.successors.is_none()
    }
}

impl Model {
    pub(crate) fn manifest(self, id: ModelId, is_skewed: bool) -> Manifest {
        // With a skew, the first five files of every six are from a half to a thirtieth of a chunk.
        let small = |number: u64| {
            let is_small = is_skewed && number % 6 < 5 && number + 1 < self.files;
            is_small.then(|| (u64::from(self.chunk_bytes) >> (number % 6 + 1)).min(self.bytes / self.files))
        };
        let smalls: Vec<_> = (0..self.files).filter_map(small).collect();
        let large = (self.bytes - smalls.iter().sum::<u64>()) / (self.files - smalls.len() as u64);
        let file = |number| FileEntry { path: format!("{number:06}"), size: small(number).unwrap_or(large) };
        let files: Vec<_> = (0..self.files).map(file).collect();
        let chunks: u64 = files.iter().map(|file| file.size.div_ceil(self.chunk_bytes.into())).sum();
        Manifest::new(self.chunk_bytes, files, vec![Digest::of(&id.to_le_bytes()); chunks as usize])
            .expect("the model has a usable chunk size")
    }
}
