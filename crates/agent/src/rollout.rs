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
    status::{Rollout, Staging, Targets},
};
use chainload_registry::RegistryError;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use crate::{Agent, load::Load};

/// Well inside the time for which a client awaits an answer.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);

/// How far this node has come with each rollout that concerns it.
#[derive(Default)]
pub struct Rollouts(Mutex<BTreeMap<String, Staging>>);

impl Rollouts {
    pub fn staging(&self) -> Vec<(String, Staging)> {
        self.0.lock().clone().into_iter().collect()
    }
}

/// Starts and stops staging as the registry changes. Never returns.
pub async fn follow(agent: &Arc<Agent>) {
    let mut changes = agent.registry.watch_rollouts();
    let mut tasks = HashMap::new();
    loop {
        let wanted = changes.borrow_and_update().as_ref().map(decode).unwrap_or_default();
        let mut earlier = std::mem::take(&mut tasks);
        for rollout in wanted.into_iter().filter(|it| is_live(it) && it.targets.include(&agent.me)) {
            let id = rollout.id.clone();
            let task = earlier.remove(&id).unwrap_or_else(|| {
                agent.rollouts.0.lock().insert(id.clone(), Staging::Running);
                AbortOnDropHandle::new(tokio::spawn(stage(agent.clone(), rollout)))
            });
            tasks.insert(id, task);
        }
        drop(earlier);
        agent.rollouts.0.lock().retain(|id, _| tasks.contains_key(id));
        changes.changed().await.expect("the agent keeps its registry");
    }
}

async fn stage(agent: Arc<Agent>, rollout: Rollout) {
    let placement = rollout.tier.map_or(Placement::Memory, Placement::Only);
    let left = Duration::from_secs(rollout.expires_unix_seconds.saturating_sub(unix_seconds()));
    let load = Load::begin(&agent, rollout.model.clone(), Priority::Prefetch);
    let expired = |_| Err(agent.refusal(RefusalKind::Failed, &rollout.model, "the rollout expired"));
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
    agent.rollouts.0.lock().insert(rollout.id, staging);
}

impl Agent {
    pub async fn start_rollout(
        self: &Arc<Self>,
        model: ModelRef,
        tier: Option<Tier>,
        targets: Targets,
        lifetime_seconds: u64,
    ) -> Result<Rollout, Refusal> {
        // A typing mistake must not replace a good rollout, or send the whole fleet looking for it.
        let lookup = Load::begin(self, model.clone(), Priority::Prefetch);
        timeout(LOOKUP_TIMEOUT, lookup.manifest()).await.map_err(|_| {
            self.refusal(RefusalKind::Failed, &model, "neither storage nor any peer answers; try again later")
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

    pub async fn cancel_rollouts(&self, model: &ModelRef) -> Result<(), Refusal> {
        let refuse = |error| self.registry_refusal(model, &error);
        let mut rollouts = decode(&self.registry.list_rollouts().await.map_err(refuse)?);
        rollouts.retain(|rollout| rollout.model == *model);
        if rollouts.is_empty() {
            let cause = "it has no rollout; `chainload status` lists those that there are";
            return Err(self.refusal(RefusalKind::BadRequest, model, cause));
        }
        for rollout in rollouts {
            self.registry.delete_rollout(&rollout.id).await.map_err(refuse)?;
        }
        Ok(())
    }

    pub async fn live_rollouts(&self) -> Result<Vec<Rollout>, RegistryError> {
        Ok(decode(&self.registry.list_rollouts().await?).into_iter().filter(is_live).collect())
    }

    fn registry_refusal(&self, model: &ModelRef, error: &RegistryError) -> Refusal {
        self.refusal(RefusalKind::Failed, model, format_args!("rollouts need the registry, but {error}"))
    }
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
