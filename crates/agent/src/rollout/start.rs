//! Starting and cancelling rollouts, on an operator's behalf.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use chainload_cache::{Capacity, Placement, Priority};
use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    status::{NodeStatus, Rollout, Targets},
};
use chainload_model::{Manifest, Part, Selection};
use chainload_registry::RegistryError;
use chainload_store::StoreError;
use tokio::{sync::Notify, time::timeout};

use super::Rollouts;
use crate::{
    blocking,
    fleet::Surveyor,
    loads::Load,
    refusal,
    report::Detail,
    wanted::{self, Verb, Wanted},
};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);
const RECORD_TIMEOUT: Duration = Duration::from_secs(30);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(25);
/// For the next file. All of them may take much longer.
const FILE_TIMEOUT: Duration = Duration::from_secs(60);

impl Rollouts {
    pub async fn start(
        &self,
        model: ModelRef,
        only: Vec<String>,
        tier: Option<Tier>,
        targets: Targets,
        lifetime_seconds: u64,
        surveyor: &Surveyor,
    ) -> Result<Rollout, Refusal> {
        let (mut wish, manifest, part) = self.check_wish(model, only, tier, targets).await?;
        wish.expires_unix_seconds = unix_seconds().saturating_add(lifetime_seconds);
        let storage_trouble = self.check_published(&wish.model).await?;
        let lifetime = Duration::from_secs(lifetime_seconds.max(1));
        // Where it would do no harm, it is left to each target to try.
        if let Some(started) = self.record(&wish, lifetime, false).await? {
            return Ok(started);
        }
        if let Err((kind, why)) =
            self.check_can_work(&wish, &manifest, part, &storage_trouble, surveyor).await
        {
            let cause = format!(
                "{why}, so it does not replace the rollout that `chainload status` lists; cancel that to insist"
            );
            return Err(refusal(&self.me, kind, &wish.model, cause));
        }
        let lost =
            || refusal(&self.me, RefusalKind::Failed, &wish.model, "its record was written over; try again");
        self.record(&wish, lifetime, true).await?.ok_or_else(lost)
    }

    /// A typing mistake must not replace a good rollout, or send the whole fleet looking for it.
    pub(super) async fn check_wish(
        &self,
        model: ModelRef,
        only: Vec<String>,
        tier: Option<Tier>,
        targets: Targets,
    ) -> Result<(Rollout, Arc<Manifest>, Arc<Part>), Refusal> {
        let lookup = self.loader.look_up(&model, Instant::now());
        let manifest = timeout(LOOKUP_TIMEOUT, lookup).await.map_err(|_| {
            refusal(
                &self.me,
                RefusalKind::Failed,
                &model,
                "neither storage nor any peer answers; try again later",
            )
        })??;
        let (selection, all) = (Selection::files(only.clone()), manifest.clone());
        let part =
            blocking(move || selection.map_or_else(|| Ok(Part::whole(&all)), |it| it.resolve(&all))).await;
        let part = Arc::new(part.map_err(|cause| refusal(&self.me, RefusalKind::BadRequest, &model, cause))?);
        let id = format!("{}-{:08x}", model.digest.short(), fastrand::u32(..));
        let wish = Rollout {
            id,
            model,
            only,
            previous_only: Vec::new(),
            tier,
            targets,
            expires_unix_seconds: u64::MAX,
            previous: None,
            number: 0,
            declared: None,
            pin: false,
        };
        Ok((wish, manifest, part))
    }

    /// `None` if another version has its place, and it may not replace that.
    async fn record(
        &self,
        wish: &Rollout,
        lifetime: Duration,
        may_replace: bool,
    ) -> Result<Option<Rollout>, Refusal> {
        let written =
            wanted::edit(&self.registry, |edit| wanted::start(edit, wish, lifetime, may_replace)).await;
        written.map_err(|error| self.registry_refusal(&wish.model, &error))
    }

    async fn check_can_work(
        &self,
        new: &Rollout,
        manifest: &Arc<Manifest>,
        part: Arc<Part>,
        storage_trouble: &Option<String>,
        surveyor: &Surveyor,
    ) -> Result<(), (RefusalKind, String)> {
        let (files, fleet) = tokio::join!(
            self.check_files(&new.model, manifest, storage_trouble),
            timeout(SURVEY_TIMEOUT, surveyor.survey(&new.targets, &Detail::Loads)),
        );
        files?;
        let fleet = fleet.map_err(|_| (RefusalKind::Failed, "too many of its targets are silent".into()))?;
        let kinds = HashSet::<_>::from_iter(fleet.nodes.iter().map(capacity));
        let (manifest, placement) = (manifest.clone(), new.tier.map_or(Placement::Memory, Placement::Only));
        if !kinds.is_empty()
            && !blocking(move || kinds.iter().any(|it| it.could_hold(&manifest, &part, placement))).await
        {
            return Err((RefusalKind::TooLarge, "no target that answers could ever hold it".into()));
        }
        Ok(())
    }

    pub(super) async fn check_files(
        &self,
        model: &ModelRef,
        manifest: &Arc<Manifest>,
        storage_trouble: &Option<String>,
    ) -> Result<(), (RefusalKind, String)> {
        if let Some(trouble) = storage_trouble {
            return Err((
                RefusalKind::Failed,
                format!("storage cannot confirm that it is published ({trouble})"),
            ));
        }
        let progress = Notify::new();
        let files = self.store.confirm_files(model, manifest, || progress.notify_one());
        let too_slow =
            || (RefusalKind::Failed, "storage has not confirmed in time that it has every file".into());
        unless_stalled(files, &progress, FILE_TIMEOUT).await.ok_or_else(too_slow)?.map_err(|loss| {
            let is_lost = loss.is_not_found() || matches!(loss, StoreError::Shrunk(_));
            (if is_lost { RefusalKind::BadSource } else { RefusalKind::Failed }, loss.to_string())
        })
    }

    /// A manifest has no name, and outlasts its version's withdrawal. Returns why storage cannot tell, if so.
    pub(super) async fn check_published(&self, model: &ModelRef) -> Result<Option<String>, Refusal> {
        let look_up = async { self.store.doubting_absence(self.store.locate(model).await).await };
        match timeout(RECORD_TIMEOUT, look_up).await {
            Ok(Ok(_)) => Ok(None),
            Ok(Err(StoreError::UnknownVersion(_))) => {
                let cause = "it is not published under this name; `chainload versions` lists what is";
                Err(refusal(&self.me, RefusalKind::UnknownVersion, model, cause))
            }
            Ok(Err(error)) => Ok(Some(error.to_string())),
            Err(_) => Ok(Some("it does not answer".into())),
        }
    }

    /// As any load would.
    pub async fn check_name(&self, model: &ModelRef) -> Result<(), Refusal> {
        Load::begin(&self.loader, model.clone(), Priority::Prefetch).manifest().await.map(drop)
    }

    pub async fn cancel(&self, model: &ModelRef) -> Result<(), Refusal> {
        let cancel = wanted::edit(&self.registry, |edit| {
            let found =
                Vec::from_iter(Wanted::of(&edit.wishes).rollouts.into_iter().filter(|it| it.model == *model));
            match found.iter().any(|it| it.declared.is_some()) {
                true => Err("it is declared, and stays until you `chainload apply` a file without it"),
                false if found.is_empty() => {
                    Err("it has no rollout; `chainload status` lists those that there are")
                }
                false => Ok(wanted::order(edit, Verb::Cancel, model, &Targets::default(), None)),
            }
        });
        let outcome = cancel.await.map_err(|error| self.registry_refusal(model, &error))?;
        outcome.map(drop).map_err(|cause| refusal(&self.me, RefusalKind::BadRequest, model, cause))
    }

    fn registry_refusal(&self, model: &ModelRef, error: &RegistryError) -> Refusal {
        refusal(
            &self.me,
            crate::kind_of(error),
            model,
            format_args!("rollouts need the registry, but {error}"),
        )
    }
}

/// `None` once `work` has shown no `progress` for this long.
async fn unless_stalled<T>(
    work: impl Future<Output = T>,
    progress: &Notify,
    patience: Duration,
) -> Option<T> {
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        () = async { while timeout(patience, progress.notified()).await.is_ok() {} } => None,
    }
}

/// A peer's numbers are bounded, so that no sum of them overflows.
fn capacity(node: &NodeStatus) -> Capacity {
    let cap = |tier| node.tiers.iter().find(|it| it.tier == tier).map_or(0, |it| it.cap_bytes.min(1 << 60));
    let granules = node.placing.map_or([1; 3], |it| it.granule_bytes.map(|bytes| bytes.clamp(1, 1 << 34)));
    Capacity { caps: Tier::ALL.map(cap), granules, can_spread: node.placing.is_none_or(|it| it.can_spread) }
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn files_may_take_any_time_in_all_but_not_between_two() {
    for (pause, outcome) in [(FILE_TIMEOUT / 2, Some(())), (FILE_TIMEOUT * 2, None)] {
        let progress = Notify::new();
        let files = async {
            for _ in 0..100 {
                progress.notify_one();
                tokio::time::sleep(pause).await;
            }
        };
        assert_eq!(unless_stalled(files, &progress, FILE_TIMEOUT).await, outcome);
    }
}
