//! No fleet command passes over a live agent in silence.

mod absent;
mod ailing_etcd;
mod later;
mod moved;
mod namesakes;
mod replays;

use chainload_lab::{Fault, Model, Shape, Tiers};
use rustix::process::Signal;

use super::{gate::Gate, *};
use crate::{
    cli::{cached, json, printed},
    rollouts::start_joined,
};

pub fn held_by(cluster: &Cluster, nodes: &[NodeId]) -> Result<Model> {
    let model = cluster.publish("llama", Shape::of(100_000))?;
    nodes.iter().try_for_each(|&node| cluster.load(node, &model)?.served().map(drop))?;
    // A command that is given now must not pass for one that the load did not see. This waits for its registry too.
    nodes
        .iter()
        .filter(|&&it| is_connected(cluster, it))
        .try_for_each(|&it| outcome(cluster, it, &["status", "--nodes=none"]).map(drop))?;
    Ok(model)
}

/// Repeats it while the asked agent doubts its list, or a rollout is still at work, as on a busy machine.
pub fn evict_everywhere(cluster: &Cluster, model: &Model) -> Result<(i32, String)> {
    let mut last = Default::default();
    wait_until("the list is trusted", || {
        last = outcome(cluster, 0, &["evict", &model.reference, "--fleet"]).unwrap();
        !last.1.contains("only part") && !last.1.contains("kept: loading")
    })?;
    Ok(last)
}

/// The exit code that a fleet command which has failed with these words must have.
pub fn code_for(said: &str) -> i32 {
    if said.contains("may still obey") || said.contains("may have reached only part") { 74 } else { 1 }
}

pub fn stop(cluster: &Cluster, node: NodeId) -> Result<()> {
    cluster.nodes[node].signal(Signal::TERM)?;
    wait_until("it has stopped", || cluster.nodes[node].exit_status().is_some())
}
