//! Storage is sound, but some nodes see it wrongly or not at all. They are named, and nobody fails for them.

use std::{fs, net::TcpListener};

use anyhow::Result;
use chainload_lab::{Cluster, Load, NodeId, Shape, Spec, wait_until};

use crate::{BINARY, cli::printed, monitoring::get};

/// The node's log, its metrics and another node's `status` all give the cause.
fn assert_named(cluster: &Cluster, node: NodeId, asked: NodeId, cause: &str) -> Result<()> {
    let (node, status) = (&cluster.nodes[node], printed(cluster, asked, &["status"])?);
    assert!(status.lines().any(|line| line.contains(&node.name) && line.contains(cause)), "{status}");
    assert!(node.log().contains(cause), "{}", node.log());
    let metrics = get(node.metrics_addr, "/metrics")?.1;
    assert!(metrics.contains("storage_failing{} 1") || metrics.contains("storage_failing 1"), "{metrics}");
    assert!(metrics.contains("chainload_storage_errors_total{reason="), "{metrics}");
    Ok(())
}

fn until_it_says(load: &Load, cause: &str) -> Result<()> {
    wait_until(&format!("`run` says {cause:?}"), || load.stderr().contains(cause))
}

#[test]
fn a_closed_port_and_a_mistyped_directory_are_reported_as_that() -> Result<()> {
    let closed = format!("http://{}", TcpListener::bind("127.0.0.1:0")?.local_addr()?);
    for (store, cause) in
        [(&*closed, "Connection refused"), ("/mnt/modles", "/mnt/modles is not a directory")]
    {
        let mut cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
        cluster.nodes[0].store_url = store.into();
        cluster.start_agents([0])?;
        let load = cluster.load(0, &cluster.publish("m", Shape::of(1000))?)?;
        until_it_says(&load, cause)?;
        assert_named(&cluster, 0, 0, cause)?;
    }
    Ok(())
}

#[test]
fn a_peer_with_another_secret_is_reported_as_that() -> Result<()> {
    let mut cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    cluster.nodes[1].store_url = "/mnt/modles".into();
    cluster.start_agents([0])?;
    let first = cluster.agent_command(0);
    let secret = first.get_args().skip_while(|arg| *arg != "--secret-file").nth(1).expect("it has a secret");
    fs::write(secret, "another secret")?;
    cluster.start_agents([1])?;

    let (load, cause) = (cluster.load(1, &cluster.publish("m", Shape::of(1000))?)?, "cluster secret");
    until_it_says(&load, cause)?;
    assert!(cluster.nodes[1].log().contains(cause));
    let status = printed(&cluster, 1, &["status"])?;
    assert!(status.contains("0 not answering, 1 refusing") && status.contains(cause), "{status}");
    Ok(())
}
