//! Ends whoever is still inside a gate that has died, since every file looks absent to them.
//!
//! Our clients do that sooner, but only for their own descendants. A daemon or a container is nobody's.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::Duration,
};

use chainload_paths::gate::{Device, device_of_folder, was_given, works_in};
use nix::unistd::setfsuid;
use rustix::process::{Signal, pidfd_send_signal};

use super::copy::{FILE_SYSTEM, MountPoint, path_of};

/// Between SIGSTOP and SIGKILL, so that `run` still finds its command inside, and says why that ends.
const FOR_THEIR_CLIENTS: Duration = Duration::from_secs(1);
/// Of `/proc`. Each finds those that were born during the last.
const MOST_LISTINGS: usize = 8;

/// With `unmounts`, that comes first, since it takes the cover from a container too.
pub(super) fn end(point: &MountPoint, unmounts: bool) -> io::Result<()> {
    // While this is open, no other file system can get the device's number.
    let root = point.root()?;
    let device = device_of_folder(&path_of(&root)).filter(|&device| is_a_gate(device));
    if unmounts {
        point.unmount()?;
    }
    let Some(device) = device else { return Ok(()) };
    let mut stopped = Vec::new();
    let outcome = stop_all(device, &mut stopped);
    if !stopped.is_empty() {
        thread::sleep(FOR_THEIR_CLIENTS);
    }
    stopped.iter().for_each(|(_, process)| _ = pidfd_send_signal(process, Signal::KILL));
    outcome
}

fn is_a_gate((major, minor): Device) -> bool {
    let (device, kind) = (format!("{major}:{minor}"), format!(" - {FILE_SYSTEM} "));
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    String::from_utf8_lossy(&mounts)
        .lines()
        .any(|it| it.split(' ').nth(2) == Some(&device) && it.contains(&kind))
}

fn stop_all(device: Device, stopped: &mut Vec<(u32, File)>) -> io::Result<()> {
    // A bind that the whole machine sees says nothing about any one process.
    let binds_count = !["/proc/1", "/proc/self"].iter().any(|it| was_given(Path::new(it), device));
    let us = fs::read_link("/proc/self")?;
    for _ in 0..MOST_LISTINGS {
        let count = stopped.len();
        for entry in fs::read_dir("/proc")?.flatten().filter(|it| it.file_name() != us) {
            let Some(pid) = entry.file_name().to_str().and_then(|it| it.parse().ok()) else { continue };
            // An open folder stays with its process, so a pid that has been reused meanwhile is left alone.
            let Ok(process) = File::open(entry.path()) else { continue };
            let path = path_of(&process);
            let Ok(descriptors) = path.join("fd").metadata() else { continue };
            // Only their owner may list them.
            let user = setfsuid(descriptors.uid().into());
            let is_inside = works_in(&path, device) || binds_count && was_given(&path, device);
            setfsuid(user);
            let is_new = is_inside && stopped.iter().all(|it| it.0 != pid);
            if is_new && pidfd_send_signal(&process, Signal::STOP).is_ok() {
                stopped.push((pid, process));
            }
        }
        if stopped.len() == count {
            break;
        }
    }
    Ok(())
}
