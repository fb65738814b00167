//! The kernel keeps leases, so they outlive the agent, hold through a freeze and end with the reader.
//!
//! A lease is a shared `flock` on a replica's lease file. A reader takes it, then checks that the file
//! is still linked; eviction unlinks the file under an exclusive lock. One of the two always loses.
//! A command that closes the descriptors it inherits would drop its lock, so a lease can also be tied
//! to a process, by an empty file named for its pid and start time.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::{Holder, crash, tiers::device::open_for_writing};

const LOCK: &str = "lease";
const TIE_PREFIX: &str = "tied-";

/// The leases on the replica in a folder.
#[derive(Clone, Copy)]
pub(crate) struct Leases<'a>(pub &'a Path);

impl Leases<'_> {
    pub fn file(self) -> PathBuf {
        self.0.join(LOCK)
    }

    pub fn tie_to_process(self, pid: u32) -> io::Result<()> {
        let started = start_time(pid).ok_or_else(|| io::Error::other(format!("cannot see process {pid}")))?;
        // Reading the ties clears away those of dead processes.
        self.tied_processes();
        open_for_writing(&self.0.join(format!("{TIE_PREFIX}{pid}-{started}"))).map(drop)
    }

    pub fn are_held(self) -> bool {
        !self.while_unheld(|| Ok(()))
    }

    /// If nobody holds a lease, makes sure that nobody ever will.
    pub fn end(self) -> bool {
        let ended = self.while_unheld(|| fs::remove_file(self.file()));
        crash::point("leases ended");
        ended
    }

    pub fn holders(self) -> Vec<Holder> {
        let mut pids = [self.locking_processes(), self.tied_processes()].concat();
        pids.sort_unstable();
        pids.dedup();
        pids.into_iter().map(|pid| Holder { pid, command: command_of(pid) }).collect()
    }

    /// When in doubt, such as with no descriptors left, there is a lease.
    fn while_unheld(self, action: impl FnOnce() -> io::Result<()>) -> bool {
        let file = match File::open(self.file()) {
            Ok(file) => file,
            Err(error) => return error.kind() == io::ErrorKind::NotFound,
        };
        if let Err(TryLockError::WouldBlock | TryLockError::Error(_)) = file.try_lock() {
            return false;
        }
        let done = self.tied_processes().is_empty() && action().is_ok();
        // Closing would not do if a fork has just copied the descriptor.
        let _ = file.unlock();
        done
    }

    fn tied_processes(self) -> Vec<u32> {
        let live = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (pid, started) = name.to_str()?.strip_prefix(TIE_PREFIX)?.split_once('-')?;
            let pid = pid.parse().ok()?;
            if start_time(pid).is_some_and(|time| time == started) {
                return Some(pid);
            }
            let _ = fs::remove_file(entry.path());
            None
        };
        fs::read_dir(self.0).into_iter().flatten().flatten().filter_map(live).collect()
    }

    fn locking_processes(self) -> Vec<u32> {
        let (Ok(file), Ok(locks)) = (fs::metadata(self.file()), fs::read_to_string("/proc/locks")) else {
            return Vec::new();
        };
        let (major, minor) = (rustix::fs::major(file.dev()), rustix::fs::minor(file.dev()));
        let ours = format!("{major:02x}:{minor:02x}:{}", file.ino());
        let holder = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, "FLOCK", _, "READ", pid, file, ..] if file == ours => pid.parse().ok(),
            _ => None,
        };
        locks.lines().filter_map(holder).collect()
    }
}

/// With the pid, this names a process for good. `None` once it has exited, reaped or not.
fn start_time(pid: u32) -> Option<String> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let (state, threads, started) = (*fields.first()?, *fields.get(17)?, *fields.get(19)?);
    (state != "Z" || threads != "1").then(|| started.to_owned())
}

fn command_of(pid: u32) -> String {
    match fs::read(format!("/proc/{pid}/cmdline")) {
        Ok(words) if !words.is_empty() => {
            String::from_utf8_lossy(&words).replace('\0', " ").trim_end().into()
        }
        _ => "exited; a child has its lease".into(),
    }
}
