//! Starting and cancelling rollouts, on an operator's behalf.

use std::{
    collections::HashSet,
    time::{Duration, Instant, SystemTime},
};

use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    status::{NodeStatus, Rollout, Targets},
};
use chainload_model::Manifest;
use chainload_registry::{Choice, NewRollout, RegistryError};
use chainload_store::StoreError;
use serde::Deserialize;
use serde_json::Value;
use tokio::time::timeout;

use super::{
    Findings, Rollouts, decode,
    ending::{self, Ending, Replaced},
};
use crate::{fleet::Surveyor, refusal};

/// Together, these are inside the time for which a client awaits an answer.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);
const RECORD_TIMEOUT: Duration = Duration::from_secs(30);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

impl Rollouts {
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
        let mut new =
            Rollout { id, model, tier, targets, expires_unix_seconds, replaces: Vec::new(), number: 0 };
        let storage_trouble = self.check_published(&new.model).await?;
        let mut is_checked = false;
        // Each further round is owed to another's start that went through.
        loop {
            let listed = self.registry.list_rollouts().await;
            let listed = listed.map_err(|error| self.registry_refusal(&new.model, &error))?;
            let mut earlier = decode(&listed);
            // Targets remember those that are over, until they are swept.
            let highest = ending::recorded(&listed).iter().map(|it| it.number).max();
            new.number = highest.unwrap_or(0).saturating_add(1);
            earlier.retain(|old| are_rivals(old, &new));
            // Where it would do no harm, it is left to each target to try.
            if let Some(old) = earlier.first().filter(|_| !is_checked) {
                is_checked = true;
                if let Err((kind, why)) =
                    self.check_can_work(&new, &manifest, &storage_trouble, surveyor).await
                {
                    let old = old.model.short();
                    let cause =
                        format!("{why}, so it does not replace the rollout of {old}; cancel that to insist");
                    return Err(refusal(&self.me, kind, &new.model, cause));
                }
            }
            new.replaces = earlier.iter().map(|old| old.id.clone()).collect();
            match self.enter(&new, Duration::from_secs(lifetime_seconds), &earlier, &listed).await {
                Ok(()) => return Ok(new),
                Err(RegistryError::Overtaken) => {}
                Err(error) => return Err(self.registry_refusal(&new.model, &error)),
            }
        }
    }

    async fn check_can_work(
        &self,
        new: &Rollout,
        manifest: &Manifest,
        storage_trouble: &Option<String>,
        surveyor: &Surveyor,
    ) -> Result<(), (RefusalKind, String)> {
        if let Some(trouble) = storage_trouble {
            return Err((
                RefusalKind::Failed,
                format!("storage cannot confirm that it is published ({trouble})"),
            ));
        }
        let (files, fleet) = tokio::join!(
            timeout(SURVEY_TIMEOUT, self.store.check_files(&new.model, manifest)),
            timeout(SURVEY_TIMEOUT, surveyor.survey(&new.targets, false)),
        );
        if let Ok(Err(loss)) = files {
            return Err((RefusalKind::Failed, loss.to_string()));
        }
        let most = fleet.unwrap_or_default().nodes.iter().map(|node| capacity(node, new.tier)).max();
        if most.is_some_and(|most| most < manifest.total_bytes()) {
            return Err((RefusalKind::TooLarge, "no target that answers could ever hold it".into()));
        }
        Ok(())
    }

    /// Puts `earlier` on hold, unless a rival has started since `listed` was read.
    async fn enter(
        &self,
        new: &Rollout,
        lifetime: Duration,
        earlier: &[Rollout],
        listed: &chainload_registry::Rollouts,
    ) -> Result<(), RegistryError> {
        let mut longest = lifetime;
        for old in earlier {
            let by_the_day = Duration::from_secs(old.expires_unix_seconds.saturating_sub(unix_seconds()));
            longest = longest.max(self.registry.time_left(&old.id).await?.unwrap_or(by_the_day));
        }
        let seen: HashSet<_> = listed.values().filter_map(|value| value["id"].as_str()).collect();
        let wish = NewRollout {
            id: &new.id,
            value: &serde_json::json!(new),
            lifetime,
            replaces: &|old| {
                Rollout::deserialize(old)
                    .is_ok_and(|old| has_same_place(&old, new) && !new.replaces.contains(&old.id))
            },
            unless: &|old| {
                Rollout::deserialize(old).is_ok_and(|old| are_rivals(&old, new) && !seen.contains(&*old.id))
            },
        };
        if earlier.is_empty() {
            return self.registry.start_rollout(wish).await;
        }
        let (id, lifetime) = (Ending::id_of(new), longest.saturating_add(ending::MARGIN));
        let value = &serde_json::json!(Ending {
            id: id.clone(),
            ends: new.replaces.clone(),
            with: new.model.clone(),
            expires_unix_seconds: unix_seconds().saturating_add(lifetime.as_secs()),
        });
        // Or repeats would fill the registry.
        let replaced = Replaced::by([new]);
        let replaces = &|old: &Value| Ending::deserialize(old).is_ok_and(|old| old.is_with(&replaced));
        let ending = NewRollout { id: &id, value, lifetime, replaces, unless: &|_| false };
        // Second, since by itself it would end them.
        self.registry.start_together(&[wish, ending]).await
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
        let is_meant = |value: &Value| Rollout::deserialize(value).is_ok_and(|it| it.model == *model);
        let entries = self.with_relatives(&is_meant).await.map_err(refuse)?;
        let all = decode(&entries);
        let (ids, mut doomed) = (HashSet::<_>::from_iter(all.iter().map(|it| &it.id)), HashSet::new());
        for rollout in all.iter().filter(|it| it.model == *model) {
            if rollout.replaces.iter().any(|old| ids.contains(old)) {
                let nodes = surveyor.survey(&rollout.targets, false).await.nodes;
                let (found, replaced) = (Findings::of(&nodes), Replaced::by([rollout]));
                let endings = Vec::from_iter(ending::all(&entries).filter(|it| it.is_with(&replaced)));
                // Whoever found it spoilt, and deleted its ending, may be away by now.
                match found.is_spoilt(rollout) || (endings.is_empty() && !found.is_staged(rollout)) {
                    true => doomed.extend(endings.into_iter().map(|it| it.id)),
                    false => doomed.extend(rollout.replaces.clone()),
                }
            }
        }
        // First, so that no target finds them released, or ended.
        if !doomed.is_empty() {
            let is_doomed = |value: &Value| value["id"].as_str().is_some_and(|id| doomed.contains(id));
            self.registry.search_and_cancel(&is_doomed).await.map_err(refuse)?;
        }
        let cancelled = self.registry.search_and_cancel(&is_meant).await.map_err(refuse)?;
        // One that is over may have yet to be swept.
        if cancelled == 0 || all.iter().all(|it| it.model != *model) {
            let cause = "it has no rollout; `chainload status` lists those that there are";
            return Err(refusal(&self.me, RefusalKind::BadRequest, model, cause));
        }
        Ok(())
    }

    /// The chosen rollouts, those that they replace, and whatever holds or ends any of these.
    async fn with_relatives(
        &self,
        chosen: Choice<'_>,
    ) -> Result<chainload_registry::Rollouts, RegistryError> {
        let found = ending::recorded(&self.registry.search_rollouts(chosen).await?);
        let ids: HashSet<_> =
            found.iter().flat_map(|it| it.replaces.iter().chain([&it.id])).map(String::as_str).collect();
        let is_related = |value: &Value| {
            let lists = ["replaces", "ends"].into_iter().filter_map(|list| value[list].as_array());
            let mut named = lists.flatten().chain([&value["id"]]).filter_map(Value::as_str);
            named.any(|id| ids.contains(id)) || chosen(value)
        };
        self.registry.search_rollouts(&is_related).await
    }

    fn registry_refusal(&self, model: &ModelRef, error: &RegistryError) -> Refusal {
        refusal(&self.me, RefusalKind::Failed, model, format_args!("rollouts need the registry, but {error}"))
    }
}

fn has_same_place(a: &Rollout, b: &Rollout) -> bool {
    (&a.model.name, a.tier, &a.targets) == (&b.model.name, b.tier, &b.targets)
}

fn are_rivals(a: &Rollout, b: &Rollout) -> bool {
    has_same_place(a, b) && a.model != b.model
}

fn capacity(node: &NodeStatus, tier: Option<Tier>) -> u64 {
    let usable = node.tiers.iter().filter(|it| tier.map_or(it.tier != Tier::Disk, |tier| it.tier == tier));
    usable.fold(0, |sum, it| it.cap_bytes.saturating_add(sum))
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
