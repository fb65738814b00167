//! What a node already has is not fetched again.

use std::fs;

use anyhow::Result;
use chainload_client::{Client, Tier};
use chainload_lab::{Cluster, Fault, Model, Shape, Spec, Tiers, wait_until};

use crate::{BINARY, MODEL_BYTES, spec};

const ROOM_FOR_ONE: u64 = MODEL_BYTES + 500_000;

pub fn bytes_in(cluster: &Cluster, model: &Model, tier: Tier) -> u64 {
    let versions = Client::new(&cluster.nodes[0].socket).list().expect("the agent is up");
    let version = versions.iter().find(|version| version.model.to_string() == model.reference);
    version.and_then(|version| version.tiers.get(&tier).copied()).unwrap_or(0)
}

#[test]
fn after_a_reboot_the_disk_serves_with_no_network() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: ROOM_FOR_ONE, disk: ROOM_FOR_ONE };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    cluster.load(0, &model)?.served()?;
    wait_until("the disk has it all", || bytes_in(&cluster, &model, Tier::Disk) == model.bytes)?;

    let _unplugged = cluster.strike(Fault::Unplug, &[0])?;
    cluster.strike(Fault::Reboot, &[0])?.heal()?;
    assert_eq!(bytes_in(&cluster, &model, Tier::Ram), 0);
    cluster.load(0, &model)?.served().map(drop)
}

#[test]
fn a_load_resumes_after_a_sigkill_with_the_chunks_it_had() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let load = cluster.load(0, &model)?;
    wait_until("half is there", || bytes_in(&cluster, &model, Tier::Ram) >= model.bytes / 2)?;
    cluster.nodes[0].kill_agent();
    let before = cluster.reads(&model).bytes();
    cluster.start_agents([0])?;
    load.served()?;
    assert!(cluster.reads(&model).bytes() - before <= model.bytes / 2);
    Ok(())
}

#[test]
fn a_fine_tune_demotes_its_base_and_reads_only_the_changed_chunk() -> Result<()> {
    let tiers = Tiers { accel: ROOM_FOR_ONE, ram: ROOM_FOR_ONE, disk: 0 };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let shape = Shape { files: 1, ..Shape::of(MODEL_BYTES) };
    let base = cluster.publish("base", shape)?;
    let mut bytes = fs::read(base.source.join("part-00000.bin"))?;
    bytes[1_000_000] ^= 1;
    fs::create_dir(cluster.store_dir().join("tuned"))?;
    fs::write(cluster.store_dir().join("tuned/weights.bin"), bytes)?;
    let tuned = cluster.publish_folder("tuned", "base", shape.chunk_bytes)?;

    cluster.load(0, &base)?.served()?;
    cluster.load_with(0, &tuned, &["--tier", "accel"])?.served()?;
    assert_eq!(cluster.reads(&tuned).bytes(), shape.chunk_bytes);
    assert_eq!(bytes_in(&cluster, &tuned, Tier::Accel), MODEL_BYTES);
    assert_eq!(bytes_in(&cluster, &base, Tier::Ram), MODEL_BYTES);
    Ok(())
}
