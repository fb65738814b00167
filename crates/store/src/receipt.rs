//! The proof that Chainload wrote a folder's files. Only an uploader leaves one, so without it they may be anybody's,
//! whatever the folder is called. It goes by the digest, and so holds for every name of those very files.

use std::collections::BTreeMap;

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use crate::{Store, StoreError, backend::Backend, layout::receipt_path, retry::retrying};

/// Each takes 134 bytes.
const MAX_SOURCES: usize = 16;
const MAX_BYTES: usize = 4096;

/// The sources that the copy stands for, each with the readers that it then had.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt(BTreeMap<Digest, Digest>);

/// Hashes, since they need only be compared.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub path: Digest,
    pub readers: Digest,
}

impl Source {
    /// Of a copy whose readers do not follow a local folder's, as when the operator has vouched for them.
    pub const FIXED: Self = Self { path: Digest([0; 32]), readers: Digest([0; 32]) };
}

impl Receipt {
    pub fn with(mut self, source: Source) -> Self {
        let has_room = self.0.len() < MAX_SOURCES || self.0.contains_key(&source.path);
        let Source { path, readers } = if has_room { source } else { Source::FIXED };
        self.0.insert(path, readers);
        self
    }

    /// Drops the source if it has other readers by now, and tells whether it did.
    pub fn drop_if_changed(&mut self, source: Source) -> bool {
        self.0.get(&source.path).is_some_and(|it| *it != source.readers)
            && self.0.remove(&source.path).is_some()
    }

    pub fn has_source(&self) -> bool {
        !self.0.is_empty()
    }
}

impl Store {
    /// Another upload of the same files may be adding its own.
    pub(crate) async fn add_source(
        &self,
        version: Digest,
        folder: &str,
        source: Source,
    ) -> Result<(), StoreError> {
        let (_turn, old) = match &*self.backend {
            Backend::Directory(directory) => (directory.lock().await, self.receipt(version, folder).await),
            Backend::Remote(_) => (None, None),
        };
        self.keep_receipt(version, folder, &old.unwrap_or_default().with(source)).await
    }

    pub(crate) async fn keep_receipt(
        &self,
        version: Digest,
        folder: &str,
        receipt: &Receipt,
    ) -> Result<(), StoreError> {
        let bytes = serde_json::to_vec(receipt).expect("it is plain data");
        match self.write(&receipt_path(version, folder), bytes).await {
            // Another publisher may have made the folder.
            Err(error @ StoreError::Denied { .. }) => {
                tracing::warn!("gc will list this upload's files, and not delete them: {error}");
                Ok(())
            }
            outcome => outcome,
        }
    }

    pub(crate) async fn has_receipt(&self, version: Digest, folder: &str) -> Result<bool, StoreError> {
        Ok(!self.files_at(&receipt_path(version, folder)).await?.is_empty())
    }

    /// `None` too if it cannot be read.
    pub(crate) async fn receipt(&self, version: Digest, folder: &str) -> Option<Receipt> {
        let path = receipt_path(version, folder);
        serde_json::from_slice(&retrying(|| self.read_whole(&path, MAX_BYTES)).await.ok()?).ok()
    }
}
