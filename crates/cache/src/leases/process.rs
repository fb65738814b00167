//! A process that a lease is tied to, or named for. It is dead only once the kernel has said so.

use std::{fmt, fs, io, os::unix::fs::MetadataExt, sync::OnceLock};

use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

use super::mark::{Mark, number_of};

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
    /// The pid namespace of the agent that tied it.
    namespace: Option<u64>,
    /// Only a `run` has one. Once it has ended, its tie lasts while some process has this.
    pub mark: Option<Mark>,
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
        Ok(Self { pid, started, namespace: our_namespace(), mark: None })
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut parts = name.split('-');
        let (pid, started) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let namespace =
            parts.next().and_then(|it| if it == ON_HOST { Some(HOST_NAMESPACE) } else { it.parse().ok() });
        let mut mark =
            || Some(Mark { number: parts.next()?.parse().ok()?, owner: parts.next()?.parse().ok()? });
        Some(Self { pid, started, namespace, mark: mark() })
    }

    pub fn marked(self) -> Self {
        Self { mark: Mark::made_by(self.pid), ..self }
    }

    pub fn unmarked(self) -> Self {
        Self { mark: None, ..self }
    }

    pub fn may_be_alive(&self) -> bool {
        if self.is_in_another_namespace() {
            // The machine's own processes cannot be seen from a container.
            return self.namespace == Some(HOST_NAMESPACE) || self.may_be_in_a_container();
        }
        match start_time(self.pid) {
            Ok(started) => started.is_some_and(|started| started == self.started || self.started == 0),
            Err(_) => exists(self.pid),
        }
    }

    pub fn is_seen_to_have_ended(&self) -> bool {
        !self.is_in_another_namespace() && !self.may_be_alive()
    }

    /// For a `run`, its command's. Once it has ended, its pid may be another's.
    pub fn command(&self) -> String {
        if !self.may_be_alive() {
            return EXITED.into();
        }
        let child = self.mark.and_then(|mark| {
            let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.pid)).ok()?;
            let mut children = children.split_whitespace().filter_map(|pid| pid.parse().ok());
            children.find(|&pid| number_of(pid).is_ok_and(|it| it == Some(mark.number)))
        });
        command_of(child.unwrap_or(self.pid))
    }

    /// Whether the agent that tied it numbered processes otherwise than we do.
    pub fn is_in_another_namespace(&self) -> bool {
        self.namespace.is_some() && self.namespace != our_namespace()
    }

    /// It was tied by an agent in a container, and has another number here. A container that we cannot see into
    /// has most likely ended with its agent.
    fn may_be_in_a_container(&self) -> bool {
        let has_our_pid = |status: String| {
            let pids = status.lines().find_map(|line| line.strip_prefix("NSpid:")).unwrap_or_default();
            pids.split_whitespace().any(|pid| pid.parse() == Ok(self.pid))
        };
        let may_be_it = |pid: u32| match start_time(pid) {
            Ok(started) if started != Some(self.started) => false,
            Ok(_) => fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, has_our_pid),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        };
        let Ok(entries) = fs::read_dir("/proc") else { return true };
        entries.flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).any(may_be_it)
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.pid, self.started)?;
        match self.namespace {
            Some(HOST_NAMESPACE) => write!(f, "-{ON_HOST}"),
            Some(namespace) => write!(f, "-{namespace}"),
            None => return Ok(()),
        }?;
        self.mark.map_or(Ok(()), |mark| write!(f, "-{}-{}", mark.number, mark.owner))
    }
}

/// The kernel's name for it, of at most 15 bytes. Its arguments may hold keys, and any user who may load can ask.
pub fn command_of(pid: u32) -> String {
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
pub(super) fn start_time(pid: u32) -> io::Result<Option<u64>> {
    let stat = fs::read(format!("/proc/{pid}/stat"))?;
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    let started = fields.get(19).and_then(|time| time.parse().ok()).ok_or(io::ErrorKind::InvalidData)?;
    Ok((fields[0] != "Z" || fields[17] != "1").then_some(started))
}
