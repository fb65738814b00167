//! Deleting one object of a bucket.

use object_store::{Error, ObjectStoreExt, path::Path};

use super::remote::Remote;
use crate::StoreError;

impl Remote {
    /// One attempt.
    pub async fn delete(&self, path: &Path) -> Result<(), StoreError> {
        let outcome = match self.objects()?.delete(path).await {
            Err(error) if StoreError::is_unsupported(&error) => match self.single_deletes() {
                Some(single) => single.delete(path).await,
                None => Err(error),
            },
            outcome => outcome,
        };
        match outcome {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(StoreError::from_objects(path, error)),
        }
    }
}

/// A weak ETag, as a proxy that compresses gives, meets no `If-Match`.
pub fn can_match(e_tag: &str) -> bool {
    !e_tag.starts_with("W/")
}
