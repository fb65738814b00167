//! Waiting for a rollout's targets, and saying what came of it.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use chainload_client::{
    Client, Error, Progress, Stage,
    status::{FleetStatus, Rollout, Staging},
};
use serde_json::{Value, json};

use super::attendance::Attendance;
use crate::{
    commands::{Form, Share, status},
    output,
    progress::Meter,
};

/// Succeeds once the targets that are running have staged it, and gives their status. It begins with one that is `known`.
pub fn await_staging(
    client: &Client,
    mut rollout: Rollout,
    known: Option<FleetStatus>,
    share: Share,
    deadline: Option<Instant>,
    form: Form,
) -> anyhow::Result<FleetStatus> {
    let (fleet, lost) = watch(client, &mut rollout, known, share, deadline)?;
    let (model, label) = (&rollout.model, rollout.declared.clone().unwrap_or(rollout.model.short()));
    if fleet.nodes.iter().any(|it| it.retired.contains(&model.digest)) {
        crate::commands::warn_of_retirement(model);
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
    let present = || fleet.nodes.iter().map(|node| &node.member).chain(&fleet.silent);
    let lack = match rollout.targets.unmatched(present().chain(&fleet.stopped)) {
        Some(names) => Some(no_such_target(&names)),
        None => rollout.targets.unmatched(present()).map(|names| {
            anyhow::anyhow!("the fleet has no {names} that is running; it will be staged on its return")
        }),
    };
    match lack {
        // A declared pool may have been scaled to nothing.
        Some(lack) if rollout.declared.is_some() => output::note(lack),
        Some(lack) => return Err(lack),
        None => {}
    }
    Ok(fleet)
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

pub fn no_such_target(names: &str) -> anyhow::Error {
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
    mut known: Option<FleetStatus>,
    share: Share,
    deadline: Option<Instant>,
) -> anyhow::Result<(FleetStatus, Option<String>)> {
    let mut attendance = Attendance::default();
    let (mut meter, mut detail) = (Meter::new(rollout.model.short()), "no answer yet".to_owned());
    loop {
        let mut fleet = known.take().map_or_else(|| status::poll(client, &rollout.targets), Ok)?;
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
    // A declared tag is awaited wherever it moves.
    let is_same = new.model == old.model || new.declared.is_some() && new.declared == old.declared;
    is_same
        && new.number > old.number
        && (new.declared.is_some(), new.pin) == (old.declared.is_some(), old.pin)
        && (&new.only, new.tier, &new.targets) == (&old.only, old.tier, &old.targets)
}

pub fn left(deadline: Option<Instant>) -> Duration {
    deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()))
}

pub fn timed_out(waiting_for: String) -> anyhow::Error {
    let last = Progress { stage: Stage::Fetching, waiting_for: Some(waiting_for), ..Progress::default() };
    Error::TimedOut { last }.into()
}
