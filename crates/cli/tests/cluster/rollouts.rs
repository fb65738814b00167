//! `chainload prefetch`.

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Model, NodeId, Rates, Registry, Shape, Spec, Tiers, wait_until};
use serde_json::Value;

use crate::{
    BINARY, MODEL_BYTES, all_served, assert_read_once,
    cli::{Background, assert_fails, cached, command, json, printed},
    spec, under_way,
};

fn is_ready(cluster: &Cluster, node: NodeId, model: &Model) -> bool {
    cached(cluster, node, model)["ready"] == true
}

/// Node 0's load of a version, or null.
fn load_of(cluster: &Cluster, model: &Model) -> Value {
    let status = json(cluster, 0, "status").unwrap();
    let mut loads = status["nodes"][0]["loads"].as_array().unwrap().iter();
    loads.find(|load| load["model"] == *model.reference).cloned().unwrap_or_default()
}

fn waits_for(cluster: &Cluster, model: &Model, phrase: &str) -> bool {
    load_of(cluster, model)["progress"]["waiting_for"].as_str().is_some_and(|what| what.contains(phrase))
}

/// Agents answer on their sockets before they have joined.
pub fn start_joined(spec: Spec) -> Result<Cluster> {
    let cluster = Cluster::start(spec)?;
    let members = || json(&cluster, 0, "status").unwrap()["nodes"].as_array().unwrap().len();
    wait_until("all have joined", || members() == cluster.nodes.len())?;
    Ok(cluster)
}

#[test]
fn a_nightly_rollout_restarts_readers_onto_the_new_version_with_the_network_cut() -> Result<()> {
    let cluster = start_joined(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[3, 3]) })?;
    let monday = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let readers = cluster.load_on(cluster.all(), &monday)?;
    all_served(&readers)?;

    Shape::of(MODEL_BYTES).write(&cluster.store_dir().join("tuesday"))?;
    let tuesday = cluster.publish_folder("tuesday", "llama", 64 << 10)?;
    assert!(printed(&cluster, 4, &["prefetch", &tuesday.reference])?.contains("staged on 6 of 6 nodes"));
    assert_eq!(cluster.reads(&tuesday).rack_repeated_bytes(), 0);
    all_served(&readers)?;

    let _each_unplugged = cluster.strike(Fault::Unplug, &cluster.all().collect::<Vec<_>>())?;
    drop(readers);
    all_served(&cluster.load_on(cluster.all(), &tuesday)?)
}

#[test]
fn a_rollout_reaches_only_its_targets_in_the_chosen_tier_and_latecomers_too() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 4_000_000, disk: 4_000_000 };
    let cluster = Cluster::without_agents(Spec { tiers, ..Spec::new(BINARY, &[2, 2]) })?;
    cluster.start_agents(0..3)?;
    let model = cluster.publish("llama", Shape::of(1_000_000))?;
    let targets = ["--domains", "rack-1", "--nodes", "node-0-1", "--tier", "disk", "--detach"];
    printed(&cluster, 0, &[&["prefetch", &model.reference][..], &targets].concat())?;
    cluster.start_agents([3])?;
    wait_until("it is staged", || printed(&cluster, 0, &["status"]).unwrap().contains("staged on 3 of 3"))?;
    assert!(cached(&cluster, 0, &model).is_null());
    for node in 1..4 {
        assert_eq!(cached(&cluster, node, &model)["tiers"], serde_json::json!({"disk": model.bytes}));
    }
    let _unplugged = cluster.strike(Fault::Unplug, &[3])?;
    cluster.load(3, &model)?.served().map(drop)
}

#[test]
fn a_cancelled_rollout_stops_and_its_watcher_is_told() -> Result<()> {
    let cluster = start_joined(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(4 * MODEL_BYTES))?;
    let mut watcher = Background::start(&mut command(&cluster, 0, &["prefetch", &model.reference]))?;
    wait_until("storage is read", || cluster.reads(&model).bytes() > 0)?;
    printed(&cluster, 0, &["prefetch", &model.reference, "--cancel"])?;
    assert_eq!(watcher.exit_code()?, 1);
    wait_until("the load ends", || load_of(&cluster, &model).is_null())?;
    assert!(!is_ready(&cluster, 0, &model));
    assert_fails(&cluster.cli(0, &["prefetch", &model.reference, "--cancel"])?, 2, "no rollout");
    Ok(())
}

#[test]
fn a_prefetch_stands_aside_for_a_reader_and_then_carries_on() -> Result<()> {
    let cluster = start_joined(spec(&[1]))?;
    let (later, now) =
        (cluster.publish("later", Shape::of(MODEL_BYTES))?, cluster.publish("now", Shape::of(4_000_000))?);
    printed(&cluster, 0, &["prefetch", &later.reference, "--detach"])?;
    wait_until("storage is read", || cluster.reads(&later).bytes() > 0)?;
    let reader = cluster.load(0, &now)?;
    wait_until("it stands aside", || waits_for(&cluster, &later, "readers"))?;
    reader.served()?;
    wait_until("it carries on", || is_ready(&cluster, 0, &later))?;

    let urgent = cluster.reads(&now).0;
    let middle = urgent[urgent.len() / 2].began..urgent[urgent.len() - 1].began;
    assert_eq!(cluster.reads(&later).only(|read| middle.contains(&read.began)).bytes(), 0);
    assert_eq!(cluster.reads(&later).repeated_bytes(), 0);
    Ok(())
}

#[test]
fn a_prefetch_stands_aside_before_a_reader_has_its_manifest_but_not_for_a_cached_version() -> Result<()> {
    let cluster = start_joined(spec(&[1]))?;
    let (old, now) =
        (cluster.publish("old", Shape::of(100_000))?, cluster.publish("now", Shape::of(100_000))?);
    let later = cluster.publish("later", Shape::of(MODEL_BYTES))?;
    cluster.load(0, &old)?.served()?;
    printed(&cluster, 0, &["prefetch", &later.reference, "--detach"])?;
    wait_until("storage is read", || cluster.reads(&later).bytes() > 0)?;
    let outage = cluster.strike(Fault::NoStorage, &[])?;
    for _ in 0..10 {
        cluster.load(0, &old)?.served()?;
    }
    assert!(!cluster.nodes[0].log().contains("yields to a reader"));

    let reader = cluster.load(0, &now)?;
    wait_until("it stands aside", || waits_for(&cluster, &later, "readers"))?;
    assert_eq!(load_of(&cluster, &now)["progress"]["stage"], "manifest");
    outage.heal()?;
    reader.served()?;
    wait_until("it carries on", || is_ready(&cluster, 0, &later))
}

#[test]
fn a_reader_of_a_version_on_its_way_to_disk_is_served_from_one_read() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 2 * MODEL_BYTES, disk: 2 * MODEL_BYTES };
    let cluster = start_joined(Spec { tiers, ..spec(&[1]) })?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let mut watcher =
        Background::start(&mut command(&cluster, 0, &["prefetch", &model.reference, "--tier=disk"]))?;
    under_way(&cluster, 0, &model)?;
    cluster.load(0, &model)?.served()?;
    assert_eq!(watcher.exit_code()?, 0);
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn a_prefetch_waits_rather_than_evict_a_leased_version() -> Result<()> {
    let cluster = start_joined(Spec {
        tiers: Tiers { ram: 3_000_000, ..Tiers::default() },
        ..Spec::new(BINARY, &[1])
    })?;
    let (old, new) =
        (cluster.publish("old", Shape::of(2_000_000))?, cluster.publish("new", Shape::of(2_000_000))?);
    let reader = cluster.load(0, &old)?;
    reader.served()?;
    assert_fails(&cluster.cli(0, &["prefetch", &new.reference, "--timeout", "5"])?, 124, "goes on");
    wait_until("it names the obstacle", || waits_for(&cluster, &new, "(leased)"))?;
    reader.served()?;
    drop(reader);
    wait_until("it is staged", || is_ready(&cluster, 0, &new))
}

#[test]
fn a_new_rollout_replaces_the_last_but_a_mistaken_one_does_not() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1]))?;
    let monday = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &monday.reference])?;
    let tuesday = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &tuesday.reference])?;
    assert_fails(&cluster.cli(0, &["prefetch", &format!("llama@{}", "0".repeat(64))])?, 66, "not published");
    let rollouts = json(&cluster, 0, "status")?["rollouts"].take();
    assert_eq!((&rollouts[0]["model"], &rollouts[1]), (&Value::from(tuesday.reference), &Value::Null));
    Ok(())
}

#[test]
fn a_rollout_that_cannot_succeed_says_why() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[2]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    for (flag, code, phrase) in
        [("--tier=accel", 73, "2 of 2 nodes"), ("--domains=rak-0", 1, "no domain `rak-0`")]
    {
        let output = cluster.cli(0, &["prefetch", &model.reference, flag])?;
        assert_eq!(output.status.code(), Some(code));
        assert!(String::from_utf8(output.stderr)?.contains(phrase));
    }
    Ok(())
}

/// A prefetch's one fetch is made to take 200 s, which is longer than a test waits. Then a reader needs its room.
fn a_reader_displaces_a_slow_prefetch(nodes: usize, is_held: bool, fault: Fault) -> Result<()> {
    let tiers = Tiers { ram: 5_000_000, disk: 20_000_000, ..Tiers::default() };
    let rates = Rates { node: Some(4_000_000), storage_per_node: Some(4_000_000), ..Rates::default() };
    let cluster = start_joined(Spec { tiers, rates, ..Spec::new(BINARY, &[nodes]) })?;
    let shape = |bytes| Shape { files: 1, chunk_bytes: 4 << 20, ..Shape::of(bytes) };
    let (wanted, staged) = (cluster.publish("a", shape(3_000_000))?, cluster.publish("b", shape(4_000_000))?);
    printed(&cluster, 0, &["prefetch", &wanted.reference, "--tier", "disk"])?;
    if is_held {
        cluster.load(1, &staged)?.served()?;
    }
    let (slow, before) = (cluster.strike(fault, &[0])?, cluster.received_bytes(0));
    printed(&cluster, 0, &["prefetch", &staged.reference, "--detach"])?;
    wait_until("it is fetching", || cluster.received_bytes(0) > before + 50_000)?;
    cluster.load_with(0, &wanted, &["--no-wait", "--timeout=10"])?.served()?;
    slow.heal()?;
    wait_until("the prefetch has carried on", || cluster.all().all(|node| is_ready(&cluster, node, &staged)))
}

#[test]
fn a_reader_does_not_wait_for_a_prefetchs_slow_read_of_storage() -> Result<()> {
    a_reader_displaces_a_slow_prefetch(1, false, Fault::SlowStorage(0.005))
}

#[test]
fn a_reader_does_not_wait_for_a_prefetchs_slow_fetch_from_a_peer() -> Result<()> {
    a_reader_displaces_a_slow_prefetch(2, true, Fault::Slow(0.005))
}
