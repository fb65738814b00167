//! Takes `run`'s place once that has gone: it holds the leases for as long as the command, or anything that the
//! command has left, still runs. It ends those if their files prove spoilt.
//!
//! If `run` is killed, the keeper kills the command. The kernel does that too, but not once the command has changed
//! its user. The keeper has a process group of its own, so that it outlives a SIGKILL to ours.

use std::{
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use chainload_cache::Daemons;
use chainload_client::{BETWEEN_CHECKS, why_spoilt};
use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{FlockOperation, fcntl_lock},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use super::{
    GRACE, descendants,
    helper::{ECHO, Helper, Line},
    inherited,
};

pub const NAME: &str = "lease-keeper";
/// What is found sooner may be no daemon, but only on its way out.
const FOR_STRAGGLERS: Duration = Duration::from_secs(1);

pub fn start() -> io::Result<Helper> {
    Helper::start(NAME, |command| command.process_group(0).current_dir("/"))
}

/// Due as `run` exits, once its helpers have gone. Our caller must not have to wait for a daemon.
pub fn leave_if_needed(lease: &Path) {
    let are_gone = |daemons: Daemons| daemons.list().is_ok_and(|found| found.is_empty());
    if descendants::have_children() && !Daemons::like_us(lease).is_none_or(are_gone) {
        _ = start().and_then(Helper::detach);
    }
}

pub fn serve(line: Line) -> io::Result<()> {
    let leases = inherited::close_all_but_leases();
    let daemons = leases.first().and_then(|(path, _)| Daemons::like_us(path));
    chainload_cache::drop_mark();
    set_undecided(&leases, FlockOperation::NonBlockingLockShared);
    // One that is left for daemons is told of no command. Whatever else fails, the command has the mark too.
    _ = kill_the_command_after_run(&line);
    daemons.inspect(|&daemons| outlast(daemons, &leases));
    Ok(())
}

fn kill_the_command_after_run(line: &Line) -> io::Result<()> {
    let (_, pid) = line.receive()?;
    let command = Pid::from_raw(pid as i32).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    _ = line.send(ECHO, pid);
    while line.receive().is_ok() {}
    let command = command.ok_or(io::ErrorKind::Unsupported)?;
    // This fails for a command that has gained privileges, which then keeps its model for as long as it lives.
    _ = pidfd_send_signal(&command, Signal::KILL);
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&command, PollFlags::IN)], None)).map(drop)?)
}

/// Follows one at a time, and looks for another when that has gone.
fn outlast(daemons: Daemons, leases: &[(PathBuf, File)]) {
    let (mut followed, mut kill_at, mut decide_at) = (None, None, Some(Instant::now() + FOR_STRAGGLERS));
    loop {
        if !followed.is_some_and(|pid| daemons.may_include(pid)) {
            match daemons.list() {
                Ok(found) if found.is_empty() => return,
                found => followed = found.ok().map(|found| found[0]),
            }
        }
        if decide_at.take_if(|at| *at <= Instant::now()).is_some() {
            set_undecided(leases, FlockOperation::NonBlockingUnlock);
        }
        match kill_at {
            None if leases.iter().any(|(_, lease)| why_spoilt(lease).is_some()) => {
                daemons.signal(Signal::TERM);
                kill_at = Some(Instant::now() + GRACE);
            }
            Some(due) if due <= Instant::now() => {
                daemons.signal(Signal::KILL);
                kill_at = Some(due + GRACE / 10);
            }
            _ => {}
        }
        thread::sleep(BETWEEN_CHECKS);
    }
}

/// A record lock, beside the lease's `flock`, tells the agent that the lease may be about to end.
fn set_undecided(leases: &[(PathBuf, File)], how: FlockOperation) {
    leases.iter().for_each(|(_, lease)| _ = fcntl_lock(lease, how));
}
