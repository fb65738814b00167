//! What a run found. Every figure here is simulated.

use std::{collections::BTreeMap, fmt};

use chainload_model::ChunkId;

use crate::{HostId, ModelId, Scenario, Time};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    pub waits: Vec<Wait>,
    /// Every chunk of the first model that a host has fetched, in order of time.
    pub landings: Vec<Landing>,
    /// Loads that ended because the source was bad.
    pub failed_loads: usize,
    /// Bytes read from storage, over the bytes of the models.
    pub storage_copies: f64,
    /// The same for reads of what a well and reachable host had held for some seconds, whole even if cut short.
    pub needless_copies: f64,
    /// Reads of a chunk that the same rack had read before, and that someone still held.
    pub rereads: u64,
    /// For chunks, to storage.
    pub requests: u64,
    /// The same for manifests.
    pub manifest_reads: u64,
    /// The most hosts that were reading chunks from storage at once.
    pub peak_readers: usize,
    /// By model: when each read of one of its chunks began, and its bytes.
    pub reads: BTreeMap<ModelId, Vec<(Time, usize)>>,
    /// Bytes that the busiest uplink took in for its own rack, over the bytes of the models.
    pub uplink_copies: f64,
    /// The same for the busiest link of a site.
    pub site_copies: f64,
    /// Bytes that hosts took in, over the bytes that they kept.
    pub received: f64,
    /// Of the bytes that hosts sent their rack-mates, the share that came from each receiver's main source.
    pub chained: f64,
    /// Control traffic in and out, for each host.
    pub traffic: Vec<Traffic>,
    /// Control connections that were dialled.
    pub calls: u64,
    /// How often each kind of decision was noted.
    pub notes: BTreeMap<String, u64>,
    pub events: u64,
    /// Each kind of decision that lets a domain read again, and that was taken before anything had failed.
    pub false_proofs: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Wait {
    pub host: HostId,
    pub model: ModelId,
    pub took: Time,
    /// Until an early engine has taken the last byte. For other loads it is the same as `took`.
    pub ingested: Time,
    /// A fault named this host.
    pub was_struck: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Landing {
    pub at: Time,
    pub host: HostId,
    pub chunk: ChunkId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
    /// For planning, if that takes time.
    pub cpu: Time,
}

/// A broken promise, or another rule that must hold.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    pub at: Time,
    pub rule: &'static str,
    pub detail: String,
}

impl Report {
    /// Seconds, among the hosts that were struck or among those that were not.
    pub fn slowest(&self, was_struck: bool) -> f64 {
        let waits = self.waits.iter().filter(|wait| wait.was_struck == was_struck);
        waits.map(|wait| wait.took).max().unwrap_or_default().as_secs_f64()
    }

    /// Seconds, among all loads.
    pub fn median(&self) -> f64 {
        let mut waits: Vec<_> = self.waits.iter().map(|wait| wait.took).collect();
        waits.sort();
        waits.get(waits.len() / 2).map_or(0.0, Time::as_secs_f64)
    }

    /// Seconds until the last engine has taken the last byte.
    pub fn slowest_engine(&self) -> f64 {
        self.waits.iter().map(|wait| wait.ingested).max().unwrap_or_default().as_secs_f64()
    }

    /// Seconds for which each chunk was only in the rack that first had it, shortest first.
    pub fn stays(&self, scenario: &Scenario) -> Vec<f64> {
        let mut chunks = BTreeMap::new();
        for &Landing { at, host, chunk } in &self.landings {
            let rack = scenario.fleet.rack_of(host);
            let (home, came, stay) = chunks.entry(chunk).or_insert((rack, at, None));
            *stay = stay.or((rack != *home).then(|| (at - *came).as_secs_f64()));
        }
        let mut stays = Vec::from_iter(chunks.into_values().filter_map(|(.., stay)| stay));
        stays.sort_by(f64::total_cmp);
        stays
    }

    /// The worst wait of a host that no fault struck, over that host's own floor.
    pub fn over_floor(&self, scenario: &Scenario) -> f64 {
        let ratio = |wait: &Wait| wait.took.as_secs_f64() / scenario.floor_of(wait.host, wait.model);
        self.waits.iter().filter(|wait| !wait.was_struck).map(ratio).fold(0.0, f64::max)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut traffic = self.traffic.clone();
        traffic.sort();
        let (median, busiest) = (traffic[traffic.len() / 2], traffic[traffic.len() - 1]);
        writeln!(f, "slowest   {:.2} s healthy, {:.2} s struck", self.slowest(false), self.slowest(true))?;
        writeln!(f, "median    {:.2} s", self.median())?;
        if self.waits.iter().any(|wait| wait.ingested > wait.took) {
            writeln!(f, "ingested  {:.2} s", self.slowest_engine())?;
        }
        writeln!(
            f,
            "storage   {:.3} copies, {:.3} needless, {} chunks twice in a rack",
            self.storage_copies, self.needless_copies, self.rereads
        )?;
        writeln!(
            f,
            "moved     {:.3} copies a node, {:.3} on the busiest uplink, {:.3} into a site",
            self.received, self.uplink_copies, self.site_copies
        )?;
        writeln!(f, "control   {} calls; busiest {busiest}; median {median}", self.calls)?;
        write!(f, "decisions {:?}", self.notes)
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} messages, {} bytes, {:.2} CPU-s", self.messages, self.bytes, self.cpu.as_secs_f64())
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} broken at {:.3} s: {}", self.rule, self.at.as_secs_f64(), self.detail)
    }
}
