//! An empty file that says that the record of uses is whole. It lies at the path of the socket's draft, which every earlier
//! build clears as it starts. We clear it while no use can be written. An agent that misses it vouches for nothing earlier.

use std::{
    fs::{self, File},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::PathBuf,
};

use rustix::process::geteuid;

/// All of this blocks.
#[derive(Clone)]
pub struct Seal(pub PathBuf);

impl Seal {
    pub fn is_set(&self) -> bool {
        let found = self.0.symlink_metadata();
        found.is_ok_and(|it| it.is_file() && it.len() == 0 && it.uid() == geteuid().as_raw())
    }

    pub fn set(&self) {
        _ = File::options().write(true).create_new(true).mode(0o600).open(&self.0);
    }

    pub fn clear(&self) {
        _ = fs::remove_file(&self.0);
    }
}
