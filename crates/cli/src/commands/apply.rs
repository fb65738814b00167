//! `apply`: makes a file's list of models the one that the fleet keeps warm.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_client::{
    AnyRef, Error, Refusal, RefusalKind, Tier,
    labels::Condition,
    status::{Declaration, Targets},
};
use clap::builder::BoolishValueParser;
use serde::Deserialize;

use super::{
    Form, Share, Socket, note_choice,
    prefetch::staging::{await_staging, left, timed_out},
};
use crate::{output, units::parse_duration};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with a list of `models`
    file: PathBuf,
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    form: Form,
    // As for `prefetch`: off, so that exit code 0 means staged.
    /// Return once it is recorded; `chainload status` shows the progress
    #[arg(long, env = "CHAINLOAD_DETACH", value_parser = BoolishValueParser::new())]
    detach: bool,
    /// Give up after this time, and exit with 124; the nodes go on if it has been recorded
    #[arg(long, env = "CHAINLOAD_TIMEOUT", value_name = "TIME", value_parser = parse_duration)]
    timeout: Option<Duration>,
}

/// A file without the list is a mistake, and must not end every declaration.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    models: Vec<Model>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Model {
    model: String,
    tier: Option<Tier>,
    #[serde(default)]
    only: Vec<String>,
    #[serde(default)]
    domains: Vec<String>,
    #[serde(default)]
    nodes: Vec<String>,
    #[serde(default)]
    select: Vec<Condition>,
    #[serde(default)]
    pin: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let deadline = args.timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    let (client, path) = (args.socket.client().until(deadline), args.file.display());
    let bad = |cause: String| {
        Error::Refused(Refusal::new(RefusalKind::BadRequest, format_args!("{path}: {cause}")))
    };
    let text = fs::read_to_string(&args.file).with_context(|| format!("cannot read {path}"))?;
    let explain = |error| match error {
        Error::NoAgent { .. } if left(deadline).is_zero() => {
            timed_out("the agent to record it; `chainload status` shows whether it had gone through".into())
        }
        error => error.into(),
    };
    let mut declarations = Vec::new();
    for Model { model: name, tier, only, domains, nodes, select, pin } in
        toml::from_str::<File>(&text).map_err(|it| bad(it.to_string()))?.models
    {
        let given = name.parse::<AnyRef>().map_err(|it| bad(it.to_string()))?;
        let model = client.resolve_any(&given).map_err(explain)?;
        note_choice(&given, &model);
        declarations.push(Declaration {
            name,
            model,
            only,
            tier,
            targets: Targets { domains, nodes, select },
            pin,
        });
    }
    let rollouts = client.apply(declarations).map_err(explain)?;
    if !args.form.json {
        output::line(format_args!("models declared: {}", rollouts.len()))?;
    }
    // One status speaks of every model with those targets.
    let mut last = None;
    for rollout in rollouts {
        if args.detach {
            args.form.print_if_json(serde_json::json!({"rollout": rollout}))?;
        } else {
            let targets = rollout.targets.clone();
            let known = last.take().and_then(|(its, fleet)| (its == targets).then_some(fleet));
            last = Some((targets, await_staging(&client, rollout, known, args.share, deadline, args.form)?));
        }
    }
    Ok(())
}
