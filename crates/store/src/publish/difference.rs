//! Writing a published version's difference from a base: its files, then their manifest, and then the index that names it.
//!
//! Each run has a folder of its own. So an interruption, or a second publisher, harms no earlier difference.

use chainload_delta::PatchFile;
use chainload_model::{DifferenceName, Digest, FileEntry, Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, future::ready};

use super::{
    patcher::{Patched, Patcher},
    published::Published,
};
use crate::{
    Difference, Store, StoreError, blocking,
    difference::{MAX_STEPS, PatchCipher, folder, index_path, manifest_path},
    retry::{Job, retrying},
};

/// Small enough to be written in one request.
const FILE_BYTES: usize = 16 << 20;
const WRITES_IN_FLIGHT: usize = 8;
/// A difference is short, so a chain's depth would cost more than its bytes if its chunks were the version's size.
const CHUNKS_PER_CHUNK: u32 = 8;
const LEAST_CHUNK_BYTES: u32 = 8 << 10;
/// A difference is kept only if it rebuilds at least one part in this many of what has changed.
const LEAST_SHARE: u64 = 20;

/// What the patches so far add up to.
#[derive(Default)]
struct Tally {
    changed_bytes: u64,
    left_out_bytes: u64,
}

impl Store {
    /// Keeps a published version's difference from `base`, in place of any earlier one. Returns how many bytes a node
    /// with that base then fetches, and how many the version has. `progress` is told the bytes done so far, and in all.
    pub async fn keep_difference(
        &self,
        model: &ModelRef,
        base: &ModelRef,
        progress: impl FnMut(u64, u64),
    ) -> Result<(u64, u64), StoreError> {
        self.objects()?;
        let (new, old) = futures::try_join!(Published::open(self, model), Published::open(self, base))?;
        let total = new.manifest.total_bytes();
        let keep = async {
            if model.digest == base.digest {
                return Ok((0, total));
            }
            let name = DifferenceName { of: model.digest, number: u32::from_le_bytes(crate::random()) };
            let Some(step) = write_files(model, name, [new, old], progress).await? else {
                self.remove_difference(name).await;
                return Ok((total, total));
            };
            let fetched = step.bytes + total - step.rebuilt_bytes;
            self.enter_difference(step).await.map(|()| (fetched, total))
        };
        Job::of(total).run(self.adding_to(model, Box::pin(keep))).await
    }

    async fn enter_difference(&self, step: Difference) -> Result<(), StoreError> {
        let steps_to = async |version| match retrying(|| self.differences(version)).await {
            Err(StoreError::Damaged { .. }) => Ok(Vec::new()),
            steps => steps,
        };
        let version = step.version.digest;
        let (replaced, earlier) = futures::try_join!(steps_to(version), steps_to(step.base))?;
        let earlier = earlier.into_iter().take_while(|it| it.base != version);
        let steps = Vec::from_iter([step].into_iter().chain(earlier).take(MAX_STEPS));
        self.write(&index_path(version), serde_json::to_vec(&steps).expect("they are plain data")).await?;
        if let Some(name) = replaced.first().and_then(|it| DifferenceName::parse(&it.patches.name)) {
            match self.reroute_later_steps(&steps).await {
                Ok(()) => self.remove_difference(name).await,
                Err(error) => {
                    tracing::warn!("the earlier delta stays, since later steps may name it: {error}")
                }
            }
        }
        Ok(())
    }

    /// Every index that leads through the first step's version now goes on by these `steps`.
    async fn reroute_later_steps(&self, steps: &[Difference]) -> Result<(), StoreError> {
        let packs = self.entries("packs").await?;
        let indexed = packs.iter().filter_map(|it| it.strip_suffix("/difference-1/index")?.parse().ok());
        let reroute = async |later: Digest| {
            let old = retrying(|| self.all_differences(later)).await?;
            let Some(at @ 1..) = old.iter().position(|it| it.version.digest == steps[0].version.digest)
            else {
                return Ok(());
            };
            let new = Vec::from_iter(
                old[..at].iter().chain(steps).take_while(|it| it.base != later).take(MAX_STEPS),
            );
            self.write(&index_path(later), serde_json::to_vec(&new).expect("they are plain data")).await
        };
        futures::stream::iter(indexed).map(reroute).buffer_unordered(WRITES_IN_FLIGHT).try_collect().await
    }

    /// A publisher need not be allowed to delete.
    async fn remove_difference(&self, name: DifferenceName) {
        _ = self.delete_folder(&folder(name)).await;
    }
}

/// `None` if the difference is not worth keeping.
async fn write_files(
    model: &ModelRef,
    name: DifferenceName,
    [new, old]: [Published<'_>; 2],
    mut progress: impl FnMut(u64, u64),
) -> Result<Option<Difference>, StoreError> {
    let (manifest, access) = (&new.manifest, new.access().await);
    let chunk_bytes = (manifest.chunk_bytes() / CHUNKS_PER_CHUNK).max(LEAST_CHUNK_BYTES);
    let patcher = Patcher::new(&new, &old, PatchCipher::new(&name.to_string())).await?;

    let (mut tally, mut file, mut done) = (Tally::default(), PatchFile::default(), 0);
    let gather = |patched: Patched| {
        let len = u64::from(manifest.chunk(patched.id).len);
        tally.changed_bytes += if patched.is_changed { len } else { 0 };
        tally.left_out_bytes += if patched.patch.is_empty() { len } else { 0 };
        done += len;
        progress(done, manifest.total_bytes());
        file.push(&patched.patch);
        let is_last = done == manifest.total_bytes() && tally.is_worth_keeping();
        ready(Ok((file.patch_bytes() >= FILE_BYTES || is_last).then(|| file.take())))
    };
    let new = &new;
    let write = |file: PatchFile| async move {
        let finish = move || {
            let (path, bytes) = file.finish();
            (path, Vec::from_iter(bytes.chunks(chunk_bytes as usize).map(Digest::of)), bytes)
        };
        let (path, hashes, bytes) = blocking(finish).await;
        let size = bytes.len() as u64;
        new.write(&format!("{}/{path}", folder(name)), bytes.into(), access).await?;
        Ok((FileEntry { path, size }, hashes))
    };
    let written = patcher.patches().try_filter_map(gather).map_ok(write).try_buffered(WRITES_IN_FLIGHT);
    let (files, hashes): (Vec<_>, Vec<_>) = written.boxed_local().try_collect().await?;
    if !tally.is_worth_keeping() {
        return Ok(None);
    }

    let own = Manifest::new(chunk_bytes, files, hashes.concat())
        .map_err(|cause| StoreError::Invalid(format!("cannot index the delta: {cause}")))?;
    new.store.write(&manifest_path(name), own.encode()).await?;
    Ok(Some(Difference {
        version: model.clone(),
        base: old.manifest.digest(),
        patches: ModelRef { name: name.to_string(), digest: own.digest() },
        bytes: own.total_bytes(),
        rebuilt_bytes: manifest.total_bytes() - tally.left_out_bytes,
    }))
}

impl Tally {
    fn is_worth_keeping(&self) -> bool {
        (self.changed_bytes - self.left_out_bytes) * LEAST_SHARE >= self.changed_bytes
    }
}
