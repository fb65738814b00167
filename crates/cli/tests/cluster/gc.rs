//! `gc` keeps what a running fleet uses.

use std::{os::unix::fs::MetadataExt, process::Command};

use anyhow::{Result, ensure};
use chainload_lab::{Cluster, Model, Shape, wait_until};
use rustix::process::Signal;
use serde_json::Value;

use crate::{BINARY, cli::cached, rollouts::start_joined, spec};

fn in_store(cluster: &Cluster, args: &[&str]) -> Result<String> {
    let store = format!("--store={}", cluster.store_dir().display());
    let output = cluster.cli(0, &[args, &[&store]].concat())?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn fates(cluster: &Cluster, models: &[Model], flags: &[&str]) -> Result<Vec<String>> {
    let args = ["gc", "--keep=0", "--grace=0", "--delete-files", "--json"];
    let verdicts: Vec<Value> = serde_json::from_str(&in_store(cluster, &[&args, flags].concat())?)?;
    let fate = |model: &Model| verdicts.iter().find(|it| it["model"] == model.reference)?["fate"].as_str();
    Ok(models.iter().filter_map(fate).map(Into::into).collect())
}

fn retire_long_ago(cluster: &Cluster, model: &Model) -> Result<()> {
    let path = cluster.store_dir().join(".chainload/versions").join(&model.reference);
    let mut record: Value = serde_json::from_slice(&std::fs::read(&path)?)?;
    record["retired_unix_seconds"] = 1.into();
    Ok(std::fs::write(path, record.to_string())?)
}

#[test]
fn what_is_tagged_leased_pinned_or_rolled_out_stays_and_the_rest_loads_until_it_is_freed() -> Result<()> {
    let cluster = Cluster::start(spec(&[2]))?;
    let publish = |name| cluster.publish(name, Shape::of(100_000));
    let models = Result::<Vec<_>>::from_iter(["tagged", "leased", "pinned", "wanted", "old"].map(publish))?;
    let [tagged, leased, pinned, wanted, old] = &models[..] else { unreachable!() };
    let must = |node, args: &[&str]| cluster.cli(node, args).map(|it| assert!(it.status.success(), "{it:?}"));
    wait_until("they have met", || {
        cluster.cli(0, &["status"]).is_ok_and(|it| it.stdout.starts_with(b"2 nodes"))
    })?;
    in_store(&cluster, &["tag", &tagged.reference, "prod"])?;
    let reader = cluster.load(1, leased)?;
    reader.served()?;
    must(1, &["run", &pinned.reference, "--", "true"])?;
    must(1, &["pin", &pinned.reference])?;
    must(0, &["prefetch", &wanted.reference])?;
    assert_eq!(fates(&cluster, &models, &[])?, ["keep", "keep", "keep", "keep", "retire"]);

    assert!(in_store(&cluster, &["versions", "old"])?.contains("(retired)"));
    let run = cluster.cli(0, &["run", &old.reference, "--", "true"])?;
    assert!(run.status.success() && cluster.nodes[0].log().contains("is retired"), "{run:?}");
    in_store(&cluster, &["gc", "--restore", &old.reference])?;
    assert_eq!(in_store(&cluster, &["untag", "tagged:prod"])?.trim(), tagged.reference);
    assert!(in_store(&cluster, &["tag-history", "tagged:prod"])?.contains(&tagged.reference));
    assert_eq!(fates(&cluster, &models, &[])?, ["retire", "keep", "keep", "keep", "retire"]);

    cluster.nodes[1].signal(Signal::STOP)?;
    let refusal = fates(&cluster, &models, &[]).unwrap_err().to_string();
    assert!(refusal.contains("nothing was freed") && refusal.contains("node-0-1"), "{refusal}");
    cluster.nodes[1].signal(Signal::CONT)?;
    wait_until("it answers", || cluster.cli(0, &["ls", "--fleet"]).is_ok_and(|it| it.status.success()))?;
    assert_eq!(fates(&cluster, &models, &[])?, ["free", "keep", "keep", "keep", "free"]);
    assert!(models.iter().map(|it| it.source.exists()).eq([false, true, true, true, false]));
    Ok(())
}

#[test]
fn a_version_stays_if_it_was_loaded_within_the_grace_or_its_readers_agent_is_stopped() -> Result<()> {
    let cluster = start_joined(spec(&[2]))?;
    let models =
        [cluster.publish("nightly", Shape::of(100_000))?, cluster.publish("idle", Shape::of(100_000))?];
    for model in &models {
        retire_long_ago(&cluster, model)?;
    }
    assert!(cluster.cli(1, &["run", &models[0].reference, "--", "true"])?.status.success());
    wait_until("its lease has ended", || cached(&cluster, 1, &models[0])["leased"] == false)?;
    wait_until("all answer", || in_store(&cluster, &["gc", "--keep=0"]).is_ok())?;
    let left = in_store(&cluster, &["versions"])?;
    assert!(left.contains("nightly@") && !left.contains("idle@"), "{left}");

    let reader = cluster.load(1, &models[0])?;
    reader.served()?;
    retire_long_ago(&cluster, &models[0])?;
    cluster.nodes[1].signal(Signal::TERM)?;
    wait_until("it has stopped", || cluster.nodes[1].exit_status().is_some())?;
    let refusal = fates(&cluster, &models, &[]).unwrap_err().to_string();
    assert!(refusal.contains("node-0-1") && models[0].source.exists(), "{refusal}");
    Ok(())
}

#[test]
fn a_version_in_rare_use_among_busy_ones_is_neither_retired_nor_freed() -> Result<()> {
    let cluster = start_joined(spec(&[1]))?;
    let publish_and_run = |step: u8| {
        std::fs::write(cluster.store_dir().join(step.to_string()), [step])?;
        let version = in_store(&cluster, &["publish", &step.to_string(), "--name=m"])?.trim().to_owned();
        ensure!(cluster.cli(0, &["run", &version, "--", "true"])?.status.success());
        Ok(version)
    };
    let versions = Result::<Vec<_>>::from_iter((0..10).map(publish_and_run))?;
    let idle = cluster.publish("idle", Shape::of(100_000))?;
    let gc = || in_store(&cluster, &["gc", "--keep=0"]).map(|it| it.matches("in use").count());
    assert_eq!(gc()?, 10);
    retire_long_ago(&cluster, &Model { reference: versions[0].clone(), ..idle })?;
    assert_eq!(gc()?, 10);
    Ok(())
}

#[test]
fn run_and_prefetch_warn_of_a_retired_version_even_where_it_came_from_a_peer() -> Result<()> {
    let cluster = start_joined(spec(&[2]))?;
    let model = cluster.publish("old", Shape::of(100_000))?;
    retire_long_ago(&cluster, &model)?;
    let warns = |node, args: &[&str]| {
        let output = cluster.cli(node, args).unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("is retired")
    };
    let run = ["run", &model.reference, "--", "true"];
    assert!(warns(0, &run));
    wait_until("the word has come", || warns(1, &run))?;
    assert!(warns(1, &["prefetch", &model.reference]));
    Ok(())
}

#[test]
fn a_private_umask_shuts_no_publisher_out_and_a_grace_needs_its_unit() -> Result<()> {
    let store = tempfile::tempdir()?;
    std::fs::write(store.path().join("weights"), "1")?;
    let script = r#"umask 077; "$0" publish weights --name m; gc() { "$0" gc --without-fleet --keep=0 "$@"; }
        gc --grace=0 && ! gc --grace=7 && gc --grace=0"#;
    let output =
        Command::new("sh").args(["-c", script, BINARY]).env("CHAINLOAD_STORE", store.path()).output()?;
    assert!(output.status.success(), "{output:?}");
    let sweeps = store.path().join(".chainload/sweeps");
    let modes = sweeps.read_dir()?.flatten().map(|it| it.path()).chain([sweeps]).flat_map(|it| it.metadata());
    assert_eq!(Vec::from_iter(modes.map(|it| it.mode() & 0o7)), [4, 4, 5]);
    Ok(())
}
