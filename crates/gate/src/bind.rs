//! Bind mounts that are read-only wherever they appear.
//!
//! A remount does not propagate, so a container would get a bind writable unless it is read-only before it is attached.

#![expect(unsafe_code, reason = "no library that we use wraps `mount_setattr`")]

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::Path,
};

use rustix::{
    fs::CWD,
    mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree},
};

/// A read-only copy of a file or folder and of the mounts inside it, which is not attached anywhere yet.
/// It gets its source's later mounts, and passes none of its own back.
pub struct Bind(OwnedFd);

impl Bind {
    /// Fails with `Unsupported` before Linux 5.12.
    pub fn of(source: &Path) -> io::Result<Self> {
        Self::with(source, libc::MS_SLAVE)
    }

    /// This one gets none of its source's later mounts.
    pub fn unchanging(source: &Path) -> io::Result<Self> {
        Self::with(source, libc::MS_PRIVATE)
    }

    fn with(source: &Path, propagation: u64) -> io::Result<Self> {
        let flags =
            OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
        let tree = open_tree(CWD, source, flags)?;
        let wanted = libc::mount_attr {
            attr_set: libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_NODEV,
            attr_clr: 0,
            propagation,
            userns_fd: 0,
        };
        let (fd, flags, size) =
            (tree.as_raw_fd(), libc::AT_EMPTY_PATH | libc::AT_RECURSIVE, size_of_val(&wanted));
        // SAFETY: the kernel only reads the string and the struct, which outlive the call.
        match unsafe {
            libc::syscall(libc::SYS_mount_setattr, fd, c"".as_ptr(), flags, &raw const wanted, size)
        } {
            0 => Ok(Self(tree)),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// The place must be in this thread's mount namespace, which the source need not have been.
    pub fn attach(self, place: impl AsFd) -> io::Result<()> {
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
        Ok(move_mount(&self.0, "", place, "", flags)?)
    }
}

impl AsFd for Bind {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
