//! What `status` and the metrics say of a node's storage is true, whatever users type.

use std::fs;

use anyhow::Result;
use chainload_lab::{Cluster, Model, NodeId, Shape, Spec, wait_until};

use crate::{BINARY, cli::printed, monitoring::get, storage_views::stale_mirror};

fn is_failing(cluster: &Cluster, node: NodeId) -> bool {
    let metrics = get(cluster.nodes[node].metrics_addr, "/metrics").expect("it serves metrics").1;
    metrics.lines().any(|line| line.starts_with("chainload_storage_failing") && line.ends_with(" 1"))
}

fn start(cluster: &Cluster) -> Result<()> {
    cluster.start_agents(cluster.all())?;
    let all = format!("{} node", cluster.nodes.len());
    wait_until("they have met", || printed(cluster, 0, &["status"]).is_ok_and(|it| it.starts_with(&all)))
}

#[test]
fn a_mistyped_name_is_not_blamed_on_the_storage_of_lenders() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[3]))?;
    start(&cluster)?;
    let model = cluster.publish("m", Shape::of(1_000_000))?;
    let typo = Model { reference: format!("typo{}", &model.reference[1..]), ..model.clone() };
    assert!(cluster.load(0, &typo)?.served().is_err());
    assert!(cluster.nodes[1..].iter().any(|node| node.log().contains(&typo.reference)), "nobody was asked");
    assert!(!is_failing(&cluster, 1) && !is_failing(&cluster, 2));
    Ok(())
}

#[test]
fn a_lender_whose_mirror_lacks_a_version_is_reported() -> Result<()> {
    let (mut cluster, mirror) = (Cluster::without_agents(Spec::new(BINARY, &[2]))?, tempfile::tempdir()?);
    fs::create_dir(mirror.path().join(".chainload"))?;
    cluster.nodes[1].store_url = mirror.path().display().to_string();
    start(&cluster)?;
    // With the files gone, the loader has to ask.
    let model = cluster.publish("m", Shape::of(1_000_000))?;
    fs::remove_dir_all(cluster.store_dir().join(&model.folder))?;
    let _load = cluster.load(0, &model)?;
    let reported = || {
        let status = printed(&cluster, 1, &["status"]).ok()?;
        Some(status.split_once("the agent at ")?.1.split_once(" lacks m@")?.0.to_owned())
    };
    wait_until("the lender is reported", || {
        reported().is_some_and(|addr| cluster.nodes[1].log().contains(&format!("addr={addr} ")))
    })?;
    assert!(!is_failing(&cluster, 1), "it has only the borrower's word");
    let _own_load = cluster.load(1, &model)?;
    wait_until("it reports itself", || is_failing(&cluster, 1))
}

#[test]
fn a_mistyped_digest_does_not_hide_a_stale_mirror() -> Result<()> {
    let (mut cluster, mirror) = (Cluster::without_agents(Spec::new(BINARY, &[2]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(1_000_000))?;
    stale_mirror(&cluster, &model, mirror.path())?;
    cluster.nodes[0].store_url = mirror.path().display().to_string();
    start(&cluster)?;
    cluster.load(0, &model)?.served()?;
    assert!(is_failing(&cluster, 0));
    let typo = Model { reference: format!("m@{}", "0".repeat(64)), ..model };
    for node in [1, 0] {
        assert!(cluster.load(node, &typo)?.served().is_err());
        assert!(is_failing(&cluster, 0), "it is hidden");
    }
    Ok(())
}

#[test]
fn a_store_that_keeps_a_short_digest_waiting_is_reported_until_it_is_back() -> Result<()> {
    let (mut cluster, parent) = (Cluster::without_agents(Spec::new(BINARY, &[1]))?, tempfile::tempdir()?);
    let (model, mount) = (cluster.publish("m", Shape::of(1000))?, parent.path().join("store"));
    cluster.nodes[0].store_url = mount.display().to_string();
    start(&cluster)?;
    let load = cluster.load(0, &Model { reference: model.reference[..14].into(), ..model })?;
    let cause = "is not a directory";
    wait_until("`run` says why it waits", || load.stderr().contains(cause))?;
    assert!(is_failing(&cluster, 0), "it is not reported");
    assert!(printed(&cluster, 0, &["status"])?.contains(cause) && cluster.nodes[0].log().contains(cause));
    std::os::unix::fs::symlink(cluster.store_dir(), mount)?;
    load.served()?;
    assert!(!is_failing(&cluster, 0));
    Ok(())
}

#[test]
fn an_idle_node_stops_reporting_its_storage_once_that_is_mended_and_not_before() -> Result<()> {
    let (mut cluster, mirrors) =
        (Cluster::without_agents(Spec::new(BINARY, &[3]))?, [tempfile::tempdir()?, tempfile::tempdir()?]);
    let models = [cluster.publish("a", Shape::of(1_000_000))?, cluster.publish("b", Shape::of(1_000_000))?];
    for node in 0..2 {
        stale_mirror(&cluster, &models[node], mirrors[node].path())?;
        cluster.nodes[node].store_url = mirrors[node].path().display().to_string();
    }
    start(&cluster)?;
    for (node, model) in models.iter().enumerate() {
        cluster.load(node, model)?.served()?;
        assert!(is_failing(&cluster, node));
    }
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-rfT")
            .args([cluster.store_dir().join(&models[1].folder), mirrors[1].path().join(&models[1].folder)])
            .status()?
            .success()
    );
    wait_until("it is no longer reported", || !is_failing(&cluster, 1))?;
    assert!(is_failing(&cluster, 0));
    Ok(())
}

#[test]
fn an_idle_node_stops_reporting_a_failed_lookup_once_the_store_answers_and_not_before() -> Result<()> {
    let (mut cluster, mounts) = (Cluster::without_agents(Spec::new(BINARY, &[3]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(1_000))?;
    let mount = |node: NodeId| mounts.path().join(node.to_string());
    (0..3).for_each(|node| cluster.nodes[node].store_url = mount(node).display().to_string());
    start(&cluster)?;
    for (node, text) in ["m:prod", "m:prod", &model.reference[..14]].into_iter().enumerate() {
        wait_until("the lookup has failed", || {
            _ = cluster.cli(node, &["run", text, "--timeout=1", "--", "true"]);
            is_failing(&cluster, node)
        })?;
    }
    (1..3).try_for_each(|node| std::os::unix::fs::symlink(cluster.store_dir(), mount(node)))?;
    wait_until("it is no longer reported", || !is_failing(&cluster, 1) && !is_failing(&cluster, 2))?;
    assert!(is_failing(&cluster, 0));
    Ok(())
}
