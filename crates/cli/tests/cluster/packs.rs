//! Loads read a version's pack, and are right whatever has become of it.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Result, ensure};
use chainload_lab::{Cluster, Data, Model, Shape, Spec, wait_until};

use crate::{BINARY, MODEL_BYTES, all_served, spec};

fn pack_command(cluster: &Cluster, model: &Model) -> Command {
    let mut command = cluster.command();
    command
        .args(["publish", "--pack", "--packs-guarded", &model.reference, "--store"])
        .arg(cluster.store_dir());
    command
}

/// The pack, as a model of which storage can count and refuse reads.
fn pack_of(cluster: &Cluster, model: &Model) -> Model {
    let folder = format!(".chainload/packs/{}/floats-1", &model.reference[model.reference.len() - 64..]);
    Model { source: cluster.store_dir().join(&folder), folder, ..model.clone() }
}

fn publish_packed(cluster: &Cluster, name: &str, bytes: u64) -> Result<(Model, Model)> {
    let shape = Shape { data: Data::Bf16, ..Shape::of(bytes) };
    let (model, mut again) = (cluster.publish(name, shape)?, cluster.command());
    again.args([
        "publish",
        name,
        "--pack",
        "--packs-guarded",
        "--name",
        name,
        "--chunk-size",
        &shape.chunk_bytes.to_string(),
    ]);
    let output = again.arg("--store").arg(cluster.store_dir()).output()?;
    ensure!(output.stdout.trim_ascii() == model.reference.as_bytes(), "{output:?}");
    Ok((model.clone(), pack_of(cluster, &model)))
}

#[test]
fn heads_and_lenders_read_the_pack_once_in_place_of_the_files() -> Result<()> {
    for (racks, loaders) in [(&[2, 2][..], 0..4), (&[4], 0..1)] {
        let cluster = Cluster::start(spec(racks))?;
        let (model, pack) = publish_packed(&cluster, "m", MODEL_BYTES)?;
        all_served(&cluster.load_on(loaders, &model)?)?;
        let packed = cluster.reads(&pack).only(|read| !read.path.ends_with("index"));
        let copies = (packed.bytes() + cluster.reads(&model).bytes()) as f64 / model.bytes as f64;
        assert!(copies < 0.72 && packed.repeated_bytes() == 0 && packed.readers().len() > 1, "{copies:.3}");
        assert_eq!(cluster.reads(&model).repeated_bytes(), 0);
    }
    Ok(())
}

#[test]
fn a_pack_that_is_missing_cut_wrong_or_refused_costs_little_and_blames_nobody() -> Result<()> {
    fn change(file: PathBuf, how: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let mut bytes = fs::read(&file)?;
        how(&mut bytes);
        Ok(fs::write(file, bytes)?)
    }
    let cluster = Cluster::start(spec(&[2, 1]))?;
    for fault in
        ["gone", "no-part", "cut-index", "wrong-index", "cut", "zeros", "rot", "refused", "refused-part"]
    {
        let (model, pack) = publish_packed(&cluster, fault, MODEL_BYTES / 2)?;
        let (index, part) = (pack.source.join("index"), pack.source.join("0"));
        match fault {
            "gone" => fs::remove_dir_all(&pack.source)?,
            "no-part" => fs::remove_file(part)?,
            "cut-index" => change(index, |bytes| _ = bytes.pop())?,
            "wrong-index" => change(index, |bytes| bytes[28] ^= 1)?,
            "cut" => change(part, |bytes| bytes.truncate(bytes.len() / 2))?,
            "zeros" => change(part, |bytes| bytes.fill(0))?,
            "rot" => change(part, |bytes| bytes.iter_mut().skip(99).step_by(20_000).for_each(|it| *it ^= 1))?,
            "refused" => cluster.refuse_files(&pack),
            _ => cluster.refuse(format!("{}/0", pack.folder)),
        }
        all_served(&cluster.load_on([0, 2], &model)?)?;
        let (raw, wasted) = (cluster.reads(&model), cluster.reads(&pack).bytes());
        let copies = (raw.bytes() + wasted) as f64 / model.bytes as f64;
        assert!(raw.bytes() > 0 && raw.repeated_bytes() == 0 && copies < 1.35, "{fault}: {copies:.2}");
    }
    let logs = String::from_iter(cluster.nodes.iter().map(|node| node.log()));
    assert!(logs.contains("its pack fails") && !logs.contains("this node's storage fails"));
    Ok(())
}

#[test]
fn packing_that_is_killed_harms_nothing_and_can_be_done_again() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let shape = Shape { bytes: 40_000_000, files: 2, chunk_bytes: 5_000_001, data: Data::Bf16 };
    let model = cluster.publish("m", shape)?;
    let names = |folder: &Path| {
        let mut names =
            Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.file_name()));
        names.sort();
        names
    };
    let (pack, mut packing) = (pack_of(&cluster, &model), pack_command(&cluster, &model));
    let mut first = packing.stdout(Stdio::null()).spawn()?;
    while names(&pack.source).is_empty() && first.try_wait()?.is_none() {}
    first.kill().and(first.wait())?;
    all_served(&[cluster.load(0, &model)?])?;
    wait_until("it is evicted", || {
        cluster.cli(0, &["evict", &model.reference]).is_ok_and(|it| it.status.success())
    })?;

    ensure!(packing.status()?.success());
    assert_eq!(names(&pack.source), ["0", "1", "index"]);
    let before = cluster.reads(&pack).bytes();
    all_served(&[cluster.load(0, &model)?])?;
    assert!(cluster.reads(&pack).bytes() - before > model.bytes / 3);
    Ok(())
}
