//! `ls`, `pin`, `unpin` and `evict`.

use chainload_cache::{Cache, ManageError, VersionStatus};
use chainload_client::{CachedVersion, Holder, ModelRef, Refusal, RefusalKind};
use chainload_model::Digest;

use crate::{Agent, blocking};

type Action = fn(&Cache, Digest) -> Result<(), ManageError>;

impl Agent {
    pub async fn list(&self) -> Vec<CachedVersion> {
        let cache = self.cache.clone();
        let mut versions: Vec<_> = blocking(move || cache.list()).await.into_iter().map(describe).collect();
        versions.sort_by(|a, b| a.model.cmp(&b.model));
        versions
    }

    pub async fn pin(&self, model: &ModelRef) -> Result<(), Refusal> {
        self.manage(model, Cache::pin, "pinned").await
    }

    pub async fn unpin(&self, model: &ModelRef) -> Result<(), Refusal> {
        self.manage(model, Cache::unpin, "unpinned").await
    }

    pub async fn evict(&self, model: &ModelRef) -> Result<(), Refusal> {
        self.manage(model, Cache::evict, "evicted").await
    }

    async fn manage(&self, model: &ModelRef, action: Action, outcome: &str) -> Result<(), Refusal> {
        let (cache, digest) = (self.cache.clone(), model.digest);
        blocking(move || action(&cache, digest)).await.map_err(|error| {
            let kind = match error {
                ManageError::NotCached => RefusalKind::NotCached,
                ManageError::Leased(_) | ManageError::Loading | ManageError::Pinned => RefusalKind::InUse,
                ManageError::DiskHangs | ManageError::StillOnDisk | ManageError::Io(_) => RefusalKind::Failed,
            };
            self.refusal(kind, model, error)
        })?;
        tracing::info!(model = %model.short(), "{outcome} on request");
        Ok(())
    }
}

fn describe(version: VersionStatus) -> CachedVersion {
    CachedVersion {
        model: version.model,
        total_bytes: version.total_bytes,
        tiers: version.tiers.into_iter().collect(),
        ready: version.ready,
        pinned: version.pinned,
        leased: version.leased,
        holders: version.holders.into_iter().map(|it| Holder { pid: it.pid, command: it.command }).collect(),
    }
}
