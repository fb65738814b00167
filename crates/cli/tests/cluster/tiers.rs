//! What a node already has is not fetched again.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf, process::Stdio};

use anyhow::Result;
use chainload_client::{Client, Tier};
use chainload_lab::{Cluster, Fault, Model, Shape, Spec, Tiers, wait_until};
use walkdir::WalkDir;

use crate::{BINARY, MODEL_BYTES, all_served, cli::cached, spec};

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
fn every_disk_that_has_a_version_feeds_a_node_that_lacks_it() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 3 * ROOM_FOR_ONE, disk: 3 * ROOM_FOR_ONE };
    let cluster = Cluster::start(Spec { tiers, ..spec(&[3, 1]) })?;
    let (model, holders) = (cluster.publish("m", Shape::of(2 * MODEL_BYTES))?, [1, 2, 3]);
    all_served(&cluster.load_on(holders, &model)?)?;
    for holder in holders {
        let list = || Client::new(&cluster.nodes[holder].socket).list().expect("the agent is up");
        wait_until("its disk has it all", || list()[0].tiers.get(&Tier::Disk) == Some(&model.bytes))?;
    }
    cluster.strike(Fault::Reboot, &holders)?.heal()?;
    let before = holders.map(|holder| cluster.sent_bytes(holder));
    cluster.load(0, &model)?.served()?;
    for (holder, before) in holders.into_iter().zip(before) {
        assert!(cluster.sent_bytes(holder) - before > 200_000, "node {holder} sent next to nothing");
    }
    Ok(())
}

#[test]
fn a_links_peak_rate_outlasts_a_reboot() -> Result<()> {
    let cluster = Cluster::start(spec(&[1]))?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES / 2))?;
    cluster.load(0, &model)?.served()?;
    let file = cluster.nodes[0].disk_dir.with_file_name("state").join("link-rate");
    wait_until("it is saved", || fs::metadata(&file).is_ok_and(|it| it.len() > 0))?;
    cluster.strike(Fault::Reboot, &[0])?.heal()?;
    wait_until("it is recalled", || cluster.nodes[0].log().contains("recalled this link's peak rate"))
}

#[test]
fn disks_that_each_have_a_part_restore_everyone_without_storage() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: ROOM_FOR_ONE, disk: ROOM_FOR_ONE };
    let agent_args = vec!["--restore-from-peers".into()];
    let cluster = Cluster::start(Spec { tiers, agent_args, ..Spec::new(BINARY, &[3]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    for node in cluster.all() {
        let on_disk = || Client::new(&cluster.nodes[node].socket).list().unwrap()[0].tiers[&Tier::Disk];
        wait_until("the disk has it all", || on_disk() == model.bytes)?;
    }

    let off = cluster.strike(Fault::Reboot, &[0, 1, 2])?;
    for node in cluster.all() {
        let files = WalkDir::new(&cluster.nodes[node].disk_dir).into_iter().flatten();
        let marks = files.map(|file| file.into_path()).find(|path| path.ends_with("marks")).unwrap();
        let every_third = (0..fs::read(&marks)?.len()).map(|chunk| u8::from(chunk % 3 == node));
        fs::write(&marks, every_third.collect::<Vec<_>>())?;
    }
    off.heal()?;
    // The last of these may be missing from the others' latest lists when the loads begin.
    for node in cluster.all() {
        cluster.strike(Fault::Crash, &[node])?.heal()?;
    }
    let read = cluster.reads(&model).bytes();
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_eq!(cluster.reads(&model).bytes(), read);
    assert!(cluster.nodes.iter().all(|node| node.log().contains("beside_disk=true")));
    Ok(())
}

#[test]
fn a_holder_that_has_only_just_come_back_spares_storage() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[2]))?;
    for name in ["a", "b", "c"] {
        let model = cluster.publish(name, Shape::of(MODEL_BYTES / 8))?;
        cluster.load(1, &model)?.served()?;
        let holder_off = cluster.strike(Fault::Crash, &[1])?;
        // It lists the members as it starts, and the holder is not among them.
        cluster.strike(Fault::Crash, &[0])?.heal()?;
        holder_off.heal()?;
        let read = cluster.reads(&model).bytes();
        cluster.load(0, &model)?.served()?;
        assert_eq!(cluster.reads(&model).bytes(), read);
    }
    Ok(())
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

fn path_of(cluster: &Cluster, model: &Model) -> Result<PathBuf> {
    let printed = cluster.cli(0, &["run", &model.reference, "--", "echo", "{}"])?.stdout;
    Ok(String::from_utf8(printed)?.trim().into())
}

#[test]
fn the_path_of_a_pinned_version_follows_a_prefetch_to_the_accelerator() -> Result<()> {
    let tiers = Tiers { accel: ROOM_FOR_ONE, ram: ROOM_FOR_ONE, disk: 0 };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let prefetch = |tier| cluster.cli(0, &["prefetch", &model.reference, "--tier", tier]);
    assert!(prefetch("ram")?.status.success());
    assert!(cluster.cli(0, &["pin", &model.reference])?.status.success());
    let path = path_of(&cluster, &model)?;
    assert!(prefetch("accel")?.status.success());
    wait_until("it has left RAM", || bytes_in(&cluster, &model, Tier::Ram) == 0)?;
    model.check(&path)
}

#[test]
fn a_leased_version_is_mended_under_its_second_name_once_the_first_is_withdrawn() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let staging = cluster.publish("staging", Shape::of(MODEL_BYTES))?;
    let prod = cluster.publish_folder("staging", "prod", Shape::of(MODEL_BYTES).chunk_bytes)?;
    let path = path_of(&cluster, &staging)?;
    let mut reader = cluster.command();
    reader.args(["run", &prod.reference, "--socket"]).arg(&cluster.nodes[0].socket);
    reader.args(["--", "sh", "-c", "echo; exec cat"]);
    let mut reader = reader.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    // A listed holder does not show that this command has started.
    std::io::Read::read_exact(reader.stdout.as_mut().unwrap(), &mut [0])?;
    wait_until("it is leased", || {
        Client::new(&cluster.nodes[0].socket).list().unwrap()[0].holders.len() == 1
    })?;
    for record in fs::read_dir(cluster.store_dir().join(".chainload/versions"))? {
        let record = record?;
        if record.file_name().to_string_lossy().starts_with("staging@") {
            fs::remove_file(record.path())?;
        }
    }

    let down = cluster.strike(Fault::Crash, &[0])?;
    let lost =
        WalkDir::new(&path).into_iter().flatten().find(|it| it.file_type().is_file()).unwrap().into_path();
    // Or it would end, and its lease with it.
    rustix::process::kill_process(rustix::process::Pid::from_child(&reader), rustix::process::Signal::STOP)?;
    crate::local::make_mutable(&path);
    fs::set_permissions(lost.parent().unwrap(), fs::Permissions::from_mode(0o755))?;
    fs::remove_file(&lost)?;
    down.heal()?;
    wait_until("it is mended", || lost.exists())?;
    reader.kill().and_then(|()| reader.wait())?;
    prod.check(&path)
}

#[test]
fn a_reader_that_waited_for_another_version_follows_its_own_to_the_accelerator() -> Result<()> {
    let tiers = Tiers { accel: 5 * ROOM_FOR_ONE, ram: ROOM_FOR_ONE, disk: 0 };
    let cluster = Cluster::start(Spec { tiers, ..spec(&[1]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let slow = cluster.publish("slow", Shape::of(4 * MODEL_BYTES))?;
    let prefetch = |tier| cluster.cli(0, &["prefetch", &model.reference, "--tier", tier]);
    assert!(prefetch("ram")?.status.success());
    assert!(cluster.cli(0, &["pin", &model.reference])?.status.success());
    let begun = cluster.load(0, &slow)?;
    wait_until("its manifest is cached", || bytes_in(&cluster, &slow, Tier::Accel) > 0)?;
    drop(begun);

    let outage = cluster.strike(Fault::NoStorage, &[])?;
    let reader = cluster.load_with(0, &model, &[&format!("--with=slow={}", slow.reference)])?;
    wait_until("it is given the copy in RAM", || cached(&cluster, 0, &model)["leased"] == true)?;
    cluster.load_with(0, &model, &["--tier=accel"])?.served()?;
    outage.heal()?;
    reader.served()?;
    drop(reader);
    let has_left = |tier| bytes_in(&cluster, &model, tier) == 0;
    wait_until("one copy is left", || has_left(Tier::Ram) || has_left(Tier::Accel))?;
    assert!(has_left(Tier::Ram), "it is back in RAM");
    Ok(())
}

#[test]
fn a_cancelled_loads_reads_do_not_keep_its_room_from_a_version_on_disk() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: ROOM_FOR_ONE, disk: 3 * ROOM_FOR_ONE };
    let cluster = Cluster::start(Spec { tiers, ..spec(&[1]) })?;
    let shape = Shape { files: 1, chunk_bytes: 4 << 20, ..Shape::of(MODEL_BYTES) };
    let [old, new] = ["old", "new"].map(|name| cluster.publish(name, shape).unwrap());
    assert!(cluster.cli(0, &["prefetch", &old.reference, "--tier=disk"])?.status.success());
    let cancelled = cluster.load(0, &new)?;
    wait_until("it is reading", || cluster.reads(&new).bytes() > MODEL_BYTES / 10)?;
    // A chunk now takes minutes.
    let _crawl = cluster.strike(Fault::SlowStorage(0.02), &[0])?;
    drop(cancelled);
    let back = cluster.cli(0, &["run", &old.reference, "--timeout=20", "--", "true"])?;
    chainload_abilities::known_bug("D200", "(loading)", || assert!(back.status.success(), "{back:?}"));
    Ok(())
}
