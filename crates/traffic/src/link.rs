//! The agent's one [`Meter`], which every session and stream reports to, and what it has read from storage.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use chainload_chain::{Index, Meter, Node, Traffic, Way};
use chainload_model::{ChunkSet, Digest};
use parking_lot::Mutex;

use crate::counters::{Count, Counters};

/// Versions whose reads are remembered after their sessions end. Each takes a few bytes for each run of chunks.
const MAX_REMEMBERED: usize = 4096;

pub struct Link {
    meter: Mutex<Meter>,
    epoch: Instant,
    card: Option<String>,
    /// Bytes that fetches have brought in, whether or not their chunks are whole yet.
    pub arrived: Arc<AtomicU64>,
    /// Those of the reads that we are making for others.
    lending: AtomicU64,
    /// Oldest first.
    spent: Mutex<VecDeque<(Digest, ChunkSet)>>,
}

impl Link {
    pub fn new(send_cap: Option<u64>, card: Option<String>) -> Self {
        Self {
            meter: Meter::new(send_cap).into(),
            epoch: Instant::now(),
            card,
            arrived: Arc::default(),
            lending: AtomicU64::default(),
            spent: Mutex::default(),
        }
    }

    pub fn begin_fetch(&self, bytes: u32, way: Way) {
        let mut meter = self.meter.lock();
        self.note_card(&mut meter, true);
        meter.begin_fetch(bytes, way, self.epoch.elapsed());
    }

    fn note_card(&self, meter: &mut Meter, is_beginning: bool) {
        if let Some(card) = &self.card {
            // `/sys` shows the network of whoever mounted it, which need not be ours.
            let total = || received_bytes(&std::fs::read_to_string("/proc/net/dev").ok()?, card);
            meter.note_card(total, is_beginning, self.epoch.elapsed());
        }
    }

    pub fn end_fetch(&self, bytes: u32, way: Way, has_landed: bool) {
        self.meter.lock().end_fetch(bytes, way, has_landed, self.epoch.elapsed());
    }

    pub fn serve(&self, version: Digest, to: SocketAddr, bytes: u32) {
        self.meter.lock().serve(version, to, bytes, self.epoch.elapsed());
    }

    /// Counts a read for another node, until what this returns is dropped.
    pub fn lend(&self, bytes: u32) -> impl Drop {
        struct Lent<'a>(&'a AtomicU64, u64);
        impl Drop for Lent<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(self.1, Relaxed);
            }
        }
        self.lending.fetch_add(bytes.into(), Relaxed);
        Lent(&self.lending, bytes.into())
    }

    /// Returns the link's peak rate.
    pub fn raise_peak(&self, to: u64) -> u64 {
        let peak = &mut self.meter.lock().peaks.link;
        *peak = to.max(*peak);
        *peak
    }

    pub fn note_disk_read(&self) {
        self.meter.lock().note_disk_read(self.epoch.elapsed());
    }

    /// A session begins. Returns what its forerunners read from storage.
    pub fn recall(&self, version: Digest) -> ChunkSet {
        self.meter.lock().forget_gain();
        let spent = self.spent.lock();
        spent
            .iter()
            .find(|(other, _)| *other == version)
            .map(|(_, chunks)| chunks.clone())
            .unwrap_or_default()
    }

    pub fn remember(&self, version: Digest, chunks: &ChunkSet) {
        let mut spent = self.spent.lock();
        spent.retain(|(other, _)| *other != version);
        spent.extend((!chunks.is_empty()).then(|| (version, chunks.clone())));
        if spent.len() > MAX_REMEMBERED {
            spent.pop_front();
        }
    }

    pub fn remembered(&self) -> Vec<Digest> {
        self.spent.lock().iter().map(|&(version, _)| version).collect()
    }

    pub fn inform(&self, index: &mut Index) {
        index.consult(&mut self.meter.lock(), self.epoch.elapsed());
    }

    pub fn traffic(&self, version: Digest, node: &Node, counters: &Counters) -> Traffic {
        // Totals are read under the lock, or two sessions could make them seem to fall.
        let mut meter = self.meter.lock();
        let raw = counters.received_bytes() + counters.get(Count::SentBytes);
        let wire = counters.get(Count::WireReceivedBytes) + counters.get(Count::WireSentBytes);
        meter.note_totals(raw, wire);
        meter.note_arrived(self.arrived.load(Relaxed), self.epoch.elapsed());
        self.note_card(&mut meter, false);
        meter.note_lending(self.lending.load(Relaxed), self.epoch.elapsed());
        meter.note_cpu(|| [chainload_hop::time_awake(), chainload_hop::time_queued()], self.epoch.elapsed());
        node.consult(&mut meter, version, self.epoch.elapsed())
    }
}

fn received_bytes(table: &str, card: &str) -> Option<u64> {
    let counts = table.lines().find_map(|line| line.trim_start().strip_prefix(card)?.strip_prefix(':'))?;
    counts.split_whitespace().next()?.parse().ok()
}

#[test]
fn a_cards_counter_is_found_by_its_whole_name() {
    let table = " face |bytes packets\neth0.7: 5 1\n  eth0:123456789 2\n";
    assert_eq!(
        ["eth0", "eth0.7", "eth"].map(|it| received_bytes(table, it)),
        [Some(123_456_789), Some(5), None]
    );
}
