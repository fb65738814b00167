//! A command that looks to our caller as if it were this process: signals pass down, and its end passes up.

#![expect(unsafe_code, reason = "the standard library can neither prepare a child's signals nor raise one")]

use std::{
    fs::File,
    io,
    os::{fd::RawFd, unix::process::ExitStatusExt},
    process::{self, Command, ExitStatus},
    time::Instant,
};

use chainload_client::Arriving;
use nix::{
    libc,
    sys::{
        signal::{self, SigHandler, SigSet, SigmaskHow},
        signalfd::{SfdFlags, SignalFd},
    },
};
use rustix::{
    event::{PollFd, PollFlags, poll},
    process::{DumpableBehavior, Signal, WaitOptions, getpid, kill_process, set_dumpable_behavior, wait},
    stdio::{dup2_stdin, dup2_stdout},
};

use super::{
    Held, inherited,
    keeper::{Keeper, News},
    witness::{Sent, Target, Witness},
};
use crate::signals;

/// The kernel sends these to the whole group, and they suspend us along with the command.
const JOB_CONTROL: [signal::Signal; 2] = [signal::SIGTTIN, signal::SIGTTOU];
/// A terminal sends these to the whole process group, which needs no witness.
const FROM_TERMINAL: [i32; 4] = [libc::SIGINT, libc::SIGQUIT, libc::SIGWINCH, libc::SIGTSTP];

pub struct Child {
    status: Option<ExitStatus>,
    signals: SignalFd,
    witness: Witness,
    keeper: Keeper,
    pub trouble: Option<Trouble>,
    /// The first lease.
    pub has_released: bool,
    /// SIGTSTP has come, and no SIGCONT since.
    is_told_to_suspend: bool,
    is_stopped: bool,
    /// The first signal that asked for an end.
    told_to_end: Option<i32>,
}

/// Why the command has been killed.
#[derive(Clone, Copy)]
pub enum Trouble {
    GateLost { lease: RawFd },
    KeeperKilled,
}

impl Child {
    /// For the main thread. The command is killed if we are, so it never runs on with nobody watching its model.
    pub fn spawn(command: Command, held: &Held, arriving: &[Arriving]) -> io::Result<Self> {
        let mut taken = SigSet::all();
        JOB_CONTROL.into_iter().for_each(|signal| taken.remove(signal));
        let signals = SignalFd::with_flags(&taken, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        // Blocked signals are queued even for process 1, which otherwise gets only those that it handles.
        let callers_mask = taken.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        // SAFETY: no handler is installed. If our caller ignores SIGCHLD, the command's status would be lost.
        let callers_choice = unsafe { signal::signal(signal::SIGCHLD, SigHandler::SigDfl) }?;
        let witness = Witness::start();
        let line = witness.line().map(|line| line.try_clone()).transpose()?;
        let prepare = move || {
            // What the witness has had so far came before the command was there to get it.
            line.iter().for_each(|line| _ = line.exchange(process::id(), |_, _| {}));
            // SAFETY: what survives an exec is the default or to ignore, and never a handler.
            unsafe { signal::signal(signal::SIGCHLD, callers_choice) }?;
            Ok(callers_mask.thread_set_mask()?)
        };
        // SAFETY: `prepare` makes only system calls, and neither allocates nor locks.
        let keeper = unsafe { Keeper::spawn(command, held, arriving, prepare) }?;
        // The keeper has the leases that we have inherited.
        drop(inherited::close_all_but_leases());
        // Whoever is at the other end of a pipe sees it close when the command closes it.
        if let Ok(null) = File::options().read(true).write(true).open("/dev/null") {
            _ = (dup2_stdin(&null), dup2_stdout(&null));
        }
        Ok(Self {
            status: None,
            signals,
            witness,
            keeper,
            trouble: None,
            has_released: false,
            is_told_to_suspend: false,
            is_stopped: false,
            told_to_end: None,
        })
    }

    /// Makes [`Self::wait`] return, from any thread.
    pub fn wake() {
        _ = kill_process(getpid(), Signal::CHILD);
    }

    /// Until a signal comes, or news of the command. It passes on the signals, and reaps our children, adopted ones too.
    pub fn wait(&mut self, deadline: Instant) {
        let deadline = self.witness.deadline().map_or(deadline, |it| it.min(deadline));
        let left = deadline.saturating_duration_since(Instant::now()).try_into().ok();
        let mut sources = vec![PollFd::new(&self.signals, PollFlags::IN)];
        sources.extend(
            self.witness
                .line()
                .into_iter()
                .chain(self.keeper.line())
                .map(|line| PollFd::new(line, PollFlags::IN)),
        );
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
                Target::Group => self.keeper.signal_if_outside_our_group(number),
            }
        }
        while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
        self.hear();
        // Only after the command, which may ignore the signal, or have a terminal to put right first.
        if self.is_stopped
            && self.witness.deadline().is_none()
            && std::mem::take(&mut self.is_told_to_suspend)
        {
            suspend_ourselves();
        }
    }

    fn hear(&mut self) {
        while let Some(news) = self.keeper.hear() {
            match news {
                News::Status(status) => {
                    self.is_stopped = status.stopped_signal().is_some();
                    self.status = (!self.is_stopped && !status.continued()).then_some(status);
                }
                News::GateLost { lease } => self.trouble = Some(Trouble::GateLost { lease }),
                News::Released => self.has_released = true,
                News::KeeperEnded if self.has_ended() => {}
                News::KeeperEnded => {
                    self.trouble.get_or_insert(Trouble::KeeperKilled);
                    self.status = Some(ExitStatus::from_raw(libc::SIGKILL));
                }
            }
        }
    }

    pub fn stand_in_for_keeper(&mut self, kill: impl FnOnce()) {
        self.keeper.stand_in(kill);
    }

    pub fn note_that_loads_have_ended(&self) {
        self.keeper.note_that_loads_have_ended();
    }

    pub fn signal(&self, number: i32) {
        self.keeper.signal(number);
    }

    pub fn has_ended(&self) -> bool {
        self.status.is_some()
    }

    pub fn has_a_keeper(&self) -> bool {
        self.keeper.line().is_some()
    }

    /// It has succeeded, and of its own accord, as one does that starts a daemon.
    pub fn is_done(&self) -> bool {
        self.told_to_end.is_none() && self.has_succeeded()
    }

    /// Ends the witness. The keeper stays if anything that the command started still runs.
    pub fn leave(self, held: Held) {
        drop(self.witness);
        self.keeper.leave();
        drop(held);
    }

    /// Ends this process as the command ended. But it is no success if what it left had to be stopped.
    pub fn exit_alike(self, held: Held, has_stopped_others: bool) -> ! {
        let status = self.status.expect("the command has ended");
        let instead = self.told_to_end.filter(|_| has_stopped_others && self.has_succeeded());
        self.leave(held);
        let Some(number) = status.signal().or(instead) else { process::exit(status.code().unwrap_or(1)) };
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
        self.status.is_some_and(|status| status.success())
    }
}

/// Or the shell would never get its prompt back.
fn suspend_ourselves() {
    let only = SigSet::from(signal::SIGTSTP);
    _ = (signal::raise(signal::SIGTSTP), only.thread_unblock(), only.thread_block());
}
