//! Clears old versions away. One run retires a version, which only marks its record, and a later one frees it.
//!
//! A run fixes its candidates, hashes their files, and posts a [`Sweep`]. Each change then rests on a recent [`survey`],
//! which can only take candidates away. A record goes last, so a run that is killed leaves the next one the same work.

mod claims;
mod files;
mod rule;
mod sight;
mod survey;

use std::{cmp::Reverse, collections::BTreeMap};

use chainload_model::ModelRef;
use serde::Serialize;

pub use self::rule::{Fate, Policy, Reason};
use self::{files::Folder, survey::Surveyor};
use crate::{
    PublishedVersion, Store, StoreError,
    attributes::attributes_path,
    backend::OWN_FOLDER,
    catalog::manifest_path,
    checkpoint::stamps::stamps_path,
    record::record_path,
    retry::retrying,
    sweep::{Lookout, Sweep},
};

/// What `gc` does with one version.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    #[serde(flatten)]
    pub version: PublishedVersion,
    /// Those that stand for it, as `untag` takes them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub urls: Vec<String>,
    #[serde(flatten)]
    pub fate: Fate,
    pub freed_bytes: u64,
    /// Why that could not be done. The next run tries again.
    pub error: Option<String>,
}

/// Adds what the fleet says of these versions to the policy.
type Ask<'a> = &'a mut dyn FnMut(&[Verdict], &mut Policy);

impl Store {
    /// What [`Self::gc`] would do.
    pub async fn plan_gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        self.plan_gc_asking(policy, &mut |_, _| {}).await
    }

    pub async fn plan_gc_asking(&self, policy: &Policy, ask: Ask<'_>) -> Result<Vec<Verdict>, StoreError> {
        Ok(Surveyor::start(self, policy, ask).await?.verdicts().to_vec())
    }

    pub async fn gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        self.gc_asking(policy, &mut |_, _| {}).await
    }

    /// `ask` is called for every survey.
    pub async fn gc_asking(&self, policy: &Policy, ask: Ask<'_>) -> Result<Vec<Verdict>, StoreError> {
        let mut surveyor = Surveyor::start(self, policy, ask).await?;
        let mut done = Box::pin(self.free_all(&mut surveyor)).await?;
        let is_marked = |it: &&Verdict| matches!(it.fate, Fate::Retire | Fate::Restore(_));
        let models = surveyor.verdicts().iter().filter(is_marked).map(|it| it.version.model.clone());
        for model in Vec::from_iter(models) {
            surveyor.keep_fresh().await?;
            let Some(mut verdict) = surveyor.verdict(&model).filter(is_marked).cloned() else { continue };
            verdict.error = self.mark(&mut verdict, &surveyor).await.err().map(|it| it.to_string());
            done.insert(model, verdict);
        }
        if done.values().any(|it| !it.fate.is_kept() && it.error.is_none()) {
            Sweep::keep_spare(self).await;
        }
        let rest = surveyor.verdicts().iter().filter(|it| !done.contains_key(&it.version.model));
        let mut all = Vec::from_iter(rest.chain(done.values()).cloned());
        all.sort_by_key(|Verdict { version: PublishedVersion { model, record, .. }, .. }| {
            (model.name.clone(), Reverse(record.published_unix_seconds), model.digest)
        });
        Ok(all)
    }

    async fn mark(&self, verdict: &mut Verdict, surveyor: &Surveyor<'_>) -> Result<(), StoreError> {
        let PublishedVersion { model, record, .. } = &mut verdict.version;
        if verdict.fate == Fate::Retire {
            *record = self.retire(model, surveyor.stored_record(model), record).await?;
            if record.retired_unix_seconds.is_none() {
                verdict.fate = Fate::Keep(Reason::InUse);
            }
            return Ok(());
        }
        // Another run may be freeing it, or have been killed at that.
        let lookout = Lookout::post(self).await?;
        self.undo_deletions(model, record).await;
        retrying(|| async { self.check_files(model, &self.manifest(model).await?).await }).await?;
        self.unretire(model, &lookout).await?;
        record.retired_unix_seconds = None;
        Ok(())
    }

    /// Gives those that it has freed.
    async fn free_all(&self, surveyor: &mut Surveyor<'_>) -> Result<BTreeMap<ModelRef, Verdict>, StoreError> {
        let mut hashed = BTreeMap::new();
        for version in Vec::from_iter(surveyor.going().cloned()) {
            match Folder::hash_all(self, &version, surveyor).await {
                Ok(folders) => _ = hashed.insert(version.model, folders),
                Err(error) => surveyor.give_up(&version.model, &error),
            }
        }
        surveyor.keep_fresh().await?;
        let (paths, mut freed) = (surveyor.needless_paths(), BTreeMap::new());
        if paths.is_empty() {
            return Ok(freed);
        }
        let work = async |sweep: &Sweep<'_>| {
            let trails = self.entries("trails").await?;
            surveyor.look_again().await?;
            for (model, folders) in hashed {
                let Some(verdict) = surveyor.verdict(&model).cloned() else { continue };
                match self.free(&model, &folders, &trails, surveyor, sweep).await {
                    Ok(Some(freed_bytes)) => _ = freed.insert(model, Verdict { freed_bytes, ..verdict }),
                    Ok(None) => {}
                    Err(error) => {
                        surveyor.give_up(&model, &error);
                        sweep.check().and(surveyor.look_again().await)?;
                    }
                }
            }
            Ok(freed)
        };
        Sweep::around(self, paths, work).await
    }

    /// Gives the bytes, or `None` if the version turns out to be needed. `trails` is the listing of that folder.
    async fn free(
        &self,
        model: &ModelRef,
        folders: &[Folder],
        trails: &[String],
        surveyor: &mut Surveyor<'_>,
        sweep: &Sweep<'_>,
    ) -> Result<Option<u64>, StoreError> {
        let (mut bytes, record, manifest) = (0, record_path(model), manifest_path(model.digest));
        for folder in folders {
            bytes += folder.delete(self, model, surveyor, sweep).await?;
        }
        let (pack, start) = (format!("{OWN_FOLDER}/packs/{}/", model.digest), format!("{model}."));
        let trails = trails.iter().filter(|it| it.starts_with(&start));
        let own = trails.map(|it| format!("{OWN_FOLDER}/trails/{it}")).chain(surveyor.beside_record(model));
        let own = own.chain([record.clone()]).map(|path| (path, &record));
        let shared = [pack, attributes_path(model.digest), stamps_path(model.digest), manifest.clone()]
            .map(|path| (path, &manifest));
        for (path, announced) in shared.into_iter().chain(own) {
            let files = self.sizes_at(&path).await?;
            surveyor.keep_fresh().await?;
            if !surveyor.is_going(model) {
                return Ok(None);
            }
            if *announced == record || sweep.has(&manifest) && !surveyor.shares_digest(model) {
                sweep.delete_all(files.keys(), announced).await?;
                self.delete_empty_tree(&path);
                bytes += files.values().sum::<u64>();
            }
        }
        surveyor.handle_freed(model);
        Ok(Some(bytes))
    }
}
