//! Takes `run`'s place once that has gone: it holds the leases for as long as the command, or anything that the
//! command has left, still runs. It ends those if a lease fails the check that `run` made.
//!
//! If `run` is killed, the keeper kills the command. The kernel does that too, but not once the command has changed
//! its user. The keeper has a process group of its own, so that it outlives a SIGKILL to ours.

use std::{
    env,
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use chainload_cache::Family;
use chainload_client::{BETWEEN_CHECKS, Check, CheckOrder, Error, Lease, why_spoilt};
use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{FlockOperation, fcntl_lock},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use super::{
    GRACE, Held, descendants,
    helper::{ECHO, Helper, Line},
    inherited,
};

pub const NAME: &str = "lease-keeper";
/// What is found sooner may be no daemon, but only on its way out.
const FOR_STRAGGLERS: Duration = Duration::from_secs(1);
/// How often the family's new children are noted. That reads a file for each of its threads.
const BETWEEN_NOTES: Duration = Duration::from_secs(1);
/// The variable that tells a keeper its family and its checks.
const ORDERS: &str = "_CHAINLOAD_KEEPS";
/// So many members fit well in the 128 KiB that a variable may have.
const MOST_TOLD: usize = 2000;

struct Kept {
    lease: File,
    /// An outer `run`'s lease has none here, since that one's keeper makes it.
    check: Option<Check>,
    is_spread: bool,
}

pub fn start(family: Option<&Family>, held: &Held) -> io::Result<Helper> {
    let orders =
        serde_json::to_string(&(family, Vec::from_iter(held.leases.iter().map(Lease::check_order))))?;
    Helper::start(NAME, |command| command.process_group(0).current_dir("/").env(ORDERS, orders))
}

/// Due as `run` exits, once its helpers have gone. Our caller must not have to wait for a daemon.
pub fn leave_if_needed(mut family: Family, held: &Held) {
    if descendants::have_children() && !(family.search().is_ok() && family.is_empty()) {
        family.abridge(MOST_TOLD);
        // The end of its line tells it that we have gone.
        _ = start(Some(&family), held).map(std::mem::forget);
    }
}

pub fn serve(line: Line) -> io::Result<()> {
    let leases = inherited::close_all_but_leases();
    chainload_cache::drop_own_mark();
    let (mut family, orders): (Option<Family>, Vec<CheckOrder>) =
        serde_json::from_str(&env::var(ORDERS).unwrap_or_default())?;
    let leases = Vec::from_iter(leases.into_iter().map(|(path, lease)| {
        let order = orders.iter().find(|it| it.lease.file_name() == path.file_name());
        Kept { lease, check: order.map(CheckOrder::accept), is_spread: order.is_some_and(|it| it.is_spread) }
    }));
    set_undecided(&leases, FlockOperation::NonBlockingLockShared);
    // One that is left for daemons is told of no command. Whatever else fails, the command has the mark too.
    _ = kill_the_command_after_run(&line, || family.iter_mut().for_each(Family::note_births));
    family.into_iter().for_each(|family| outlast(family, &leases));
    Ok(())
}

fn kill_the_command_after_run(line: &Line, mut meanwhile: impl FnMut()) -> io::Result<()> {
    let (_, pid) = line.receive()?;
    let command = Pid::from_raw(pid as i32).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    _ = line.send(ECHO, pid);
    loop {
        match poll(&mut [PollFd::new(line, PollFlags::IN)], BETWEEN_NOTES.try_into().ok().as_ref()) {
            Ok(0) => meanwhile(),
            _ if line.receive().is_err() => break,
            _ => {}
        }
    }
    let command = command.ok_or(io::ErrorKind::Unsupported)?;
    // This fails for a command that has gained privileges, which then keeps its model for as long as it lives.
    _ = pidfd_send_signal(&command, Signal::KILL);
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&command, PollFlags::IN)], None)).map(drop)?)
}

fn outlast(mut family: Family, leases: &[Kept]) {
    let (mut kill_at, mut decide_at) = (None, Some(Instant::now() + FOR_STRAGGLERS));
    let (mut is_known, mut noted) = (false, Instant::now());
    loop {
        let is_due = noted.elapsed() >= BETWEEN_NOTES;
        // Whoever has ended may have left orphans, which only a search finds.
        if !is_known || family.have_all_ended() || is_due && family.has_lost_one() {
            is_known = family.search().is_ok();
            if is_known && family.is_empty() {
                return;
            }
        } else if is_due {
            family.note_births();
        }
        if is_due {
            noted = Instant::now();
        }
        if decide_at.take_if(|at| *at <= Instant::now()).is_some() {
            set_undecided(leases, FlockOperation::NonBlockingUnlock);
        }
        match kill_at {
            None => {
                if let Some(grace) = leases.iter().filter_map(|it| it.grace_if_failed(&mut family)).min() {
                    family.signal(if grace.is_zero() { Signal::KILL } else { Signal::TERM });
                    kill_at = Some(Instant::now() + grace);
                }
            }
            Some(due) if due <= Instant::now() => {
                family.signal(Signal::KILL);
                kill_at = Some(due + GRACE / 10);
            }
            _ => {}
        }
        thread::sleep(BETWEEN_CHECKS);
    }
}

impl Kept {
    fn grace_if_failed(&self, family: &mut Family) -> Option<Duration> {
        let Some(check) = &self.check else { return why_spoilt(&self.lease).map(|_| GRACE) };
        // They are asked for only once, when a gate has died.
        let readers = std::iter::once_with(|| {
            _ = family.search();
            Vec::from_iter(family.pids().map(|pid| PathBuf::from(format!("/proc/{pid}"))))
        });
        match check.make(&self.lease, readers.flatten()).err()? {
            // They would spend it taking every file for absent. A spread version's get what the agent's note gives them.
            Error::GateLost { .. } if !self.is_spread => Some(Duration::ZERO),
            _ => Some(GRACE),
        }
    }
}

/// A record lock, beside the lease's `flock`, tells the agent that the lease may be about to end.
fn set_undecided(leases: &[Kept], how: FlockOperation) {
    leases.iter().for_each(|it| _ = fcntl_lock(&it.lease, how));
}
