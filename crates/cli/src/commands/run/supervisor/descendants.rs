//! Everything that the command has started, whatever group or session it has moved to.
//!
//! The command shares our caller's process group, so a signal to the group would hit others too.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    path::Path,
};

use rustix::{
    fs::{Mode, OFlags, openat},
    process::{Signal, WaitId, WaitIdOptions, getpid, pidfd_send_signal, set_child_subreaper, waitid},
};

use super::helper;

/// One that has gained privileges cannot be killed, and may go on forking.
const ROUNDS_OF_KILLS: usize = 4;

#[derive(Clone)]
pub struct Descendants {
    /// What a script had started before it became `run`, such as a `tee` of its log. They are not the command's.
    older: Vec<Process>,
    /// Those among a keeper's children are an inner `run`'s, and so the command's.
    has_helpers: bool,
}

/// Numbered as /proc numbers it, which may be for an outer PID namespace.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Process {
    pid: u32,
    started_ticks: u64,
    is_helper: bool,
}

impl Descendants {
    /// For `run`. Orphans become our children from now on, so none can slip away.
    pub fn from_now_on() -> Self {
        Self { older: Self::all().list().unwrap_or_default(), has_helpers: true }
    }

    /// The same for a keeper, whose command is there already.
    pub fn all() -> Self {
        _ = set_child_subreaper(Some(getpid()));
        Self { older: Vec::new(), has_helpers: false }
    }

    pub fn remain(&self) -> io::Result<bool> {
        Ok(!self.list()?.is_empty())
    }

    /// As /proc numbers them.
    pub fn pids(&self) -> io::Result<Vec<u32>> {
        Ok(self.list()?.into_iter().map(|it| it.pid).collect())
    }

    /// Whether one has become another user's, and so may be neither looked into nor killed.
    pub fn include_a_stranger(&self) -> bool {
        let is_hidden = |pid| {
            fs::read_link(format!("/proc/{pid}/cwd"))
                .is_err_and(|it| it.kind() == io::ErrorKind::PermissionDenied)
        };
        self.pids().is_ok_and(|all| all.into_iter().any(is_hidden))
    }

    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        self.list().map(|all| all.into_iter().for_each(|it| it.signal(signal)))
    }

    /// Those that are born meanwhile too.
    pub fn kill(&self) -> io::Result<()> {
        let mut killed = HashSet::new();
        for _ in 0..ROUNDS_OF_KILLS {
            let new = Vec::from_iter(self.list()?.into_iter().filter(|&it| killed.insert(it)));
            if new.is_empty() {
                break;
            }
            new.into_iter().for_each(|it| it.signal(Signal::KILL));
        }
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<Process>> {
        if !have_children() {
            return Ok(Vec::new());
        }
        let us = pid_in(&fs::read_link("/proc/self")?).ok_or(io::ErrorKind::NotFound)?;
        let mut children = HashMap::<_, Vec<_>>::new();
        for (_, process, parent) in fs::read_dir("/proc")?.filter_map(|it| inspect(pid_in(&it.ok()?.path())?))
        {
            if !self.older.contains(&process) {
                children.entry(parent).or_default().push(process);
            }
        }
        let (mut found, mut next) = (children.remove(&us).unwrap_or_default(), 0);
        let ours = Vec::from_iter(found.iter().copied().filter(|it| it.is_helper && self.has_helpers));
        while let Some(parent) = found.get(next) {
            found.extend(children.remove(&parent.pid).unwrap_or_default());
            next += 1;
        }
        found.retain(|it| !ours.contains(it));
        Ok(found)
    }
}

impl Process {
    fn signal(self, signal: Signal) {
        // An open folder stays with its process, so a pid that has been reused meanwhile is left alone.
        if let Some((folder, ..)) = inspect(self.pid).filter(|(_, found, _)| *found == self) {
            _ = pidfd_send_signal(folder, signal);
        }
    }
}

/// Whatever the command has left is among them, or beneath one.
fn have_children() -> bool {
    waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
}

/// A process's folder, the process, and its parent's pid.
fn inspect(pid: u32) -> Option<(File, Process, u32)> {
    let folder = File::open(format!("/proc/{pid}")).ok()?;
    let mut stat = Vec::new();
    let mut file = File::from(openat(&folder, "stat", OFlags::CLOEXEC, Mode::empty()).ok()?);
    io::copy(&mut file, &mut stat).ok()?;
    // The name comes second, and may hold any bytes. proc_pid_stat(5) numbers the fields.
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    let field = |number: usize| after_name.split_whitespace().nth(number - 3);
    let is_helper = helper::NAMES.iter().any(|name| stat.starts_with(format!("{pid} ({name}) ").as_bytes()));
    Some((
        folder,
        Process { pid, started_ticks: field(22)?.parse().ok()?, is_helper },
        field(4)?.parse().ok()?,
    ))
}

fn pid_in(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.parse().ok()
}
