//! `run` takes the lease and then becomes the command, so nothing stands between the command and its
//! streams, signals and exit code.

use std::{
    ffi::{OsStr, OsString},
    io,
    os::unix::process::CommandExt,
    process::Command,
    time::Duration,
};

use chainload_client::{Error, LoadOptions, Progress, Stage, Tier};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};

use super::VersionOnNode;
use crate::{progress::Meter, units};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    version: VersionOnNode,
    /// The slowest memory tier that will do
    #[arg(long, env = "CHAINLOAD_TIER", default_value = "ram")]
    #[arg(value_parser = PossibleValuesParser::new(["accel", "ram"]).try_map(|tier| tier.parse::<Tier>()))]
    tier: Tier,
    /// If the model does not fit now, exit with 75 instead of queueing
    #[arg(long, env = "CHAINLOAD_NO_WAIT", value_parser = BoolishValueParser::new())]
    no_wait: bool,
    /// Exit with 124 if the model is not ready in this time, such as 90 or 5m
    #[arg(long, env = "CHAINLOAD_TIMEOUT", value_name = "TIME", value_parser = units::parse_duration)]
    timeout: Option<Duration>,
    /// The model's directory replaces {}, and is in $CHAINLOAD_MODEL_DIR; {{}} is a plain {}
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot start {program:?}")]
pub struct CannotStart {
    program: OsString,
    pub source: io::Error,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let options = LoadOptions {
        tier: Some(args.tier),
        no_wait: args.no_wait,
        timeout: args.timeout,
        whole_process: true,
    };
    let label = args.version.model.short();
    let mut meter = Meter::new(&label);
    let show = |progress: &Progress| meter.show(progress.held_bytes, progress.total_bytes, &detail(progress));
    let lease = args.version.socket.client().load(&args.version.model, &options, show);
    let lease = lease.map_err(|error| match error {
        Error::Refused(_) => anyhow::Error::new(error),
        _ => anyhow::Error::new(error).context(format!("cannot load {label}")),
    })?;
    meter.finish("ready");

    // The copy stays open across exec, and its number is beyond those that shell scripts redirect.
    let inherited = rustix::io::fcntl_dupfd_cloexec(&lease, 100).or_else(|_| rustix::io::dup(&lease))?;
    rustix::io::fcntl_setfd(&inherited, rustix::io::FdFlags::empty())?;
    let words: Vec<_> = args.command.iter().map(|word| substitute(word, lease.path().as_os_str())).collect();
    let source = Command::new(&words[0]).args(&words[1..]).env("CHAINLOAD_MODEL_DIR", lease.path()).exec();
    Err(CannotStart { program: words[0].clone(), source }.into())
}

fn detail(progress: &Progress) -> String {
    match (&progress.waiting_for, progress.stage) {
        (Some(what), _) => format!("waiting for {what}"),
        (None, Stage::Fetching) => format!("{}/s", units::size(progress.bytes_per_second)),
        (None, stage) => stage.to_string(),
    }
}

fn substitute(word: &OsStr, directory: &OsStr) -> OsString {
    let Some(text) = word.to_str() else { return word.to_owned() };
    let fill_in = |part: &str| part.split("{}").map(OsStr::new).collect::<Vec<_>>().join(directory);
    text.split("{{}}").map(fill_in).collect::<Vec<_>>().join(OsStr::new("{}"))
}
