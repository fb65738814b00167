//! `prefetch` records a rollout and then only watches it: the agents carry on without this process.

mod attendance;

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use chainload_client::{
    AnyRef, Client, Error, Progress, Refusal, RefusalKind, Stage, Tier,
    status::{FleetStatus, Rollout, Staging, Targets},
};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use serde_json::{Value, json};

use self::attendance::Attendance;
use super::{AnyVersionOnNode, Form, Share, TargetFlags, absent, note_choice, scope::resolve_among, status};
use crate::{output, progress::Meter, units::parse_duration};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    version: AnyVersionOnNode,
    #[command(flatten)]
    targets: TargetFlags,
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    form: Form,
    /// Stage only the files that match, as for `run`; it may be repeated
    #[arg(long, env = "CHAINLOAD_ONLY", value_name = "GLOB", value_delimiter = ',')]
    only: Vec<String>,
    /// Where to stage it [default: the best memory tier with room]
    #[arg(long, env = "CHAINLOAD_TIER")]
    #[arg(value_parser = PossibleValuesParser::new(["accel", "ram", "disk"]).try_map(|tier| tier.parse::<Tier>()))]
    tier: Option<Tier>,
    /// For at least how long nodes that join or restart stage it too
    #[arg(long, env = "CHAINLOAD_LIFETIME", value_name = "TIME", value_parser = parse_duration, default_value = "24h")]
    lifetime: Duration,
    // Frees the terminal, and makes no rollout quicker. Off, so that exit code 0 means staged. Turn it on if
    // something else watches `status`. Nothing was measured, and it has no journal entry.
    /// Return at once; `chainload status` shows the progress
    #[arg(long, env = "CHAINLOAD_DETACH", value_parser = BoolishValueParser::new())]
    detach: bool,
    /// Give up after this time, and exit with 124; the rollout goes on if it has started
    #[arg(long, env = "CHAINLOAD_TIMEOUT", value_name = "TIME", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// End every rollout of this version instead
    #[arg(long, env = "CHAINLOAD_CANCEL", value_parser = BoolishValueParser::new())]
    cancel: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let deadline = args.timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    let (client, label) = (args.version.socket.client().until(deadline), args.version.model.short());
    let explain = |error| {
        match error {
        Error::NoAgent { .. } if left(deadline).is_zero() => {
            timed_out(match args.cancel {
true => "the agent; `chainload status` shows whether the rollout was cancelled".into(),
false => "the agent to start the rollout; the start is withdrawn, and `chainload status` shows whether it had gone through".into(),
})
        }
        error => error.into(),
    }
    };
    // Not its variable, which may be exported for `run`.
    let names_a_tier = std::env::args_os().any(|it| it.as_encoded_bytes().starts_with(b"--tier"));
    let names_places = args.targets.domains.iter().chain(&args.targets.nodes).any(|it| !it.is_empty());
    if args.cancel
        && (names_places || !args.targets.select.is_empty() || !args.only.is_empty() || names_a_tier)
    {
        let cause = "--cancel ends every rollout of the version, so it takes no --domains or --nodes, and no --select or --only, nor --tier";
        return Err(Error::Refused(Refusal::new(RefusalKind::BadRequest, cause)).into());
    }
    super::run::part_of(&args.version.model, args.only.clone())?;
    let model = match (client.resolve_any(&args.version.model), &args.version.model) {
        (Err(Error::Refused(_)), name @ AnyRef::Version(_)) if args.cancel => {
            resolve_among(Some(&Targets::default()), name, &client)?
        }
        (found, _) => found.map_err(explain)?,
    };
    note_choice(&args.version.model, &model);
    if args.cancel {
        client.cancel_prefetch(&model).map_err(explain)?;
        return Ok(args.form.print(
            json!({"model": model}),
            format_args!("{label}: cancelled; what was staged stays as cache"),
        )?);
    }
    let rollout = client
        .prefetch_only(&model, args.only, args.tier, &args.targets.into(), args.lifetime)
        .map_err(explain)?;
    if args.detach {
        if rollout.targets != Targets::default() {
            let fleet = status::poll(&client, &rollout.targets)?;
            let unheard = fleet.silent.iter().chain(&fleet.stopped);
            match (
                absent(&rollout.targets, fleet.nodes.iter().map(|it| &it.member).chain(unheard)),
                fleet.registry_error,
            ) {
                (None, _) => {}
                (Some(_), Some(why)) => {
                    bail!("the rollout has started, but its targets could not be checked: {why}")
                }
                (Some(names), None) => return Err(no_such_target(&names)),
            }
        }
        return Ok(args.form.print(json!({"rollout": rollout}), format_args!("{label}: rollout started"))?);
    }
    await_staging(&client, rollout, args.share, deadline, args.form)
}

/// Succeeds once the targets that are running have staged it.
pub fn await_staging(
    client: &Client,
    mut rollout: Rollout,
    share: Share,
    deadline: Option<Instant>,
    form: Form,
) -> anyhow::Result<()> {
    let (fleet, lost) = watch(client, &mut rollout, share, deadline)?;
    let (model, label) = (&rollout.model, rollout.declared.clone().unwrap_or(rollout.model.short()));
    if fleet.nodes.iter().any(|it| it.retired.contains(&model.digest)) {
        super::warn_of_retirement(model);
    }
    let tally = status::Tally::of(&rollout, &fleet);
    form.print(summary(&fleet, &rollout, tally.nodes), format_args!("{label}: {tally}"))?;
    if !form.json
        && let Some(names) =
            fleet.stopped.iter().map(|it| it.node.clone()).reduce(|all, next| format!("{all},{next}"))
    {
        output::line(format_args!("Absent, and will stage it on return: {names}"))?;
    }
    if share.excuses_the_rest(tally.staged, tally.nodes) {
        if !form.json {
            name_the_rest(&fleet, &rollout)?;
        }
    } else if let Some(&refusal) = tally.failures.first() {
        if let Some(command) = way_back(&rollout) {
            output::note(format_args!(
                "the rollout that this one replaced is over; to go back, run `{command}`"
            ));
        }
        let failed = format!("{} of {} nodes could not stage it", tally.failures.len(), tally.nodes);
        return Err(Error::Refused(refusal.clone())).context(failed);
    } else if let Some(names) = lost {
        bail!("{names} did not answer, or cannot hear the registry; the rollout goes on");
    }
    if let Some(why) = &fleet.registry_error {
        bail!("the rollout goes on, but may have more targets: {why}");
    }
    match absent(&rollout.targets, fleet.nodes.iter().map(|node| &node.member).chain(&fleet.silent)) {
        // A declared pool may have been scaled to nothing.
        Some(names) if rollout.declared.is_some() => output::note(no_such_target(&names)),
        Some(names) => return Err(no_such_target(&names)),
        None => {}
    }
    Ok(())
}

fn summary(fleet: &FleetStatus, rollout: &Rollout, nodes: usize) -> Value {
    let (mut staged, mut staging, mut failed) = (Vec::new(), Vec::new(), Vec::new());
    for node in fleet.nodes.iter().filter(|it| rollout.targets.include(&it.member)) {
        match node.staging(rollout) {
            Some(Staging::Staged) => staged.push(&node.member),
            Some(Staging::Failed(refusal)) => failed.push(json!({"member": node.member, "refusal": refusal})),
            Some(Staging::Running) | None => staging.push(&node.member),
        }
    }
    json!({
        "rollout": rollout, "nodes": nodes, "staged": staged, "staging": staging, "failed": failed,
        "silent": fleet.silent, "stopped": fleet.stopped, "registry_error": fleet.registry_error,
    })
}

fn no_such_target(names: &str) -> anyhow::Error {
    anyhow::anyhow!("the fleet has no {names}; check the name, or it will be staged on joining")
}

fn name_the_rest(fleet: &FleetStatus, rollout: &Rollout) -> std::io::Result<()> {
    let mut behind = Vec::new();
    for node in &fleet.nodes {
        match node.staging(rollout) {
            Some(Staging::Staged) => {}
            Some(Staging::Failed(refusal)) => output::line(format_args!("Failed: {refusal}"))?,
            Some(Staging::Running) | None => behind.push(&*node.member.node),
        }
    }
    let silent = fleet.silent.iter().map(|it| &*it.node).collect();
    let mut groups =
        [("Still staging", behind), ("Not answering", silent)].into_iter().filter(|it| !it.1.is_empty());
    groups.try_for_each(|(what, names)| output::line(format_args!("{what}: {}", names.join(","))))
}

/// The command that puts the replaced version back in this rollout's place.
fn way_back(Rollout { previous, previous_only, tier, targets, .. }: &Rollout) -> Option<String> {
    let mut command = format!("chainload prefetch {}", previous.as_ref()?);
    command.extend(tier.map(|tier| format!(" --tier {tier}")));
    for (flag, names) in [("--domains", &targets.domains), ("--nodes", &targets.nodes)] {
        command.extend((!names.is_empty()).then(|| format!(" {flag} {}", names.join(","))));
    }
    command.extend(targets.selector().map(|it| format!(" --select '{it}'")));
    command.extend(previous_only.iter().map(|it| format!(" --only '{}'", it.replace('\'', r"'\''"))));
    Some(command)
}

/// Until enough targets have staged the version, or every one has, or has failed to, or stayed silent. Also names the last kind.
/// If someone repeats the same command meanwhile, `rollout` becomes theirs.
fn watch(
    client: &Client,
    rollout: &mut Rollout,
    share: Share,
    deadline: Option<Instant>,
) -> anyhow::Result<(FleetStatus, Option<String>)> {
    let mut attendance = Attendance::default();
    let (mut meter, mut detail) = (Meter::new(rollout.model.short()), "no answer yet".to_owned());
    loop {
        let mut fleet = status::poll(client, &rollout.targets)?;
        if left(deadline).is_zero() {
            return Err(timed_out(format!("the rollout, which goes on: {detail}")));
        }
        let lasting_doubt = fleet.registry_error.take_if(|_| fleet.lacks_only_labels);
        if let Some(repeat) = fleet.rollouts.iter().find(|other| repeats(other, rollout)) {
            *rollout = repeat.clone();
        }
        let lost = attendance.take(&fleet, rollout, Instant::now());
        let tally = status::Tally::of(rollout, &fleet);
        if fleet.registry_error.is_none() {
            let stands = fleet.rollouts.iter().any(|other| other.id == rollout.id);
            ensure!(stands, "the rollout of {} was cancelled or replaced, or expired", rollout.model.short());
            if tally.pending() == lost.len() || share.excuses_the_rest(tally.staged, tally.nodes) {
                fleet.registry_error = lasting_doubt;
                return Ok((fleet, (!lost.is_empty()).then(|| lost.join(","))));
            }
        }
        detail = fleet.registry_error.clone().unwrap_or_else(|| tally.to_string());
        if fleet.registry_error.is_none() && !fleet.silent.is_empty() {
            let mut names: Vec<_> = fleet.silent.iter().map(|member| member.node.clone()).collect();
            names.sort();
            detail += &format!("; no answer from {}", status::some_of(&names));
        }
        meter.show(tally.held_bytes, tally.total_bytes, &detail);
        thread::sleep(status::pause(&fleet, Duration::from_millis(200)).min(left(deadline)));
    }
}

fn repeats(new: &Rollout, old: &Rollout) -> bool {
    new.number > old.number
        && (&new.model, &new.only, new.tier, &new.targets) == (&old.model, &old.only, old.tier, &old.targets)
}

fn left(deadline: Option<Instant>) -> Duration {
    deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()))
}

fn timed_out(waiting_for: String) -> anyhow::Error {
    let last = Progress { stage: Stage::Fetching, waiting_for: Some(waiting_for), ..Progress::default() };
    Error::TimedOut { last }.into()
}
