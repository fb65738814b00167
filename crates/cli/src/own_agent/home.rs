//! An own agent's folder in shared memory, with its socket, its log and its tier.
//!
//! Each `run` shares the [folder's lock](crate::locked_folder) until it has its leases. The agent holds the lock of a file
//! in it, the seat. So whoever has both locks, and finds no lease, may delete the folder.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime},
};

use rustix::{
    fs::{IFlags, ioctl_getflags, ioctl_setflags},
    process::{Pid, Signal, kill_process},
};

use crate::{
    locked_folder::{self, entries},
    secret::SHARED_MEMORY,
};

const PREFIX: &str = "chainload.run-";
/// An agent first hands over what its peers are fetching.
const FOR_AN_END: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct Home(pub PathBuf);

impl Home {
    pub fn enter(key: &str) -> io::Result<(Self, File)> {
        let name = format!("{PREFIX}{key}");
        let (path, lock) =
            locked_folder::share(|| chainload_paths::own_folder_in(SHARED_MEMORY.as_ref(), &name))?;
        lock.set_permissions(Permissions::from_mode(0o700))?;
        lock.set_modified(SystemTime::now())?;
        Ok((Self(path), lock))
    }

    /// Those of this user's whose agents were killed.
    pub fn delete_abandoned() {
        let is_a_home =
            |path: &PathBuf| path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX));
        for home in entries(SHARED_MEMORY.as_ref()).filter(is_a_home).map(Self) {
            let Some(_lock) = home.take_if_unused() else { continue };
            if let Ok(Some(_seat)) = home.take_seat() {
                home.delete_unless_leased();
            }
        }
    }

    pub fn socket(&self) -> PathBuf {
        self.0.join("agent.sock")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("agent.log")
    }

    pub fn ram(&self) -> PathBuf {
        self.0.join("ram")
    }

    /// It has the agent's pid.
    pub fn seat(&self) -> PathBuf {
        self.0.join("agent.pid")
    }

    /// `None` while an agent has it.
    pub fn take_seat(&self) -> io::Result<Option<File>> {
        let seat = File::options().create(true).append(true).open(self.seat())?;
        match seat.try_lock() {
            Ok(()) => seat.set_len(0).map(|()| Some(seat)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Keeps every `run` out for as long as it is held.
    pub fn take_if_unused(&self) -> Option<File> {
        locked_folder::take_if_unused(&self.0)
    }

    /// Stops the agent and deletes the folder, unless another `run` needs them.
    pub fn end_if_unused(&self) {
        // Whoever has the lock alone may only be looking, or be ending it and need our caller to wait.
        let after_others =
            || File::open(&self.0).and_then(|it| it.lock_shared()).ok().and_then(|()| self.take_if_unused());
        let Some(_lock) = self.take_if_unused().or_else(after_others) else { return };
        let (began, mut has_asked) = (Instant::now(), false);
        while !self.is_leased() && began.elapsed() < FOR_AN_END {
            if let Ok(Some(_seat)) = self.take_seat() {
                return self.delete_unless_leased();
            }
            let pid = fs::read_to_string(self.seat()).ok().and_then(|it| Pid::from_raw(it.parse().ok()?));
            has_asked = has_asked || pid.is_some_and(|it| kill_process(it, Signal::TERM).is_ok());
            thread::sleep(BETWEEN_LOOKS);
        }
    }

    pub fn is_leased(&self) -> bool {
        let files = entries(&self.ram()).flat_map(|root| entries(&root)).flat_map(|copy| entries(&copy));
        let is_held = |lease: PathBuf| match File::open(lease) {
            Ok(lease) => lease.try_lock().is_err(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        };
        files.filter(|it| chainload_cache::is_lease(it)).any(is_held)
    }

    /// For whoever has both locks.
    pub fn delete_unless_leased(&self) {
        if !self.is_leased() {
            unprotect(&self.0);
            _ = fs::remove_dir_all(&self.0);
        }
    }
}

/// A tier's folders are read-only, and root's may be immutable.
fn unprotect(path: &Path) {
    let Ok(found) = path.symlink_metadata() else { return };
    if let Some(file) = (found.is_file() || found.is_dir()).then(|| File::open(path).ok()).flatten() {
        _ = ioctl_getflags(&file).and_then(|flags| ioctl_setflags(&file, flags - IFlags::IMMUTABLE));
    }
    if found.is_dir() {
        _ = fs::set_permissions(path, Permissions::from_mode(0o700));
        entries(path).for_each(|it| unprotect(&it));
    }
}
