//! Clears old versions away. One run retires a version, which only marks its record, and a later one frees it.
//!
//! A record goes last, so a run that is killed leaves the next one the same work. [`Sweep`] keeps publishers safe.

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
    sweep::{Sweep, unix_seconds},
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
    /// All that may be changed. A manifest's stands for everything that goes by its digest.
    paths: BTreeSet<String>,
}

impl Store {
    /// What [`Self::gc`] would do.
    pub async fn plan_gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        Ok(self.survey(&Policy { deletes_files: false, ..policy.clone() }).await?.verdicts)
    }

    pub async fn gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        let first = self.survey(policy).await?;
        if first.paths.is_empty() {
            return Ok(first.verdicts);
        }
        let work = async |sweep: &Sweep<'_>| {
            let mut plan = self.survey(policy).await?;
            let was_due =
                BTreeSet::from_iter(first.verdicts.iter().filter(is_due).map(|it| &it.version.model));
            plan.paths.retain(|it| first.paths.contains(it));
            plan.verdicts.retain(|Verdict { version, fate, .. }| match fate {
                Fate::Free => was_due.contains(&version.model),
                fate => !fate.is_change() || first.paths.contains(&record_path(&version.model)),
            });
            self.carry_out(plan, sweep).await
        };
        Sweep::around(self, &first.paths, work).await
    }

    async fn survey(&self, policy: &Policy) -> Result<Plan, StoreError> {
        self.check_is_mounted().await?;
        let Catalog { versions, damage } = self.versions(None).await?;
        if let Some(damage) = damage.first() {
            return Err(StoreError::Invalid(format!("cannot tell what must be kept: {damage}")));
        }
        let (fates, mut verdicts, mut staying) =
            (rule::fates(&versions, policy, unix_seconds()), vec![], vec![]);
        for (version, fate) in versions.iter().zip(fates) {
            verdicts.extend(fate.map(|fate| Verdict {
                version: version.clone(),
                fate,
                freed_bytes: 0,
                error: None,
            }));
            staying.extend((fate != Some(Fate::Free)).then_some(version));
        }
        let going = Vec::from_iter(verdicts.iter().filter(is_due).map(|it| &it.version));
        let mut paths = BTreeSet::from_iter(going.iter().map(|it| manifest_path(it.model.digest)));
        staying.iter().for_each(|it| _ = paths.remove(&manifest_path(it.model.digest)));
        paths.extend(
            verdicts.iter().filter(|it| it.fate.is_change()).map(|it| record_path(&it.version.model)),
        );
        if policy.deletes_files {
            paths.extend(self.files_of_only(&going, &staying).await?);
        }
        Ok(Plan { verdicts, paths })
    }

    async fn carry_out(&self, plan: Plan, sweep: &Sweep<'_>) -> Result<Vec<Verdict>, StoreError> {
        let Plan { mut verdicts, mut paths } = plan;
        // All files first, since two names may have one manifest.
        for Verdict { version, fate, freed_bytes, error } in &mut verdicts {
            sweep.check()?;
            let outcome = match fate {
                Fate::Keep(_) | Fate::Wait => continue,
                Fate::Free => self.delete_files(version, &paths, sweep).await.map(|it| *freed_bytes = it),
                Fate::Retire | Fate::Restore(_) => {
                    version.record.retired_unix_seconds = (*fate == Fate::Retire).then(unix_seconds);
                    self.mark_retired(&version.model, version.record.retired_unix_seconds).await
                }
            };
            if let Err(cause) = outcome {
                paths.remove(&manifest_path(version.model.digest));
                *error = Some(cause.to_string());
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

fn is_due(verdict: &&Verdict) -> bool {
    verdict.fate == Fate::Free
}
