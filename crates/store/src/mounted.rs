//! Whether a store's word that it lacks a version counts.

use crate::{Store, StoreError, backend::Backend, layout::OWN_FOLDER};

pub const UNMOUNTED: &str = "it is empty, or has no .chainload/; check --store, and the mount";

impl Store {
    /// A directory with no folder of ours may be a new store, or a mount point with nothing on it yet.
    pub async fn may_be_unmounted(&self) -> bool {
        matches!(&*self.backend, Backend::Directory(directory) if !directory.shows(OWN_FOLDER).await)
    }

    /// For an agent. That its store lacks something is an outage while the store may be unmounted.
    pub async fn doubting_absence<T>(&self, outcome: Result<T, StoreError>) -> Result<T, StoreError> {
        match outcome {
            Err(error) if error.is_not_found() && self.may_be_unmounted().await => {
                Err(StoreError::Unavailable { path: self.to_string(), cause: UNMOUNTED.into() })
            }
            outcome => outcome,
        }
    }

    /// Whether it may be unmounted as far as is known, with no call to storage.
    pub fn is_unseen(&self) -> bool {
        matches!(&*self.backend, Backend::Directory(directory) if !directory.has_been_seen())
    }
}
