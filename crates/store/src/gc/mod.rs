//! Clears old versions away. One run retires a version, which only marks its record, and a later one frees it.
//!
//! A record goes last, so a run that is killed leaves the next one the same work. [`Sweep`] keeps publishers safe from
//! what is freed. A mark needs none: one that a `publish` or `tag` has overtaken frees nothing, and the next run undoes it.

mod files;
mod rule;

use std::collections::BTreeSet;

use chainload_model::ModelRef;
use serde::Serialize;

pub use self::rule::{Fate, Policy, Reason};
use crate::{
    Catalog, PublishedVersion, Store, StoreError,
    attributes::attributes_path,
    backend::OWN_FOLDER,
    catalog::manifest_path,
    record::record_path,
    retry::retrying,
    sweep::{Lookout, Sweep, unix_seconds},
};

/// What `gc` does with one version.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    #[serde(flatten)]
    pub version: PublishedVersion,
    #[serde(flatten)]
    pub fate: Fate,
    pub freed_bytes: u64,
    /// Why that could not be done. The next run tries again.
    pub error: Option<String>,
}

struct Plan {
    verdicts: Vec<Verdict>,
    /// All that may be deleted. A manifest's stands for everything that goes by its digest.
    paths: BTreeSet<String>,
}

impl Store {
    /// What [`Self::gc`] would do.
    pub async fn plan_gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        Ok(self.survey(&Policy { deletes_files: false, ..policy.clone() }, |_| true).await?.verdicts)
    }

    pub async fn gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        self.gc_asking(policy, |_, _| Ok(())).await
    }

    /// Hashing may take hours. So after all of it, and before anything is deleted, `ask` brings the policy up to date.
    pub async fn gc_asking<E: From<StoreError>>(
        &self,
        policy: &Policy,
        ask: impl FnOnce(&[Verdict], &mut Policy) -> Result<(), E>,
    ) -> Result<Vec<Verdict>, E> {
        let Plan { mut verdicts, paths } = self.survey(policy, |_| true).await?;
        if !paths.is_empty() {
            let work = async |sweep: &Sweep<'_>| {
                let (plan, mut policy) = (self.survey_within(policy, &paths).await?, policy.clone());
                let checked = self.check_folders(&plan.verdicts, &plan.paths).await;
                if let Err(error) = ask(&plan.verdicts, &mut policy) {
                    return Ok(Err(error));
                }
                self.free(self.survey_within(&policy, &plan.paths).await?, checked, sweep).await.map(Ok)
            };
            verdicts = Sweep::around(self, &paths, work).await??;
        }
        for Verdict { version, fate, error, .. } in &mut verdicts {
            if let Fate::Retire | Fate::Restore(_) = fate {
                let since = (*fate == Fate::Retire).then(unix_seconds);
                *error = self.mark(version, since).await.err().map(|it| it.to_string());
            }
        }
        Ok(verdicts)
    }

    async fn mark(&self, version: &mut PublishedVersion, since: Option<u64>) -> Result<(), StoreError> {
        let model = &version.model;
        if since.is_none() {
            // Another run may be freeing it, or have been killed at that.
            let lookout = Lookout::post(self).await?;
            retrying(|| async { self.check_files(model, &self.manifest(model).await?).await }).await?;
            self.unretire(model, &lookout).await?;
        } else {
            self.retire(model, &retrying(|| self.record(model)).await?, &version.record).await?;
        }
        version.record.retired_unix_seconds = since;
        Ok(())
    }

    /// A version stays, with all that it shares, unless its record `may_go`.
    async fn survey(&self, policy: &Policy, may_go: impl Fn(&str) -> bool) -> Result<Plan, StoreError> {
        self.check_is_mounted().await?;
        let Catalog { versions, damage } = self.versions(None).await?;
        if let Some(damage) = damage.first() {
            return Err(StoreError::Invalid(format!("cannot tell what must be kept: {damage}")));
        }
        let (fates, mut verdicts, mut staying) =
            (rule::fates(&versions, policy, unix_seconds()), vec![], vec![]);
        for (version, fate) in versions.iter().zip(fates) {
            let must_wait = fate == Some(Fate::Free) && !may_go(&record_path(&version.model));
            let fate = if must_wait { Some(Fate::Wait) } else { fate };
            verdicts.extend(fate.map(|fate| Verdict {
                version: version.clone(),
                fate,
                freed_bytes: 0,
                error: None,
            }));
            staying.extend((fate != Some(Fate::Free)).then_some(version));
        }
        let going = Vec::from_iter(verdicts.iter().filter(|it| it.fate == Fate::Free).map(|it| &it.version));
        let mut paths = BTreeSet::from_iter(going.iter().map(|it| manifest_path(it.model.digest)));
        staying.iter().for_each(|it| _ = paths.remove(&manifest_path(it.model.digest)));
        paths.extend(going.iter().map(|it| record_path(&it.model)));
        if policy.deletes_files {
            paths.extend(self.files_of_only(&going, &staying).await?);
        }
        Ok(Plan { verdicts, paths })
    }

    async fn survey_within(&self, policy: &Policy, paths: &BTreeSet<String>) -> Result<Plan, StoreError> {
        let mut plan = self.survey(policy, |record| paths.contains(record)).await?;
        plan.paths.retain(|it| paths.contains(it));
        Ok(plan)
    }

    async fn free(
        &self,
        plan: Plan,
        mut checked: files::Checked,
        sweep: &Sweep<'_>,
    ) -> Result<Vec<Verdict>, StoreError> {
        let Plan { mut verdicts, mut paths } = plan;
        // All files first, since two names may have one manifest.
        for Verdict { version, freed_bytes, error, .. } in
            verdicts.iter_mut().filter(|it| it.fate == Fate::Free)
        {
            sweep.check()?;
            match self.delete_files(&version.model, &mut checked, &paths, sweep).await {
                Ok(bytes) => *freed_bytes = bytes,
                Err(cause) => {
                    paths.remove(&manifest_path(version.model.digest));
                    *error = Some(cause.to_string());
                }
            }
        }
        let mut extras = BTreeSet::new();
        for folder in ["trails", "versions"] {
            extras.extend(self.entries(folder).await?.iter().map(|it| format!("{OWN_FOLDER}/{folder}/{it}")));
        }
        for verdict in verdicts.iter_mut().filter(|it| it.fate == Fate::Free && it.error.is_none()) {
            sweep.check()?;
            match self.delete_entries(&verdict.version.model, &paths, &extras).await {
                Ok(bytes) => verdict.freed_bytes += bytes,
                Err(cause) => verdict.error = Some(cause.to_string()),
            }
        }
        Ok(verdicts)
    }

    /// `extras` has the paths of all notes and trails.
    async fn delete_entries(
        &self,
        model: &ModelRef,
        paths: &BTreeSet<String>,
        extras: &BTreeSet<String>,
    ) -> Result<u64, StoreError> {
        let (mut bytes, digest) = (0, model.digest);
        if paths.contains(&manifest_path(digest)) {
            bytes += self.delete_folder(&format!("{OWN_FOLDER}/packs/{digest}")).await?;
            bytes += self.delete(&attributes_path(digest)).await?;
            bytes += self.delete(&manifest_path(digest)).await?;
        }
        for start in ["trails", "versions"].map(|folder| format!("{OWN_FOLDER}/{folder}/{model}.")) {
            for path in extras.range(start.clone()..).take_while(|it| it.starts_with(&start)) {
                bytes += self.delete(path).await?;
            }
        }
        Ok(bytes + self.delete(&record_path(model)).await?)
    }
}
