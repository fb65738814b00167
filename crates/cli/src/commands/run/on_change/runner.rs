//! The [helper] that is the parent of the command of `--on-change`.
//!
//! Its line closes when `run` ends, however that happens. It then kills all that the command has started, in whatever
//! group or session, since the leases have gone. `run` reaps all its children, so the status comes by the line too.

#![expect(unsafe_code, reason = "the standard library cannot unblock a child's signals")]

use std::{
    env,
    ffi::{OsStr, OsString},
    io,
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, net::UnixStream, process::CommandExt},
    },
    process::{Command, Stdio},
    sync::mpsc,
    thread,
};

use nix::sys::signal::SigSet;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, kill_current_process_group, wait};

use super::SHELL;
use crate::commands::run::supervisor::{
    descendants::Descendants,
    helper::{self, Line, ROLE},
};

pub const NAME: &str = helper::RUNNER;
const COMMAND: &str = "_CHAINLOAD_COMMAND";
const EXITED: u32 = 1;

/// Gives the command's exit code, or `None` if it was killed.
pub fn run(command: &OsStr, variables: [(&str, OsString); 2]) -> io::Result<Option<u32>> {
    let (line, theirs) = Line::pair()?;
    // Without `/proc`, the path that we were started by.
    let mut runner = helper::command(NAME)
        .unwrap_or_else(|_| Command::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes())));
    runner.envs(variables).env(ROLE, NAME).env(COMMAND, command).process_group(0);
    runner.stdin(OwnedFd::from(UnixStream::from(theirs))).spawn()?;
    drop(runner);
    Ok(line.receive().ok().map(|(_, code)| code))
}

pub fn serve(line: Line) -> io::Result<()> {
    let (descendants, mut shell) = (Descendants::all(), Command::new(SHELL));
    shell.arg("-c").arg(env::var_os(COMMAND).ok_or(io::ErrorKind::NotFound)?);
    shell.env_remove(ROLE).env_remove(COMMAND).stdin(Stdio::null()).stdout(io::stderr());
    // SAFETY: the closure makes one system call.
    unsafe { shell.pre_exec(|| SigSet::empty().thread_set_mask().map_err(io::Error::from)) };
    let (shell, to_run) = (Pid::from_child(&shell.spawn()?), line.try_clone()?);
    let (ended, end) = mpsc::channel();
    let has_ended = ended.clone();
    thread::Builder::new().spawn(move || has_ended.send(Some(reap_until(shell))))?;
    thread::Builder::new().spawn(move || ended.send(line.receive().ok().and(None)))?;
    match end.recv().ok().flatten() {
        Some(status) => {
            status?.exit_status().map_or(Ok(()), |code| to_run.send(EXITED, code.cast_unsigned()))
        }
        None => {
            _ = descendants.kill();
            // Without `/proc`, that has found nothing.
            Ok(kill_current_process_group(Signal::KILL)?)
        }
    }
}

/// The command's orphans are our children, and it may be waiting for one to be gone.
fn reap_until(shell: Pid) -> io::Result<WaitStatus> {
    loop {
        let ended = rustix::io::retry_on_intr(|| wait(WaitOptions::empty()))?;
        if let Some((_, status)) = ended.filter(|it| it.0 == shell) {
            return Ok(status);
        }
    }
}
