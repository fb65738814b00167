//! Whether what a volume shows is still the version. It needs no agent, and asks no gate.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, bail};
use chainload_client::why_spoilt;
use chainload_gate::Place;
use chainload_paths::gate::{BYPASSED, Device, GATES, device_of_folder};
use rustix::fs::{Mode, OFlags};

const GATE_HAS_DIED: &str = "the gate has died, so the model's files may have seemed absent";

pub struct Watch {
    lease: File,
    gate: Option<File>,
}

impl Watch {
    /// `gate` is what [`identify_gate`] gave.
    pub fn open(lease: &Path, gate: Option<u64>) -> anyhow::Result<Self> {
        let open =
            |inode| sign_of_life(lease).ok().filter(|it| it.metadata().is_ok_and(|it| it.ino() == inode));
        Ok(Self {
            lease: File::open(lease).context("the model's folder in the tier has gone")?,
            gate: gate.map(|inode| open(inode).context(GATE_HAS_DIED)).transpose()?,
        })
    }

    pub fn check(&self) -> anyhow::Result<()> {
        if let Some(cause) = why_spoilt(&self.lease) {
            bail!("the model was spoilt while in use: {cause}");
        }
        if self.gate.as_ref().is_some_and(has_no_writer) && !self.is_bypassed() {
            bail!(GATE_HAS_DIED);
        }
        Ok(())
    }

    /// Whether the version is whole, and its gate has stepped aside. A spread version's never does.
    pub fn is_bypassed(&self) -> bool {
        self.gate.as_ref().is_some_and(|it| it.metadata().is_ok_and(|it| it.mode() & BYPASSED != 0))
    }
}

pub fn identify_gate(lease: &Path) -> io::Result<u64> {
    Ok(sign_of_life(lease)?.metadata()?.ino())
}

/// The device of the gate that is mounted for a lease's folder, be it dead or alive.
pub fn mounted_gate(lease: &Path) -> Option<Device> {
    let (folder, name) = lease.parent().zip(lease.parent()?.file_name())?;
    let gates = folder.with_file_name(GATES);
    device_of_folder(&gates.join(name)).filter(|&it| Some(it) != device_of_folder(&gates))
}

/// With its sign of life.
pub fn living_gate(lease: &Path) -> Option<(Device, File)> {
    mounted_gate(lease).zip(sign_of_life(lease).ok().filter(|it| !has_no_writer(it)))
}

pub fn has_no_writer(mut sign_of_life: &File) -> bool {
    matches!(sign_of_life.read(&mut [0]), Ok(0))
}

pub fn sign_of_life(lease: &Path) -> io::Result<File> {
    let place = Place { root: lease.with_file_name(""), name: String::new() };
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(place.sign_of_life(), flags, Mode::empty())?.into())
}
