//! The folder that the kubelet gives to a pod's containers whenever one starts.
//!
//! Mounts are only ever added on top until the pod has gone, since a container that found the bare folder would run
//! on no model at all.

use std::{
    ffi::CString,
    fs::{self, File},
    io,
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
};

use chainload_gate::{Bind, Mounts};
use chainload_paths::gate::{Device, device_of_folder};
use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags, statx},
    mount::{MountFlags, UnmountFlags, mount, unmount},
};

use super::record::unless_absent;

pub struct Target<'a>(pub &'a Path);

impl Target<'_> {
    /// It asks no file system.
    pub fn is_mounted(&self) -> bool {
        let found = statx(CWD, self.0, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
        found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    }

    /// Nor does this.
    pub fn leads_into(&self, gate: Device) -> bool {
        device_of_folder(self.0) == Some(gate)
    }

    /// Whether the kubelet has bound a `subPath` in this folder's gate. No bar covers that.
    pub fn has_sub_paths(&self, pods_folder: &Path, folder: &str) -> bool {
        our_mounts(folder).sub_paths(pods_folder, self.0).next().is_some()
    }

    /// Takes a gate's binds out of those, or the kubelet's plain `umount` would fail for ever.
    pub fn free_sub_paths(&self, pods_folder: &Path, folder: &str) {
        let mounts = our_mounts(folder);
        for bind in mounts
            .sub_paths(pods_folder, self.0)
            .flat_map(|it| mounts.on(it).filter(|on| on.point != it.point))
        {
            _ = unmount(&bind.point, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
        }
    }

    pub fn show(&self, folder: Bind) -> io::Result<()> {
        _ = fs::create_dir(self.0);
        folder.attach(name(self.0)?)
    }

    /// No container can start until the next [`Self::show`]. This is a FUSE mount with no server, so every call fails.
    pub fn bar(&self) -> io::Result<()> {
        let device = File::options().read(true).write(true).open("/dev/fuse")?;
        let options = format!("fd={},rootmode=40000,user_id=0,group_id=0,allow_other", device.as_raw_fd());
        Ok(mount("no-model", self.0, "fuse", MountFlags::RDONLY, &*CString::new(options)?)?)
    }

    /// No folder of a version is without permissions, as the bar is.
    pub fn is_barred(&self) -> bool {
        statx(CWD, self.0, AtFlags::STATX_DONT_SYNC, StatxFlags::MODE)
            .is_ok_and(|it| it.stx_mode & 0o777 == 0)
    }

    pub fn remove(&self) -> io::Result<()> {
        while self.is_mounted() {
            unmount(self.0, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW)?;
        }
        unless_absent(fs::remove_dir(self.0))
    }
}

fn our_mounts(folder: &str) -> Mounts {
    Mounts::parse(&String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").unwrap_or_default()), folder)
}

/// A handle that only names a place.
fn name(place: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(place, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}
