//! The nodes of a command that stays on this one unless told otherwise.

use std::time::{Duration, Instant};

use chainload_client::{
    AnyRef, Client, Error::Refused, ModelRef, RefusalKind, labels::Condition, status::Targets,
};
use chainload_store::UNMOUNTED;
use clap::{
    ArgMatches, Args, Command, Error, FromArgMatches, builder::BoolishValueParser, error::ErrorKind,
    parser::ValueSource,
};

pub struct Scope(Option<Targets>);

#[derive(Args)]
struct Flags {
    /// Every node, instead of only this one
    #[arg(long, env = "CHAINLOAD_FLEET", value_parser = BoolishValueParser::new())]
    fleet: bool,
    /// The nodes of these domains or sites, joined by commas
    #[arg(long, env = "CHAINLOAD_DOMAINS", value_name = "NAMES", value_delimiter = ',')]
    domains: Vec<String>,
    /// These nodes, besides any --domains
    #[arg(long, env = "CHAINLOAD_NODES", value_name = "NAMES", value_delimiter = ',')]
    nodes: Vec<String>,
    /// The nodes with all these labels, as in pool=h100,canary!=yes; it narrows --domains and --nodes
    #[arg(long, env = "CHAINLOAD_SELECT", value_name = "LABELS", value_delimiter = ',')]
    select: Vec<Condition>,
}

impl Scope {
    /// `None` is this node.
    pub fn targets(self) -> Option<Targets> {
        self.0
    }
}

use super::prefetch::staging::{left, timed_out};

/// Other nodes may hold or stage a version that this one lacks, and that the store no longer lists.
pub fn resolve_among(targets: Option<&Targets>, name: &AnyRef, client: &Client) -> anyhow::Result<ModelRef> {
    match (client.resolve_any(name), name, targets) {
        (Err(Refused(refusal)), AnyRef::Version(short), Some(targets))
            if matches!(refusal.kind, RefusalKind::UnknownVersion | RefusalKind::Unavailable) =>
        {
            let fleet = client.list_fleet(targets)?;
            let copies = fleet.nodes.iter().flat_map(|it| &it.versions);
            let held = copies.flat_map(|it| it.also.iter().chain([&it.model]));
            let found = short.choose(held.chain(fleet.rollouts.iter().map(|it| &it.model)).cloned())?;
            let is_whole = fleet.registry_error.is_none()
                && [&fleet.silent, &fleet.stopped].iter().all(|it| it.is_empty());
            anyhow::ensure!(
                found.is_some() || is_whole,
                "{refusal}. Not every node has answered, so give the whole digest"
            );
            Ok(found.ok_or(Refused(refusal))?)
        }
        (found, ..) => Ok(found.inspect(|it| super::note_choice(name, it))?),
    }
}

/// Repeats a request that the agent has refused for want of its store's mount, as a load would be.
pub fn once_mounted<T>(deadline: Option<Instant>, ask: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut has_said = false;
    loop {
        let cause = match ask() {
            Err(error) if error.to_string().contains(UNMOUNTED) => format!("storage ({error})"),
            outcome => return outcome,
        };
        if !std::mem::replace(&mut has_said, true) {
            crate::output::note(format_args!("waiting for {cause}"));
        }
        std::thread::sleep(left(deadline).min(Duration::from_secs(1)));
        if left(deadline).is_zero() {
            return Err(timed_out(cause));
        }
    }
}

/// By hand, since to clap a variable is in conflict whatever its value, and even with a flag that overrides it.
impl FromArgMatches for Scope {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        let Flags { fleet, domains, nodes, select } = Flags::from_arg_matches(matches)?;
        let is_narrowed = !domains.is_empty() || !nodes.is_empty();
        let targets = Targets { domains, nodes, select };
        let is_flag = |id| matches.value_source(id) == Some(ValueSource::CommandLine);
        if fleet && is_narrowed && (is_flag("fleet") || !(is_flag("domains") || is_flag("nodes"))) {
            let cause = "--fleet cannot be used with --domains or --nodes, or with their variables";
            return Err(Error::raw(ErrorKind::ArgumentConflict, cause));
        }
        if fleet && !targets.select.is_empty() && !is_flag("select") {
            let cause = "CHAINLOAD_SELECT would narrow --fleet; unset it, or give --select instead";
            return Err(Error::raw(ErrorKind::ArgumentConflict, cause));
        }
        Ok(Self((fleet || targets != Targets::default()).then_some(targets)))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|scope| *self = scope)
    }
}

impl Args for Scope {
    fn augment_args(command: Command) -> Command {
        Flags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Flags::augment_args_for_update(command)
    }
}
