mod fleet;

use chainload_client::{AnyRef, CachedVersion, Tier};
use clap::builder::BoolishValueParser;

use super::{Scope, Share, Socket, scope::resolve_among, status::ensure_whole};
use crate::{output, units::size};

#[derive(clap::Args)]
pub struct Args {
    /// Only this version, which may be NAME:TAG, and the nodes that lack it
    #[arg(value_name = "NAME@DIGEST")]
    model: Option<AnyRef>,
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    share: Share,
    /// Print JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.socket.client();
    let targets = args.scope.targets();
    let only = args.model.map(|model| resolve_among(targets.as_ref(), &model, &client)).transpose()?;
    let Some(targets) = targets else {
        let (mut versions, doubt) = client.list_with_doubt()?;
        if let Some(why) = doubt {
            output::note(format_args!("this node may have more than it lists: {why}"));
        }
        versions.retain(|version| only.as_ref().is_none_or(|only| only.digest == version.model.digest));
        return show_local(&versions, args.json);
    };
    let fleet = client.list_fleet(&targets)?;
    let listing = fleet::Listing::of(&fleet, only.as_ref());
    if args.json { output::json(&listing) } else { output::line(&listing) }?;
    let doubts = fleet.nodes.iter().filter_map(|it| Some((&it.member.node, it.cannot_vouch.as_ref()?)));
    for (node, why) in doubts {
        output::note(format_args!("{node} may have more than it lists: {why}"));
    }
    ensure_whole(&fleet, &targets, args.share)?;
    let answered = fleet.nodes.len();
    let in_doubt = fleet.nodes.iter().filter(|it| it.cannot_vouch.is_some() && !it.lacks_only_memory).count();
    anyhow::ensure!(
        in_doubt == 0 || args.share.excuses_the_rest(answered - in_doubt, answered + fleet.silent.len()),
        "this listing is not known to be whole: not every node can verify what it holds"
    );
    Ok(())
}

fn show_local(versions: &[CachedVersion], json: bool) -> anyhow::Result<()> {
    if json {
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
        false if version.part_bytes > 0 => "part ready",
        false if version.is_whole() => "on disk",
        false if version.tiers.is_empty() && version.total_bytes == 0 => "absent",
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
