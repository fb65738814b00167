//! The ways in which a chunk's bytes leave an agent: from a mapping, from a disk or as a loan, and encrypted or not.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use chainload_lab::{Cluster, Data, Fault, Model, Shape, Spec, wait_until};
use walkdir::WalkDir;

use crate::{BINARY, MODEL_BYTES, assert_read_once, spec};

#[test]
fn in_the_clear_bare_chunks_are_lent_and_served_from_disk() -> Result<()> {
    let mut spec = spec(&[3]).in_the_clear();
    spec.tiers.disk = 2 * MODEL_BYTES;
    let cluster = Cluster::start(spec)?;
    let model = cluster.publish("m", Shape { data: Data::Random, ..Shape::of(MODEL_BYTES) })?;
    cluster.load(0, &model)?.served()?;
    assert!(cluster.reads(&model).bytes_by(0) < model.bytes, "nothing was lent");
    assert!(cluster.cli(0, &["prefetch", &model.reference, "--tier=disk"])?.status.success());
    cluster.strike(Fault::Reboot, &[0])?.heal()?;
    let _down = cluster.strike(Fault::NoStorage, &[])?;
    cluster.load(1, &model)?.served()?;
    assert_read_once(&cluster, &model);
    Ok(())
}

/// Gives the first node a copy with no reader, and returns its largest file.
fn idle_copy(cluster: &Cluster, model: &Model) -> Result<PathBuf> {
    cluster.load(0, model)?.served()?;
    // The agent watches a reader's files by itself, and nothing shows when it has stopped.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let mut entries = WalkDir::new(&cluster.nodes[0].ram_dir).into_iter().flatten();
    let entry = entries.find(|it| it.metadata().is_ok_and(|it| it.len() > model.bytes / 2));
    let path = entry.context("the holder has no such file")?.into_path();
    wait_until("it may be changed", || fs::set_permissions(&path, Permissions::from_mode(0o644)).is_ok())?;
    Ok(path)
}

fn until_noticed(cluster: &Cluster) -> Result<()> {
    wait_until("the holder has noticed", || cluster.nodes[0].log().contains("bytes in memory have changed"))
}

#[test]
fn a_holder_stops_offering_a_file_that_it_finds_cut_or_deleted() -> Result<()> {
    for is_cut in [true, false] {
        let cluster = Cluster::start(Spec::new(BINARY, &[2]))?;
        let model = cluster.publish("m", Shape { files: 1, ..Shape::of(MODEL_BYTES) })?;
        let path = idle_copy(&cluster, &model)?;
        if is_cut { fs::write(path, "") } else { fs::remove_file(path) }?;
        let (down, load) = (cluster.strike(Fault::NoStorage, &[])?, cluster.load(1, &model)?);
        until_noticed(&cluster)?;
        down.heal()?;
        load.served()?;
    }
    Ok(())
}

#[test]
fn a_file_that_is_cut_while_it_is_sent_from_a_mapping_harms_neither_end() -> Result<()> {
    for data in [Data::Bf16, Data::Random] {
        let shape = Shape { bytes: 64_000_000, files: 1, chunk_bytes: 16 << 20, data };
        let mut spec = Spec::new(BINARY, &[2]);
        spec.tiers.ram = 3 * shape.bytes;
        let cluster = Cluster::start(spec)?;
        let (model, holder) = (cluster.publish("m", shape)?, &cluster.nodes[0]);
        let file = File::options().write(true).open(idle_copy(&cluster, &model)?)?;

        let (slow, down) = (cluster.strike(Fault::Slow(0.05), &[1])?, cluster.strike(Fault::NoStorage, &[])?);
        let (load, maps) =
            (cluster.load(1, &model)?, format!("/proc/{}/maps", holder.pid().context("no agent")?));
        let is_mapped =
            |line: &str| line.contains("r--s") && line.contains(&*holder.ram_dir.to_string_lossy());
        wait_until("it is mapped", || fs::read_to_string(&maps).is_ok_and(|it| it.lines().any(is_mapped)))?;
        file.set_len(1000)?;
        slow.heal()?;
        until_noticed(&cluster)?;
        down.heal()?;
        load.served()?;
        cluster.load(0, &model)?.served()?;
        cluster.check_agents()?;
    }
    Ok(())
}
