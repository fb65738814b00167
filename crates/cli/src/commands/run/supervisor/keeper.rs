//! Kills the command if `run` is killed, and holds its leases until it has gone.
//!
//! The kernel does the first too, but not once the command has changed its user. The keeper has a process group of
//! its own, so that it outlives a SIGKILL to ours.

use std::{io, os::unix::process::CommandExt};

use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use super::helper::{ECHO, Helper, Line};

pub const NAME: &str = "lease-keeper";

pub fn start() -> io::Result<Helper> {
    Helper::start(NAME, |command| command.process_group(0))
}

pub fn serve(line: Line) -> io::Result<()> {
    let (_, pid) = line.receive()?;
    let command =
        pidfd_open(Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidData)?, PidfdFlags::empty())?;
    _ = line.send(ECHO, pid);
    while line.receive().is_ok() {}
    // This fails for a command that has gained privileges, which then keeps its model for as long as it lives.
    _ = pidfd_send_signal(&command, Signal::KILL);
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&command, PollFlags::IN)], None)).map(drop)?)
}
