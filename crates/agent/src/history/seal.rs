//! An empty file that says that the record of uses is whole. It lies at the path of the socket's draft, which every earlier
//! build clears as it starts. While a use is in no file we break it, which leaves `SOCKET.gap` in its stead.

use std::{
    fs::{self, File},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::process::geteuid;

/// All of this blocks.
#[derive(Clone)]
pub struct Seal(pub PathBuf);

#[derive(Clone, Copy, PartialEq)]
pub enum Found {
    Whole,
    /// The last agent ended with a use that it had not written.
    Broken,
    /// Somebody has deleted it, or the last agent was older than 0.3.0.
    Missing,
}

impl Seal {
    pub fn find(&self) -> Found {
        match (is_there(&self.gap()), self.is_set()) {
            (true, _) => Found::Broken,
            (false, true) => Found::Whole,
            (false, false) => Found::Missing,
        }
    }

    pub fn mark(&self, is_whole: bool) {
        let (new, old) = if is_whole { (&self.0, &self.gap()) } else { (&self.gap(), &self.0) };
        // A rename needs no room.
        if !is_there(old) || fs::rename(old, new).is_err() {
            create(new);
            _ = is_there(old) && fs::remove_file(old).is_ok();
        }
    }

    pub fn is_set(&self) -> bool {
        is_there(&self.0)
    }

    pub fn set(&self) {
        create(&self.0);
    }

    pub fn clear(&self) {
        _ = fs::remove_file(&self.0);
    }

    fn gap(&self) -> PathBuf {
        self.0.with_extension("gap")
    }
}

fn is_there(mark: &Path) -> bool {
    mark.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0 && it.uid() == geteuid().as_raw())
}

fn create(mark: &Path) {
    _ = File::options().write(true).create_new(true).mode(0o600).open(mark);
}
