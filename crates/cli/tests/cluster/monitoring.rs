//! Status, metrics, health and logs.

use std::{
    io::{ErrorKind::WouldBlock, Read, Write},
    net::{SocketAddr, TcpStream},
};

use anyhow::{Context, Result};
use chainload_client::{
    Client,
    status::{FleetStatus, Sources},
};
use chainload_lab::{Cluster, Fault, Registry, Shape, Spec, wait_until};
use serde_json::Value;

use crate::{
    BINARY, MODEL_BYTES, all_served,
    cli::{Background, command, printed},
    prometheus::Prometheus,
    spec,
};

fn status(cluster: &Cluster, node: usize) -> FleetStatus {
    Client::new(&cluster.nodes[node].socket).status(&Default::default()).unwrap()
}

/// The status code and the body.
pub fn get(addr: SocketAddr, path: &str) -> Result<(u16, String)> {
    let (mut stream, mut answer) = (TcpStream::connect(addr)?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    stream.read_to_string(&mut answer)?;
    let (head, body) = answer.split_once("\r\n\r\n").context("no answer")?;
    Ok((head[9..12].parse()?, body.to_owned()))
}

#[test]
fn status_shows_the_chains_mid_load_and_accounts_for_every_byte() -> Result<()> {
    let cluster = Cluster::start(spec(&[3, 2]))?;
    let model = cluster.publish("llama", Shape::of(2 * MODEL_BYTES))?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    wait_until("all five are fed by peers", || {
        let loads = status(&cluster, 4).nodes.into_iter().flat_map(|node| node.loads);
        let moving = loads.filter(|load| load.progress.held_bytes > 0 && load.progress.bytes_per_second > 0);
        moving.filter(|load| !load.upstreams.is_empty()).count() == 5
    })?;
    all_served(&loads)?;

    let (fleet, mut received) = (status(&cluster, 0), Sources::default());
    fleet.nodes.iter().for_each(|node| received += node.received);
    assert!(fleet.nodes.iter().all(|node| node.loads.is_empty()));
    assert_eq!(received.storage, cluster.reads(&model).bytes());
    assert_eq!(received.storage + received.domain + received.fleet, 5 * model.bytes);
    Ok(())
}

#[test]
fn status_gets_past_a_frozen_delegate_and_a_dead_etcd() -> Result<()> {
    let cluster = Cluster::without_agents(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[2, 3]) })?;
    for node in cluster.all() {
        cluster.start_agents([node])?;
        wait_until("it has joined", || status(&cluster, 0).nodes.len() == node + 1)?;
    }
    let frozen = cluster.strike(Fault::Freeze, &[2])?;
    let fleet = status(&cluster, 0);
    assert_eq!((fleet.nodes.len(), &*fleet.silent[0].node), (4, "node-1-0"));
    frozen.heal()?;

    let _down = cluster.strike(Fault::NoEtcd, &[])?;
    let text = printed(&cluster, 0, &["status"])?;
    assert!(text.contains("only part of the fleet") && text.contains("node-0-1"), "{text}");
    Ok(())
}

#[test]
fn a_watcher_follows_changes_and_ends_when_nobody_reads() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    cluster.start_agents([0])?;
    let mut watcher = Background::start(&mut command(&cluster, 0, &["status", "--watch", "--json"]))?;
    let mut sizes =
        watcher.lines().map(|line| serde_json::from_str::<FleetStatus>(&line).unwrap().nodes.len());
    assert_eq!(sizes.next(), Some(1));
    cluster.start_agents([1])?;
    assert!(sizes.take(100).any(|nodes| nodes == 2));
    assert_eq!(watcher.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_real_prometheus_scrapes_what_happened() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[3]))?;
    let model = cluster.publish("llama", Shape::of(2_000_000))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;

    let prometheus = Prometheus::scraping(&cluster)?;
    let sum = |series: &str| prometheus.value(&format!("sum({series})")).map(|sum| sum as u64);
    for (series, expected) in [
        (r#"chainload_agent_info{domain="rack-0"}"#, 3),
        (r#"chainload_loads_total{outcome="served"}"#, 3),
        ("chainload_load_wait_seconds_count", 3),
        ("chainload_received_bytes_total", 3 * model.bytes),
        (r#"chainload_received_bytes_total{source="storage"}"#, cluster.reads(&model).bytes()),
        (r#"chainload_tier_cap_bytes{tier="ram"}"#, 3 * cluster.spec.tiers.ram),
        ("chainload_evictions_total", 0),
        ("chainload_registry_connected", 3),
    ] {
        assert_eq!(sum(series), Some(expected), "{series}");
    }
    Ok(())
}

#[test]
fn an_agent_is_healthy_at_once_and_ready_when_it_has_joined() -> Result<()> {
    let cluster = Cluster::without_agents(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[1]) })?;
    let (unplugged, addr) = (cluster.strike(Fault::Unplug, &[0])?, cluster.nodes[0].metrics_addr);
    cluster.start_agents([0])?;
    assert_eq!((get(addr, "/readyz")?.0, get(addr, "/healthz")?.0), (503, 200));
    unplugged.heal()?;
    wait_until("it is ready", || get(addr, "/readyz").unwrap().0 == 200)
}

#[test]
fn silent_clients_do_not_fail_a_liveness_probe() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let addr = cluster.nodes[0].metrics_addr;
    let silent: Vec<_> = (0..190).map(|_| TcpStream::connect(addr)).collect::<Result<_, _>>()?;
    assert_eq!(get(addr, "/healthz")?.0, 200);
    // The probe did not have to wait for them to time out.
    let is_open = |mut client: &TcpStream| {
        client.set_nonblocking(true).is_ok() && client.read(&mut [0]).is_err_and(|e| e.kind() == WouldBlock)
    };
    assert!(silent.iter().filter(|client| is_open(client)).count() > 100);
    Ok(())
}

#[test]
fn json_logs_are_one_object_a_line_with_fields() -> Result<()> {
    let cluster =
        Cluster::start(Spec { agent_args: vec!["--log-format=json".into()], ..Spec::new(BINARY, &[1]) })?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    cluster.load(0, &model)?.served()?;
    let events: Vec<Value> =
        cluster.nodes[0].log().lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    let served =
        events.iter().find(|event| event["message"] == "load served").context("it was not logged")?;
    assert!(served["seconds"].is_f64() && model.reference.starts_with(served["model"].as_str().unwrap()));
    Ok(())
}
