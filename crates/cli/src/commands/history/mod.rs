//! `history`: the fleet's last restart, its slowest servers, and why they were slow.

mod cause;
mod report;
mod restart;
#[cfg(test)]
mod tests;
mod timeline;

use std::time::Duration;

use chainload_client::history::unix_seconds;
use clap::builder::BoolishValueParser;

use self::restart::Restart;
use super::{Share, Socket, TargetFlags, status::ensure_whole};
use crate::{output, units::parse_duration};

#[derive(clap::Args)]
pub struct Args {
    /// Only the loads of this model, which may be an adapter
    #[arg(value_name = "NAME", value_parser = parse_name)]
    name: Option<String>,
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    targets: TargetFlags,
    #[command(flatten)]
    share: Share,
    /// The loads that began within this time, such as 10m [default: those of the last restart]
    #[arg(long, env = "CHAINLOAD_SINCE", value_name = "TIME", value_parser = parse_duration)]
    since: Option<Duration>,
    /// Draw it too
    #[arg(long, env = "CHAINLOAD_TIMELINE", value_parser = BoolishValueParser::new())]
    timeline: bool,
    /// Print every node's loads, as one line of JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let targets = args.targets.into();
    let fleet = args.socket.client().history_within(&targets, args.name, args.since)?;
    let restart = Restart::find(&fleet, unix_seconds(), args.since);
    if args.json {
        output::json(&restart)?;
    } else {
        output::line(report::render(&restart))?;
        if args.timeline && !restart.servers.is_empty() {
            output::line(format_args!("\n{}", timeline::draw(&restart)))?;
        }
    }
    ensure_whole(&fleet, &targets, args.share)
}

fn parse_name(name: &str) -> Result<String, &'static str> {
    let version = format!("{name}@{}", "0".repeat(64)).parse::<chainload_client::ModelRef>();
    version.map(|it| it.name).map_err(|_| "give a model's name, with no digest or tag")
}
