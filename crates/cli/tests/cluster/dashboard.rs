//! Every query of the chart's Grafana dashboard, against what really happened.

use std::{collections::BTreeMap, time::Instant};

use anyhow::Result;
use chainload_lab::{Cluster, Data, Fault, Shape, wait_until};
use serde_json::Value;

use crate::{MODEL_BYTES, all_served, prometheus::Prometheus, spec, under_way};

const DASHBOARD: &str = include_str!("../../../../deploy/helm/chainload/files/dashboard.json");

/// By panel.
fn queries() -> BTreeMap<String, Vec<String>> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let text = |value: &Value| value.as_str().unwrap().replace("$__range", "1h");
    let of_panel = |panel: &Value| {
        (
            text(&panel["title"]),
            panel["targets"].as_array().unwrap().iter().map(|it| text(&it["expr"])).collect(),
        )
    };
    dashboard["panels"].as_array().unwrap().iter().map(of_panel).collect()
}

#[test]
fn every_panel_shows_what_happened() -> Result<()> {
    let mut panels = queries();
    let mut panel = |title| panels.remove(title).unwrap();
    let cluster = Cluster::start(spec(&[4]))?;
    let prometheus = Prometheus::scraping(&cluster)?;
    let model = cluster.publish("llama", Shape { data: Data::Bf16, ..Shape::of(4 * MODEL_BYTES) })?;
    let began = Instant::now();
    let loads = cluster.load_on(cluster.all(), &model)?;
    under_way(&cluster, 2, &model)?;
    let (struck, slowness) = (Instant::now(), cluster.strike(Fault::Slow(0.1), &[2])?);

    let (slow, behind) = (panel("Slow nodes"), panel("Nodes furthest behind"));
    // Peers know a node by its proxy, whose address differs only in the last number.
    let peer = "127.1.2.";
    wait_until("the slow node is named", || {
        prometheus
            .series(&slow[0])
            .iter()
            .any(|(labels, _)| labels["peer"].as_str().unwrap().starts_with(peer))
    })?;
    wait_until("it is furthest behind", || {
        prometheus.series(&behind[0]).first().is_some_and(|(labels, _)| labels["node"] == "node-0-2")
    })?;
    let least_wait = struck.elapsed().as_secs_f64();
    slowness.heal()?;
    all_served(&loads)?;
    let most_wait = began.elapsed().as_secs_f64();
    // A warm load must not hide the cold one.
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    wait_until("all of that has been scraped", || {
        prometheus.value("sum(chainload_loads_total)") == Some(8.0)
    })?;

    let bytes = model.bytes as f64;
    let copies = cluster.reads(&model).bytes() as f64 / bytes;
    let from_peers = (4.0 - copies) * bytes;
    let share = bytes / cluster.spec.tiers.ram as f64;
    // `increase` extrapolates by up to a scrape at each end. Coding saves a third of what peers send.
    for (title, expected) in [
        ("Slowest wait", least_wait..most_wait),
        ("Copies read from storage", copies * 0.8..copies * 1.2),
        ("Bytes saved by coding", from_peers * 0.1..from_peers * 0.45),
        ("Tier use", share..share * 1.05),
    ] {
        for query in panel(title) {
            let shown = prometheus.value(&query);
            assert!(
                shown.is_some_and(|it| expected.contains(&it)),
                "{title}: {shown:?} is not in {expected:?}"
            );
        }
    }
    assert!(panels.is_empty() && slow.len() + behind.len() == 2, "some queries were not tried: {panels:?}");
    Ok(())
}
