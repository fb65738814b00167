//! `forget`: nodes that have left the fleet, or a disk that has left this node.

use anyhow::bail;
use chainload_client::{
    command::Forgotten,
    labels::Condition,
    status::{Member, Targets},
};

use super::{Socket, absent};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// Forget these nodes, joined by commas
    #[arg(long, env = "CHAINLOAD_NODES", value_name = "NAMES", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Forget the absent nodes of these domains or sites
    #[arg(long, env = "CHAINLOAD_DOMAINS", value_name = "NAMES", value_delimiter = ',')]
    domains: Vec<String>,
    /// Forget the absent nodes with all these labels; it narrows --domains and --nodes
    #[arg(long, env = "CHAINLOAD_SELECT", value_name = "LABELS", value_delimiter = ',')]
    select: Vec<Condition>,
    #[command(flatten)]
    socket: Socket,
}

pub fn run(Args { nodes, domains, select, socket }: Args) -> anyhow::Result<()> {
    let (client, targets) = (socket.client(), Targets { domains, nodes, select });
    if targets == Targets::default() {
        return Ok(client.forget()?);
    }
    let Forgotten { forgotten, running } = client.forget_nodes(&targets)?;
    for Member { node, domain, addr, .. } in &forgotten {
        output::line(format_args!("forgot {node} in {domain}, which was at {addr}"))?;
    }
    // So that a script may repeat it.
    if let Some(names) = absent(&targets, forgotten.iter().chain(&running)) {
        output::note(format_args!("the fleet has no {names}"));
    }
    let has = |members: &[Member], name: &String| members.iter().any(|it| it.node == *name);
    let kept = targets.nodes.iter().filter(|name| has(&running, name) && !has(&forgotten, name));
    if let Some(names) = kept.cloned().reduce(|all, next| format!("{all},{next}")) {
        bail!("not forgotten, since their agents are running: {names}; stop those first");
    }
    Ok(())
}
