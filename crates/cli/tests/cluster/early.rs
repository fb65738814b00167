//! Starting before the weights have arrived, from `run` and from Rust. `python/tests` kills it at each step.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    time::Duration,
};

use anyhow::Result;
use chainload_client::{Client, Dtype, Error, LoadOptions, RefusalKind};
use chainload_lab::{Cluster, Fault, Model, Shape, Spec, Tiers, wait_until};

use crate::{
    MODEL_BYTES, all_served, assert_read_once,
    cli::{Background, assert_fails, cached, command, json, try_run},
    spec,
};

const EARLY: [&str; 1] = ["--early"];

/// A model of nothing but weights starts at once, so this needs no storage once a node has the manifest.
pub fn knows(cluster: &Cluster, model: &Model) -> Result<()> {
    loop {
        let load = cluster.load(0, model)?;
        wait_until("some of it is cached", || cached(cluster, 0, model)["tiers"]["ram"].as_u64() > Some(0))?;
        drop(load);
        if cached(cluster, 0, model)["tiers"]["ram"].as_u64() < Some(model.bytes / 2) {
            return Ok(());
        }
        // A starved test has cancelled it too late.
        wait_until("it is evicted", || {
            cluster.cli(0, &["evict", &model.reference]).unwrap().status.success()
        })?;
    }
}

#[test]
fn a_fleet_that_starts_early_ends_up_whole_and_reads_storage_once() -> Result<()> {
    let cluster = Cluster::start(spec(&[2, 2]))?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let early = [0, 1, 2].map(|node| cluster.load_with(node, &model, &EARLY).unwrap());
    all_served(&cluster.load_on([0, 3], &model)?)?;
    wait_until("all have it", || all_served(&early).is_ok())?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn a_load_that_fails_or_times_out_stops_its_command_and_says_why() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(4 * MODEL_BYTES))?;
    knows(&cluster, &model)?;
    let engine = ["--", "sh", "-c", "echo started; exec sleep 600"];
    let cases = [(Fault::NoStorage, "5", "timed out", 124), (Fault::BadSource, "600", "publish again", 65)];
    for (fault, timeout, cause, code) in cases {
        let outage = cluster.strike(Fault::NoStorage, &[])?;
        let mut run = command(&cluster, 0, &["run", &model.reference, "--early", "--timeout", timeout]);
        let mut run = run.args(engine).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        assert_eq!(BufReader::new(run.stdout.take().unwrap()).lines().next().unwrap()?, "started");
        let _rot = (fault == Fault::BadSource).then(|| cluster.strike(fault, &[]).inspect(|_| drop(outage)));
        let output = run.wait_with_output()?;
        assert_eq!(output.status.code(), Some(code));
        let said = String::from_utf8(output.stderr)?;
        assert!(said.contains("stopping the command") && said.contains(cause), "{said}");
    }
    Ok(())
}

#[test]
fn the_load_ends_with_its_lease() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(4 * MODEL_BYTES))?;
    knows(&cluster, &model)?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    let load = cluster.load_with(0, &model, &EARLY)?;
    load.settled()?;
    assert_eq!(json(&cluster, 0, "status")?["nodes"][0]["loads"][0]["readers"], 1);
    drop(load);
    wait_until("it can be evicted", || cluster.cli(0, &["evict", &model.reference]).unwrap().status.success())
}

#[test]
fn a_waiting_engine_keeps_its_room_and_its_turn_when_the_agent_restarts() -> Result<()> {
    let tiers = Tiers { ram: 5 * MODEL_BYTES / 4, ..Tiers::default() };
    let cluster = Cluster::start(Spec { tiers, ..spec(&[1]) })?;
    let rival = cluster.publish("rival", Shape::of(MODEL_BYTES / 2))?;
    let model = cluster.publish("llama", Shape::of(MODEL_BYTES))?;
    let script = "echo started; read _";
    let mut run = command(&cluster, 0, &["run", &model.reference, "--early", "--", "sh", "-c", script]);
    let mut engine = Background::start(&mut run)?;
    assert_eq!(engine.lines().next().as_deref(), Some("started"));
    let crash = cluster.strike(Fault::Crash, &[0])?;
    let queued = cluster.load(0, &rival)?;
    crash.heal()?;
    wait_until("it is whole", || cached(&cluster, 0, &model)["ready"] == true)?;
    assert_fails(&try_run(&cluster, 0, &rival.reference, &["--no-wait"])?, 75, "would have to wait");
    drop(engine);
    queued.served().map(drop)
}

#[test]
fn rust_reads_headers_first_and_then_tensors_as_they_land() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let folder = cluster.store_dir().join("llama");
    fs::create_dir(&folder)?;
    let header =
        |n| format!(r#"{{"layer{n}":{{"dtype":"U8","shape":[4000000],"data_offsets":[0,4000000]}}}}"#);
    for n in 0..3 {
        let file =
            [(header(n).len() as u64).to_le_bytes().into(), header(n).into_bytes(), vec![n; 4_000_000]];
        fs::write(folder.join(format!("model-{n}.safetensors")), file.concat())?;
    }
    let model = cluster.publish_folder("llama", "llama", 64 << 10)?;
    knows(&cluster, &model)?;
    let outage = cluster.strike(Fault::NoStorage, &[])?;
    let client = Client::new(&cluster.nodes[0].socket);
    let version = client.load_early(&model.reference.parse()?, &LoadOptions::default(), |_| {})?;
    assert_eq!(version.header("model-2.safetensors", None)?, header(2));
    let waited = version.wait_for("model-2.safetensors", Some(Duration::from_millis(50)));
    assert!(matches!(waited, Err(Error::TimedOut { .. })));
    let waited = version.wait_for("model-3.safetensors", None);
    assert!(matches!(waited, Err(Error::Refused(it)) if it.kind == RefusalKind::NoSuchFile));

    outage.heal()?;
    let mut tensors = version.tensors(None)?.collect::<Result<Vec<_>, _>>()?;
    tensors.sort_by_key(|tensor| tensor.name.clone());
    assert_eq!(tensors.len(), 3);
    for (tensor, n) in tensors.iter().zip(0..) {
        assert_eq!((&tensor.name, tensor.dtype), (&format!("layer{n}"), Dtype::U8));
        assert!(tensor.shape == [4_000_000] && tensor.bytes() == vec![n; 4_000_000]);
    }
    model.check(version.path())
}

#[test]
fn files_that_are_deleted_while_they_fill_are_fetched_again_by_the_same_load() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("llama", Shape::of(4 * MODEL_BYTES))?;
    let load = cluster.load_with(0, &model, &EARLY)?;
    let mut find = std::process::Command::new("find");
    find.arg(&cluster.nodes[0].ram_dir).args([
        "-path",
        "*/filling/*",
        "-perm",
        "600",
        "-size",
        "+1024k",
        "-delete",
        "-print",
    ]);
    wait_until("one is deleted", || !find.output().unwrap().stdout.is_empty())?;
    wait_until("it has it", || load.served().is_ok())?;
    let log = cluster.nodes[0].log();
    assert!(log.contains("may have been changed"), "{log}");
    Ok(())
}

/// One grant covers the whole model, whose small file sorts last, and takes seconds to read. With stealing, a thief often gets that file.
fn waits_behind_a_plain_load() -> Result<bool> {
    const CHUNK: u64 = 1 << 20;
    let agent_args = vec![format!("--max-storage-rate={}", CHUNK / 2), "--stealing=false".into()];
    let cluster = Cluster::start(Spec { agent_args, ..Spec::new(crate::BINARY, &[2]) })?;
    let folder = cluster.store_dir().join("llama");
    Shape { files: 1, ..Shape::of(5 * CHUNK) }.write(&folder)?;
    fs::write(folder.join("tokenizer.json"), "{}")?;
    let model = cluster.publish_folder("llama", "llama", CHUNK)?;
    let held = || cached(&cluster, 0, &model)["tiers"]["ram"].as_u64().unwrap_or(0);
    let _plain = cluster.load(0, &model)?;
    wait_until("the plain load has a chunk", || held() > 0)?;
    let early = cluster.load_with(1, &model, &EARLY)?;
    assert!(matches!(early.settled()?, chainload_lab::Outcome::Served { .. }));
    Ok(held() >= 5 * CHUNK)
}

/// One round in twenty would pass by chance.
#[test]
fn an_early_reader_that_joins_a_plain_load_does_not_wait_for_weights() {
    let waits = (0..6).any(|_| waits_behind_a_plain_load().unwrap());
    assert!(!waits, "it waited for the weights");
}
