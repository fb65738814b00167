//! Ends the containers in a gate that dies, before any of their calls can fail.
//!
//! The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. So the guard keeps a copy of that
//! descriptor until it has killed them. It has a thread of its own, which never enters the gate, as the volume's may.

use std::{
    fs::{self, File},
    io::{self, PipeWriter},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::Path,
    thread,
};

use chainload_gate::{ALIVE, NAME};
use chainload_model::Digest;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

use super::{
    containers::Containers,
    watch::{has_no_writer, sign_of_life},
};
use crate::request::Pod;

/// It guards until it is dropped.
pub struct Guard {
    _wanted: PipeWriter,
}

impl Guard {
    /// If no gate lives, whoever is still in one may have missed a file, and is killed before this returns.
    pub fn start(lease: &Path, pod: Pod, version: Digest) -> io::Result<Option<Self>> {
        let kill = move || Containers { pod: &pod, version }.kill_those_in_the_gate();
        let Some(alive) = sign_of_life(lease).ok().filter(|it| !has_no_writer(it)) else {
            kill();
            return Ok(None);
        };
        let (device, (unwanted, _wanted)) = (copy_device(&alive), io::pipe()?);
        if device.is_none() {
            tracing::warn!(%version, "cannot reach the gate's process, so calls will fail briefly if it dies");
        }
        thread::Builder::new().name("guard".into()).spawn(move || {
            let mut ends = [PollFd::new(&alive, PollFlags::HUP), PollFd::new(&unwanted, PollFlags::HUP)];
            _ = retry_on_intr(|| poll(&mut ends, None));
            if has_no_writer(&alive) {
                kill();
            }
            drop(device);
        })?;
        Ok(Some(Self { _wanted }))
    }
}

/// From the gate's process that has this sign of life open.
fn copy_device(alive: &File) -> Option<OwnedFd> {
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
