//! `run` stays beside its command, and ends that if its weights never come, or its files prove spoilt. The command's
//! parent is a [`keeper`].
//!
//! It takes one thread, one more for each version until that is whole, and two idle [`helper`] processes.

mod child;
pub mod descendants;
pub mod helper;
pub mod inherited;
pub mod keeper;
pub mod roles;
mod title;
mod witness;

use std::{
    process::{self, Command},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow};
use chainload_client::{Arriving, BETWEEN_CHECKS, Error};
use rustix::process::Signal;

use self::{
    child::{Child, Trouble},
    descendants::Descendants,
};
use super::{
    held::Held,
    messages::{detail, explain},
};
use crate::{
    exit::{self, CannotStart},
    output,
    progress::Meter,
};

/// Between SIGTERM and SIGKILL.
const GRACE: Duration = Duration::from_secs(10);
/// A process that is stuck in a driver outlives SIGKILL, and must not keep our caller waiting.
const AFTER_KILL: Duration = Duration::from_secs(4);
/// A command that waits for its files hears of a failure when we do, and may have ended before we have read it.
const LATE_NEWS: Duration = Duration::from_millis(250);
/// The command shares our standard error, and may have filled it.
const FOR_THE_LOG: Duration = Duration::from_millis(250);
const CHANGED: &str = "stopping the command, because its model has changed";

/// Returns only if the command cannot be started. `words_given` of its words are on our own command line.
/// `beside` runs on a thread once the command has started.
pub fn supervise(
    command: Command,
    words_given: usize,
    mut held: Held,
    versions: Vec<Arriving>,
    timeout: Option<Duration>,
    beside: Option<impl FnOnce(Descendants) + Send + 'static>,
) -> anyhow::Error {
    let (descendants, program) = (Descendants::from_now_on(), command.get_program().into());
    let mut child = match Child::spawn(command, &held, &versions) {
        Ok(child) => child,
        Err(source) => return CannotStart { program, source }.into(),
    };
    // No sooner, or for a moment no process would have them.
    _ = title::drop_the_commands_words(words_given);
    let ((report, failures), mut keeper_follows) = (mpsc::channel(), !versions.is_empty());
    for version in versions {
        let reporter = report.clone();
        let follower = thread::Builder::new().spawn(move || {
            if let Err(error) = follow(&version, timeout) {
                _ = reporter.send(error);
            }
            drop(reporter);
            Child::wake();
        });
        if let Err(error) = follower.context("cannot start a thread to follow the load") {
            _ = report.send(error);
        }
    }
    if let Some(work) = beside {
        let command = descendants.clone();
        if let Err(error) = thread::Builder::new().spawn(move || work(command)) {
            output::note(format_args!(
                "warning: cannot start a thread, so the command is left as it is: {error}"
            ));
        }
    }
    drop(report);
    loop {
        let wait = if child.has_ended() { LATE_NEWS } else { Duration::ZERO };
        let news = failures.recv_timeout(wait);
        let is_arriving = matches!(news, Err(RecvTimeoutError::Timeout));
        if matches!(news, Err(RecvTimeoutError::Disconnected)) && std::mem::take(&mut keeper_follows) {
            child.note_that_loads_have_ended();
        }
        if !is_arriving && child.has_released {
            held.release();
        }
        // What the command has left is watched until its weights are there, or else it is stopped now.
        // A launcher's server that follows a tag is waited for until its first swap, or for as long as we follow it.
        // Its keeper ends with it, so neither a command of `--on-change` nor an own agent is taken for that server.
        let is_followed = (held.release.is_some() || held.leases.may_change()) && child.has_a_keeper();
        let needs_us = is_arriving || is_followed && child.is_done();
        let has_left_others = child.has_ended() && needs_us && descendants.remain().unwrap_or(false);
        let is_leaving = child.has_ended() && !(has_left_others && child.is_done());
        let is_success = child.has_succeeded() && (is_leaving || !is_arriving);
        let failure = match (child.trouble, news) {
            (Some(Trouble::KeeperKilled), _) => {
                Err(anyhow!("stopping the command, because its {} was killed", keeper::NAME))
            }
            (Some(Trouble::GateLost { lease }), _) => Err(held.lost_gate(lease)).context(CHANGED),
            (_, Ok(error)) => Err(error.context("stopping the command, because its model cannot be had")),
            _ if is_success => held.look_last().context("the command may have read a wrong model"),
            _ => held.check().context(CHANGED),
        };
        if let Err(error) = failure {
            // With no grace, since it would spend that taking every file for absent, or with nobody to outlast us.
            if child.trouble.is_some() || matches!(error.downcast_ref(), Some(Error::GateLost { .. })) {
                descendants.kill().unwrap_or_else(|_| child.signal(Signal::KILL.as_raw()));
            }
            let report = || output::can_note_within(FOR_THE_LOG).then(|| exit::report(&error));
            let reported = report();
            stop(&mut child, &descendants);
            child.leave(held);
            process::exit(reported.or_else(report).unwrap_or_else(|| exit::code(&error)).into());
        }
        if is_leaving {
            if has_left_others {
                stop(&mut child, &descendants);
            }
            child.exit_alike(held, has_left_others);
        }
        child.wait(Instant::now() + BETWEEN_CHECKS);
    }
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

fn stop(child: &mut Child, descendants: &Descendants) {
    let signal_all = |child: &Child, signal: Signal| {
        // Without /proc, the command itself is all that can be found.
        descendants.signal(signal).unwrap_or_else(|_| child.signal(signal.as_raw()));
    };
    let remain = |child: &mut Child| {
        child.stand_in_for_keeper(|| _ = descendants.kill());
        descendants.remain().unwrap_or(!child.has_ended())
    };
    signal_all(child, Signal::TERM);
    let kill_at = Instant::now() + GRACE;
    while remain(child) && Instant::now() < kill_at {
        child.wait(kill_at);
    }
    let leave_at = Instant::now() + AFTER_KILL;
    while remain(child) && Instant::now() < leave_at {
        // Again and again, for those that were being born meanwhile.
        signal_all(child, Signal::KILL);
        child.wait(Instant::now() + AFTER_KILL / 20);
    }
}
