//! A rollout that cannot work replaces nothing, and one that works replaces for good.

use std::fs;

use chainload_lab::{Fault, Model, Shape, Tiers};

use super::{rollouts::wanted, *};
use crate::cli::{cached, printed};

/// Node 0 has staged a version. Node 1 has yet to start.
fn rolled_out() -> Result<(Cluster, Model)> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::without_agents(Spec { tiers, ..with_etcd(&[2]) })?;
    cluster.start_agents([0])?;
    let good = cluster.publish("llama", Shape::of(2_000_000))?;
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    Ok((cluster, good))
}

fn publish_spoilt(cluster: &Cluster) -> Result<Model> {
    let spoilt = cluster.publish("llama", Shape::of(1000))?;
    for file in fs::read_dir(spoilt.source.join("experts"))?.flatten() {
        fs::write(file.path(), vec![7; file.metadata()?.len() as usize])?;
    }
    Ok(spoilt)
}

#[test]
fn a_version_whose_files_were_overwritten_replaces_no_rollout() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference])?.0, 65);
    assert!(wanted(&cluster, 0).contains(&good.reference), "it was replaced");
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &good)["ready"] == true)?;
    let warns = || outcome(&cluster, 0, &["evict", &good.reference, "--fleet", "--dry-run"]);
    wait_until("evict warns of it", || {
        warns().is_ok_and(|it| it.1.contains("A rollout would bring it back"))
    })?;
    printed(&cluster, 0, &["prefetch", &spoilt.reference, "--cancel"])?;
    assert_eq!(wanted(&cluster, 0), [good.reference]);
    Ok(())
}

#[test]
fn a_replaced_rollout_ends_for_good_once_a_target_has_staged_the_next() -> Result<()> {
    let (cluster, _) = rolled_out()?;
    let next = cluster.publish("llama", Shape::of(1000))?;
    printed(&cluster, 0, &["prefetch", &next.reference])?;
    await_keys(&cluster, "rollouts", 1)?;
    assert_eq!(wanted(&cluster, 0), [next.reference]);
    Ok(())
}

#[test]
fn a_replaced_rollout_is_on_hold_while_the_next_waits_and_ends_if_that_is_cancelled() -> Result<()> {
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
    await_keys(&cluster, "rollouts", 0)?;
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
        printed(&cluster, 0, &["prefetch", &old.reference, "--detach", "--nodes=absent"])?;
        printed(&cluster, 0, &["prefetch", &next.reference, "--detach", "--nodes=absent", "--lifetime=1"])?;
        wait_until("it has expired", || !wanted(&cluster, 0).contains(&next.reference))?;
        assert_eq!(wanted(&cluster, 0), [""; 0]);
    }
    Ok(())
}

#[test]
fn a_spoilt_version_with_a_short_lifetime_replaces_no_rollout() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    let spoilt = publish_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &spoilt.reference, "--lifetime=1h"])?.0, 65);
    let is_kept = wanted(&cluster, 0).contains(&good.reference);
    chainload_abilities::known_bug("L8b", "it was replaced", || assert!(is_kept, "it was replaced"));
    Ok(())
}

#[test]
fn a_rollout_that_is_taken_up_again_does_not_undo_an_eviction() -> Result<()> {
    let (cluster, good) = rolled_out()?;
    printed(&cluster, 0, &["evict", &good.reference])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &publish_spoilt(&cluster)?.reference])?.0, 65);
    // The agent has dealt with the failure by the time it has staged another.
    printed(&cluster, 0, &["prefetch", &cluster.publish("other", Shape::of(1000))?.reference])?;
    assert!(cached(&cluster, 0, &good).is_null(), "it is back");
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
    await_keys(&cluster, "rollouts", 1)?;
    assert!(cluster.all().all(|node| cached(&cluster, node, &bad).is_null()));
    Ok(())
}

#[test]
fn a_rollout_on_hold_ends_with_the_one_that_holds_it() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let [first, second] = [(); 2].map(|()| cluster.publish("llama", Shape::of(1000)).unwrap());
    let spoilt = publish_spoilt(&cluster)?;
    // The last outlasts the first, but not the second, which it therefore ends at once.
    for (model, lifetime) in [(&first, "1h"), (&second, "3h"), (&spoilt, "2h")] {
        let flags = ["--detach", "--nodes=late", "--lifetime", lifetime];
        printed(&cluster, 0, &[&["prefetch", &model.reference], &flags[..]].concat())?;
    }
    let (code, said) = outcome(&cluster, 0, &["prefetch", &first.reference, "--cancel"])?;
    assert!(code == 2 && said.contains("it has no rollout"), "the first could come back: {said}");
    Ok(())
}
