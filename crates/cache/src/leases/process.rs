//! A process that a lease is tied to. It is dead only once the kernel has said so.

use std::{fmt, fs, io, os::unix::fs::MetadataExt};

use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

/// The kernel gives the machine's own pid namespace this number.
const HOST_NAMESPACE: u64 = 0xEFFF_FFFC;
/// Ends the name of a process whose pid is the machine's, and not a container's.
const ON_HOST: &str = "-host";

pub struct Process {
    pub pid: u32,
    /// With the pid, this names a process for good. Zero if `/proc` hides it.
    started: u64,
    is_on_host: bool,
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
        Ok(Self { pid, started, is_on_host: sees_the_host() })
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (pid, started) = name.trim_end_matches(ON_HOST).split_once('-')?;
        Some(Self {
            pid: pid.parse().ok()?,
            started: started.parse().ok()?,
            is_on_host: name.ends_with(ON_HOST),
        })
    }

    pub fn may_be_alive(&self) -> bool {
        if self.is_on_host && !sees_the_host() {
            return true;
        }
        match start_time(self.pid) {
            Ok(started) => started.is_some_and(|started| started == self.started || self.started == 0),
            // This needs no descriptor, and `/proc` cannot hide a process from it.
            Err(_) => {
                Pid::from_raw(self.pid as i32).is_some_and(|pid| test_kill_process(pid) != Err(Errno::SRCH))
            }
        }
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}{}", self.pid, self.started, if self.is_on_host { ON_HOST } else { "" })
    }
}

/// The kernel's name for it, of at most 15 bytes. Its arguments may hold keys, and any user who may load can ask.
pub fn command_of(pid: u32) -> String {
    match fs::read(format!("/proc/{pid}/comm")) {
        Ok(name) => String::from_utf8_lossy(name.trim_ascii_end()).replace(char::is_control, "?"),
        Err(_) => "exited; a child has its lease".into(),
    }
}

fn sees_the_host() -> bool {
    fs::metadata("/proc/self/ns/pid").is_ok_and(|namespace| namespace.ino() == HOST_NAMESPACE)
}

/// `None` if it has exited, and is only waiting to be reaped.
fn start_time(pid: u32) -> io::Result<Option<u64>> {
    let stat = fs::read(format!("/proc/{pid}/stat"))?;
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    let started = fields.get(19).and_then(|time| time.parse().ok()).ok_or(io::ErrorKind::InvalidData)?;
    Ok((fields[0] != "Z" || fields[17] != "1").then_some(started))
}
