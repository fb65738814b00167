//! A command that looks to our caller as if it were this process: signals pass down, and its end passes up.

#![expect(unsafe_code, reason = "the standard library can neither prepare a child's signals nor raise one")]

use std::{
    fs::File,
    io,
    os::unix::process::CommandExt,
    process::{self, Command},
    time::Instant,
};

use nix::{
    libc,
    sys::{
        signal::{self, SigHandler, SigSet, SigmaskHow},
        signalfd::{SfdFlags, SignalFd, siginfo},
    },
};
use rustix::{
    event::{PollFd, PollFlags, poll},
    process::{
        DumpableBehavior, Pid, Signal, WaitOptions, WaitStatus, getpid, getppid, kill_process,
        set_dumpable_behavior, set_parent_process_death_signal, wait,
    },
    stdio::{dup2_stdin, dup2_stdout},
};

/// These suspend us along with the command, or the shell would never get its prompt back.
const JOB_CONTROL: [signal::Signal; 3] = [signal::SIGTSTP, signal::SIGTTIN, signal::SIGTTOU];
/// These ask for an end.
const ENDING: [i32; 4] = [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT];

pub struct Child {
    pid: Pid,
    status: Option<WaitStatus>,
    signals: SignalFd,
    was_told_to_end: bool,
}

impl Child {
    /// For the main thread. The command is killed if we are, so it never runs on with nobody watching its load.
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        let mut taken = SigSet::all();
        JOB_CONTROL.into_iter().for_each(|signal| taken.remove(signal));
        let signals = SignalFd::with_flags(&taken, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        // Blocked signals are queued even for process 1, which otherwise gets only those that it handles.
        let callers_mask = taken.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        // SAFETY: no handler is installed. If our caller ignores SIGCHLD, the command's status would be lost.
        let callers_choice = unsafe { signal::signal(signal::SIGCHLD, SigHandler::SigDfl) }?;
        let parent = getpid();
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() != Some(parent) {
                return Err(io::ErrorKind::Interrupted.into());
            }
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
        Ok(Self { pid: Pid::from_child(&child), status: None, signals, was_told_to_end: false })
    }

    /// Makes [`Self::wait`] return, from any thread.
    pub fn wake() {
        _ = kill_process(getpid(), Signal::CHILD);
    }

    /// Until a signal comes or a child ends. It passes on the signals, and reaps the children, adopted ones too.
    pub fn wait(&mut self, deadline: Option<Instant>) {
        let left = deadline.and_then(|it| it.saturating_duration_since(Instant::now()).try_into().ok());
        _ = poll(&mut [PollFd::new(&self.signals, PollFlags::IN)], left.as_ref());
        while let Ok(Some(signal)) = self.signals.read_signal() {
            self.was_told_to_end |= ENDING.contains(&(signal.ssi_signo as i32));
            if is_for_the_command(&signal) {
                self.signal(signal.ssi_signo as i32);
            }
        }
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            self.status = self.status.or((pid == self.pid).then_some(status));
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
        !self.was_told_to_end && self.status.is_some_and(|status| status.exit_status() == Some(0))
    }

    /// Ends this process as the command ended.
    pub fn exit_if_ended(&self) {
        let Some(status) = self.status else { return };
        let Some(number) = status.terminating_signal() else {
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
}

fn is_for_the_command(signal: &siginfo) -> bool {
    let number = signal.ssi_signo as i32;
    // A terminal sends these to the whole process group, and many servers take a second Ctrl-C as "quit now".
    let has_it_already =
        signal.ssi_code == libc::SI_KERNEL && [libc::SIGINT, libc::SIGQUIT, libc::SIGWINCH].contains(&number);
    number != libc::SIGCHLD && signal.ssi_pid != process::id() && !has_it_already
}
