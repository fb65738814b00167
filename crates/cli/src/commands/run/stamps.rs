//! Whether leased files have stayed as the agent handed them over, for when it cannot be asked.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use chainload_client::Lease;

/// Each file's inode, and the time of its last change.
#[derive(Default, PartialEq)]
pub struct Stamps(Vec<(u64, i64, i64)>);

impl Stamps {
    /// `None` if a file is missing, or has yet to arrive.
    pub fn of(leases: &[Lease]) -> Option<Self> {
        let mut stamps = Self::default();
        leases.iter().try_for_each(|lease| stamps.add(lease.path())).ok().map(|()| stamps)
    }

    fn add(&mut self, path: &Path) -> io::Result<()> {
        let found = fs::metadata(path)?;
        self.0.push((found.ino(), found.ctime(), found.ctime_nsec()));
        match found.is_dir() {
            true => fs::read_dir(path)?.try_for_each(|entry| self.add(&entry?.path())),
            false => Ok(()),
        }
    }
}
