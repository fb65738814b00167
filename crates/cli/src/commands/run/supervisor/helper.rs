//! The supervisor's two idle processes: this program again, in disguise, so that `pkill chainload` and its like miss them.
//!
//! A helper's standard input is a socket. It is sent numbers, of which the first is the command's pid, and echoes
//! each once it has told all that it knew before. A compile cache's copier, and the runner of `--on-change`, start in the same way.

#![expect(unsafe_code, reason = "the standard library allocates when it execs")]

use std::{
    env,
    ffi::{CString, OsString},
    fs::{self, File},
    io::{self, Read},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{ffi::OsStringExt, net::UnixStream, process::CommandExt},
    },
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use nix::libc;
use rustix::{
    net::{SendFlags, send},
    process::{Pid, Signal, kill_process},
    stdio::{dup2_stderr, dup2_stdin, dup2_stdout},
};

pub const WITNESS: &str = "signal-witness";
pub const COPIER: &str = "cache-copier";
pub const RUNNER: &str = "change-runner";
pub const NAMES: [&str; 4] = [chainload_process::KEEPER, WITNESS, COPIER, RUNNER];
/// The variable that has a helper's name.
pub const ROLE: &str = "_CHAINLOAD_HELPER";
const OUR_PROGRAM: &str = "/proc/self/exe";
/// The loader reads the program from standard output.
const FOR_THE_LOADER: &str = "/proc/self/fd/1";
/// A helper answers at once, unless the machine is starved.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// Dropping it ends the process.
pub struct Helper {
    process: Process,
    pub line: Line,
}

/// Killed when it is dropped.
struct Process(Child);

/// All that it takes to turn a fork into a helper, made beforehand since the fork may not allocate.
pub struct Image {
    program: CString,
    words: Strings,
    variables: Strings,
    output: OwnedFd,
}

/// With the list of their addresses that `execve` takes.
struct Strings {
    _strings: Vec<CString>,
    addresses: Vec<usize>,
}

/// Each message is two numbers: [`ECHO`] and what is echoed, or two that have a meaning for that helper.
pub struct Line(pub(super) UnixStream);

pub const ECHO: u32 = 0;

impl Helper {
    /// It inherits the leases, as the command does.
    pub fn start(name: &str) -> io::Result<Self> {
        let (line, theirs) = Line::pair()?;
        line.0.set_read_timeout(Some(PATIENCE))?;
        let process = command(name)?.stdin(OwnedFd::from(theirs.0)).stderr(Stdio::null()).spawn()?;
        Ok(Self { process: Process(process), line })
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

impl Image {
    pub fn new(name: &str, more: Vec<(String, String)>) -> io::Result<Self> {
        let (program, word, output) = match loader().zip(File::open(OUR_PROGRAM).ok()) {
            Some((loader, file)) => (CString::new(loader)?, Some(FOR_THE_LOADER), file.into()),
            None if Path::new(OUR_PROGRAM).exists() => {
                (CString::new(OUR_PROGRAM)?, None, io::pipe()?.0.into())
            }
            // Without `/proc`, the path that we were started by.
            None => (rustix::param::linux_execfn().into(), None, io::pipe()?.0.into()),
        };
        // Of two with one name, the first counts.
        let ours = [(ROLE.into(), name.into())]
            .into_iter()
            .chain(more)
            .map(|(name, value)| (name.into(), value.into()));
        let join = |(name, value): (OsString, OsString)| [name.into_vec(), value.into_vec()].join(&b'=');
        let variables = Strings::of(ours.chain(env::vars_os()).map(join))?;
        Ok(Self { program, words: Strings::of([name].into_iter().chain(word))?, variables, output })
    }

    /// Makes only system calls. The helper keeps none of our standard streams.
    pub fn exec(&self, line: &Line) -> io::Error {
        if let Err(error) = dup2_stdin(line).and(dup2_stdout(&self.output)).and(dup2_stderr(&self.output)) {
            return error.into();
        }
        let [words, variables] = [&self.words, &self.variables].map(|it| it.addresses.as_ptr().cast());
        // SAFETY: each list has the addresses of C strings that we own, and then a null.
        unsafe { libc::execve(self.program.as_ptr(), words, variables) };
        io::Error::last_os_error()
    }
}

impl Strings {
    fn of(texts: impl Iterator<Item = impl Into<Vec<u8>>>) -> io::Result<Self> {
        let strings = texts.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let addresses = strings.iter().map(|it| it.as_ptr().expose_provenance()).chain([0]).collect();
        Ok(Self { _strings: strings, addresses })
    }
}

impl Process {
    fn is_unreaped(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }
}

/// It lacks only its line.
pub fn command(name: &str) -> io::Result<Command> {
    let loader = loader();
    let mut command = Command::new(loader.as_deref().unwrap_or(OUR_PROGRAM));
    command.args(loader.map(|_| FOR_THE_LOADER)).arg0(name).env(ROLE, name).stdout(File::open(OUR_PROGRAM)?);
    Ok(command)
}

/// A static build has no loader to hide behind.
pub fn can_be_disguised() -> bool {
    loader().is_some()
}

/// The dynamic loader stands in as a helper's executable, by which `pidof` and `killall` also choose processes.
fn loader() -> Option<String> {
    let maps = fs::read_to_string("/proc/self/maps").ok()?;
    let is_loader = |file: &&str| file.contains("/ld-linux") && Path::new(file).is_file();
    maps.lines().filter_map(|line| Some(&line[line.find('/')?..])).find(is_loader).map(Into::into)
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
    /// Our end, and the helper's.
    pub fn pair() -> io::Result<(Self, Self)> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_write_timeout(Some(PATIENCE))?;
        Ok((Self(ours), Self(theirs)))
    }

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
