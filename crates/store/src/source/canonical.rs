//! The one form of a source's URL, by which the store knows it.

use chainload_model::Digest;

use super::{hub::Revision, oci::artifact::Artifact};
use crate::StoreError;

/// With the branch or the tag that it implies.
pub fn canonical(url: &str) -> Result<String, StoreError> {
    match url.starts_with("hf://") {
        true => Ok(url.parse::<Revision>()?.to_string()),
        false => Ok(url.parse::<Artifact>()?.to_string()),
    }
}

pub(super) fn key(url: &str) -> Result<Digest, StoreError> {
    Ok(Digest::of(canonical(url)?.as_bytes()))
}
