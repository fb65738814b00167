//! `history`, after restarts of real agents.

use std::{
    io::{Read, Write},
    net::TcpListener,
};

use anyhow::Result;
use chainload_client::{Client, status::Targets};
use chainload_lab::{Cluster, Fault, Shape, Spec, Tiers, wait_until};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    BINARY, MODEL_BYTES, all_served,
    cli::{Background, command, printed},
    rollouts::start_joined,
    spec,
};

fn history(cluster: &Cluster, flags: &[&str]) -> Value {
    serde_json::from_slice(&cluster.cli(0, &[&["history", "--json"], flags].concat()).unwrap().stdout)
        .unwrap()
}

fn server<'a>(history: &'a Value, node: &str) -> &'a Value {
    history["servers"].as_array().unwrap().iter().find(|it| it["node"] == node).unwrap_or(&Value::Null)
}

fn has_begun(cluster: &Cluster, node: usize, least_bytes: u64) -> bool {
    let alone = Targets { nodes: vec![cluster.nodes[node].name.clone()], ..Targets::default() };
    let fleet = Client::new(&cluster.nodes[node].socket).status(&alone).unwrap();
    fleet.nodes[0].loads.iter().any(|it| it.progress.held_bytes >= least_bytes)
}

#[test]
fn a_slow_node_and_a_frozen_one_are_both_named_even_after_every_agent_has_restarted() -> Result<()> {
    let cluster = start_joined(spec(&[3, 3]))?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let (slow, no_storage) =
        (cluster.strike(Fault::Slow(0.01), &[2])?, cluster.strike(Fault::NoStorage, &[])?);
    let mut loads = cluster.load_on([2, 5], &model)?;
    wait_until("these two have asked first", || [2, 5].iter().all(|&node| has_begun(&cluster, node, 0)))?;
    loads.extend(cluster.load_on([0, 1, 3, 4], &model)?);
    wait_until("all have asked", || cluster.all().all(|node| has_begun(&cluster, node, 0)))?;
    let frozen = cluster.strike(Fault::Freeze, &[5])?;
    no_storage.heal()?;
    loads[2..].iter().try_for_each(|load| load.served().map(drop))?;
    wait_until("the slow one has a chunk", || has_begun(&cluster, 2, 1))?;

    // This takes the 2 s that make a pause.
    let meanwhile = printed(&cluster, 0, &["history"])?;
    let mut rows = meanwhile.lines();
    assert!(rows.any(|it| it.contains("node-1-2") && it.contains("not answering")), "{meanwhile}");
    assert!(meanwhile.contains("node-0-2"), "{meanwhile}");
    frozen.heal().and(slow.heal())?;
    all_served(&loads)?;
    for node in &cluster.nodes {
        node.signal(Signal::TERM)?;
    }
    wait_until("all have stopped", || cluster.nodes.iter().all(|it| it.exit_status().is_some()))?;
    cluster.start_agents(cluster.all())?;

    let mut found = Value::Null;
    wait_until("all answer", || {
        found = history(&cluster, &[]);
        found["servers"][5].is_object()
    })?;
    let mut slowest = [0, 1].map(|rank| found["servers"][rank]["node"].as_str().unwrap());
    slowest.sort();
    assert_eq!(slowest, ["node-0-2", "node-1-2"], "{found}");
    assert!(server(&found, "node-1-2")["why"].to_string().contains("frozen"), "{found}");
    for load in found["servers"].as_array().unwrap().iter().map(|it| &it["loads"][0]) {
        assert!(load["total_bytes"] == model.bytes && load["received"]["tier"] == 0, "{load}");
        assert!(load["first_byte_at"].as_f64().unwrap() <= load["last_byte_at"].as_f64().unwrap());
    }
    let drawn = printed(&cluster, 0, &["history", "--timeline"])?;
    assert!(drawn.lines().any(|it| it.contains("node-1-2") && it.contains('!')), "{drawn}");
    println!("{meanwhile}\n{drawn}");
    Ok(())
}

#[test]
fn a_wait_for_room_stays_one_record_through_a_crash_of_its_agent() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [old, new] = ["old", "new"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    let first = cluster.load(0, &old)?;
    first.served()?;
    let (second, latest) =
        (cluster.load(0, &new)?, || history(&cluster, &["new"])["servers"][0]["loads"].clone());
    let agent = cluster.agent_command(0);
    let file = std::path::Path::new(agent.get_args().skip_while(|&it| it != "--state-dir").nth(1).unwrap());
    wait_until("its wait is stored", || {
        std::fs::read_to_string(file.join("loads.json")).is_ok_and(|it| it.contains("of space"))
    })?;
    let before = latest();
    cluster.strike(Fault::Crash, &[0])?.heal()?;
    wait_until("it has asked again", || has_begun(&cluster, 0, 0))?;
    drop(first);
    second.served()?;
    let after = latest();
    assert!(
        after[1].is_null() && after[0]["asked_unix_seconds"] == before[0]["asked_unix_seconds"],
        "{after}"
    );
    assert!(after[0]["queued_seconds"].as_f64() > Some(0.0) && after[0]["failure"].is_null(), "{after}");
    Ok(())
}

#[test]
fn it_has_the_engines_first_answer_and_a_failures_cause_and_leaves_adapters_out() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let (model, adapter) =
        (cluster.publish("llama", Shape::of(2_000_000))?, cluster.publish("lora", Shape::of(50_000))?);
    let engine = TcpListener::bind("127.0.0.1:0")?;
    let url = format!("--ready-url=http://{}/health", engine.local_addr()?);
    let answer = |status: &str| -> Result<()> {
        let (mut client, _) = engine.accept()?;
        _ = client.read(&mut [0; 4096])?;
        Ok(write!(client, "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: 0\r\n\r\n")?)
    };
    let _server =
        Background::start(&mut command(&cluster, 0, &["run", &model.reference, &url, "--", "sleep", "600"]))?;
    let latest = |flags: &[&str]| history(&cluster, flags)["servers"][0]["loads"].clone();
    answer("503").and(answer("503"))?;
    assert!(latest(&[])[0]["engine_ready_at"].is_null());
    answer("200")?;
    wait_until("the agent knows", || latest(&[])[0]["engine_ready_at"].is_number())?;

    cluster.load(0, &adapter)?.served()?;
    cluster.load(0, &model)?.served()?;
    let loads = latest(&["--since=1h"]);
    assert!(loads[0]["model"] == *model.reference && loads[1].is_null(), "{loads}");
    assert_eq!(latest(&["lora"])[0]["is_companion"], true);

    assert!(!cluster.cli(0, &["run", &format!("absent@{}", "0".repeat(64)), "--", "true"])?.status.success());
    let failure = latest(&["absent"])[0]["failure"].to_string();
    assert!(failure.contains("publish"), "{failure}");
    Ok(())
}

#[test]
fn a_period_shows_all_its_loads_however_many() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    for number in 0..10 {
        let model = cluster.publish(&format!("m{number}"), Shape::of(100_000 + number))?;
        cluster.load(0, &model)?.served()?;
    }
    let found = history(&cluster, &["--since=1h"]);
    assert_eq!(found["servers"][0]["loads"].as_array().map(Vec::len), Some(10));
    Ok(())
}
