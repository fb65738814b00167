//! `pin`, `unpin` and `evict`, on this node or on many.

use std::collections::BTreeMap;

use anyhow::bail;
use chainload_client::{
    Error, Refusal, RefusalKind,
    command::{Action, Outcome, Report},
    status::Targets,
};
use clap::builder::BoolishValueParser;

use super::{Scope, Share, VersionOnNode, absent, scope::resolve_among};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    version: VersionOnNode,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    share: Share,
}

#[derive(clap::Args)]
pub struct EvictArgs {
    #[command(flatten)]
    args: Args,
    /// Say what would happen, and change nothing
    #[arg(long, env = "CHAINLOAD_DRY_RUN", value_parser = BoolishValueParser::new())]
    dry_run: bool,
}

pub fn evict(EvictArgs { args, dry_run }: EvictArgs) -> anyhow::Result<()> {
    run(args, if dry_run { Action::EvictDryRun } else { Action::Evict })
}

pub fn run(args: Args, action: Action) -> anyhow::Result<()> {
    let client = args.version.socket.client();
    let targets = args.scope.targets();
    let model = resolve_among(targets.as_ref(), &args.version.model, &client)?;
    let Some(targets) = targets else {
        if matches!(action, Action::Evict | Action::EvictDryRun) {
            if let Some(rollout) = client.evict(&model, action == Action::EvictDryRun)? {
                output::note(format_args!(
                    "a rollout would bring it back if this agent restarts; end it with `chainload prefetch {rollout} --cancel`"
                ));
            }
        } else if client.manage(action, &model)? == Outcome::DoneUntilReboot {
            output::note("this node's --state-dir does not outlast a reboot, so neither does the pin");
        }
        if action == Action::EvictDryRun {
            output::line(format_args!("{}: would be evicted", model.short()))?;
        }
        return Ok(());
    };
    let report = client.command_fleet(action, &model, &targets)?;
    output::line(render(&report, action))?;
    let fleeting = report.outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::DoneUntilReboot).count();
    if fleeting > 0 {
        output::note(format_args!(
            "on {fleeting} of them the pin lasts only until a reboot, for want of a lasting --state-dir"
        ));
    }
    judge(&report, action, &targets, args.share)
}

/// Nodes that obeyed are only counted.
fn render(report: &Report, action: Action) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (member, outcome) in &report.outcomes {
        let outcome = if *outcome == Outcome::DoneUntilReboot { &Outcome::Done } else { outcome };
        groups.entry(outcome).or_default().push(&*member.node);
    }
    let rows = groups.into_iter().map(|(outcome, mut nodes)| {
        nodes.sort();
        let names = if is_obeyed(outcome, action) { "-".into() } else { nodes.join(",") };
        format!("{}\t{}\t{names}", describe(outcome, action), nodes.len())
    });
    let mut text = output::table("OUTCOME\tNODES\tWHICH", rows);
    if let (Action::Evict | Action::EvictDryRun, Some(rollout)) = (action, report.rollouts.first()) {
        text += "\nA rollout would bring it back to nodes that restart or join.";
        // In full, since this node may no longer know what a short digest means.
        text += &format!(" End it with `chainload prefetch {} --cancel`.", rollout.model);
    }
    text
}

fn describe(outcome: &Outcome, action: Action) -> &str {
    match (outcome, action) {
        (Outcome::Done, Action::Pin) | (Outcome::DoneUntilReboot, _) => "pinned",
        (Outcome::Done, Action::Unpin) => "unpinned",
        (Outcome::Done, Action::Evict) => "evicted",
        (Outcome::Done, Action::EvictDryRun) => "would be evicted",
        (Outcome::NotCached, _) => "not cached",
        (Outcome::Leased, _) => "kept: leased",
        (Outcome::Pinned, _) => "kept: pinned",
        (Outcome::Loading, _) => "kept: loading",
        (Outcome::Failed(cause), _) => cause,
        (Outcome::NoAnswer, _) => "not answering",
    }
}

fn is_obeyed(outcome: &Outcome, action: Action) -> bool {
    matches!(outcome, Outcome::Done | Outcome::DoneUntilReboot)
        || (*outcome == Outcome::NotCached && action != Action::Pin)
}

/// Succeeds only if every node that was meant is known to have obeyed.
fn judge(report: &Report, action: Action, targets: &Targets, share: Share) -> anyhow::Result<()> {
    if let Some(why) = &report.registry_error {
        bail!("this may have reached only part of the fleet, so repeat it later: {why}");
    }
    if let Some(names) = absent(targets, report.outcomes.iter().map(|(member, _)| member)) {
        bail!("the fleet has no {names}; check the name, or repeat this once it is back");
    }
    let outcomes = report.outcomes.iter().map(|(_, outcome)| outcome);
    let failures: Vec<_> = outcomes.filter(|outcome| !is_obeyed(outcome, action)).collect();
    let (kind, advice) = match failures.iter().max() {
        None => return Ok(()),
        Some(Outcome::NotCached) => (RefusalKind::NotCached, "prefetch the version there first"),
        Some(Outcome::Leased | Outcome::Pinned | Outcome::Loading) => {
            (RefusalKind::InUse, "stop its readers or unpin it there, and repeat this")
        }
        Some(Outcome::NoAnswer) => (
            RefusalKind::Failed,
            "repeat this once they can, or use `chainload forget --nodes` for those that have gone for good",
        ),
        Some(_) => (RefusalKind::Failed, "nothing is remembered, so repeat this once they can"),
    };
    let (count, nodes) = (failures.len(), report.outcomes.len());
    let verb = if action == Action::EvictDryRun { "would" } else { "did" };
    let cause = format!("{count} of {nodes} nodes {verb} not obey; {advice}");
    if share.excuses_the_rest(nodes - count, nodes) {
        output::note(cause);
        return Ok(());
    }
    Err(Error::Refused(Refusal::new(kind, cause)).into())
}
