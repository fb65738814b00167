//! Manifests that are in memory, but in no tier: those of loads that wait for room, and of files being described.
//!
//! A few kB in storage can unpack to 32 MiB, so they share one allowance. One that finds no room is dropped. Its
//! load lets go of any others that it has, so that no two wait for each other, and fetches them again later.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use chainload_cache::Cache;
use chainload_model::{Digest, Manifest};
use parking_lot::Mutex;

/// Fifty of a model of 640 GB with 100,000 tensors.
const MAX_BYTES: usize = 1 << 30;
/// A manifest needs this many times its size to be free, up to half. So large ones leave room for smaller.
const HEADROOM: usize = 4;
/// Its entry, its first chunk, its header's place, and what the allocator adds.
const FILE_BYTES: usize = 100;
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("the manifests of the loads that wait here fill their 1 GiB; try again when fewer do")]
pub struct NoRoom;

/// Each with its size.
#[derive(Default)]
pub struct LooseManifests(Mutex<Vec<(Weak<Manifest>, usize)>>);

impl LooseManifests {
    /// It counts for as long as anything holds it, except while the cache has its version.
    pub fn admit(&self, manifest: Manifest, cache: &Cache) -> Result<Arc<Manifest>, NoRoom> {
        let (size, mut all) = (memory_of(&manifest), self.0.lock());
        if bytes_of(&mut all, cache) + (size * HEADROOM).min(MAX_BYTES / 2) > MAX_BYTES {
            return Err(NoRoom);
        }
        let manifest = Arc::new(manifest);
        all.push((Arc::downgrade(&manifest), size));
        Ok(manifest)
    }

    /// Ends once one that was refused is worth fetching again.
    pub async fn until_fewer(&self, cache: &Cache) {
        let bytes = || bytes_of(&mut self.0.lock(), cache);
        let mut before = bytes();
        loop {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            let now = bytes();
            if now <= MAX_BYTES / 2 || now < std::mem::replace(&mut before, now) {
                return;
            }
        }
    }
}

pub fn leave_room(manifests: &[Arc<Manifest>], cache: &Cache) -> bool {
    let loose = manifests.iter().filter(|it| cache.manifest(it.digest()).is_none());
    loose.map(|it| memory_of(it)).sum::<usize>() <= MAX_BYTES / 2
}

fn bytes_of(all: &mut Vec<(Weak<Manifest>, usize)>, cache: &Cache) -> usize {
    all.retain(|(other, _)| other.strong_count() > 0);
    let is_loose = |other: Arc<Manifest>| cache.manifest(other.digest()).is_none();
    all.iter().filter(|(other, _)| other.upgrade().is_some_and(is_loose)).map(|(_, size)| size).sum()
}

fn memory_of(manifest: &Manifest) -> usize {
    let files: usize = manifest.files().iter().map(|file| FILE_BYTES + file.path.len()).sum();
    let hashes = manifest.chunk_count() as usize * size_of::<Digest>();
    files + hashes + manifest.header_bytes() + manifest.deflated_bytes()
}
