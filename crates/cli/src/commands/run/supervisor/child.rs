//! A command that looks to our caller as if it were this process: signals pass down, and its end passes up.

#![expect(unsafe_code, reason = "the standard library can neither prepare a child's signals nor raise one")]

use std::{
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{self, Command},
    time::Instant,
};

use chainload_cache::Family;
use nix::{
    libc,
    sys::{
        signal::{self, SigHandler, SigSet, SigmaskHow},
        signalfd::{SfdFlags, SignalFd},
    },
    unistd::{self, getpgid, getpgrp},
};
use rustix::{
    event::{PollFd, PollFlags, poll},
    process::{
        DumpableBehavior, Pid, Signal, WaitOptions, WaitStatus, getpid, getppid, kill_process,
        set_dumpable_behavior, set_parent_process_death_signal, wait,
    },
    stdio::{dup2_stdin, dup2_stdout},
};

use super::{
    Held,
    helper::Helper,
    inherited, keeper,
    witness::{Sent, Target, Witness},
};
use crate::signals;

/// The kernel sends these to the whole group, and they suspend us along with the command.
const JOB_CONTROL: [signal::Signal; 2] = [signal::SIGTTIN, signal::SIGTTOU];
/// A terminal sends these to the whole process group, which needs no witness.
const FROM_TERMINAL: [i32; 4] = [libc::SIGINT, libc::SIGQUIT, libc::SIGWINCH, libc::SIGTSTP];

pub struct Child {
    pid: Pid,
    status: Option<WaitStatus>,
    signals: SignalFd,
    witness: Witness,
    keeper: Option<Helper>,
    /// `None` without `/proc`.
    family: Option<Family>,
    /// The copies that the command and the helpers inherit.
    leases: Vec<(PathBuf, File)>,
    /// SIGTSTP has come, and no SIGCONT since.
    is_told_to_suspend: bool,
    is_stopped: bool,
    /// The first signal that asked for an end.
    told_to_end: Option<i32>,
}

impl Child {
    /// For the main thread. The command is killed if we are, so it never runs on with nobody watching its model.
    pub fn spawn(command: &mut Command, held: &Held) -> io::Result<Self> {
        let mut taken = SigSet::all();
        JOB_CONTROL.into_iter().for_each(|signal| taken.remove(signal));
        let signals = SignalFd::with_flags(&taken, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        // Blocked signals are queued even for process 1, which otherwise gets only those that it handles.
        let callers_mask = taken.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        // SAFETY: no handler is installed. If our caller ignores SIGCHLD, the command's status would be lost.
        let callers_choice = unsafe { signal::signal(signal::SIGCHLD, SigHandler::SigDfl) }?;
        let (family, mark) =
            (Family::begin(&held.signs, held.leases[0].file()).ok(), held.signs.give_to(command));
        let (parent, witness, keeper) =
            (getpid(), Witness::start(), keeper::start(family.as_ref(), held).ok());
        let lines = witness.line().into_iter().chain(keeper.as_ref().map(|keeper| &keeper.line));
        let lines = lines.map(|line| line.try_clone()).collect::<io::Result<Vec<_>>>()?;
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() != Some(parent) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            mark();
            // What the witness has had so far came before the command was there to get it.
            lines.iter().for_each(|line| _ = line.exchange(process::id(), |_, _| {}));
            // SAFETY: what survives an exec is the default or to ignore, and never a handler.
            unsafe { signal::signal(signal::SIGCHLD, callers_choice) }?;
            Ok(callers_mask.thread_set_mask()?)
        };
        // SAFETY: `prepare` makes only system calls, and neither allocates nor locks.
        let child = unsafe { command.pre_exec(prepare) }.spawn()?;
        // Whoever is at the other end of a pipe sees it close when the command closes it.
        if let Ok(null) = File::options().read(true).write(true).open("/dev/null") {
            _ = (dup2_stdin(&null), dup2_stdout(&null));
        }
        Ok(Self {
            pid: Pid::from_child(&child),
            status: None,
            signals,
            witness,
            keeper,
            family,
            leases: inherited::close_all_but_leases(),
            is_told_to_suspend: false,
            is_stopped: false,
            told_to_end: None,
        })
    }

    /// Makes [`Self::wait`] return, from any thread.
    pub fn wake() {
        _ = kill_process(getpid(), Signal::CHILD);
    }

    /// Until a signal comes or a child ends. It passes on the signals, and reaps the children, adopted ones too.
    pub fn wait(&mut self, deadline: Instant) {
        let deadline = self.witness.deadline().map_or(deadline, |it| it.min(deadline));
        let left = deadline.saturating_duration_since(Instant::now()).try_into().ok();
        let mut sources = vec![PollFd::new(&self.signals, PollFlags::IN)];
        sources.extend(self.witness.line().map(|line| PollFd::new(line, PollFlags::IN)));
        _ = poll(&mut sources, left.as_ref());
        let mut from_terminal = Vec::new();
        let take = || {
            let mut taken = Vec::new();
            while let Ok(Some(signal)) = self.signals.read_signal() {
                let (number, sender) = (signal.ssi_signo as i32, signal.ssi_pid);
                self.told_to_end = self.told_to_end.or(signals::asks_for_an_end(number).then_some(number));
                self.is_told_to_suspend =
                    number == libc::SIGTSTP || self.is_told_to_suspend && number != libc::SIGCONT;
                if signal.ssi_code == libc::SI_KERNEL && FROM_TERMINAL.contains(&number) {
                    from_terminal.push((number, Target::Group));
                } else if number != libc::SIGCHLD && sender != process::id() {
                    taken.push(Sent { number, sender });
                }
            }
            taken
        };
        for (number, target) in self.witness.sort(take).into_iter().chain(from_terminal) {
            match target {
                Target::Us => self.signal(number),
                Target::Group => self.signal_if_outside_our_group(number),
            }
        }
        while let Ok(Some((pid, status))) =
            wait(WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED)
        {
            if pid == self.pid && !self.has_ended() {
                self.is_stopped = status.stopped();
                self.status = (!status.stopped() && !status.continued()).then_some(status);
            }
        }
        // Only after the command, which may ignore the signal, or have a terminal to put right first.
        if self.is_stopped
            && self.witness.deadline().is_none()
            && std::mem::take(&mut self.is_told_to_suspend)
        {
            suspend_ourselves();
        }
    }

    pub fn signal(&self, number: i32) {
        if !self.has_ended() {
            // SAFETY: it takes only numbers. The pid is still the command's, since we have not reaped it.
            unsafe { libc::kill(self.pid.as_raw_pid(), number) };
        }
    }

    pub fn has_ended(&self) -> bool {
        self.status.is_some()
    }

    /// It has succeeded, and of its own accord, as one does that starts a daemon.
    pub fn is_done(&self) -> bool {
        self.told_to_end.is_none() && self.has_succeeded()
    }

    /// Ends the helpers, and leaves the leases with a keeper if anything that the command started still runs.
    pub fn leave(self, held: &Held) {
        drop((self.witness, self.keeper));
        if let Some(family) = self.family.filter(|_| !self.leases.is_empty()) {
            keeper::leave_if_needed(family, held);
        }
    }

    /// Ends this process as the command ended. But it is no success if what it left had to be stopped.
    pub fn exit_alike(self, held: &Held, has_stopped_others: bool) -> ! {
        let status = self.status.expect("the command has ended");
        let instead = self.told_to_end.filter(|_| has_stopped_others && self.has_succeeded());
        self.leave(held);
        let Some(number) = status.terminating_signal().or(instead) else {
            process::exit(status.exit_status().unwrap_or(1))
        };
        // Our core would take the place of the command's.
        _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
        // SAFETY: no handler is installed.
        unsafe {
            libc::signal(number, libc::SIG_DFL);
            libc::raise(number);
        }
        _ = SigSet::all().thread_unblock();
        // Process 1 cannot kill itself, so it says what a shell would.
        process::exit(128 + number)
    }

    pub fn has_succeeded(&self) -> bool {
        self.status.is_some_and(|status| status.exit_status() == Some(0))
    }

    /// `timeout` and many launchers make a group of their own, which would be our caller's job but for us.
    fn signal_if_outside_our_group(&self, number: i32) {
        let pid = unistd::Pid::from_raw(self.pid.as_raw_pid());
        match getpgid(Some(pid)) {
            Ok(group) if group == pid && !self.has_ended() => {
                // SAFETY: it takes only numbers. The group is still the command's, since we have not reaped it.
                unsafe { libc::killpg(pid.as_raw(), number) };
            }
            group if group != Ok(getpgrp()) => self.signal(number),
            _ => {}
        }
    }
}

/// Or the shell would never get its prompt back.
fn suspend_ourselves() {
    let only = SigSet::from(signal::SIGTSTP);
    _ = (signal::raise(signal::SIGTSTP), only.thread_unblock(), only.thread_block());
}
