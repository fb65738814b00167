//! Ends whoever is still inside a gate that has died, since every file looks absent to them.
//!
//! The agent orders that. So does `run`, which needs no agent, before it lets go of the gate's device.

use std::{
    fs, io,
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use chainload_paths::{
    ending::{cannot_die, lineage},
    gate::{Device, VACATED, device_of_folder, has_inherited, insiders},
};
use nix::unistd::setfsuid;
use rustix::mount::{UnmountFlags, unmount};

use super::copy::{FILE_SYSTEM, MountPoint, path_of};
use crate::Stopped;

/// Between SIGSTOP and SIGKILL, so that `run` still finds its command inside, and says why that ends.
const FOR_THEIR_CLIENTS: Duration = Duration::from_secs(1);

/// For one who has kept the device to end its readers.
const FOR_A_HOLDER: Duration = Duration::from_secs(2);

/// With `unmounts`, they are looked for again after that, since it takes the cover from a container too.
pub(super) fn end(point: &MountPoint, alive: &Path, unmounts: bool) -> io::Result<()> {
    // While this is open, no other file system can get the device's number.
    let root = point.root()?;
    let device = device_of_folder(&path_of(&root)).filter(|&device| is_a_gate(device));
    let mut stopped = Stopped::default();
    if let Some(device) = device {
        stop_all(device, &mut stopped)?;
        declare_vacated(alive);
    }
    if unmounts {
        if let Some(device) = device
            && !await_holders(root.try_clone()?)
        {
            end_heirs(&root, device, alive)?;
        }
        point.unmount()?;
    }
    let Some(device) = device else { return Ok(()) };
    finish(device, stopped).map(Stopped::kill_and_wait)
}

/// A holder that may not kill everybody inside keeps the device until this.
fn declare_vacated(alive: &Path) {
    if let Some(found) = alive.symlink_metadata().ok().filter(|it| it.file_type().is_fifo()) {
        _ = fs::set_permissions(alive, fs::Permissions::from_mode(found.mode() | VACATED));
    }
}

/// For a holder of a dead gate's device. It does nothing unless that gate is still mounted here.
pub fn end_all_inside(mount_point: &Path, device: Device) -> io::Result<()> {
    // To open it would make the holder look like one of those inside.
    match device_of_folder(mount_point) == Some(device) && is_a_gate(device) {
        true => finish(device, Stopped::default()).map(drop),
        false => Ok(()),
    }
}

/// A call returns only once they have let go. Beneath the mount, their readers would find only some of the files.
fn await_holders(root: fs::File) -> bool {
    let (tell, answer) = mpsc::channel();
    _ = thread::Builder::new().spawn(move || tell.send(rustix::fs::fstatfs(root).is_ok()));
    answer.recv_timeout(FOR_A_HOLDER).is_ok()
}

/// Kills the readers that have inherited the device, with all that they have started. Whoever should have is dead, or stopped.
fn end_heirs(root: &fs::File, device: Device, alive: &Path) -> io::Result<()> {
    let Ok(alive) = alive.symlink_metadata() else { return Ok(()) };
    let mut heirs = Stopped::default();
    heirs.add_all(|process| lineage(process).any(|it| as_its_owner(&it, |it| has_inherited(it, &alive))))?;
    // One who keeps the device and cannot be found must not hold up those whom others have killed.
    heirs.add_all(cannot_die)?;
    if heirs.is_empty() {
        return Ok(());
    }
    // Their deaths may close the device.
    let insiders = insiders(device);
    heirs.add_all(|process| as_its_owner(process, &insiders))?;
    if !heirs.kill_within(FOR_THEIR_CLIENTS) {
        // One whose call the gate had read cannot die until that fails. This fails it, and leaves the busy mount.
        _ = unmount(path_of(root), UnmountFlags::FORCE);
    }
    Ok(())
}

fn is_a_gate((major, minor): Device) -> bool {
    let (device, kind) = (format!("{major}:{minor}"), format!(" - {FILE_SYSTEM} "));
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    String::from_utf8_lossy(&mounts)
        .lines()
        .any(|it| it.split(' ').nth(2) == Some(&device) && it.contains(&kind))
}

fn stop_all(device: Device, stopped: &mut Stopped) -> io::Result<()> {
    let insiders = insiders(device);
    stopped.add_all(|process| as_its_owner(process, &insiders))
}

fn finish(device: Device, mut stopped: Stopped) -> io::Result<Stopped> {
    stop_all(device, &mut stopped)?;
    if !stopped.is_empty() {
        thread::sleep(FOR_THEIR_CLIENTS);
    }
    Ok(stopped)
}

/// Only its owner may list a process's descriptors.
fn as_its_owner(process: &Path, test: impl Fn(&Path) -> bool) -> bool {
    let Ok(descriptors) = process.join("fd").metadata() else { return false };
    let user = setfsuid(descriptors.uid().into());
    let passes = test(process);
    setfsuid(user);
    passes
}
