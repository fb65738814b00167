//! The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. So whoever keeps a copy of that
//! descriptor can end a dead gate's readers before they take any file for absent.
//!
//! A copy could also answer other users' calls. So no gate hands it out, and only one who may trace the gate can take it.

use std::{
    fs::{self, File},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
};

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{ALIVE, NAME};

/// From the gate's process that has this sign of life open.
pub fn copy_device(alive: &File) -> Option<OwnedFd> {
    let identify = |it: fs::Metadata| (it.dev(), it.ino());
    let wanted = alive.metadata().map(identify).ok()?;
    fs::read_dir("/proc").ok()?.flatten().find_map(|entry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let name = fs::read(entry.path().join("comm")).ok()?;
        (name.trim_ascii_end() == NAME.to_bytes()).then_some(())?;
        let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        let descriptor = |name: &str| {
            let mut open = fs::read_dir(entry.path().join("fd")).ok()?.flatten();
            open.find(|it| it.path().read_link().is_ok_and(|it| it.ends_with(name)))
        };
        (descriptor(ALIVE)?.path().metadata().map(identify).ok()? == wanted).then_some(())?;
        let number = descriptor("/dev/fuse")?.file_name().to_str()?.parse().ok()?;
        pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()
    })
}
