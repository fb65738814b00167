//! The one check that every watcher of a lease makes: the agent's note, the gate's life, and where the path leads.
//!
//! `run`, its keeper and a [`Lease`](crate::Lease)'s guard all ask here. Python's `_keeper_main.py` follows the same rule.

use std::{
    fs::File,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    Error,
    early::gate::{Place, Watch},
};

/// How often a lease is checked, by whoever ends its reader. A check is a few system calls.
pub const BETWEEN_CHECKS: Duration = Duration::from_millis(100);

const MOST_CAUSE_BYTES: usize = 4096;

/// It has no share in the lease, never blocks, and needs no agent.
#[derive(Clone, Debug)]
pub struct Check {
    pub(crate) path: PathBuf,
    pub(crate) gate: Option<Arc<Watch>>,
}

/// A [`Check`] on its way to another process.
#[derive(Serialize, Deserialize)]
pub struct CheckOrder {
    pub(crate) path: PathBuf,
    pub(crate) gate: Option<Place>,
}

impl CheckOrder {
    pub fn accept(&self) -> Check {
        Check { path: self.path.clone(), gate: self.gate.clone().and_then(Watch::resume).map(Arc::new) }
    }
}

impl Check {
    /// For this process and its descendants.
    pub fn make(&self, lease: &File) -> Result<(), Error> {
        let spoilt = |cause| Err(Error::Spoilt { path: self.path.clone(), cause });
        // The gate comes first, since the agent notes the death of a spread version's as it does a spoilt file.
        let note = why_spoilt(lease);
        if self.gate.as_ref().is_some_and(|gate| gate.is_lost()) {
            Err(Error::GateLost { path: self.path.clone() })
        } else if let Some(cause) = note {
            spoilt(cause)
        } else if chainload_paths::leads_astray(&self.path) {
            spoilt("it was deleted, or replaced".into())
        } else {
            Ok(())
        }
    }

    /// If a gate shows the version, a FIFO that has a writer for as long as that lives. Reading it never blocks.
    #[doc(hidden)]
    pub fn gates_sign_of_life(&self) -> Option<&File> {
        self.gate.as_ref().map(|it| &it.sign_of_life)
    }

    /// That gate's device.
    #[doc(hidden)]
    pub fn gates_device(&self) -> Result<Option<crate::device::SealedDevice>, Error> {
        self.gate.as_ref().map_or(Ok(None), |it| it.sealed_device())
    }

    /// That gate's mount point and device.
    #[doc(hidden)]
    pub fn gates_mount(&self) -> Option<(PathBuf, (u32, u32))> {
        self.gate.as_ref().map(|it| it.mount())
    }
}

/// The agent's note alone, for a process that has only inherited the descriptor. A lease's file is empty until the agent
/// writes the cause there, and the agent never deletes one that is locked.
pub fn why_spoilt(lease: &File) -> Option<String> {
    let found = lease.metadata().ok()?;
    if found.len() == 0 {
        return (found.nlink() == 0).then(|| "its folder in the tier was deleted".into());
    }
    let mut cause = [0; MOST_CAUSE_BYTES];
    _ = lease.read_at(&mut cause, 0);
    // A full tier has no room for the words.
    let cause = String::from_utf8_lossy(&cause).trim_end_matches('\0').to_owned();
    Some(if cause.is_empty() { "see the agent's log".into() } else { cause })
}
