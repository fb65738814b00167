//! `pin`, `unpin` and `evict`, on this node or on many.

use std::time::{Duration, Instant};

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use chainload_client::{
    Error, Refusal, RefusalKind,
    command::{Action, Outcome, Report},
    status::Targets,
};
use clap::builder::BoolishValueParser;
use serde_json::json;

use super::{
    AnyVersionOnNode, Form, Scope, Share,
    scope::{once_mounted, resolve_among},
};
use crate::output;

/// `pin` has no `--timeout`, and must answer within a minute.
const MOUNT_PATIENCE: Duration = Duration::from_secs(45);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    version: AnyVersionOnNode,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    form: Form,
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
    let resolve = || resolve_among(targets.as_ref(), &args.version.model, &client);
    let model = if action == Action::Pin {
        once_mounted(Some(Instant::now() + MOUNT_PATIENCE), resolve)
    } else {
        resolve()
    }?;
    let Some(targets) = targets else {
        let outcome = client.manage(action, &model)?;
        if outcome == Outcome::DoneUntilReboot {
            output::note("this node's --state-dir does not outlast a reboot, so neither does the pin");
        }
        args.form.print_if_json(json!({"model": model, "outcome": outcome}))?;
        if action == Action::EvictDryRun && !args.form.json {
            output::line(format_args!("{}: would be evicted", model.short()))?;
        }
        return Ok(());
    };
    let report = client.command_fleet(action, &model, &targets)?;
    let mut value = json!(report);
    let outcomes =
        report.outcomes.iter().map(|(member, outcome)| json!({"member": member, "outcome": outcome}));
    (value["model"], value["outcomes"]) = (json!(model), outcomes.collect());
    args.form.print(value, render(&report, action))?;
    let fleeting = report.outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::DoneUntilReboot).count();
    if fleeting > 0 {
        output::note(format_args!(
            "on {fleeting} of them the pin lasts only until a reboot, for want of a lasting --state-dir"
        ));
    }
    judge(&report, action, &targets, args.share)?;
    if action != Action::EvictDryRun {
        output::note(match report.is_recorded {
            true => "only registered nodes were checked; any other obeys when it joins or returns",
            false => {
                "only registered nodes were told, since agents without --secret-file obey no recorded order"
            }
        });
    }
    Ok(())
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
        let names = if outcome.is_obeyed(action) { "-".into() } else { nodes.join(",") };
        format!("{}\t{}\t{names}", describe(outcome, action), nodes.len())
    });
    let absent = BTreeSet::from_iter(report.absent.iter().map(|it| &*it.node));
    let absent = (!absent.is_empty()).then(|| {
        let what = if report.is_recorded { "absent: obeys on return" } else { "absent" };
        format!("{what}\t{}\t{}", absent.len(), Vec::from_iter(absent).join(","))
    });
    output::table("OUTCOME\tNODES\tWHICH", rows.chain(absent))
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
        (Outcome::Failed(cause) | Outcome::Unsure(cause), _) => cause,
        (Outcome::NoAnswer, _) => "not answering",
    }
}

/// Succeeds only if every node that was meant has obeyed, or is absent and will.
fn judge(report: &Report, action: Action, targets: &Targets, share: Share) -> anyhow::Result<()> {
    if let Some(why) = &report.registry_error {
        let kind = if report.is_recorded { RefusalKind::OutcomeUnknown } else { RefusalKind::Failed };
        let cause = format!("this may have reached only part of the fleet, so repeat it later: {why}");
        return Err(Error::Refused(Refusal::new(kind, cause)).into());
    }
    // A node that is named is insisted on.
    let absent = report.absent.iter().filter(|it| !targets.nodes.contains(&it.node));
    if let Some(names) = targets.unmatched(report.outcomes.iter().map(|(member, _)| member).chain(absent)) {
        let is_named = |node| targets.nodes.contains(node);
        let will_obey = report.is_recorded && report.absent.iter().any(|it| is_named(&it.node));
        let advice =
            if will_obey { "the command is recorded, and is obeyed on return" } else { "check the name" };
        bail!("the fleet has no {names} that is running; {advice}");
    }
    let missed = if report.is_recorded || action == Action::EvictDryRun { 0 } else { report.absent.len() };
    let outcomes = report.outcomes.iter().map(|(_, outcome)| outcome);
    let failures = Vec::from_iter(outcomes.filter(|outcome| !outcome.is_obeyed(action)));
    let (kind, advice) = match failures.iter().max() {
        None if missed == 0 => return Ok(()),
        Some(Outcome::NotCached) => (RefusalKind::NotCached, "prefetch the version there"),
        Some(Outcome::Leased | Outcome::Pinned | Outcome::Loading) => {
            (RefusalKind::InUse, "stop its readers or unpin it there")
        }
        Some(Outcome::Unsure(_) | Outcome::NoAnswer) if action != Action::EvictDryRun => {
            (RefusalKind::OutcomeUnknown, "see to those nodes")
        }
        _ => (RefusalKind::Failed, "see to those nodes"),
    };
    let then = match action {
        Action::EvictDryRun => "",
        _ if report.is_recorded
            && matches!(failures.iter().max(), Some(Outcome::Unsure(_) | Outcome::NoAnswer)) =>
        {
            ", and repeat this; those that gave no clear answer may still obey"
        }
        _ => ", and repeat this",
    };
    let (count, nodes) = (failures.len() + missed, report.outcomes.len() + missed);
    let verb = if action == Action::EvictDryRun { "would" } else { "did" };
    let cause = format!("{count} of {nodes} nodes {verb} not obey; {advice}{then}");
    if share.excuses_the_rest(nodes - count, nodes) {
        output::note(cause);
        return Ok(());
    }
    Err(Error::Refused(Refusal::new(kind, cause)).into())
}
