//! The names by which a gate and its readers understand each other. `docs/reference/socket-protocol.md` tells them for
//! other languages.

use std::{
    fs,
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
};

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, statx};

/// What `ps` shows. It is not the agent's name, since whoever kills agents means to spare their readers.
pub const NAME: &std::ffi::CStr = c"model-gate";
/// A FIFO in the copy's folder, which the gate's processes keep open, so that readers see when the last has died.
pub const ALIVE: &str = "gate-alive";
/// The folder in a tier's root that has the gates' mount points.
pub const GATES: &str = "gates";
/// An extended attribute of a gated directory: [`GATED`], or why the gate cannot serve the process that asks.
pub const VERDICT_ATTRIBUTE: &str = "user.chainload.gate";
pub const GATED: &str = "ok";
/// An extended attribute of a gated directory whose files arrive as mounts, for want of passthrough.
pub const BINDS_ATTRIBUTE: &str = "user.chainload.binds";
/// An extended attribute that only a file which has not arrived has.
pub const LATE_ATTRIBUTE: &str = "user.chainload.late";
/// With a [`thread_name`] after it, an extended attribute of a gated directory: `1` while that thread may be waiting there, and else `0`.
pub const AWAITED_ATTRIBUTE: &str = "user.chainload.awaited.";
/// With the number of the asker's new [`Ring`](crate::ring::Ring) after it, an extended attribute of a gate's mount point:
/// [`GATED`] once the gate has put its device in that ring, or why it has not.
pub const HOLD_ATTRIBUTE: &str = "user.chainload.hold.";
/// In the mode of a gate's FIFO, while the version is whole and no path leads through the gate.
pub const BYPASSED: u32 = 0o100;
/// In the same mode, once nothing is open in the gate either.
pub const UNUSED: u32 = 0o010;
/// In the same mode, once the gate has died, and the agent has stopped every reader inside it.
pub const VACATED: u32 = 0o1000;

/// A major and a minor number.
pub type Device = (u32, u32);

/// From what the kernel remembers, so no file system is asked.
pub fn device_of_folder(path: &Path) -> Option<Device> {
    let found = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    FileType::from_raw_mode(found.stx_mode.into())
        .is_dir()
        .then_some((found.stx_dev_major, found.stx_dev_minor))
}

/// For the thread with this folder in `/proc`: its id in its own pid namespace, and that of its first mount, which
/// sets containers apart. Whoever can see the thread gets the same.
pub fn thread_name(thread: &Path) -> Option<String> {
    let read = |file| Some(String::from_utf8_lossy(&fs::read(thread.join(file)).ok()?).into_owned());
    let (status, mounts) = (read("status")?, read("mountinfo")?);
    let ids = status.lines().rfind(|it| it.starts_with("Pid:") || it.starts_with("NSpid:"))?;
    Some(format!("{}.{}", ids.rsplit('\t').next()?, mounts.split(' ').next()?))
}

/// For a reader to keep open beside a gate's device, so that the agent finds it.
pub fn mark(alive: &fs::File) -> std::io::Result<OwnedFd> {
    let link = format!("/proc/self/fd/{}", alive.as_raw_fd());
    Ok(rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// Whether the process with this folder in `/proc` has stayed in the gate on this device.
///
/// That never makes it ours to end. It only tells which of a gate's proven readers cannot outlive it.
pub fn is_inside(process: &Path, device: Device) -> bool {
    works_in(process, device) || was_given(process, device)
}

/// Whether the process with this folder in `/proc` works in a folder of the device, or has one open.
pub fn works_in(process: &Path, device: Device) -> bool {
    let open = fs::read_dir(process.join("fd")).into_iter().flatten().flatten().map(|it| it.path());
    open.chain([process.join("cwd")]).any(|it| device_of_folder(&it) == Some(device))
}

/// Whether a part of the device is bind-mounted for the process, as a container's volume is, and nothing covers that.
pub fn was_given(process: &Path, (major, minor): Device) -> bool {
    let text = fs::read(process.join("mountinfo")).unwrap_or_default();
    let (text, wanted) = (String::from_utf8_lossy(&text), format!("{major}:{minor}"));
    let fields = |line| <[&str; 5]>::try_from(Vec::from_iter(str::split(line, ' ').take(5))).ok();
    let mounts = Vec::from_iter(text.lines().filter_map(fields));
    mounts.iter().any(|&[id, _, device, part, point]| {
        let is_covered = || mounts.iter().any(|&[_, parent, _, _, on]| parent == id && on == point);
        device == wanted && part != "/" && !is_covered()
    })
}
