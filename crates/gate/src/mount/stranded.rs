//! Ends whoever is still inside a gate that has died, since every file looks absent to them.
//!
//! The agent orders that. So does `run`, which needs no agent, before it lets go of the gate's device.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, sync::mpsc, thread, time::Duration};

use chainload_paths::gate::{Device, device_of_folder, insiders};
use nix::unistd::setfsuid;

use super::copy::{FILE_SYSTEM, MountPoint, path_of};
use crate::Stopped;

/// Between SIGSTOP and SIGKILL, so that `run` still finds its command inside, and says why that ends.
const FOR_THEIR_CLIENTS: Duration = Duration::from_secs(1);

/// For one who has kept the device to end its readers.
const FOR_A_HOLDER: Duration = Duration::from_secs(2);

/// With `unmounts`, that comes first, since it takes the cover from a container too.
pub(super) fn end(point: &MountPoint, unmounts: bool) -> io::Result<()> {
    // While this is open, no other file system can get the device's number.
    let root = point.root()?;
    let device = device_of_folder(&path_of(&root)).filter(|&device| is_a_gate(device));
    if unmounts {
        if device.is_some() {
            await_holders(root.try_clone()?);
        }
        point.unmount()?;
    }
    let Some(device) = device else { return Ok(()) };
    stop_all(device).map(Stopped::kill_and_wait)
}

/// For a holder of a dead gate's device. It does nothing unless that gate is still mounted here.
pub fn end_all_inside(mount_point: &Path, device: Device) -> io::Result<()> {
    // To open it would make the holder look like one of those inside.
    match device_of_folder(mount_point) == Some(device) && is_a_gate(device) {
        true => stop_all(device).map(drop),
        false => Ok(()),
    }
}

/// A call returns only once they have let go. Beneath the mount, their readers would find only some of the files.
fn await_holders(root: fs::File) {
    let (tell, answer) = mpsc::channel();
    _ = thread::Builder::new().spawn(move || tell.send(rustix::fs::fstatfs(root).is_ok()));
    _ = answer.recv_timeout(FOR_A_HOLDER);
}

fn is_a_gate((major, minor): Device) -> bool {
    let (device, kind) = (format!("{major}:{minor}"), format!(" - {FILE_SYSTEM} "));
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    String::from_utf8_lossy(&mounts)
        .lines()
        .any(|it| it.split(' ').nth(2) == Some(&device) && it.contains(&kind))
}

fn stop_all(device: Device) -> io::Result<Stopped> {
    let (mut stopped, insiders) = (Stopped::default(), insiders(device));
    stopped.add_all(|process| {
        let Ok(descriptors) = process.join("fd").metadata() else { return false };
        // Only their owner may list them.
        let user = setfsuid(descriptors.uid().into());
        let is_inside = insiders(process);
        setfsuid(user);
        is_inside
    })?;
    if !stopped.is_empty() {
        thread::sleep(FOR_THEIR_CLIENTS);
    }
    Ok(stopped)
}
