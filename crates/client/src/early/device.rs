//! The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. So whoever keeps a copy of that
//! descriptor can end a dead gate's readers before they take any file for absent.
//!
//! A copy could also answer other users' calls. So a gate hands it out only [sealed](SealedDevice). One who may trace the
//! gate can take it as it is, which needs no io_uring.

use std::{
    fs::{self, File},
    iter,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::PathBuf,
    sync::mpsc,
    thread,
};

use chainload_paths::gate::{ALIVE, NAME};
use nix::{libc, sys::signal::SigSet};
use rustix::{
    process::{FlockType, Pid, PidfdFlags, PidfdGetfdFlags, fcntl_getlk, geteuid, pidfd_getfd, pidfd_open},
    thread::{SecureComputingMode, secure_computing_mode},
};

use super::gate::listen_to;
pub use super::sealed::SealedDevice;

/// Makes the calls into a dead gate wait, until it is dropped or this process ends.
///
/// A thread that waits in a dead gate cannot finish dying, and so never closes the process's descriptors. The device is
/// therefore in a table of its own, which one idle thread has.
pub struct HeldDevice {
    _wanted: mpsc::Sender<()>,
}

impl HeldDevice {
    /// Of the gate with this sign of life, if this process may trace that.
    pub fn of(alive: PathBuf) -> Option<Self> {
        Self::new(copy_device(&listen_to(&alive).ok()?)?)
    }

    /// `device` may be sealed.
    #[expect(unsafe_code, reason = "no library that we use wraps `close_range`")]
    pub(super) fn new(device: OwnedFd) -> Option<Self> {
        let ((tell, held), number) = (mpsc::channel(), device.as_raw_fd() as u32);
        let hold = move || {
            _ = SigSet::all().thread_block();
            // SAFETY: other threads keep their descriptors, and this one uses none. Its end closes the one that is left.
            let close = |first: u32, last: u32| unsafe {
                libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) == 0
            };
            (close(number + 1, u32::MAX) && (number == 0 || close(0, number - 1))).then_some(())?;
            let (wanted, dropped) = mpsc::channel();
            tell.send(Self { _wanted: wanted }).ok()?;
            dropped.recv().ok()
        };
        thread::Builder::new().name("gate-holder".into()).spawn(hold).ok()?;
        held.recv().ok()
    }
}

/// Whether to try [`copy_device`]. A filter of system calls may kill us for that, as systemd's does.
pub(super) fn may_copy_device() -> bool {
    geteuid().is_root() && secure_computing_mode() == Ok(SecureComputingMode::Disabled)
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

/// The keeper, which has a record lock on the sign of life, and then everybody, since a server may outlive it.
fn candidates(alive: &File) -> impl Iterator<Item = Pid> {
    let signer = fcntl_getlk(alive, &FlockType::ReadLock.into()).ok().flatten().and_then(|it| it.pid);
    let entries = iter::once("/proc").flat_map(fs::read_dir).flatten().flatten();
    signer.into_iter().chain(entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)))
}
