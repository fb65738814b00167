//! An own agent's folder in shared memory, with its sockets, its log and its tier.
//!
//! Each `run` shares the lock of the folder itself until it has its leases. The agent holds the lock of a file in it, the
//! seat. Whoever has the folder's lock alone, and finds no lease, may delete it.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};

use super::orders::Order;
use crate::secret::SHARED_MEMORY;

const PREFIX: &str = "chainload.run-";
/// An agent first hands over what its peers are fetching.
const FOR_AN_END: Duration = Duration::from_secs(20);
pub const BETWEEN_LOOKS: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct Home(pub PathBuf);

impl Home {
    pub fn enter(key: &str) -> io::Result<(Self, File)> {
        // Again, if it is deleted before we have its lock.
        loop {
            let home =
                Self(chainload_paths::own_folder_in(SHARED_MEMORY.as_ref(), &format!("{PREFIX}{key}"))?);
            match File::open(&home.0).and_then(|lock| lock.lock_shared().map(|()| lock)) {
                Ok(lock) if !is_deleted(&lock) => {
                    return lock.set_permissions(Permissions::from_mode(0o700)).map(|()| (home, lock));
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }

    fn all() -> impl Iterator<Item = Self> {
        let is_a_home =
            |path: &PathBuf| path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX));
        entries(SHARED_MEMORY.as_ref()).into_iter().flatten().filter(is_a_home).map(Self)
    }

    /// A new agent needs the memory of this user's others that no `run` will come to.
    pub fn delete_abandoned() {
        for home in Self::all() {
            let Some(lock) = home.take_if_unused() else { continue };
            match Order::Describe.send(&home.orders(), || Err(())) {
                Ok(Some(terms)) if terms.is_stale => {
                    drop(lock);
                    home.end_if_unused();
                }
                // Its agent was killed, or is of a release that takes no orders. That ends when its folder goes.
                Ok(None) => home.delete_unless_leased(),
                _ => {}
            }
        }
    }

    /// Each counts all of shared memory as its own, so those that are only being kept warm give way when that is full.
    pub fn end_all_unused() {
        Self::all().filter(Self::is_ours).for_each(|it| it.end_if_unused());
    }

    /// Whether shared memory has less than this free.
    pub fn lacks_room(bytes: u64) -> bool {
        // One with no limit has no blocks.
        rustix::fs::statvfs(SHARED_MEMORY)
            .is_ok_and(|it| it.f_blocks > 0 && it.f_bavail * it.f_frsize < bytes)
    }

    pub fn socket(&self) -> PathBuf {
        self.0.join("agent.sock")
    }

    pub fn orders(&self) -> PathBuf {
        self.0.join("orders.sock")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("agent.log")
    }

    pub fn ram(&self) -> PathBuf {
        self.0.join("ram")
    }

    /// It has the agent's pid, which is only for people.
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

    /// Keeps every `run` out for as long as it is held. Only for a folder of this user's, and no link to one.
    pub fn take_if_unused(&self) -> Option<File> {
        let lock = self.is_ours().then(|| File::open(&self.0).ok())?;
        lock.filter(|lock| lock.try_lock().is_ok() && !is_deleted(lock))
    }

    fn is_ours(&self) -> bool {
        self.0
            .symlink_metadata()
            .is_ok_and(|it| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw())
    }

    /// Stops the agent and deletes the folder, unless another `run` needs them.
    pub fn end_if_unused(&self) {
        // Whoever has the lock alone may only be looking, or be ending it and need our caller to wait.
        let after_others =
            || File::open(&self.0).and_then(|it| it.lock_shared()).ok().and_then(|()| self.take_if_unused());
        let Some(_lock) = self.take_if_unused().or_else(after_others) else { return };
        if !self.is_leased() {
            // A frozen one keeps what it has open, until the scheduler kills it.
            let _seat = self.stop_agent();
            self.delete_unless_leased();
        }
    }

    /// Returns its seat, unless it outlasts our patience.
    fn stop_agent(&self) -> Option<File> {
        let began = Instant::now();
        let is_in_time = || (began.elapsed() < FOR_AN_END).then_some(()).ok_or(());
        loop {
            if let seat @ Some(_) = self.take_seat().ok()? {
                return seat;
            }
            Order::Stop.send(&self.orders(), is_in_time).ok()?;
            is_in_time().ok()?;
            thread::sleep(BETWEEN_LOOKS);
        }
    }

    /// A folder that cannot be listed may have a lease.
    pub fn is_leased(&self) -> bool {
        fn has_a_lease(path: &Path, depth: u8) -> bool {
            match depth {
                0 => chainload_cache::is_lease(path) && is_held(path),
                _ => entries(path).map_or(true, |all| all.iter().any(|it| has_a_lease(it, depth - 1))),
            }
        }
        // The tier's root, a copy, and its files.
        has_a_lease(&self.ram(), 3)
    }

    /// For whoever has the folder's lock.
    pub fn delete_unless_leased(&self) {
        if !self.is_leased() {
            unprotect(&self.0);
            _ = fs::remove_dir_all(&self.0);
        }
    }
}

pub fn is_held(lease: &Path) -> bool {
    File::open(lease).map_or_else(|error| error.kind() != ErrorKind::NotFound, |it| it.try_lock().is_err())
}

pub fn is_deleted(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() == 0)
}

/// None for what is gone, or is no folder.
pub fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect()) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        listed => listed,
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
        entries(path).into_iter().flatten().for_each(|it| unprotect(&it));
    }
}

#[test]
fn a_folder_that_cannot_be_listed_is_not_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let home = Home(folder.path().join("home"));
    fs::create_dir_all(home.ram()).unwrap();
    assert!(!home.is_leased());
    std::os::unix::fs::symlink("chainload-ram", home.ram().join("chainload-ram")).unwrap();
    home.delete_unless_leased();
    assert!(home.0.exists());
}
