//! The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. So whoever keeps a copy of that
//! descriptor can end a dead gate's readers before they take any file for absent.
//!
//! A copy could also answer other users' calls. So no gate hands it out, and only one who may trace the gate can take it.

use std::{
    fs::{self, File},
    iter,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::PathBuf,
};

use rustix::{
    fs::{FlockOperation, fcntl_lock},
    process::{FlockType, Pid, PidfdFlags, PidfdGetfdFlags, fcntl_getlk, pidfd_getfd, pidfd_open},
};

use crate::{ALIVE, NAME};

/// Spares [`copy_device`] its search for this process: the kernel tells anyone who holds a record lock.
pub(crate) fn sign(alive: &File) {
    _ = fcntl_lock(alive, FlockOperation::NonBlockingLockExclusive);
}

/// From the gate's process that has this sign of life open.
pub fn copy_device(alive: &File) -> Option<OwnedFd> {
    let identify = |it: fs::Metadata| (it.dev(), it.ino());
    let wanted = alive.metadata().map(identify).ok()?;
    candidates(alive).find_map(|pid| {
        let folder = PathBuf::from(format!("/proc/{pid}"));
        let name = fs::read(folder.join("comm")).ok()?;
        (name.trim_ascii_end() == NAME.to_bytes()).then_some(())?;
        let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        let descriptor = |name: &str| {
            let mut open = fs::read_dir(folder.join("fd")).ok()?.flatten();
            open.find(|it| it.path().read_link().is_ok_and(|it| it.ends_with(name)))
        };
        (descriptor(ALIVE)?.path().metadata().map(identify).ok()? == wanted).then_some(())?;
        let number = descriptor("/dev/fuse")?.file_name().to_str()?.parse().ok()?;
        pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()
    })
}

/// Whoever has [signed](sign), and then everybody. An older gate does not sign, nor does a server whose keeper has died.
fn candidates(alive: &File) -> impl Iterator<Item = Pid> {
    let signer = fcntl_getlk(alive, &FlockType::ReadLock.into()).ok().flatten().and_then(|it| it.pid);
    let entries = iter::once("/proc").flat_map(fs::read_dir).flatten().flatten();
    signer.into_iter().chain(entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)))
}
