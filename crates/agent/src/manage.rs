//! `ls`, `pin`, `unpin` and `evict`.

use std::{sync::Arc, time::Instant};

use chainload_cache::{Cache, ManageError, VersionStatus};
use chainload_client::{CachedVersion, Holder, ModelRef, Refusal, RefusalKind};
use chainload_model::Digest;
use tokio::sync::Mutex;

use crate::{Agent, blocking};

type Action = fn(&Cache, Digest) -> Result<(), ManageError>;

/// With when it was begun. Those who ask meanwhile share the next, so that lists never take all the threads.
pub type LastList = Arc<Mutex<Option<(Instant, Vec<CachedVersion>)>>>;

impl Agent {
    pub async fn list(&self) -> Vec<CachedVersion> {
        let (cache, asked) = (self.cache.clone(), Instant::now());
        let mut last = self.last_list.clone().lock_owned().await;
        if let Some((_, versions)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return versions.clone();
        }
        let list = move || (Instant::now(), cache.list().into_iter().map(describe).collect());
        blocking(move || last.insert(list()).1.clone()).await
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
