//! An errand names a file, a range and a hash, and its answer tells whether they match. By guessing, a member could
//! read files that were never published. The version's manifest shows which errands are true, but it is large, and in
//! a sound fleet all of them are. So a lender checks errands against manifests from the first one that misses.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use chainload_chain::Failure;
use chainload_model::{ChunkId, Digest, Manifest, ModelRef};
use parking_lot::Mutex;

use crate::{Shared, peers::manifests::manifest_from_storage};

/// A version of 640 GB takes 1.3 MB.
const MAX_VERSIONS: usize = 16;

/// A chunk's file, offset, length and hash.
pub type Claim<'a> = (&'a str, u64, u32, Digest);

#[derive(Default)]
pub struct Scrutiny {
    /// Never turned off, or a guesser would only have to wait.
    is_on: AtomicBool,
    key: RandomState,
    /// Each chunk's claim, hashed with `key`. The last version to be read comes first.
    versions: Mutex<VecDeque<(Digest, Vec<u64>)>>,
    /// To read a manifest.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Scrutiny {
    /// Storage did not have what an errand named.
    pub fn handle_miss(&self) {
        self.is_on.store(true, Relaxed);
    }

    /// `None` until the manifest has been read.
    fn is_true(&self, version: Digest, id: ChunkId, claim: Claim) -> Option<bool> {
        let versions = self.versions.lock();
        let (_, claims) = versions.iter().find(|(known, _)| *known == version)?;
        Some(claims.get(id as usize) == Some(&self.key.hash_one(claim)))
    }

    fn learn(&self, manifest: &Manifest) {
        let chunks = (0..manifest.chunk_count()).map(|id| manifest.chunk(id));
        let claims = chunks.map(|it| (manifest.files()[it.file].path.as_str(), it.offset, it.len, it.hash));
        let claims = claims.map(|claim: Claim| self.key.hash_one(claim)).collect();
        let mut versions = self.versions.lock();
        versions.push_front((manifest.digest(), claims));
        versions.truncate(MAX_VERSIONS);
    }
}

/// Due before a read, and again after it, since many guesses may be in flight. A false errand says nothing of storage.
pub async fn check(
    model: &ModelRef,
    id: ChunkId,
    claim: Claim<'_>,
    shared: &Arc<Shared>,
) -> Result<(), Option<Failure>> {
    if !shared.scrutiny.is_on.load(Relaxed) {
        return Ok(());
    }
    let is_true = || shared.scrutiny.is_true(model.digest, id, claim);
    if is_true().is_none() {
        let turn = shared.scrutiny.turn.clone().lock_owned().await;
        if is_true().is_none() {
            let (model, shared) = (model.clone(), shared.clone());
            // It runs to its end, or a store that is slower than the borrower's patience would never lend.
            let read = tokio::spawn(async move {
                let _turn = turn;
                manifest_from_storage(&model, &shared).await.map(|it| shared.scrutiny.learn(&it))
            });
            read.await.map_err(|_| None)??;
        }
    }
    if is_true() == Some(true) { Ok(()) } else { Err(None) }
}
