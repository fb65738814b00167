//! What a version's files looked like when they were last hashed: their sizes, and their times or ETags. `tag` need not
//! read a file that still looks so. Without stamps it reads everything, so losing them costs only time.

use std::collections::BTreeSet;

use chainload_model::Digest;

use crate::{
    Selection, Store, StoreError,
    backend::{Backend, listed::ListedFile},
    layout::{parse_path, stamps_path},
    moves::format::hash,
    retrying,
};

/// 21 bytes for each of 262,144 files.
const MAX_BYTES: usize = 6 << 20;

pub type Stamps = BTreeSet<u64>;

impl Store {
    pub(crate) async fn keep_stamps(&self, version: Digest, files: &[ListedFile]) -> Result<(), StoreError> {
        if files.is_empty() {
            return Ok(());
        }
        let stamps = Stamps::from_iter(files.iter().map(stamp));
        match self.write(&stamps_path(version), serde_json::to_vec(&stamps).expect("they are numbers")).await
        {
            // Another publisher may have made the folder.
            Err(StoreError::Denied { .. }) => Ok(()),
            outcome => outcome,
        }
    }

    pub(super) async fn stamps(&self, version: Digest) -> Stamps {
        let path = stamps_path(version);
        let bytes = retrying(|| self.read_whole(&path, MAX_BYTES)).await;
        bytes.ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
    }

    pub(super) async fn stamp_of(&self, path: &str) -> Option<u64> {
        let place = parse_path(path).ok()?;
        let found = match &*self.backend {
            Backend::Directory(directory) if directory.is_in_memory(path) => return None,
            Backend::Directory(directory) => directory.list(&place, &Selection::default()).await,
            Backend::Remote(remote) => remote.list(&place).await,
        };
        found.ok()?.iter().find(|it| it.path == path).map(stamp)
    }
}

fn stamp(file: &ListedFile) -> u64 {
    hash(&format!("{}\n{}\n{}", file.real_path(), file.size, file.stamp))
}
