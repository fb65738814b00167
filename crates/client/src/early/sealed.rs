//! A [`Ring`] that the gate has sealed, and put its [device](super::device) in.
//!
//! Readers inherit it beside their lease, so a dead gate's calls wait for as long as any of them lives.

use std::{
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::PathBuf,
};

use chainload_paths::{
    gate::{GATED, HOLD_ATTRIBUTE},
    ring::Ring,
};

use super::gate::{SILENT, ask, attribute};

/// A server that dies halfway leaves a ring that its successor cannot seal again.
const TRIES: usize = 3;

/// Dropping it lets go of the device, for all who have a copy. A reader that is killed in a call cannot close its own.
pub struct SealedDevice(Ring);

/// From the gate on this mount point. The error says why not.
pub(super) fn obtain(mount_point: PathBuf) -> Result<Ring, String> {
    // The thread that makes a ring must have ended. Closing the ring would wait for it, though it is stuck in a dead gate.
    let attempt = |path: PathBuf| {
        let ring = Ring::new().map_err(|it| format!("this process cannot use io_uring: {it}"))?;
        match attribute(&path, &format!("{HOLD_ATTRIBUTE}{}", ring.as_fd().as_raw_fd())) {
            Ok(answer) if answer == GATED => Ok(ring),
            answer => Err(answer.unwrap_or_else(|it| format!("the gate is older, or has failed: {it}"))),
        }
    };
    let attempts = move || {
        (1..TRIES)
            .fold(attempt(mount_point.clone()), |last, _| last.or_else(|_| attempt(mount_point.clone())))
    };
    ask(attempts).ok_or(SILENT)?
}

/// For one that was obtained, or inherited.
impl From<OwnedFd> for SealedDevice {
    fn from(ring: OwnedFd) -> Self {
        Self(Ring(ring))
    }
}

impl AsFd for SealedDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for SealedDevice {
    fn drop(&mut self) {
        self.0.let_go();
    }
}
