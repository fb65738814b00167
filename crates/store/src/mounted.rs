//! Whether a store's word that it lacks a version counts.

use crate::{Store, backend::Backend, layout::OWN_FOLDER};

pub const UNMOUNTED: &str = "it is empty, or has no .chainload/; check --store, and the mount";

impl Store {
    /// A directory with no folder of ours may be a new store, or a mount point with nothing on it yet.
    pub async fn may_be_unmounted(&self) -> bool {
        matches!(&*self.backend, Backend::Directory(directory) if !directory.shows(OWN_FOLDER).await)
    }

    /// The same as far as is known, with no call to storage.
    pub fn is_unseen(&self) -> bool {
        matches!(&*self.backend, Backend::Directory(directory) if !directory.has_been_seen())
    }
}
