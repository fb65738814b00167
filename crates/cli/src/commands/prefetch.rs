//! `prefetch` records a rollout and then only watches it: the agents carry on without this process.

mod attendance;
pub mod staging;

use std::time::{Duration, Instant};

use anyhow::bail;
use chainload_client::{AnyRef, Error, Refusal, RefusalKind, Tier, status::Targets};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use serde_json::json;

use self::staging::{await_staging, left, no_such_target, timed_out};
use super::{
    AnyVersionOnNode, Form, Share, TargetFlags, note_choice,
    scope::{once_mounted, resolve_among},
    status,
};
use crate::units::parse_duration;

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
    let resolve = || match (client.resolve_any(&args.version.model), &args.version.model) {
        (Err(Error::Refused(_)), name @ AnyRef::Version(_)) if args.cancel => {
            resolve_among(Some(&Targets::default()), name, &client)
        }
        (found, _) => found.map_err(explain),
    };
    let model = if args.cancel { resolve() } else { once_mounted(deadline, resolve) }?;
    note_choice(&args.version.model, &model);
    if args.cancel {
        client.cancel_prefetch(&model).map_err(explain)?;
        return Ok(args.form.print(
            json!({"model": model}),
            format_args!("{label}: cancelled; what was staged stays as cache"),
        )?);
    }
    let targets = args.targets.into();
    let start = || client.prefetch_only(&model, args.only.clone(), args.tier, &targets, args.lifetime);
    let rollout = once_mounted(deadline, || start().map_err(explain))?;
    if args.detach {
        if rollout.targets != Targets::default() {
            let fleet = status::poll(&client, &rollout.targets)?;
            let unheard = fleet.silent.iter().chain(&fleet.stopped);
            match (
                rollout.targets.unmatched(fleet.nodes.iter().map(|it| &it.member).chain(unheard)),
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
    await_staging(&client, rollout, None, args.share, deadline, args.form).map(drop)
}
