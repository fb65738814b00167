//! All that a gate touches in the tiers. It follows no link beneath a root, and takes only what the agent's user owns,
//! so an agent cannot have it mount anywhere else.

use std::{
    fs::{File, Metadata, Permissions},
    io::{self, ErrorKind},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use chainload_paths::gate::GATES;
use rustix::{
    fs::{
        AtFlags, FileType, FlockOperation, Mode, OFlags, StatxFlags, fcntl_lock, mknodat, openat, statx,
        unlinkat,
    },
    io::Errno,
    mount::{MountFlags, UnmountFlags, mount, unmount},
};

use super::proof::ENTERED;
use crate::{
    MODEL, Place, Plan, PlannedFile,
    order::{ALIVE, BELL, KEPT},
};

pub(super) const FILE_SYSTEM: &str = "fuse.chainload";

/// The copy of a version that a gate shows.
pub(super) struct TierCopy {
    pub plan: Plan,
    pub point: MountPoint,
    pub group: u32,
    pub home: File,
    /// The folders that have the files, in the same tier as `home` and in the other.
    same: File,
    other: Option<File>,
    alive: File,
    pub bell: File,
    pub kept: File,
}

/// It holds nothing inside the mount open, which would keep the mount from ever ending.
pub(super) struct MountPoint {
    gates: File,
    name: String,
    pub user: u32,
}

impl TierCopy {
    pub fn open(plan: Plan, user: u32, group: u32) -> io::Result<Self> {
        if !is_a_name(&plan.copy) || !plan.files.iter().all(|file| file.path.split('/').all(is_a_name)) {
            return Err(ErrorKind::InvalidFilename.into());
        }
        let point = MountPoint::open(&plan.place, user)?;
        let folder = |root: &Path, name| owned(beneath(&open_root(root, user)?, name)?, user);
        let (home, same) =
            (folder(&plan.place.root, &plan.place.name)?, folder(&plan.place.root, &plan.copy)?);
        let other = plan.other_root.as_deref().map(|root| folder(root, &plan.copy)).transpose()?;
        // Made anew, so that whoever watches an earlier gate does not take this one for it.
        let make = |name, kind, mode| -> io::Result<File> {
            _ = unlinkat(&home, name, AtFlags::empty());
            mknodat(&home, name, kind, Mode::RUSR | Mode::WUSR, 0)?;
            let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let file = File::from(openat(&home, name, flags, Mode::empty())?);
            file.set_permissions(Permissions::from_mode(mode)).map(|()| file)
        };
        let alive = make(ALIVE, FileType::Fifo, 0o444)?;
        // The kernel names a record lock's holder, so a reader finds us, and our device, without a search.
        _ = fcntl_lock(&alive, FlockOperation::NonBlockingLockExclusive);
        let (kept, bell) = (make(KEPT, FileType::RegularFile, 0o600)?, make(BELL, FileType::Fifo, 0o600)?);
        Ok(Self { plan, point, group, home, same, other, alive, bell, kept })
    }

    /// A handle that only names the file, if it has arrived. The agent puts nothing but whole, verified files there.
    pub fn find(&self, file: usize) -> Option<(File, Metadata)> {
        self.reach(file, OFlags::PATH)
    }

    /// The same, for reading.
    pub fn open_file(&self, file: usize) -> Option<(File, Metadata)> {
        self.reach(file, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY)
    }

    fn reach(&self, file: usize, access: OFlags) -> Option<(File, Metadata)> {
        let planned = self.plan.files.get(file)?;
        let folder = if planned.is_in_other_root { self.other.as_ref()? } else { &self.same };
        reach_in(folder, planned, access)
    }

    /// Whether the readers' own directory has all that the gate shows, as plain files.
    pub fn needs_no_gate(&self) -> bool {
        self.plan.files.iter().rev().all(|file| reach_in(&self.home, file, OFlags::PATH).is_some())
    }

    /// Whether every file has arrived, though no directory will ever have them all.
    pub fn is_whole_and_spread(&self) -> bool {
        self.plan.files.iter().any(|it| it.is_in_other_root)
            && (0..self.plan.files.len()).rev().all(|file| self.find(file).is_some())
    }

    pub fn is_deleted(&self) -> bool {
        self.home.metadata().is_ok_and(|it| it.nlink() == 0)
    }

    /// Tells readers, through bits in the mode of their FIFO.
    pub fn declare(&self, bits: u32) {
        _ = self.alive.set_permissions(Permissions::from_mode(0o444 | bits));
    }

    pub fn has_declared(&self, bits: u32) -> bool {
        self.alive.metadata().is_ok_and(|it| it.mode() & bits != 0)
    }

    /// Without it the mount point is no longer ours, and may have another gate on it.
    pub fn has_bell(&self) -> bool {
        self.bell.metadata().is_ok_and(|it| it.nlink() > 0)
    }

    /// For a gate that another process has unmounted. Unless the agent meant it to end, its bell tells of a death.
    pub fn leave(&self) {
        if self.has_bell() && self.kept.metadata().is_ok_and(|it| it.nlink() == 0) && !self.point.is_mounted()
        {
            self.remove_bell();
        }
    }

    pub fn remove_bell(&self) {
        _ = std::fs::remove_dir_all(path_of(&self.home).join(ENTERED));
        [KEPT, BELL].into_iter().for_each(|name| _ = unlinkat(&self.home, name, AtFlags::empty()));
    }
}

impl MountPoint {
    pub fn open(place: &Place, user: u32) -> io::Result<Self> {
        if !is_a_name(&place.name) {
            return Err(ErrorKind::InvalidFilename.into());
        }
        let gates = owned(beneath(&open_root(&place.root, user)?, GATES)?, user)?;
        Ok(Self { gates, name: place.name.clone(), user })
    }

    /// Returns the folder that it hides.
    pub fn mount(&self, device: &File, group: u32) -> io::Result<File> {
        let (point, user) = (owned(beneath(&self.gates, &self.name)?, self.user)?, self.user);
        let fd = device.as_raw_fd();
        let options =
            format!("fd={fd},rootmode=40000,user_id={user},group_id={group},allow_other,default_permissions");
        let flags = MountFlags::RDONLY | MountFlags::NOSUID | MountFlags::NODEV;
        mount(&self.name, path_of(&point), FILE_SYSTEM, flags, &*std::ffi::CString::new(options)?)
            .map_err(|cause| io::Error::other(format!("cannot mount the gate: {cause}")))?;
        Ok(point)
    }

    /// Paths lead past the gate from now on. Whoever is inside it stays there.
    pub fn unmount(&self) -> io::Result<()> {
        detach(&self.gates, &self.name)
    }

    /// It asks only the kernel, and says yes when in doubt.
    pub fn is_mounted(&self) -> bool {
        let device = |name: &str| {
            let found =
                statx(&self.gates, name, AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, StatxFlags::empty());
            found.map(|it| (it.stx_dev_major, it.stx_dev_minor))
        };
        device(&self.name) != device("")
    }

    /// It asks only the kernel.
    pub fn root(&self) -> io::Result<File> {
        beneath(&self.gates, &self.name)
    }

    /// The folder of the copy that it shows.
    pub fn home(&self) -> io::Result<File> {
        owned(beneath(&self.gates, &format!("../{}", self.name))?, self.user)
    }

    /// What a reader finds at this path in the mount.
    pub fn enter(&self, path: &str) -> io::Result<File> {
        beneath(&self.gates, &format!("{}/{path}", self.name))
    }

    /// For when the copy has gone. So perhaps has the agent, which would do this.
    pub fn remove(&self) {
        _ = self.unmount();
        _ = beneath(&self.gates, &self.name).map(|point| unlinkat(point, MODEL, AtFlags::empty()));
        _ = unlinkat(&self.gates, &self.name, AtFlags::REMOVEDIR);
        _ = unlinkat(&self.gates, format!("../{GATES}"), AtFlags::REMOVEDIR);
    }
}

fn reach_in(folder: &File, planned: &PlannedFile, access: OFlags) -> Option<(File, Metadata)> {
    let handle = open_beneath(folder, &format!("{MODEL}/{}", planned.path), access).ok()?;
    let found = handle.metadata().ok()?;
    (found.is_file() && found.len() == planned.size).then_some((handle, found))
}

/// Unmounts all that is mounted on a name.
pub(super) fn detach(folder: &File, name: &str) -> io::Result<()> {
    loop {
        match unmount(path_of(folder).join(name), UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
            Ok(()) => {}
            Err(Errno::INVAL | Errno::NOENT) => return Ok(()),
            Err(cause) => return Err(io::Error::other(format!("the gate cannot change mounts: {cause}"))),
        }
    }
}

pub(super) fn path_of(handle: &File) -> PathBuf {
    format!("/proc/thread-self/fd/{}", handle.as_raw_fd()).into()
}

fn open_root(root: &Path, user: u32) -> io::Result<File> {
    if !root.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"chainload-")) {
        return Err(io::Error::other(format!("{root:?} is not a tier")));
    }
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    // A link would be followed if `/` or `/.` came after its name.
    owned(rustix::fs::open(PathBuf::from_iter(root), flags, Mode::empty())?.into(), user)
}

pub(super) fn beneath(folder: &File, path: &str) -> io::Result<File> {
    open_beneath(folder, path, OFlags::PATH)
}

fn open_beneath(folder: &File, path: &str, access: OFlags) -> io::Result<File> {
    let open = |at: Option<File>, name: &str, access| {
        let flags = access | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        openat(at.as_ref().unwrap_or(folder), name, flags, Mode::empty()).map(File::from)
    };
    let mut names = path.split('/');
    let last = names.next_back().expect("a split has a part");
    Ok(open(names.try_fold(None, |at, name| open(at, name, OFlags::PATH).map(Some))?, last, access)?)
}

pub(super) fn owned(handle: File, user: u32) -> io::Result<File> {
    let found = handle.metadata()?;
    match found.uid() == user && !found.is_symlink() {
        true => Ok(handle),
        false => Err(io::Error::other("a folder on the way to the gate is not the agent's own")),
    }
}

fn is_a_name(name: &str) -> bool {
    !["", ".", ".."].contains(&name) && !name.contains('/')
}
