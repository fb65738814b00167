//! `forget`: a disk that has left this node.

use anyhow::ensure;
use chainload_client::{labels::Condition, status::Targets};

use super::{Form, Socket};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// Nodes that have been removed, joined by commas
    #[arg(long, env = "CHAINLOAD_NODES", value_name = "NAMES", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Domains or sites from which nodes have been removed
    #[arg(long, env = "CHAINLOAD_DOMAINS", value_name = "NAMES", value_delimiter = ',')]
    domains: Vec<String>,
    /// The labels of nodes that have been removed
    #[arg(long, env = "CHAINLOAD_SELECT", value_name = "LABELS", value_delimiter = ',')]
    select: Vec<Condition>,
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    form: Form,
}

pub fn run(Args { nodes, domains, select, socket, form }: Args) -> anyhow::Result<()> {
    let (client, targets) = (socket.client(), Targets { domains, nodes, select });
    if targets == Targets::default() {
        client.forget()?;
    } else {
        // A script that removes a node must not give up this one's disk or pins.
        let running = client.status(&targets)?.nodes.into_iter().map(|it| it.member.node);
        let named = Vec::from_iter(running.filter(|it| targets.nodes.contains(it)));
        ensure!(
            named.is_empty(),
            "their agents are running, so these stay in the fleet: {}",
            named.join(",")
        );
        output::note("nothing has changed, since a node whose agent has stopped leaves the fleet by itself");
    }
    Ok(form.print_if_json(serde_json::json!({}))?)
}
