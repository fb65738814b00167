//! Rollouts. The registry holds only the wish; each agent stages what concerns it, and is asked how far
//! it has come. An agent stages a rollout once in its life, so it never fights a later eviction.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, SystemTime},
};

use chainload_cache::{Placement, Priority};
use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    status::{Member, Rollout, Staging, Targets},
};
use chainload_registry::{Registry, RegistryError};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use crate::{
    loads::{Load, Loader},
    refusal,
};

/// Well inside the time for which a client awaits an answer.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Rollouts {
    me: Member,
    registry: Registry,
    loader: Arc<Loader>,
    /// How far this node has come with each rollout that concerns it.
    staging: Mutex<BTreeMap<String, Staging>>,
}

impl Rollouts {
    pub fn new(me: Member, registry: Registry, loader: Arc<Loader>) -> Self {
        Self { me, registry, loader, staging: Mutex::default() }
    }

    pub fn staging(&self) -> Vec<(String, Staging)> {
        self.staging.lock().clone().into_iter().collect()
    }

    /// Starts and stops staging as the registry changes. Never returns.
    pub async fn follow(self: &Arc<Self>) {
        let mut changes = self.registry.watch_rollouts();
        let mut tasks = HashMap::new();
        loop {
            let wanted = changes.borrow_and_update().as_ref().map(decode).unwrap_or_default();
            let mut earlier = std::mem::take(&mut tasks);
            for rollout in wanted.into_iter().filter(|it| is_live(it) && it.targets.include(&self.me)) {
                let id = rollout.id.clone();
                let task = earlier.remove(&id).unwrap_or_else(|| {
                    self.staging.lock().insert(id.clone(), Staging::Running);
                    AbortOnDropHandle::new(tokio::spawn(self.clone().stage(rollout)))
                });
                tasks.insert(id, task);
            }
            drop(earlier);
            self.staging.lock().retain(|id, _| tasks.contains_key(id));
            changes.changed().await.expect("the agent keeps its registry");
        }
    }

    async fn stage(self: Arc<Self>, rollout: Rollout) {
        let placement = rollout.tier.map_or(Placement::Memory, Placement::Only);
        let left = Duration::from_secs(rollout.expires_unix_seconds.saturating_sub(unix_seconds()));
        let load = Load::begin(&self.loader, rollout.model.clone(), Priority::Prefetch);
        let expired = |_| Err(refusal(&self.me, RefusalKind::Failed, &rollout.model, "the rollout expired"));
        let staging = match timeout(left, load.ahead_of_readers(placement)).await.unwrap_or_else(expired) {
            Ok(()) => {
                info!(model = %rollout.model.short(), rollout = %rollout.id, "staged");
                Staging::Staged
            }
            Err(refusal) => {
                warn!(rollout = %rollout.id, cause = %refusal, "cannot stage");
                Staging::Failed(refusal)
            }
        };
        self.staging.lock().insert(rollout.id, staging);
    }

    pub async fn start(
        &self,
        model: ModelRef,
        tier: Option<Tier>,
        targets: Targets,
        lifetime_seconds: u64,
    ) -> Result<Rollout, Refusal> {
        // A typing mistake must not replace a good rollout, or send the whole fleet looking for it.
        let lookup = Load::begin(&self.loader, model.clone(), Priority::Prefetch);
        timeout(LOOKUP_TIMEOUT, lookup.manifest()).await.map_err(|_| {
            refusal(
                &self.me,
                RefusalKind::Failed,
                &model,
                "neither storage nor any peer answers; try again later",
            )
        })??;
        let id = format!("{}-{:08x}", model.digest.short(), fastrand::u32(..));
        let expires_unix_seconds = unix_seconds().saturating_add(lifetime_seconds);
        let new = Rollout { id, model, tier, targets, expires_unix_seconds };
        let publish = async {
            // Listed first, so that two rollouts started at once cannot delete each other.
            let earlier = decode(&self.registry.list_rollouts().await?);
            self.registry.put_rollout(&new.id, &serde_json::json!(new)).await?;
            for old in earlier {
                let is_replaced =
                    (&old.model.name, old.tier, &old.targets) == (&new.model.name, new.tier, &new.targets);
                if is_replaced || !is_live(&old) {
                    self.registry.delete_rollout(&old.id).await?;
                }
            }
            Ok(())
        };
        publish.await.map_err(|error| self.registry_refusal(&new.model, &error))?;
        Ok(new)
    }

    pub async fn cancel(&self, model: &ModelRef) -> Result<(), Refusal> {
        let refuse = |error| self.registry_refusal(model, &error);
        let mut rollouts = decode(&self.registry.list_rollouts().await.map_err(refuse)?);
        rollouts.retain(|rollout| rollout.model == *model);
        if rollouts.is_empty() {
            let cause = "it has no rollout; `chainload status` lists those that there are";
            return Err(refusal(&self.me, RefusalKind::BadRequest, model, cause));
        }
        for rollout in rollouts {
            self.registry.delete_rollout(&rollout.id).await.map_err(refuse)?;
        }
        Ok(())
    }

    fn registry_refusal(&self, model: &ModelRef, error: &RegistryError) -> Refusal {
        refusal(&self.me, RefusalKind::Failed, model, format_args!("rollouts need the registry, but {error}"))
    }
}

pub async fn list_live(registry: &Registry) -> Result<Vec<Rollout>, RegistryError> {
    Ok(decode(&registry.list_rollouts().await?).into_iter().filter(is_live).collect())
}

/// Leaves out what it cannot read, which a later release may have written.
fn decode(rollouts: &chainload_registry::Rollouts) -> Vec<Rollout> {
    rollouts.values().filter_map(|value| Rollout::deserialize(value).ok()).collect()
}

fn is_live(rollout: &Rollout) -> bool {
    rollout.expires_unix_seconds > unix_seconds()
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
