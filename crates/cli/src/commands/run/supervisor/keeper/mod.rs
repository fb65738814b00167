//! The command's parent, which holds the leases for as long as it has a descendant. It adopts every orphan, so it knows
//! that exactly, and can stay when `run` returns or is killed.
//!
//! This file is `run`'s side, and [`process`] is the keeper's. The keeper is a fork of `run` that forks the command, so
//! that has `run`'s session, process group and streams. Only then does the keeper become a [helper](super::helper).

#![expect(unsafe_code, reason = "the standard library cannot start two processes in a line")]

pub mod changes;
mod gate;
mod kept;
pub mod process;

use std::{
    io::{self, ErrorKind},
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
        unix::process::{CommandExt, ExitStatusExt},
    },
    process::{Command, ExitStatus},
    time::Instant,
};

use chainload_client::{Arriving, CheckOrder};
use nix::libc;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::{FdFlags, fcntl_setfd},
    process::{Pid, Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, waitpid},
};
use serde::{Deserialize, Serialize};

use self::gate::Gate;
use super::helper::{ECHO, Image, Line, PATIENCE};
use crate::commands::run::held::{Held, Release};

pub const NAME: &str = chainload_process::KEEPER;
/// The variable that has its [`Orders`].
const ORDERS: &str = "_CHAINLOAD_KEEPS";

/// To the keeper: send this signal to the command. Only its parent can do that with no risk of a reused pid.
const SIGNAL: u32 = 1;
/// The same, if the command has left `run`'s process group, which has had it.
const SIGNAL_OUTSIDE: u32 = 2;
/// From the keeper: the command's status, as `wait` gives it.
const STATUS: u32 = 3;
/// The command has given up the first lease.
const RELEASED: u32 = 4;
/// The gate of the lease with this descriptor is lost, so it has killed all its descendants.
const GATE_LOST: u32 = 5;
/// To the keeper: the weights have come, so it need not follow their loads if `run` is killed.
const LOADS_ENDED: u32 = 6;

#[derive(Serialize, Deserialize)]
struct Orders {
    /// Each with its gate's device.
    leases: Vec<(RawFd, CheckOrder, Option<RawFd>)>,
    changes: RawFd,
    release: Option<([RawFd; 2], String)>,
}

pub struct Keeper {
    pid: Pid,
    /// `None` once it has ended.
    line: Option<Line>,
    /// For when it is killed. Until then they are its to let go of.
    gates: Vec<Gate>,
}

pub enum News {
    /// The command has ended, stopped or gone on.
    Status(ExitStatus),
    GateLost {
        lease: RawFd,
    },
    Released,
    KeeperEnded,
}

impl Keeper {
    /// The command starts once its keeper is ready.
    ///
    /// # Safety
    /// `prepare` runs between a fork and an exec.
    pub unsafe fn spawn(
        mut command: Command,
        held: &Held,
        arriving: &[Arriving],
        prepare: impl FnMut() -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let leases = held.leases.all();
        let gates = leases.iter().map(|it| Gate::of(it)).collect::<io::Result<Vec<_>>>()?;
        gates.iter().flatten().try_for_each(Gate::hand_down)?;
        let leases = leases.iter().zip(&gates).map(|(lease, gate)| {
            (lease.as_fd().as_raw_fd(), lease.check_order(), gate.as_ref().map(Gate::number))
        });
        let orders = Orders {
            leases: leases.collect(),
            changes: held.leases.keepers_end(),
            release: held.release.as_ref().map(Release::order),
        };
        // The keeper follows them only once `run` is dead. A container dies with its first process, and the keeper could
        // then be killed in a call to the gate, whose device it holds, and never finish dying.
        let mut variables = Arriving::variables(arriving.iter().filter(|_| !getpid().is_init()))?;
        variables.push((ORDERS.into(), serde_json::to_string(&orders)?));
        let image = Image::new(NAME, variables)?;
        let (line, theirs) = Line::pair()?;
        let ours = line.try_clone()?;
        let handed = orders.leases.iter().flat_map(|it| [Some(it.0), it.2]);
        let handed = Vec::from_iter(
            handed.chain([Some(orders.changes)]).flatten().chain(orders.release.iter().flat_map(|it| it.0)),
        );
        let divide = move || {
            let keeper = getpid();
            // SAFETY: this process has one thread, and both go on to make only system calls.
            match unsafe { libc::fork() } {
                -1 => Err(io::Error::last_os_error()),
                0 => await_keeper(keeper, &ours),
                _ => {
                    for &number in &handed {
                        // SAFETY: the caller has them open until `spawn` has returned.
                        fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number) }, FdFlags::empty())?;
                    }
                    Err(image.exec(&theirs))
                }
            }
        };
        // SAFETY: `divide` neither allocates nor locks.
        let keeper = unsafe { command.pre_exec(divide).pre_exec(prepare) }.spawn()?;
        Ok(Self {
            pid: Pid::from_child(&keeper),
            line: Some(line),
            gates: gates.into_iter().flatten().collect(),
        })
    }

    /// If it has ended and a gate has died, does its work: `kill`, and then lets go of the device.
    pub fn stand_in(&mut self, kill: impl FnOnce()) {
        if self.line.is_none() && self.gates.iter().any(Gate::has_died) {
            kill();
            self.gates.retain(|it| !it.has_died() || it.awaits_an_agent());
        }
    }

    /// [`Self::hear`] is due when this can be read.
    pub fn line(&self) -> Option<&Line> {
        self.line.as_ref()
    }

    /// Never blocks.
    pub fn hear(&mut self) -> Option<News> {
        match self.receive_by(Instant::now())? {
            Ok((STATUS, status)) => Some(News::Status(ExitStatus::from_raw(status as i32))),
            Ok((GATE_LOST, lease)) => Some(News::GateLost { lease: lease as RawFd }),
            Ok((RELEASED, _)) => Some(News::Released),
            Ok(_) => self.hear(),
            Err(_) => self.line.take().map(|_| News::KeeperEnded),
        }
    }

    pub fn signal(&self, number: i32) {
        self.tell(SIGNAL, number as u32);
    }

    pub fn signal_if_outside_our_group(&self, number: i32) {
        self.tell(SIGNAL_OUTSIDE, number as u32);
    }

    pub fn note_that_loads_have_ended(&self) {
        self.tell(LOADS_ENDED, 0);
    }

    /// If the command has left nothing, its leases have ended when this returns.
    pub fn leave(mut self) {
        // What the command has left still needs the devices.
        std::mem::forget(std::mem::take(&mut self.gates));
        self.tell(ECHO, 0);
        let deadline = Instant::now() + PATIENCE;
        while self.line.is_some() {
            match self.receive_by(deadline) {
                None | Some(Ok((ECHO, _))) => return,
                Some(Ok(_)) => {}
                Some(Err(_)) => break,
            }
        }
        _ = waitpid(Some(self.pid), WaitOptions::empty());
    }

    fn tell(&self, kind: u32, value: u32) {
        self.line.iter().for_each(|line| _ = line.send(kind, value));
    }

    fn receive_by(&self, deadline: Instant) -> Option<io::Result<(u32, u32)>> {
        let (line, left) = (self.line()?, deadline.saturating_duration_since(Instant::now()));
        let ready = poll(&mut [PollFd::new(line, PollFlags::IN)], left.try_into().ok().as_ref());
        (ready == Ok(1)).then(|| line.receive())
    }
}

/// For the command. It is killed if its keeper is, so it never runs on with nobody to hold its model.
fn await_keeper(keeper: Pid, line: &Line) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() != Some(keeper) {
        return Err(ErrorKind::Interrupted.into());
    }
    line.exchange(std::process::id(), |_, _| {})
}
