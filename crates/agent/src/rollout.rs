//! Rollouts. The registry holds only the wish; each agent stages what concerns it, and is asked how far
//! it has come. An agent stages a rollout once in its life, so it never fights a later eviction.
//!
//! Only staging shows that a version can be had. So a replaced rollout stays in the registry, on hold, until
//! some target has staged its replacement. Only a target that finds that one's files spoilt takes the earlier one up again.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use chainload_cache::{Cache, Placement, Priority};
use chainload_client::{
    CachedVersion, ModelRef, Refusal, RefusalKind, Tier,
    status::{Member, NodeStatus, Rollout, Staging, Targets},
};
use chainload_registry::{NewRollout, Registry, RegistryError};
use chainload_store::{Store, StoreError};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use crate::{
    fleet::Surveyor,
    loads::{Load, Loader},
    manage::describe,
    refusal,
};

/// Together, these are inside the time for which a client awaits an answer.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);
const RECORD_TIMEOUT: Duration = Duration::from_secs(30);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
/// Between looks at a staged copy. One takes a `stat` for each file, and all get a hundredth of a core.
const REST_PER_LOOK: u32 = 100;
const LEAST_REST: Duration = Duration::from_secs(5);
const MOST_REST: Duration = Duration::from_secs(60);

pub struct Rollouts {
    me: Member,
    registry: Registry,
    store: Store,
    cache: Cache,
    loader: Arc<Loader>,
    /// How far this node has come with each rollout that concerns it.
    staging: Mutex<BTreeMap<String, (Rollout, Staging)>>,
    failed: Notify,
}

impl Rollouts {
    pub fn new(me: Member, registry: Registry, store: Store, cache: Cache, loader: Arc<Loader>) -> Self {
        Self { me, registry, store, cache, loader, staging: Mutex::default(), failed: Notify::new() }
    }

    /// A copy counts as staged only while it is there.
    pub fn staging(&self) -> Vec<(String, Staging)> {
        let all: Vec<_> = self.staging.lock().values().cloned().collect();
        let versions = if all.is_empty() { Vec::new() } else { self.cache.manage().versions() };
        let versions: Vec<_> = versions.into_iter().map(describe).collect();
        let as_it_is = |(rollout, staging): (Rollout, _)| match staging {
            Staging::Staged if !versions.iter().any(|copy| fulfils(copy, &rollout)) => {
                let cause = "it was staged, but has been evicted since, or has lost files; prefetch it again, and pin it";
                (rollout.id, Staging::Failed(refusal(&self.me, RefusalKind::Failed, &rollout.model, cause)))
            }
            staging => (rollout.id, staging),
        };
        all.into_iter().map(as_it_is).collect()
    }

    /// Starts and stops staging as the registry changes. Never returns.
    pub async fn follow(self: &Arc<Self>) {
        let mut changes = self.registry.watch_rollouts();
        let mut tasks = HashMap::new();
        loop {
            let wanted = changes.borrow_and_update().as_ref().map(decode).unwrap_or_default();
            let staging = |it: &Rollout| self.staging.lock().get(&it.id).map(|(_, staging)| staging.clone());
            let on_hold = on_hold(&wanted, |it| staging(it).as_ref().is_some_and(shows_spoilt));
            let mut earlier = std::mem::take(&mut tasks);
            for rollout in wanted.into_iter().filter(|it| it.targets.include(&self.me)) {
                // One that is done with is remembered, so that it is not staged twice.
                if on_hold.contains(&rollout.id) && matches!(staging(&rollout), None | Some(Staging::Running))
                {
                    continue;
                }
                let id = rollout.id.clone();
                let task = earlier.remove(&id).unwrap_or_else(|| {
                    self.staging.lock().insert(id.clone(), (rollout.clone(), Staging::Running));
                    AbortOnDropHandle::new(tokio::spawn(self.clone().stage(rollout)))
                });
                tasks.insert(id, task);
            }
            drop(earlier);
            self.staging.lock().retain(|id, _| tasks.contains_key(id));
            tokio::select! {
                changed = changes.changed() => changed.expect("the agent keeps its registry"),
                () = self.failed.notified() => {}
            }
        }
    }

    async fn stage(self: Arc<Self>, rollout: Rollout) {
        let placement = rollout.tier.map_or(Placement::Memory, Placement::Only);
        let load = Load::begin(&self.loader, rollout.model.clone(), Priority::Prefetch);
        let outcome = load.ahead_of_readers(placement).await;
        drop(load);
        let staging = match outcome {
            Ok(()) => {
                info!(model = %rollout.model.short(), rollout = %rollout.id, "staged");
                self.registry.end_rollouts_soon(&rollout.replaces);
                Staging::Staged
            }
            Err(refusal) => {
                warn!(rollout = %rollout.id, cause = %refusal, "cannot stage");
                Staging::Failed(refusal)
            }
        };
        let has_failed = matches!(staging, Staging::Failed(_));
        let digest = rollout.model.digest;
        self.staging.lock().insert(rollout.id.clone(), (rollout, staging));
        if has_failed {
            return self.failed.notify_one();
        }
        // Someone may be counting on this copy, for as long as the rollout lasts.
        let mut took = Duration::ZERO;
        loop {
            if placement == Placement::Only(Tier::Disk) {
                self.cache.keep_staged(digest);
            }
            sleep((took * REST_PER_LOOK).clamp(LEAST_REST, MOST_REST)).await;
            let began = Instant::now();
            self.cache.look_for_deletions(digest).await;
            took = began.elapsed();
        }
    }

    pub async fn start(
        &self,
        model: ModelRef,
        tier: Option<Tier>,
        targets: Targets,
        lifetime_seconds: u64,
        surveyor: &Surveyor,
    ) -> Result<Rollout, Refusal> {
        // A typing mistake must not replace a good rollout, or send the whole fleet looking for it.
        let lookup = self.loader.look_up(&model, Instant::now());
        let manifest = timeout(LOOKUP_TIMEOUT, lookup).await.map_err(|_| {
            refusal(
                &self.me,
                RefusalKind::Failed,
                &model,
                "neither storage nor any peer answers; try again later",
            )
        })??;
        let id = format!("{}-{:08x}", model.digest.short(), fastrand::u32(..));
        let expires_unix_seconds = unix_seconds().saturating_add(lifetime_seconds);
        let mut new = Rollout { id, model, tier, targets, expires_unix_seconds, replaces: Vec::new() };
        let refuse = |error| self.registry_refusal(&new.model, &error);
        let storage_trouble = self.check_published(&new.model).await?;
        let mut earlier = decode(&self.registry.list_rollouts().await.map_err(refuse)?);
        earlier.retain(|old| has_same_place(old, &new) && old.model != new.model);
        let mut nodes = Vec::new();
        // Where it would do no harm, it is left to each target to try.
        if let Some(old) = earlier.first() {
            let keep_old = |kind, why: String| {
                let cause = format!(
                    "{why}, so it does not replace the rollout of {}; cancel that to insist",
                    old.model.short()
                );
                Err(refusal(&self.me, kind, &new.model, cause))
            };
            if let Some(trouble) = storage_trouble {
                return keep_old(
                    RefusalKind::Failed,
                    format!("storage cannot confirm that it is published ({trouble})"),
                );
            }
            let (files, fleet) = tokio::join!(
                timeout(SURVEY_TIMEOUT, self.store.check_files(&new.model, &manifest)),
                timeout(SURVEY_TIMEOUT, surveyor.survey(&new.targets, false)),
            );
            if let Ok(Err(loss)) = files {
                return keep_old(RefusalKind::Failed, loss.to_string());
            }
            nodes = fleet.unwrap_or_default().nodes;
            if nodes
                .iter()
                .map(|node| capacity(node, tier))
                .max()
                .is_some_and(|most| most < manifest.total_bytes())
            {
                return keep_old(RefusalKind::TooLarge, "no target that answers could ever hold it".into());
            }
        }
        let lifetime = Duration::from_secs(lifetime_seconds);
        // One that would outlast this one cannot wait on hold, since it would then come back.
        let mut ended = Vec::new();
        for old in earlier {
            match self.registry.time_left(&old.id).await.map_err(refuse)? {
                Some(left) if left <= lifetime => new.replaces.push(old.id),
                _ => ended.push(old),
            }
        }
        // What those held ends with them, as if they had been cancelled.
        let orphans = on_hold(&ended, |it| is_spoilt(it, &nodes));
        new.replaces.retain(|id| !orphans.contains(id));
        let wish = NewRollout {
            id: &new.id,
            value: &serde_json::json!(new),
            lifetime,
            replaces: &|old| {
                Rollout::deserialize(old)
                    .is_ok_and(|old| has_same_place(&old, &new) && !new.replaces.contains(&old.id))
            },
        };
        self.registry.start_rollout(wish).await.map_err(refuse)?;
        Ok(new)
    }

    /// A manifest has no name, and outlasts its version's withdrawal. Returns why storage cannot tell, if so.
    async fn check_published(&self, model: &ModelRef) -> Result<Option<String>, Refusal> {
        match timeout(RECORD_TIMEOUT, self.store.locate(model)).await {
            Ok(Ok(_)) => Ok(None),
            Ok(Err(StoreError::UnknownVersion(_))) => {
                let cause = "it is not published under this name; `chainload versions` lists what is";
                Err(refusal(&self.me, RefusalKind::UnknownVersion, model, cause))
            }
            Ok(Err(error)) => Ok(Some(error.to_string())),
            Err(_) => Ok(Some("it does not answer".into())),
        }
    }

    /// What a rollout has replaced ends with it, unless that has been taken up again.
    pub async fn cancel(&self, model: &ModelRef, surveyor: &Surveyor) -> Result<(), Refusal> {
        let refuse = |error| self.registry_refusal(model, &error);
        let all = decode(&self.registry.list_rollouts().await.map_err(refuse)?);
        let mut replaced = Vec::new();
        for rollout in all.iter().filter(|it| it.model == *model) {
            if all.iter().any(|old| rollout.replaces.contains(&old.id)) {
                let nodes = surveyor.survey(&rollout.targets, false).await.nodes;
                replaced.extend(rollout.replaces.iter().filter(|_| !is_spoilt(rollout, &nodes)));
            }
        }
        // First, so that no target finds them released.
        if !replaced.is_empty() {
            let is_replaced = |value: &Value| replaced.iter().any(|&id| value["id"] == *id);
            self.registry.cancel_rollouts(&is_replaced).await.map_err(refuse)?;
        }
        let is_meant = |value: &Value| Rollout::deserialize(value).is_ok_and(|it| it.model == *model);
        match self.registry.cancel_rollouts(&is_meant).await {
            Ok(0) => {
                let cause = "it has no rollout; `chainload status` lists those that there are";
                Err(refusal(&self.me, RefusalKind::BadRequest, model, cause))
            }
            Ok(_) => Ok(()),
            Err(error) => Err(refuse(error)),
        }
    }

    fn registry_refusal(&self, model: &ModelRef, error: &RegistryError) -> Refusal {
        refusal(&self.me, RefusalKind::Failed, model, format_args!("rollouts need the registry, but {error}"))
    }
}

fn has_same_place(a: &Rollout, b: &Rollout) -> bool {
    (&a.model.name, a.tier, &a.targets) == (&b.model.name, b.tier, &b.targets)
}

/// Leaves out those that are on hold.
pub fn in_force(mut rollouts: Vec<Rollout>, nodes: &[NodeStatus]) -> Vec<Rollout> {
    let on_hold = on_hold(&rollouts, |it| is_spoilt(it, nodes));
    rollouts.retain(|it| !on_hold.contains(&it.id));
    rollouts
}

fn on_hold(rollouts: &[Rollout], is_spoilt: impl Fn(&Rollout) -> bool) -> HashSet<String> {
    let holding = rollouts.iter().filter(|it| !it.replaces.is_empty() && !is_spoilt(it));
    holding.flat_map(|it| it.replaces.clone()).collect()
}

/// Any other failure, such as a tier that is too small, says nothing of the version.
fn shows_spoilt(staging: &Staging) -> bool {
    matches!(staging, Staging::Failed(refusal) if refusal.kind == RefusalKind::BadSource)
}

/// One of these nodes has found it so, and none has staged it.
fn is_spoilt(rollout: &Rollout, nodes: &[NodeStatus]) -> bool {
    let mut stagings = nodes.iter().filter_map(|node| node.staging(rollout));
    stagings.clone().any(shows_spoilt) && !stagings.any(|it| matches!(it, Staging::Staged))
}

fn capacity(node: &NodeStatus, tier: Option<Tier>) -> u64 {
    let usable = node.tiers.iter().filter(|it| tier.map_or(it.tier != Tier::Disk, |tier| it.tier == tier));
    usable.fold(0, |sum, it| it.cap_bytes.saturating_add(sum))
}

/// A version that has moved up from RAM to the accelerator is as good.
fn fulfils(copy: &CachedVersion, rollout: &Rollout) -> bool {
    // A pin with no copy is listed with no tiers, and no bytes.
    let is_all_in = |tier| copy.tiers.get(&tier) >= Some(&copy.total_bytes);
    copy.model.digest == rollout.model.digest
        && match rollout.tier {
            None | Some(Tier::Ram) => copy.ready,
            Some(Tier::Accel) => copy.ready && is_all_in(Tier::Accel),
            Some(Tier::Disk) => is_all_in(Tier::Disk),
        }
}

/// Leaves out what it cannot read, which a later release may have written.
pub fn decode(rollouts: &chainload_registry::Rollouts) -> Vec<Rollout> {
    rollouts.values().filter_map(|value| Rollout::deserialize(value).ok()).collect()
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
