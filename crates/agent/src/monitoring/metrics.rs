//! Prometheus metrics. They are read from their owners at each scrape.

#[cfg(test)]
mod reference;

use std::{collections::BTreeMap, sync::atomic::AtomicU64};

use chainload_client::status::TierUsage;
use chainload_relay::{Count, Supplier};
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, family::Family, gauge::Gauge, info::Info},
    registry::Registry,
};

use crate::{agent::Agent, loads::metrics::LoadMetrics};

type Labels = Vec<(&'static str, String)>;

pub fn render(agent: &Agent) -> String {
    let status = agent.reporter.status();
    let loads = status.loads.iter().map(|load| Load {
        model: load.model.short(),
        readers: load.readers.into(),
        missing_bytes: load.progress.total_bytes.saturating_sub(load.progress.held_bytes),
    });
    let lookups = agent.loader.metrics.lookups().into_iter();
    let loads =
        loads.chain(lookups.map(|(name, readers)| Load { model: escape(&name), readers, missing_bytes: 0 }));
    let slow_peers = status.loads.iter().flat_map(|load| {
        let bypassed = load.upstreams.iter().filter_map(|it| Some((it.addr, it.bypassed.clone()?)));
        bypassed.chain(load.slow.clone())
    });
    expose(&Readings {
        node: &status.member.node,
        domain: &status.member.domain,
        ended_loads: &agent.loader.metrics,
        registry_connected: agent.registry.is_connected(),
        wanted: agent
            .rollouts
            .readiness()
            .into_iter()
            .map(|(model, is_ready)| (model.name, is_ready))
            .collect(),
        storage_failing: status.storage_trouble.is_some(),
        is_disk_off: agent.cache.manage().disk_trouble().is_some(),
        tiers: &status.tiers,
        versions_not_on_disk: agent.cache.manage().not_on_disk().len() as u64,
        loads: loads.collect(),
        slow_peers: slow_peers.map(|(peer, why)| (peer.to_string(), why)).collect(),
        cache: agent.cache.manage().counters(),
        relay: agent.relay.counts(),
    })
}

/// All that one scrape tells.
struct Readings<'a> {
    node: &'a str,
    domain: &'a str,
    ended_loads: &'a LoadMetrics,
    registry_connected: bool,
    /// By name, and whether it is ready.
    wanted: Vec<(String, bool)>,
    storage_failing: bool,
    is_disk_off: bool,
    tiers: &'a [TierUsage],
    versions_not_on_disk: u64,
    loads: Vec<Load>,
    /// Each with the reason.
    slow_peers: Vec<(String, String)>,
    cache: chainload_cache::Counters,
    relay: Vec<(Count, u64)>,
}

struct Load {
    model: String,
    readers: u64,
    missing_bytes: u64,
}

fn expose(now: &Readings) -> String {
    let mut scrape = Scrape(Registry::with_prefix("chainload"));
    let own = now.ended_loads;
    let identity = [("node", now.node), ("domain", now.domain), ("version", env!("CARGO_PKG_VERSION"))];
    let identity: Labels = identity.map(|(key, value)| (key, escape(value))).into();
    scrape.0.register("agent", "Who this agent is", Info::new(identity));
    scrape.0.register("loads", "Readers' loads, by how they ended", own.outcomes.clone());
    scrape.0.register(
        "load_wait_seconds",
        "From a reader's asking to its being served",
        own.wait_seconds.clone(),
    );

    let longest = Gauge::<f64, AtomicU64>::default();
    longest.set(own.longest_wait().as_secs_f64());
    scrape.0.register(
        "longest_wait_seconds",
        "The longest wait for a whole version that has lately ended",
        longest,
    );

    let uptime = [(Vec::new(), own.since.elapsed().as_secs())];
    scrape.gauge("uptime_seconds", "How long the counters have been counting", uptime);
    let connected = [(Vec::new(), now.registry_connected.into())];
    scrape.gauge("registry_connected", "Whether the view of the fleet is kept up to date", connected);
    let mut wanted = std::collections::BTreeMap::<_, u64>::new();
    for (model, is_ready) in &now.wanted {
        for (state, counts) in [("ready", *is_ready), ("missing", !is_ready)] {
            *wanted.entry(vec![("model", escape(model)), ("state", state.into())]).or_default() +=
                u64::from(counts);
        }
    }
    scrape.gauge(
        "wanted_versions",
        "What rollouts and declarations want on this node, as ready or missing",
        wanted,
    );
    let failing = [(Vec::new(), now.storage_failing.into())];
    scrape.gauge("storage_failing", "Whether this node has lately failed to read storage", failing);
    let off = [(Vec::new(), now.is_disk_off.into())];
    scrape.gauge("disk_off", "Whether the disk tier is off because it cannot be written", off);
    let tiers = || now.tiers.iter().map(|it| (vec![("tier", it.tier.to_string())], it));
    scrape.gauge("tier_cap_bytes", "A tier's cap", tiers().map(|(labels, it)| (labels, it.cap_bytes)));
    scrape.gauge(
        "tier_used_bytes",
        "What a tier holds or has reserved",
        tiers().map(|(labels, it)| (labels, it.used_bytes)),
    );
    let unsaved = [(Vec::new(), now.versions_not_on_disk)];
    scrape.gauge(
        "versions_not_on_disk",
        "Versions in memory that a reboot would lose, since the disk tier is full, failing or off",
        unsaved,
    );
    let loads = || now.loads.iter().map(|it| (vec![("model", it.model.clone())], it));
    scrape.gauge(
        "load_readers",
        "Readers waiting for a version, or under its bare name for a tag",
        loads().map(|(labels, it)| (labels, it.readers)),
    );
    let missing = loads().map(|(labels, it)| (labels, it.missing_bytes));
    scrape.gauge("load_missing_bytes", "What a load still lacks", missing);
    let slow =
        now.slow_peers.iter().map(|(peer, why)| (vec![("peer", peer.clone()), ("reason", escape(why))], 1));
    scrape.gauge("slow_peer", "Peers that this node goes around, or judges slow", slow);

    let cache = now.cache;
    for (name, help, value) in [
        ("evictions", "Versions evicted from a tier", cache.evictions),
        ("demotions", "Versions moved down a tier", cache.demotions),
        (
            "restored_bytes",
            "Copied from another tier or version, instead of being fetched",
            cache.restored_bytes,
        ),
        ("rotten_chunks", "Cached chunks that failed their checksum", cache.rotten_chunks),
        ("disk_errors", "Failed reads and writes in the disk tier", cache.disk_errors),
        (
            "disk_full",
            "Copies from memory for which the file system of the disk tier had no room",
            cache.disk_full,
        ),
    ] {
        scrape.counter(name, help, [(Vec::new(), value)]);
    }
    let mut relay = BTreeMap::<_, Vec<_>>::new();
    // A whole load can pass between two scrapes, and `increase` sees nothing in a counter's first sample.
    let received = [Supplier::Domain, Supplier::Fleet, Supplier::Storage].map(Count::ReceivedBytes);
    let from_zero = received
        .into_iter()
        .chain([Count::WireReceivedBytes, Count::RefusedHandshakes])
        .map(|count| (count, 0));
    let mut counts = BTreeMap::from_iter(from_zero);
    counts.extend(now.relay.iter().copied());
    for (count, value) in counts {
        let labels = count.label().into_iter().map(|(key, label)| (key, label.to_owned())).collect();
        relay.entry(count.describe()).or_default().push((labels, value));
    }
    for ((name, help), series) in relay {
        scrape.counter(name, help, series);
    }

    let mut text = String::new();
    encode(&mut text, &scrape.0).expect("a String takes any length");
    text
}

struct Scrape(Registry);

impl Scrape {
    fn gauge(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Gauge>::default();
        for (labels, value) in series {
            family.get_or_create(&labels).set(value.try_into().unwrap_or(i64::MAX));
        }
        self.0.register(name, help, family);
    }

    fn counter(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Counter>::default();
        for (labels, value) in series {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }
}

/// The encoder writes label values as they are.
fn escape(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', r#"\""#)
}
