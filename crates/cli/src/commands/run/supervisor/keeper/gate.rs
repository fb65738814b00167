//! Makes the calls into a dead gate wait, where they would fail, until its readers have been killed.
//!
//! That takes [a copy of the gate's device](copy_device), which only root can get. Whoever has one must
//! make no call into a gate, since it would wait for itself.

use std::{
    fs::File,
    io::{IoSlice, Read},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{fs::MetadataExt, net::UnixStream},
    },
    path::PathBuf,
};

use chainload_client::{
    Check,
    device::{copy_device, may_copy_device},
};
use rustix::{
    cmsg_space,
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};

pub struct Gate {
    alive: File,
    mount: (PathBuf, (u32, u32)),
    /// Where its device is [parked](park).
    _device: UnixStream,
}

impl Gate {
    pub fn of(lease: &Check) -> Option<Self> {
        let alive = lease.gates_sign_of_life().filter(|_| may_copy_device())?.try_clone().ok()?;
        Some(Self { _device: park(copy_device(&alive)?)?, mount: lease.gates_mount()?, alive })
    }

    pub fn has_died(&self) -> bool {
        matches!((&self.alive).read(&mut [0]), Ok(0))
    }
}

/// The command may have given its folder to a process that it did not start, such as a container.
impl Drop for Gate {
    fn drop(&mut self) {
        // A later gate unlinks this sign of life, and may get the same number.
        if self.has_died() && self.alive.metadata().is_ok_and(|it| it.nlink() > 0) {
            _ = chainload_gate::end_all_inside(&self.mount.0, self.mount.1);
        }
    }
}

/// Leaves it in a message that is never read. Whoever looks for gates by their `/dev/fuse`, as `fuser` does, must not find us.
fn park(device: OwnedFd) -> Option<UnixStream> {
    let ((sender, receiver), devices) = (UnixStream::pair().ok()?, [device.as_fd()]);
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&devices));
    sendmsg(sender, &[IoSlice::new(&[0])], &mut control, SendFlags::empty()).ok().map(|_| receiver)
}
