//! Prometheus metrics. They are read from their owners at each scrape.

use std::{collections::BTreeMap, sync::atomic::AtomicU64};

use chainload_relay::{Count, Supplier};
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, family::Family, gauge::Gauge, info::Info},
    registry::Registry,
};

use crate::agent::Agent;

type Labels = Vec<(&'static str, String)>;

pub fn render(agent: &Agent) -> String {
    let mut scrape = Scrape(Registry::with_prefix("chainload"));
    let (status, own) = (agent.reporter.status(), &agent.loader.metrics);
    let me = &status.member;
    let identity = [("node", &*me.node), ("domain", &me.domain), ("version", env!("CARGO_PKG_VERSION"))];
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

    let connected = [(Vec::new(), agent.registry.is_connected().into())];
    scrape.gauge("registry_connected", "Whether the view of the fleet is kept up to date", connected);
    let failing = [(Vec::new(), status.storage_trouble.is_some().into())];
    scrape.gauge("storage_failing", "Whether this node has lately failed to read storage", failing);
    let tiers = || status.tiers.iter().map(|it| (vec![("tier", it.tier.to_string())], it));
    scrape.gauge("tier_cap_bytes", "A tier's cap", tiers().map(|(labels, it)| (labels, it.cap_bytes)));
    scrape.gauge(
        "tier_used_bytes",
        "What a tier holds or has reserved",
        tiers().map(|(labels, it)| (labels, it.used_bytes)),
    );
    let unsaved = [(Vec::new(), agent.cache.manage().not_on_disk().len() as u64)];
    scrape.gauge(
        "versions_not_on_disk",
        "In memory, while the disk tier has no room for them or fails",
        unsaved,
    );
    let loads = || status.loads.iter().map(|it| (vec![("model", it.model.short())], it));
    scrape.gauge(
        "load_readers",
        "Readers waiting for a version",
        loads().map(|(labels, it)| (labels, it.readers.into())),
    );
    let missing =
        loads().map(|(labels, it)| (labels, it.progress.total_bytes.saturating_sub(it.progress.held_bytes)));
    scrape.gauge("load_missing_bytes", "What a load still lacks", missing);
    let slow = status.loads.iter().flat_map(|load| {
        let bypassed = load.upstreams.iter().filter_map(|it| Some((it.addr, it.bypassed.clone()?)));
        bypassed.chain(load.slow.clone())
    });
    let slow = slow.map(|(peer, why)| (vec![("peer", peer.to_string()), ("reason", escape(&why))], 1));
    scrape.gauge("slow_peer", "Peers that this node goes around, or judges slow", slow);

    let cache = agent.cache.manage().counters();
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
    ] {
        scrape.counter(name, help, [(Vec::new(), value)]);
    }
    let mut relay = BTreeMap::<_, Vec<_>>::new();
    // A whole load can pass between two scrapes, and `increase` sees nothing in a counter's first sample.
    let received = [Supplier::Domain, Supplier::Fleet, Supplier::Storage].map(Count::ReceivedBytes);
    let from_zero = received.into_iter().chain([Count::WireReceivedBytes]).map(|count| (count, 0));
    let mut counts = BTreeMap::from_iter(from_zero);
    counts.extend(agent.relay.counts());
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
