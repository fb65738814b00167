//! The supervisor's two idle processes: this program again, in disguise, so that `pkill chainload` and its like miss them.
//!
//! A helper's standard input is a socket. It is sent numbers, of which the first is the command's pid, and echoes
//! each once it has told all that it knew before. The command does without a helper that cannot start.
//! A compile cache's [`copier`] and the agent's [`tie_keeper`] are started in the same way.

use std::{
    env,
    ffi::CString,
    fs::{self, File},
    io::{self, Read},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use nix::sys::signal::SigSet;
use rustix::{
    net::{SendFlags, send},
    process::{Pid, Signal, kill_process},
};

use super::{keeper, witness};
use crate::commands::{agent::tie_keeper, run::compile_cache::copier};

pub const NAMES: [&str; 4] = [keeper::NAME, witness::NAME, copier::NAME, tie_keeper::NAME];
/// The variable that has a helper's name.
const ROLE: &str = "_CHAINLOAD_HELPER";
const OUR_PROGRAM: &str = "/proc/self/exe";
/// A helper answers at once, unless the machine is starved.
const PATIENCE: Duration = Duration::from_secs(5);

/// Dropping it ends the process.
pub struct Helper {
    process: Process,
    pub line: Line,
}

/// Killed when it is dropped.
struct Process(Child);

/// Each message is two numbers: a signal and its sender, or [`ECHO`] and what is echoed.
pub struct Line(UnixStream);

pub const ECHO: u32 = 0;

/// If this process is a helper, does its work and returns true.
pub fn serve_if_started_as_one() -> bool {
    let Some(name) = NAMES.into_iter().find(|&name| env::var_os(ROLE).is_some_and(|role| role == name))
    else {
        return false;
    };
    _ = SigSet::all().thread_block();
    _ = CString::new(name).map(|name| rustix::thread::set_name(&name));
    let serve = match name {
        keeper::NAME => keeper::serve,
        witness::NAME => witness::serve,
        copier::NAME => copier::serve,
        _ => tie_keeper::serve,
    };
    _ = io::stdin().as_fd().try_clone_to_owned().and_then(|line| serve(Line(line.into())));
    true
}

impl Helper {
    /// It inherits the leases, as the command does.
    pub fn start(name: &str, prepare: impl FnOnce(&mut Command) -> &mut Command) -> io::Result<Self> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(PATIENCE))?;
        ours.set_write_timeout(Some(PATIENCE))?;
        let mut command = through_the_loader().unwrap_or_else(|| Command::new(OUR_PROGRAM));
        command.arg0(name).env(ROLE, name).stdin(OwnedFd::from(theirs));
        // The loader reads the program from standard output.
        command.stdout(File::open(OUR_PROGRAM)?).stderr(Stdio::null());
        Ok(Self { process: Process(prepare(&mut command).spawn()?), line: Line(ours) })
    }

    /// Lets it outlive us.
    pub fn detach(self) -> Line {
        std::mem::forget(self.process);
        self.line
    }

    /// It may have been stopped with its group, and left so.
    pub fn wake(&mut self) {
        if self.process.is_unreaped() {
            _ = kill_process(Pid::from_child(&self.process.0), Signal::CONT);
        }
    }
}

impl Process {
    fn is_unreaped(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }
}

/// A static build has no loader to hide behind.
pub fn can_be_disguised() -> bool {
    through_the_loader().is_some()
}

/// So the dynamic loader is the helper's executable, by which `pidof` and `killall` also choose processes.
fn through_the_loader() -> Option<Command> {
    let maps = fs::read_to_string("/proc/self/maps").ok()?;
    let is_loader = |file: &&str| file.contains("/ld-linux") && Path::new(file).is_file();
    let mut command =
        Command::new(maps.lines().filter_map(|line| Some(&line[line.find('/')?..])).find(is_loader)?);
    command.arg("/proc/self/fd/1");
    Some(command)
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.is_unreaped() && self.0.kill().is_ok() {
            _ = self.0.wait();
        }
    }
}

/// None of these allocates, so they may be used between a fork and an exec.
impl Line {
    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    pub fn send(&self, kind: u32, value: u32) -> io::Result<()> {
        let message = u64::from(kind) << 32 | u64::from(value);
        Ok(send(&self.0, &message.to_ne_bytes(), SendFlags::NOSIGNAL).map(drop)?)
    }

    pub fn receive(&self) -> io::Result<(u32, u32)> {
        let mut message = [0; 8];
        (&self.0).read_exact(&mut message)?;
        let message = u64::from_ne_bytes(message);
        Ok(((message >> 32) as u32, message as u32))
    }

    /// Sends a number, and hears all that comes before its echo.
    pub fn exchange(&self, number: u32, mut hear: impl FnMut(u32, u32)) -> io::Result<()> {
        self.send(ECHO, number)?;
        loop {
            match self.receive()? {
                (ECHO, echoed) if echoed == number => return Ok(()),
                (ECHO, _) => {}
                (signal, sender) => hear(signal, sender),
            }
        }
    }
}

impl From<Line> for UnixStream {
    fn from(line: Line) -> Self {
        line.0
    }
}

impl AsFd for Line {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.0.as_fd()
    }
}
