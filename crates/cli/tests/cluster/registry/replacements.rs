//! A replaced rollout is over for good, whatever becomes of the next.

use std::{fs, time::Duration};

use chainload_lab::{Fault, Model, Shape, Tiers};

use super::{gate::Gate, rollouts::wanted, *};
use crate::{
    cli::{cached, printed},
    rollouts::start_joined,
    storage_views::stale_mirror,
};

/// Node 0 has staged a version. Node 1 has yet to start.
fn rolled_out() -> Result<(Cluster, Model)> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::without_agents(Spec { tiers, ..with_etcd(&[2]) })?;
    cluster.start_agents([0])?;
    let good = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    Ok((cluster, good))
}

/// Where later versions will not overwrite it.
fn publish_apart(cluster: &Cluster, folder: &str) -> Result<Model> {
    let shape = Shape::of(1000);
    cluster.publish(folder, shape)?;
    cluster.publish_folder(folder, "llama", shape.chunk_bytes)
}

pub fn spoil(spoilt: Model) -> Result<Model> {
    for file in fs::read_dir(spoilt.source.join("experts"))?.flatten() {
        fs::write(file.path(), vec![7; file.metadata()?.len() as usize])?;
    }
    Ok(spoilt)
}

#[test]
fn a_version_that_proves_spoilt_exits_with_65_and_gives_the_command_that_goes_back() -> Result<()> {
    for (registry, without) in
        [(Registry::Etcd, "-"), (Registry::Embedded, "-"), (Registry::Embedded, "--registry-dir")]
    {
        let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
        let cluster = Cluster::without_agents(Spec { registry, tiers, ..Spec::new(BINARY, &[1]) })?;
        let _agent = start_with(&cluster, 0, &[(without, "")])?;
        let prefetch =
            |it: &Model| outcome(&cluster, 0, &["prefetch", &it.reference, "--tier=ram", "--domains=rack-0"]);
        let (good, shape) = (cluster.publish("llama", Shape::of(2_000_000))?, Shape::of(2_100_000));
        assert_eq!(prefetch(&good)?.0, 0);
        cluster.publish("next", shape)?;
        let spoilt = spoil(cluster.publish_folder("next", "llama", shape.chunk_bytes)?)?;
        assert_eq!(prefetch(&spoilt)?.0, 65);
        assert_eq!(wanted(&cluster, 0), [&*spoilt.reference]);
        // A repeat still knows the way back.
        let (_, said) = prefetch(&spoilt)?;
        let command =
            said.split('`').find(|it| it.starts_with("chainload prefetch")).context(said.clone())?;
        printed(&cluster, 0, &Vec::from_iter(command.split(' ').skip(1)))?;
        assert_eq!(cached(&cluster, 0, &good)["ready"], true);
        assert_eq!(wanted(&cluster, 0), [good.reference]);
    }
    Ok(())
}

#[test]
fn a_version_that_was_mended_replaces_the_last_though_the_target_that_staged_it_dies() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let next = publish_apart(&cluster, "next")?;
    let file = fs::read_dir(next.source.join("experts"))?.next().unwrap()?.path();
    let sound = fs::read(&file)?;
    fs::write(&file, vec![7; sound.len()])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference])?.0, 65);
    let recorded = stored_record(&cluster)?;
    fs::write(&file, sound)?;
    // Each node of the lab has its own address for etcd, and an agent adds a new one to the record.
    let latecomer = start_with(&cluster, 1, &[("--etcd", &flag(&cluster, 0, "--etcd"))])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &next)["ready"] == true)?;
    assert!(cached(&cluster, 1, &old).is_null());
    drop(latecomer);
    assert_eq!(stored_record(&cluster)?, recorded, "a target has written to the registry");
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [""; 0], "it is back");
    Ok(())
}

#[test]
fn a_replaced_rollout_stays_ended_while_the_next_waits_and_if_that_is_cancelled() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let server = cluster.load(0, &old)?;
    server.served()?;
    let next = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    cluster.start_agents([1])?;
    let staging = || crate::cli::json(&cluster, 1, "status").unwrap()["nodes"][1]["staging"].take();
    wait_until("a latecomer begins", || !staging()[0].is_null())?;
    assert_eq!(wanted(&cluster, 0), [&*next.reference]);
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 1), [""; 0]);
    assert!(cached(&cluster, 1, &old).is_null());
    Ok(())
}

#[test]
fn a_target_that_fails_for_a_cause_of_its_own_does_not_go_back() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let server = cluster.load(0, &old)?;
    server.served()?;
    let next = cluster.publish("llama", Shape::of(2_800_000))?;
    printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
    let _small = start_with(&cluster, 1, &[("--ram-size", "2500000")])?;
    wait_until("it has failed", || {
        printed(&cluster, 1, &["status"]).is_ok_and(|it| it.contains("1 failed"))
    })?;
    assert_eq!(wanted(&cluster, 0), [&*next.reference]);
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [""; 0]);
    assert!(cached(&cluster, 1, &old).is_null());
    Ok(())
}

#[test]
fn a_replaced_rollout_does_not_return_when_the_next_expires() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = Cluster::start(Spec { registry, ..Spec::new(BINARY, &[1]) })?;
        let [old, next] = [(); 2].map(|()| cluster.publish("llama", Shape::of(1000)).unwrap());
        start_for_nobody(&cluster, 0, &["prefetch", &old.reference, "--detach", "--nodes=absent"])?;
        start_for_nobody(
            &cluster,
            0,
            &["prefetch", &next.reference, "--detach", "--nodes=absent", "--lifetime=1"],
        )?;
        wait_until("it has expired", || !wanted(&cluster, 0).contains(&next.reference))?;
        assert_eq!(wanted(&cluster, 0), [""; 0]);
    }
    Ok(())
}

#[test]
fn a_start_that_never_reaches_etcd_replaces_nothing() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    let _agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    let [old, next] = ["old", "next"].map(|folder| publish_apart(&cluster, folder).unwrap());
    printed(&cluster, 0, &["prefetch", &old.reference, "--detach"])?;
    gate.state().delay = Some(("expires_unix_seconds", Duration::MAX));
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference, "--detach"])?.0, 74);
    assert_eq!(wanted(&cluster, 0), [old.reference]);
    Ok(())
}

#[test]
fn repeats_of_a_replacement_leave_one_key() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let [old, next] = ["old", "next"].map(|folder| publish_apart(&cluster, folder).unwrap());
    for model in [&old, &next, &next, &next] {
        start_for_nobody(&cluster, 0, &["prefetch", &model.reference, "--detach", "--nodes=absent"])?;
    }
    assert_eq!(stored_record(&cluster)?.matches("rollout/").count(), 1);
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [""; 0]);
    Ok(())
}

#[test]
fn a_rollback_ends_the_rollout_that_it_takes_back() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let server = cluster.load(0, &good)?;
    server.served()?;
    let bad = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &bad.reference, "--detach"])?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    assert_eq!(wanted(&cluster, 0), [&*good.reference]);
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &good)["ready"] == true)?;
    assert_eq!(wanted(&cluster, 1), [&*good.reference]);
    assert!(cluster.all().all(|node| cached(&cluster, node, &bad).is_null()));
    Ok(())
}

/// Node 2 could read it for node 0, but its senior has another secret.
#[test]
fn one_targets_bad_view_of_a_sound_version_does_not_bring_the_earlier_one_back() -> Result<()> {
    let mut cluster = Cluster::without_agents(with_etcd(&[1, 2]))?;
    let (old, mirror) = (publish_apart(&cluster, "old")?, tempfile::tempdir()?);
    cluster.publish("next", Shape::of(2000))?;
    let next = cluster.publish_folder("next", "llama", Shape::of(2000).chunk_bytes)?;
    stale_mirror(&cluster, &next, mirror.path())?;
    cluster.nodes[0].store_url = mirror.path().display().to_string();
    cluster.start_agents([0])?;
    let prefetch = |model: &Model| {
        let (code, said) =
            outcome(&cluster, 0, &["prefetch", &model.reference, "--domains=rack-0", "--timeout=200"])?;
        cluster.check_agents()?;
        ensure!(code != 124, "{said}\n{}", cluster.nodes[0].log());
        Ok((code, said))
    };
    let (code, said) = prefetch(&old)?;
    assert_eq!(code, 0, "{said}");
    let secret = tempfile::NamedTempFile::new()?;
    fs::write(&secret, "another secret, of this test alone")?;
    let _senior = start_with(&cluster, 1, &[("--secret-file", &secret.path().to_string_lossy())])?;
    await_keys(&cluster, "members", 2)?;
    cluster.start_agents([2])?;
    await_keys(&cluster, "members", 3)?;
    let (_, said) = prefetch(&next)?;
    let is_back = wanted(&cluster, 0).contains(&old.reference);
    assert!(!is_back, "it is back: {said}");
    Ok(())
}
