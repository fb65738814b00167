//! The process that a lease is named for. That tells people who holds it, and never decides whether it is held.

use std::{fmt, fs, io, os::unix::fs::MetadataExt, sync::OnceLock, time::Duration};

use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

use super::KEEPER;

/// The kernel gives the machine's own pid namespace this number.
const HOST_NAMESPACE: u64 = 0xEFFF_FFFC;
/// Ends the name of a process whose pid is the machine's. A container's has that namespace's number instead.
const ON_HOST: &str = "host";
const EXITED: &str = "exited; another process has its lease";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub pid: u32,
    /// With the pid, this names a process for good. Zero if `/proc` hides it.
    started: u64,
    /// The pid namespace of the agent that named it.
    namespace: Option<u64>,
}

impl Process {
    pub fn of(pid: u32) -> io::Result<Self> {
        let started = match start_time(pid) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) =>
            {
                0
            }
            started => started?.unwrap_or(0),
        };
        Ok(Self { pid, started, namespace: our_namespace() })
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut parts = name.split('-');
        let (pid, started) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let namespace =
            parts.next().and_then(|it| if it == ON_HOST { Some(HOST_NAMESPACE) } else { it.parse().ok() });
        Some(Self { pid, started, namespace })
    }

    fn may_be_alive(&self) -> bool {
        match start_time(self.pid) {
            Ok(started) => started.is_some_and(|started| started == self.started || self.started == 0),
            Err(_) => exists(self.pid),
        }
    }

    pub fn is_seen_to_have_ended(&self) -> bool {
        !self.is_in_another_namespace() && !self.may_be_alive()
    }

    /// A `run` goes by its command's name. Once it has ended, a daemon that it has left stands in for it.
    pub fn holder(&self, keeper: Option<u32>) -> (u32, String) {
        match (self.may_be_alive(), keeper.and_then(eldest_reader_under)) {
            (true, reader) => (self.pid, command_of(reader.unwrap_or(self.pid))),
            (false, Some(daemon)) => (daemon, command_of(daemon)),
            (false, None) => (self.pid, EXITED.into()),
        }
    }

    /// Whether the agent that named it numbered processes otherwise than we do.
    pub fn is_in_another_namespace(&self) -> bool {
        self.namespace.is_some() && self.namespace != our_namespace()
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.pid, self.started)?;
        match self.namespace {
            Some(HOST_NAMESPACE) => write!(f, "-{ON_HOST}"),
            Some(namespace) => write!(f, "-{namespace}"),
            None => Ok(()),
        }
    }
}

/// An inner `run` that has ended has left its own keeper in between.
fn eldest_reader_under(keeper: u32) -> Option<u32> {
    let children = fs::read_to_string(format!("/proc/{keeper}/task/{keeper}/children")).ok()?;
    let eldest = children.split_whitespace().next()?.parse().ok()?;
    if command_of(eldest) == KEEPER { eldest_reader_under(eldest) } else { Some(eldest) }
}

/// The kernel's name for it, of at most 15 bytes. Its arguments may hold keys, and any user who may load can ask.
fn command_of(pid: u32) -> String {
    match fs::read(format!("/proc/{pid}/comm")) {
        Ok(name) => String::from_utf8_lossy(name.trim_ascii_end()).replace(char::is_control, "?"),
        Err(_) if exists(pid) => "hidden from the agent".into(),
        Err(_) => EXITED.into(),
    }
}

/// This needs no descriptor, and `/proc` cannot hide a process from it.
fn exists(pid: u32) -> bool {
    Pid::from_raw(pid as i32).is_some_and(|pid| test_kill_process(pid) != Err(Errno::SRCH))
}

/// A process never leaves it, and every look at a lease asks.
fn our_namespace() -> Option<u64> {
    static KNOWN: OnceLock<u64> = OnceLock::new();
    KNOWN.get().copied().or_else(|| {
        let namespace = fs::metadata("/proc/self/ns/pid").ok()?;
        Some(*KNOWN.get_or_init(|| namespace.ino()))
    })
}

/// `None` if it has exited, and is only waiting to be reaped.
fn start_time(pid: u32) -> io::Result<Option<u64>> {
    let stat = fs::read(format!("/proc/{pid}/stat"))?;
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    let started = fields.get(19).and_then(|time| time.parse().ok()).ok_or(io::ErrorKind::InvalidData)?;
    Ok((fields[0] != "Z" || fields[17] != "1").then_some(started))
}

pub fn time_without_a_core(pid: u32) -> Option<Duration> {
    let times = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    times.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
