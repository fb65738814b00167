mod report;
mod tally;

use std::{
    io::{self, IsTerminal, Write},
    thread,
    time::Duration,
};

use anyhow::bail;
use chainload_client::{
    Client, Error,
    status::{FleetStatus, Targets},
};
use clap::builder::BoolishValueParser;
pub use report::some_of;
pub use tally::Tally;

use super::{Share, Socket, TargetFlags};
use crate::output;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    targets: TargetFlags,
    #[command(flatten)]
    share: Share,
    /// Keep showing it, until interrupted
    #[arg(long, env = "CHAINLOAD_WATCH", value_parser = BoolishValueParser::new())]
    watch: bool,
    /// Print everything, as one line of JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (client, targets) = (args.socket.client(), args.targets.into());
    let show = |fleet: &FleetStatus| match args.json {
        true => serde_json::to_string(fleet),
        false => Ok(report::render(fleet, &targets)),
    };
    let mut fleet = client.status(&targets)?;
    if !args.watch {
        output::line(show(&fleet)?)?;
        return ensure_whole(&fleet, &targets, args.share);
    }
    let before = match (args.json, io::stdout().is_terminal()) {
        (true, _) => "",
        (false, true) => CLEAR_SCREEN,
        (false, false) => "\n",
    };
    // It ends when nobody reads any more.
    while writeln!(io::stdout(), "{before}{}", output::harmless(show(&fleet)?)).is_ok() {
        thread::sleep(pause(&fleet, Duration::from_secs(1)));
        fleet = poll(&client, &targets)?;
    }
    Ok(())
}

/// Fails if a listing lacks, or may lack, a node that it was meant to have.
pub fn ensure_whole(fleet: &FleetStatus, targets: &Targets, share: Share) -> anyhow::Result<()> {
    note_stopped(fleet);
    // An agent needs no registry to speak of itself.
    let is_local = targets.domains.is_empty() && targets.nodes == [&*fleet.asked];
    if let Some(why) = fleet.registry_error.as_ref().filter(|_| !is_local) {
        bail!("this listing is not known to be whole: {why}");
    }
    if let Some(names) = targets.unmatched(fleet.nodes.iter().map(|node| &node.member).chain(&fleet.silent)) {
        bail!("the fleet has no {names}; check the name");
    }
    let mut silent: Vec<_> = fleet.silent.iter().map(|member| member.node.clone()).collect();
    silent.sort();
    if share.excuses_the_rest(fleet.nodes.len(), fleet.nodes.len() + silent.len()) {
        output::note(format_args!("no answer from {}", silent.join(",")));
    } else if !silent.is_empty() {
        bail!("this listing is not known to be whole: no answer from {}", some_of(&silent));
    }
    Ok(())
}

/// Names the agents that an answer leaves out because they are not running.
pub fn note_stopped(fleet: &FleetStatus) {
    let mut names: Vec<_> = fleet.stopped.iter().map(|member| member.node.clone()).collect();
    names.sort();
    if !names.is_empty() {
        output::note(format_args!("absent, and not counted: {}", some_of(&names)));
    }
}

/// For watchers, which outlast a restart of the local agent.
pub fn poll(client: &Client, targets: &Targets) -> Result<FleetStatus, Error> {
    match client.status(targets) {
        Err(error @ Error::NoAgent { .. }) => {
            Ok(FleetStatus { registry_error: Some(error.to_string()), ..FleetStatus::default() })
        }
        outcome => outcome,
    }
}

/// One watcher costs the fleet at most 500 questions a second.
pub fn pause(fleet: &FleetStatus, least: Duration) -> Duration {
    least.max(Duration::from_millis(2) * fleet.nodes.len() as u32)
}
