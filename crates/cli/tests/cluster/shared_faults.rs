//! What all nodes share fails: etcd, or storage.

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Model, Outcome, Registry, Shape, Spec, wait_until};

use crate::{MODEL_BYTES, all_served, assert_no_stampede, spec, under_way};

/// Two racks on etcd that have loaded something together, and so know each other.
fn start() -> Result<(Cluster, Model)> {
    let cluster = Cluster::start(Spec { registry: Registry::Etcd, ..spec(&[3, 3]) })?;
    all_served(&cluster.load_on(cluster.all(), &cluster.publish("first", Shape::of(1000))?)?)?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    Ok((cluster, model))
}

#[test]
fn a_load_that_starts_while_etcd_is_down_is_no_stampede() -> Result<()> {
    let (cluster, model) = start()?;
    let _down = cluster.strike(Fault::NoEtcd, &[])?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_no_stampede(&cluster, &model, 1);
    Ok(())
}

#[test]
fn etcd_coming_back_empty_is_no_stampede_and_newcomers_still_find_the_rest() -> Result<()> {
    let (cluster, model) = start()?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    under_way(&cluster, 0, &model)?;
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    all_served(&loads)?;
    cluster.strike(Fault::Wipe, &[4])?.heal()?;
    cluster.load(4, &model)?.served()?;
    assert_no_stampede(&cluster, &model, 1);
    Ok(())
}

#[test]
fn a_node_that_knows_nobody_and_has_no_etcd_loads_from_storage() -> Result<()> {
    let cluster = Cluster::without_agents(Spec { registry: Registry::Etcd, ..spec(&[1]) })?;
    let _down = cluster.strike(Fault::NoEtcd, &[])?;
    cluster.start_agents([0])?;
    cluster.load(0, &cluster.publish("m", Shape::of(1_000_000))?)?.served().map(drop)
}

fn outlast(outage: Fault) -> Result<()> {
    let (cluster, model) = start()?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    under_way(&cluster, 0, &model)?;
    let outage = cluster.strike(outage, &[])?;
    // `run` reports every five seconds, which is longer than any timeout between agents.
    let reports = loads[0].stderr().lines().count();
    wait_until("the outage has lasted", || loads[0].stderr().lines().count() > reports.max(1))?;
    assert!(loads.iter().all(|load| load.outcome().is_none()), "a load ended during the outage");
    outage.heal()?;
    all_served(&loads)?;
    assert_no_stampede(&cluster, &model, 1);
    Ok(())
}

#[test]
fn loads_outlast_storage_that_answers_nothing() -> Result<()> {
    outlast(Fault::NoStorage)
}

#[test]
fn loads_outlast_storage_that_answers_with_errors() -> Result<()> {
    outlast(Fault::StorageErrors)
}

#[test]
fn a_changed_source_fails_every_load_by_name_and_works_once_mended() -> Result<()> {
    let (cluster, model) = start()?;
    let rot = cluster.strike(Fault::BadSource, &[])?;
    for load in cluster.load_on(cluster.all(), &model)? {
        assert!(matches!(load.settled()?, Outcome::Refused { code: Some(65) }), "{}", load.stderr());
        assert!(load.stderr().contains("part-0"), "no file is named: {}", load.stderr());
    }
    assert_no_stampede(&cluster, &model, 1);
    rot.heal()?;
    all_served(&cluster.load_on(cluster.all(), &model)?)
}
