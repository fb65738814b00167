use chainload_client::{CachedVersion, Tier};
use clap::builder::BoolishValueParser;

use super::Socket;
use crate::{output, units::size};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    socket: Socket,
    /// Print JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let versions = args.socket.client().list()?;
    if args.json {
        return Ok(output::json(&versions)?);
    }
    let header = "VERSION\tSIZE\tACCEL\tRAM\tDISK\tSTATE\tLEASED BY";
    Ok(output::line(output::table(header, versions.iter().map(row)))?)
}

fn row(version: &CachedVersion) -> String {
    let held = |tier| version.tiers.get(&tier).copied().filter(|&bytes| bytes > 0);
    let tiers =
        [Tier::Accel, Tier::Ram, Tier::Disk].map(|tier| held(tier).map_or("-".into(), size)).join("\t");
    let state = match version.ready {
        true => "ready",
        false if held(Tier::Disk) >= Some(version.total_bytes) => "on disk",
        false => "partial",
    };
    let pinned = if version.pinned { ", pinned" } else { "" };
    let holders: Vec<_> = version.holders.iter().map(ToString::to_string).collect();
    let holders = match (version.leased, holders.is_empty()) {
        (false, _) => "-".into(),
        (true, true) => "a process that the agent cannot see".into(),
        (true, false) => holders.join(", "),
    };
    format!("{}\t{}\t{tiers}\t{state}{pinned}\t{holders}", version.model, size(version.total_bytes))
}
