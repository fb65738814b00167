//! Makes the calls into a dead gate wait, where they would fail, until the command has been killed.
//!
//! That takes [a copy of the gate's device](chainload_gate::copy_device), which only root can get. Whoever has these must
//! make no call into a gate, since it would wait for itself.

use std::{
    fs::File,
    io::{IoSlice, Read},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::net::UnixStream,
    },
};

use chainload_client::Lease;
use rustix::{
    cmsg_space,
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
    process::geteuid,
    thread::{SecureComputingMode, secure_computing_mode},
};

/// Each gate's sign of life, and where its device is [parked](park).
pub struct Gates(Vec<(File, UnixStream)>);

impl Gates {
    pub fn of(leases: &[Lease]) -> Self {
        // A filter of system calls may kill us for trying, as systemd's does.
        let may_try = geteuid().is_root() && secure_computing_mode() == Ok(SecureComputingMode::Disabled);
        let hold =
            |alive: &File| alive.try_clone().ok().zip(chainload_gate::copy_device(alive).and_then(park));
        Self(
            leases
                .iter()
                .filter(|_| may_try)
                .filter_map(Lease::gates_sign_of_life)
                .filter_map(hold)
                .collect(),
        )
    }

    pub fn take_the_dead(&mut self) -> Self {
        Self(self.0.extract_if(.., |(alive, _)| matches!(alive.read(&mut [0]), Ok(0))).collect())
    }

    pub fn release(&mut self) {
        self.0.clear();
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
