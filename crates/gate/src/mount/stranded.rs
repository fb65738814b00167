//! Ends the [readers](super::proof) that are still inside a gate that has died, since every file looks absent to them.
//!
//! The agent orders that, for when their own watchers are dead or stopped.

use std::{
    fs, io,
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use chainload_paths::{
    ending::cannot_die,
    gate::{Device, NAME, VACATED, device_of_folder, was_given, works_in},
};
use rustix::mount::{UnmountFlags, unmount};

use super::{
    copy::{FILE_SYSTEM, MountPoint, path_of},
    proof::{Readers, as_its_owner},
};
use crate::{ALIVE, Stopped};

/// Between SIGSTOP and SIGKILL, so that `run` still finds its command inside, and says why that ends.
const FOR_THEIR_CLIENTS: Duration = Duration::from_secs(1);

/// For one who has kept the device to end its readers.
const FOR_A_HOLDER: Duration = Duration::from_secs(2);

/// With `unmounts`, they are looked for again after that, since it takes the cover from a container too.
pub(super) fn end(point: &MountPoint, unmounts: bool) -> io::Result<()> {
    // While this is open, no other file system can get the device's number.
    let root = point.root()?;
    let device = device_of_folder(&path_of(&root)).filter(|&device| is_a_gate(device));
    let (Some(device), Ok(handle)) = (device, point.home()) else {
        return if unmounts { point.unmount() } else { Ok(()) };
    };
    let (home, mut stopped) = (path_of(&handle), Stopped::default());
    let readers = Readers::of(home.clone());
    let is_stranded = |it: &Path| readers.include(it) && as_its_owner(it, |it| is_inside(it, device));
    stopped.add_all(is_stranded)?;
    declare_vacated(&home.join(ALIVE));
    if unmounts {
        if !await_holders(root.try_clone()?) {
            end_holders(&root, &Readers::with_the_device(home), is_stranded)?;
        }
        point.unmount()?;
    }
    stopped.add_all(is_stranded)?;
    if !stopped.is_empty() {
        thread::sleep(FOR_THEIR_CLIENTS);
    }
    stopped.kill_and_wait();
    Ok(())
}

fn is_inside(reader: &Path, device: Device) -> bool {
    // Another process that clears this gate has its root open.
    let is_ours = || fs::read(reader.join("comm")).is_ok_and(|it| it.trim_ascii_end() == NAME.to_bytes());
    // A bind that the whole machine sees, as the kubelet's are, is none of the reader's.
    let has_its_own_bind = || was_given(reader, device) && !was_given(Path::new("/proc/self"), device);
    (works_in(reader, device) || has_its_own_bind()) && !is_ours()
}

/// A holder that may not kill everybody inside keeps the device until this.
fn declare_vacated(alive: &Path) {
    if let Some(found) = alive.symlink_metadata().ok().filter(|it| it.file_type().is_fifo()) {
        _ = fs::set_permissions(alive, fs::Permissions::from_mode(found.mode() | VACATED));
    }
}

/// A call returns only once they have let go. Beneath the mount, their readers would find only some of the files.
fn await_holders(root: fs::File) -> bool {
    let (tell, answer) = mpsc::channel();
    _ = thread::Builder::new().spawn(move || tell.send(rustix::fs::fstatfs(root).is_ok()));
    answer.recv_timeout(FOR_A_HOLDER).is_ok()
}

/// Kills the readers that have inherited the device, with all that they have started. Whoever should have is dead, or stopped.
fn end_holders(root: &fs::File, holders: &Readers, is_stranded: impl Fn(&Path) -> bool) -> io::Result<()> {
    let mut stopped = Stopped::default();
    // Their deaths may close the device.
    stopped.add_all(|it| holders.include(it) || is_stranded(it))?;
    // One who keeps the device and cannot be found must not hold up those whom others have killed.
    let all = fs::read_dir("/proc")?.flatten().map(|it| it.path());
    let dying = Vec::from_iter(all.filter(|it| cannot_die(it)));
    let are_stuck = || {
        thread::sleep(FOR_THEIR_CLIENTS);
        dying.iter().any(|it| cannot_die(it))
    };
    if !stopped.kill_within(FOR_THEIR_CLIENTS) || !dying.is_empty() && are_stuck() {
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
