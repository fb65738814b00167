//! A pack is a coded copy of a version, which spares storage a third of the bytes. docs/reference/stores.md has the format.
//!
//! It is only a shortcut. It is no part of the version, nothing in it is trusted, and every chunk is also in its file.

mod blocks;
mod index;

pub use blocks::{Unpacker, pack_chunk};
use chainload_model::{Digest, Manifest};
pub use index::{PART_BYTES, PackIndex, parts};

use crate::{Store, StoreError, VersionRecord, layout::OWN_FOLDER};

/// Names this coding in a record, and its folder. Another coding of a version gets another name.
pub const FLOATS: &str = "floats-1";

impl Store {
    /// One attempt, like [`Self::read`].
    pub async fn pack_index(&self, manifest: &Manifest) -> Result<PackIndex, StoreError> {
        let path = index_path(manifest.digest());
        let decode =
            |bytes: &[u8]| PackIndex::decode(bytes, manifest).map_err(|it| StoreError::damaged(&path, it));
        self.read_decoded(&path, PackIndex::encoded_len(manifest), decode).await
    }

    /// By the store itself, whatever a record says. `None` if it will not tell us.
    pub async fn has_pack(&self, version: Digest) -> Result<Option<bool>, StoreError> {
        match self.read(&index_path(version), 0, 1).await {
            Err(error) if !error.is_permanent() => Err(error),
            Err(StoreError::Denied { .. }) => Ok(None),
            outcome => Ok(Some(outcome.is_ok())),
        }
    }
}

impl VersionRecord {
    pub fn is_packed(&self) -> bool {
        self.packs.contains(FLOATS)
    }
}

pub fn folder(version: Digest) -> String {
    format!("{OWN_FOLDER}/packs/{version}/{FLOATS}")
}

pub fn index_path(version: Digest) -> String {
    format!("{}/index", folder(version))
}

pub fn part_path(version: Digest, part: u32) -> String {
    format!("{}/{part}", folder(version))
}
