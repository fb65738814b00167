//! The proof that Chainload wrote a folder's files. Only an uploader leaves one, so without it they may be anybody's,
//! whatever the folder is called. It goes by the digest, and so holds for every name of those very files.

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use crate::{Store, StoreError, layout::receipt_path, retry::retrying};

const MAX_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// `None` unless the copy took its readers from a local folder.
    pub source: Option<Source>,
}

/// Hashes, since they need only be compared.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    pub path: Digest,
    pub readers: Digest,
}

impl Store {
    pub(crate) async fn keep_receipt(
        &self,
        version: Digest,
        folder: &str,
        receipt: Receipt,
    ) -> Result<(), StoreError> {
        let bytes = serde_json::to_vec(&receipt).expect("it is plain data");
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
