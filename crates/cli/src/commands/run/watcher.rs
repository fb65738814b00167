//! `run --early` becomes its command, so it leaves a process behind to stop that if the load fails.
//!
//! The watcher holds no lease and drives no load. If it is killed, the weights still arrive.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{self, Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use chainload_client::{ARRIVING_VARIABLE, Arriving};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{PidfdFlags, Signal, getpid, pidfd_open, pidfd_send_signal},
};

use super::{detail, explain};
use crate::{exit, progress::Meter};

pub const SUBCOMMAND: &str = "watch-early";

/// Its standard input is a pidfd of the command, which no reuse of the pid can mislead.
#[derive(clap::Args)]
pub struct Args {
    /// Start the real watcher and exit, so that the command has no child that it did not expect
    #[arg(long)]
    detach: bool,
    #[arg(long)]
    timeout_ms: Option<u64>,
}

/// `arriving` is the value of [`ARRIVING_VARIABLE`].
pub fn start(arriving: &str, timeout: Option<Duration>) -> anyhow::Result<()> {
    let us = pidfd_open(getpid(), PidfdFlags::empty()).context("--early needs Linux 5.3 or later")?;
    let mut watcher = command(timeout.map(|left| left.as_millis().try_into().unwrap_or(u64::MAX)));
    // Its own group keeps it from signals that are meant for the command, which may well survive them.
    watcher.arg("--detach").env(ARRIVING_VARIABLE, arriving).stdin(us).stdout(Stdio::null()).process_group(0);
    let status = watcher.spawn().context("cannot start the load's watcher")?.wait();
    // A caller that ignores SIGCHLD leaves no status to be had.
    ensure!(status.map_or(true, |status| status.success()), "cannot start the load's watcher");
    Ok(())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.detach {
        return Ok(command(args.timeout_ms).spawn().map(drop)?);
    }
    thread::spawn(|| {
        if retry_on_intr(|| poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None)).is_ok() {
            process::exit(0);
        }
    });
    let (sender, outcomes) = mpsc::channel();
    for version in Arriving::inherited()? {
        let sender = sender.clone();
        thread::spawn(move || sender.send(follow(&version, args.timeout_ms.map(Duration::from_millis))));
    }
    drop(sender);
    if let Some(error) = outcomes.iter().find_map(Result::err) {
        exit::report(&error.context("stopping the command, because its model cannot be had"));
        pidfd_send_signal(io::stdin(), Signal::TERM)?;
    }
    Ok(())
}

fn follow(version: &Arriving, timeout: Option<Duration>) -> anyhow::Result<()> {
    let label = version.model().short();
    let mut meter = Meter::in_lines(&label);
    let waited = version.wait(timeout, |progress| {
        meter.show(progress.held_bytes, progress.total_bytes, &detail(progress));
    });
    waited.map_err(|error| explain(error, &label))?;
    meter.finish("the weights followed");
    Ok(())
}

fn command(timeout_ms: Option<u64>) -> Command {
    // This is our own binary even if an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("chainload").arg(SUBCOMMAND).args(timeout_ms.map(|left| format!("--timeout-ms={left}")));
    command
}
