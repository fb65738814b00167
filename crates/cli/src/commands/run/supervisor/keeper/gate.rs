//! Makes the calls into a dead gate wait, where they would fail, until its readers have been killed.
//!
//! That takes [the gate's device](SealedDevice). `run`, its keeper and the command all have it.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::{
        fd::{AsFd, AsRawFd, RawFd},
        unix::fs::MetadataExt,
    },
    path::PathBuf,
};

use chainload_client::{Check, Lease, device::SealedDevice};
use chainload_paths::gate::{VACATED, device_of_folder};
use rustix::process::{geteuid, getpid};

use crate::commands::run::supervisor::{descendants::Descendants, inherited::hand_down};

/// Dropping it lets go of the device for all three.
pub struct Gate {
    alive: File,
    mount: (PathBuf, (u32, u32)),
    device: SealedDevice,
}

impl Gate {
    pub fn of(lease: &Lease) -> io::Result<Option<Self>> {
        let device = lease.gates_device().map_err(io::Error::other)?;
        Ok(device.and_then(|it| Self::with(&lease.check_order().accept(), it)))
    }

    pub fn with(lease: &Check, device: SealedDevice) -> Option<Self> {
        Some(Self {
            alive: lease.gates_sign_of_life()?.try_clone().ok()?,
            mount: lease.gates_mount()?,
            device,
        })
    }

    pub fn number(&self) -> RawFd {
        self.device.as_fd().as_raw_fd()
    }

    /// With the mark by which the agent finds those who have it.
    ///
    /// No reader outlives a container's first process, so that keeps the device to itself. A reader that has it, and is
    /// killed in a call along with all who could let go for it, can never finish dying.
    pub fn hand_down(&self) -> io::Result<()> {
        hand_down(chainload_paths::gate::mark(&self.alive)?)?;
        if getpid().is_init() { Ok(()) } else { hand_down(&self.device) }
    }

    pub fn has_died(&self) -> bool {
        matches!((&self.alive).read(&mut [0]), Ok(0))
    }

    /// Whether a descendant that has gained privileges may be inside, which only an agent can end. Its calls must wait until then.
    pub fn awaits_an_agent(&self) -> bool {
        let is_unvisited = |it: fs::Metadata| it.nlink() > 0 && it.mode() & VACATED == 0;
        !geteuid().is_root()
            && self.has_died()
            && self.alive.metadata().is_ok_and(is_unvisited)
            && device_of_folder(&self.mount.0) == Some(self.mount.1)
            && Descendants::all().include_a_stranger()
    }
}
