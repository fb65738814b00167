//! The keeper's own program. It ends with its last descendant, unless it still holds a dead gate for an agent.
//!
//! It always watches the gates. Once `run` has gone it makes `run`'s other checks too, and kills the command if that
//! still runs.

use std::{
    env, io,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use chainload_client::{Arriving, BETWEEN_CHECKS, Error};
use nix::{
    libc,
    sys::{
        signal::{SIGCHLD, SigSet},
        signalfd::{SfdFlags, SignalFd},
    },
    unistd::{Pid, getpgid, getpgrp, getsid, setpgid, setsid},
};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::Errno,
    process::{Signal, WaitOptions, wait},
};

use super::{
    GATE_LOST, LOADS_ENDED, ORDERS, Orders, RELEASED, Release, SIGNAL, SIGNAL_OUTSIDE, STATUS,
    changes::{self, Change},
    gate::Gate,
    kept::Kept,
};
use crate::commands::run::supervisor::{
    GRACE,
    descendants::Descendants,
    helper::{ECHO, Line},
    inherited,
};

/// What outlives `run` by less may be no daemon, but only on its way out.
const FOR_STRAGGLERS: Duration = Duration::from_secs(1);

struct Keeping {
    /// `None` once `run` has gone.
    run: Option<Line>,
    /// `None` once it has been reaped.
    command: Option<Pid>,
    runs_group: Pid,
    descendants: Descendants,
    leases: Vec<Kept>,
    /// Each [awaits an agent](Gate::awaits_an_agent).
    dead_gates: Vec<Gate>,
    release: Option<Release>,
    /// The versions whose loads `run` is following.
    arriving: Vec<Arriving>,
    /// Once it has gone, a thread for each. It gives whether that load has failed.
    followers: Vec<JoinHandle<bool>>,
    stays_from: Option<Instant>,
    has_lost_a_gate: bool,
    kill_at: Option<Instant>,
}

pub fn serve(line: Line) -> io::Result<()> {
    let Orders { leases, changes, release } = serde_json::from_str(&env::var(ORDERS).unwrap_or_default())?;
    let locks = leases.iter().map(|it| inherited::take(it.0).ok_or(io::ErrorKind::NotFound));
    let locks = locks.collect::<Result<Vec<_>, _>>()?;
    let devices = Vec::from_iter(leases.iter().map(|it| it.2.and_then(inherited::take)));
    let release = release.and_then(|([socket, shelf], word)| {
        Some(Release::adopt(inherited::take(socket)?.into(), inherited::take(shelf)?.into(), word))
    });
    let changes = inherited::take(changes).ok_or(io::ErrorKind::NotFound)?;
    // Before the record locks are taken, which any close of their files would end.
    let _inherited_leases = inherited::close_all_but_leases();
    let keep = |((lock, device), it): (_, &(_, _, _))| Kept::new(it.0, lock, &it.1, device);
    let leases = Vec::from_iter(locks.into_iter().zip(devices).zip(&leases).map(keep));
    let runs_group = getpgrp();
    leave(runs_group)?;
    _ = env::set_current_dir("/");
    let descendants = Descendants::all();
    let exits = SignalFd::with_flags(&SigSet::from(SIGCHLD), SfdFlags::SFD_NONBLOCK)?;
    let (_, command) = line.receive()?;
    let mut keeping = Keeping {
        run: Some(line),
        command: Some(Pid::from_raw(command as i32)),
        runs_group,
        descendants,
        leases,
        dead_gates: Vec::new(),
        release,
        arriving: Arriving::inherited().unwrap_or_default(),
        followers: Vec::new(),
        stays_from: None,
        has_lost_a_gate: false,
        kill_at: None,
    };
    // A gate that has died by now had no device to give.
    keeping.check();
    if !keeping.has_lost_a_gate {
        keeping.tell(ECHO, command);
    }
    let mut message = None;
    while keeping.reap() || keeping.awaits_an_agent() {
        message.take().into_iter().for_each(|it| keeping.obey(it));
        if let Some(release) = keeping.release.take_if(|it| it.has_come()) {
            release.finish();
            keeping.leases.remove(0);
            keeping.tell(RELEASED, 0);
        }
        while let Some(change) = changes::receive(&changes) {
            match change {
                Change::Add(number, lock, order) => {
                    keeping.leases.push(Kept::new(number, lock, &order, None))
                }
                Change::End(number) => keeping.leases.retain(|it| it.number != number),
            }
        }
        keeping.check();
        let mut sources = vec![PollFd::new(&exits, PollFlags::IN)];
        sources.extend(keeping.run.as_ref().map(|line| PollFd::new(line, PollFlags::IN)));
        _ = poll(&mut sources, BETWEEN_CHECKS.try_into().ok().as_ref());
        let has_spoken = sources.get(1).is_some_and(|it| !it.revents().is_empty());
        message = keeping.run.as_ref().filter(|_| has_spoken).map(Line::receive);
        _ = exits.read_signal();
    }
    Ok(())
}

/// So that we outlive a SIGKILL to it.
///
/// Ctrl-Z stops only a group that has a parent elsewhere in its session. We are that for a command that makes its own.
/// But we must not be for an orphaned group: no shell could resume it, and our command's exit would hang it up.
fn leave(group: Pid) -> nix::Result<()> {
    let is_orphaned = getsid(None)? == group || chainload_paths::ending::is_our_group_orphaned();
    if is_orphaned { setsid().map(drop) } else { setpgid(Pid::from_raw(0), Pid::from_raw(0)) }
}

/// For when the command stops in `run`'s group. The kernel hangs up a stopped group once it has no parent elsewhere in its
/// session, and that must be when the shell goes. A group's leader cannot leave, so we first step back.
fn leave_session(group: Pid) -> nix::Result<()> {
    setpgid(Pid::from_raw(0), group)?;
    setsid().map(drop)
}

impl Keeping {
    /// Returns whether any descendant is left.
    fn reap(&mut self) -> bool {
        loop {
            match wait(WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED) {
                Ok(Some((pid, status))) if Some(Pid::from_raw(pid.as_raw_pid())) == self.command => {
                    self.command = self.command.filter(|_| status.stopped() || status.continued());
                    if status.stopped() && getpgid(self.command) == Ok(self.runs_group) {
                        _ = leave_session(self.runs_group);
                    }
                    self.tell(STATUS, status.as_raw() as u32);
                }
                Ok(Some(_)) => {}
                other => return other.err() != Some(Errno::CHILD),
            }
        }
    }

    fn awaits_an_agent(&self) -> bool {
        self.leases.iter().filter_map(Kept::gate).chain(&self.dead_gates).any(Gate::awaits_an_agent)
    }

    fn obey(&mut self, message: io::Result<(u32, u32)>) {
        match message {
            Ok((SIGNAL, number)) => self.signal(number as i32),
            Ok((SIGNAL_OUTSIDE, number)) => self.signal_if_outside_runs_group(number as i32),
            Ok((LOADS_ENDED, _)) => self.arriving.clear(),
            Ok((_, number)) => self.tell(ECHO, number),
            Err(_) => {
                // This fails for a command that has gained privileges, which keeps its model for as long as it lives.
                self.signal(libc::SIGKILL);
                (self.run, self.stays_from) = (None, Some(Instant::now() + FOR_STRAGGLERS));
                let follow =
                    |it: Arriving| thread::Builder::new().spawn(move || it.wait(None, |_| {}).is_err());
                self.followers.extend(self.arriving.drain(..).flat_map(follow));
            }
        }
    }

    fn check(&mut self) {
        let (now, mut lost, mut is_spoilt) = (Instant::now(), None, false);
        // Before the checks, so that each is judged before it is let go of.
        let mut dead_gates = Vec::from_iter(self.leases.iter_mut().filter_map(Kept::take_gate_if_dead));
        for lease in &mut self.leases {
            match lease.check() {
                Err(Error::GateLost { .. }) => {
                    dead_gates.extend(lease.take_gate());
                    lost = Some(lease.number as u32);
                }
                verdict => is_spoilt |= verdict.is_err(),
            }
        }
        let mut ended = self.followers.extract_if(.., |it| it.is_finished());
        is_spoilt |= ended.any(|it| it.join().unwrap_or(false));
        drop(ended);
        let is_due = self.kill_at.is_some_and(|it| it <= now);
        if let Some(lease) = lost.filter(|_| !self.has_lost_a_gate) {
            // With no grace, since they would spend that taking every file for absent.
            self.kill();
            self.has_lost_a_gate = true;
            self.tell(GATE_LOST, lease);
        } else if is_due {
            self.kill();
        } else if is_spoilt && self.run.is_none() && self.kill_at.is_none() {
            _ = self.descendants.signal(Signal::TERM);
            self.kill_at = Some(now + GRACE);
        }
        self.dead_gates.retain(Gate::awaits_an_agent);
        self.dead_gates.extend(dead_gates.into_iter().filter(Gate::awaits_an_agent));
        if self.stays_from.take_if(|it| *it <= now).is_some() {
            self.leases.iter().for_each(Kept::say_that_we_stay);
        }
    }

    fn kill(&mut self) {
        self.descendants.kill().unwrap_or_else(|_| self.signal(libc::SIGKILL));
        self.kill_at = Some(Instant::now() + GRACE / 10);
    }

    fn signal(&self, number: i32) {
        // SAFETY: it takes only numbers. The pid is still the command's, since we have not reaped it.
        self.command.iter().for_each(|it| _ = unsafe { libc::kill(it.as_raw(), number) });
    }

    /// `timeout` and many launchers make a group of their own, which would be the caller's job but for `run`.
    fn signal_if_outside_runs_group(&self, number: i32) {
        let Some(command) = self.command else { return };
        match getpgid(Some(command)) {
            // SAFETY: it takes only numbers. The group is still the command's, since we have not reaped it.
            Ok(group) if group == command => _ = unsafe { libc::killpg(group.as_raw(), number) },
            group if group != Ok(self.runs_group) => self.signal(number),
            _ => {}
        }
    }

    fn tell(&self, kind: u32, value: u32) {
        self.run.iter().for_each(|line| _ = line.send(kind, value));
    }
}
