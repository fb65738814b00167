//! Writes `docs/reference/metrics.md` from a scrape that has every metric, and fails if the page is stale.

use std::collections::HashSet;

use chainload_chain::{Health, Trouble};
use chainload_client::{Tier, status::TierUsage};
use chainload_relay::{Count, Supplier};
use expect_test::expect_file;
use strum::EnumCount;

use super::{Load, Readings, expose};
use crate::loads::metrics::LoadMetrics;

const OPENING: &str =
    "<!-- Generated from the code by `UPDATE_EXPECT=1 cargo test --workspace reference_page`. -->

# Metrics

An agent with `--metrics-listen` serves these at `/metrics`. Many series appear only at their first event.
[Operating](../guides/operating.md#metrics-health-and-logs) says which to watch.

| metric | type | labels | meaning |
| --- | --- | --- | --- |
";

#[test]
fn reference_page_of_metrics_is_current() {
    let mut rows: Vec<_> = full_scrape().split("# HELP ").skip(1).map(row).collect();
    rows.sort();
    expect_file!["../../../../../docs/reference/metrics.md"]
        .assert_eq(&format!("{OPENING}{}", rows.concat()));
}

/// A family's lines are its help, its type, and then its samples.
fn row(family: &str) -> String {
    let lines: Vec<_> = family.lines().collect();
    let (name, help) = lines[0].split_once(' ').unwrap();
    let (_, kind) = lines[1].rsplit_once(' ').unwrap();
    let (series, _) = lines[2].rsplit_once(' ').unwrap();
    let (sample_name, labels) = series.split_once('{').unwrap_or((series, ""));
    let name = if kind == "histogram" { name } else { sample_name };
    let labels = labels.split(',').filter_map(|label| Some(format!("`{}`", label.split_once('=')?.0)));
    format!("| `{name}` | {kind} | {} | {help} |\n", labels.collect::<Vec<_>>().join(", "))
}

fn full_scrape() -> String {
    let counts = [
        Count::ReceivedBytes(Supplier::Domain),
        Count::SentBytes,
        Count::WireReceivedBytes,
        Count::WireSentBytes,
        Count::ForwardedBytes,
        Count::LentBytes,
        Count::RdmaReceivedBytes,
        Count::RdmaFailures,
        Count::CorruptChunks,
        Count::ControlMessages,
        Count::ControlBytes,
        Count::ControlMessagesReceived,
        Count::ControlBytesReceived,
        Count::RefusedHandshakes,
        Count::Elections("domain"),
        Count::Bypasses(Trouble::Slow),
        Count::Steals("domain"),
        Count::Verdicts(Health::Slow),
        Count::Secessions("domain"),
        Count::StorageRereads,
        Count::StorageErrors("denied"),
        Count::StorageBlames,
    ];
    let kinds: HashSet<_> = counts.iter().map(std::mem::discriminant).collect();
    assert_eq!(kinds.len(), Count::COUNT, "add the new kind of count to the list above");
    let ended_loads = LoadMetrics::default();
    ended_loads.served(1.0);
    expose(&Readings {
        node: "node",
        domain: "rack",
        ended_loads: &ended_loads,
        registry_connected: true,
        wanted: vec![("llama".into(), true)],
        storage_failing: true,
        is_disk_off: true,
        tiers: &[TierUsage { tier: Tier::Ram, used_bytes: 1, cap_bytes: 1 }],
        versions_not_on_disk: 1,
        loads: vec![Load { model: "llama".into(), readers: 1, missing_bytes: 1 }],
        slow_peers: vec![("peer".into(), "slow".into())],
        cache: chainload_cache::Counters::default(),
        relay: counts.map(|count| (count, 1)).into(),
    })
}
