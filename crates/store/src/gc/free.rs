//! Freeing a version: close it to readers, ask the fleet again, mark it freed, and only then delete.
//!
//! An agent notes a use before it reads the record. So either the reader finds the version closed, or the question that
//! follows finds the use. After the second [`Mark`] any run finishes the work, whatever has used the version since.
//! Only then is a [`Sweep`] posted, so a run that is killed sooner stands in nobody's way.
//! Of a version's files only uploads are deleted, whose folders are never reused.

use std::collections::BTreeMap;

use chainload_model::{Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Fate, Mark, Verdict, survey::Surveyor};
use crate::{
    PublishedVersion, Store, StoreError, VersionRecord,
    layout::{OWN_FOLDER, manifest_path, record_path, stamps_path},
    retry::retrying,
    sweep::Sweep,
};

const FILES_AT_ONCE: usize = 16;

impl Store {
    /// Closes all that are due, and then looks again.
    pub(super) async fn close_all(&self, surveyor: &mut Surveyor<'_>) -> Result<(), StoreError> {
        let due = Vec::from_iter(surveyor.going().map(|it| it.model.clone()));
        for model in &due {
            surveyor.keep_fresh().await?;
            if surveyor.is_going(model)
                && !surveyor.entries(model).is_closed
                && let Err(error) = self.set_mark(Mark::Closed, model, surveyor).await
            {
                surveyor.give_up(model, &error);
            }
        }
        if due.is_empty() { Ok(()) } else { surveyor.look_again().await }
    }

    /// Gives those that it has freed, or whose freeing it has taken up.
    pub(super) async fn free_all(
        &self,
        surveyor: &mut Surveyor<'_>,
    ) -> Result<BTreeMap<ModelRef, Verdict>, StoreError> {
        let due = Vec::from_iter(surveyor.going().map(|it| it.model.clone()));
        for model in &due {
            surveyor.keep_fresh().await?;
            if surveyor.is_going(model)
                && surveyor.entries(model).is_closed
                && let Err(error) = self.set_mark(Mark::Freed, model, surveyor).await
            {
                surveyor.give_up(model, &error);
            }
        }
        if !due.is_empty() {
            surveyor.look_at_what_is_freed().await?;
        }
        let leaving = BTreeMap::from_iter(surveyor.unfinished().map(|it| (it.0.clone(), it.1.clone())));
        let (mut paths, mut freed) = (Vec::new(), BTreeMap::new());
        for (model, record) in &leaving {
            // A record stands for what lies beside it, and a manifest for all that goes by its digest.
            paths.push(record_path(model));
            paths.extend((!surveyor.keeps_digest(model)).then(|| manifest_path(model.digest)));
            paths.extend(self.uploaded_files(model, record, surveyor).await?);
        }
        if leaving.is_empty() {
            return Ok(freed);
        }
        let work = async |sweep: &Sweep<'_>| {
            let trails = self.entries("trails").await?;
            surveyor.look_again().await?;
            for (model, record) in surveyor.unfinished().filter(|it| leaving.contains_key(it.0)) {
                let outcome = self.clear(model, record, &trails, surveyor, sweep).await;
                let verdict = Verdict {
                    version: PublishedVersion {
                        model: model.clone(),
                        tags: Vec::new(),
                        record: record.clone(),
                    },
                    urls: Vec::new(),
                    fate: Fate::Free,
                    freed_bytes: *outcome.as_ref().unwrap_or(&0),
                    unneeded: Default::default(),
                    error: outcome.err().map(|it| it.to_string()),
                };
                freed.insert(model.clone(), verdict);
            }
            Ok(freed)
        };
        Sweep::around(self, paths.into_iter().collect(), work).await
    }

    async fn set_mark(
        &self,
        mark: Mark,
        model: &ModelRef,
        surveyor: &Surveyor<'_>,
    ) -> Result<(), StoreError> {
        let stored = surveyor.stored_record(model);
        let path = mark.path(model, stored).expect("only what is retired falls due");
        self.write_mark(model, &path, surveyor.entries(model).known_to(model, stored)).await
    }

    /// Deletes what a freed version has left, and gives the bytes. Nobody can have come to need any of it since the
    /// survey, which followed the sweep.
    async fn clear(
        &self,
        model: &ModelRef,
        freed: &VersionRecord,
        trails: &[String],
        surveyor: &Surveyor<'_>,
        sweep: &Sweep<'_>,
    ) -> Result<u64, StoreError> {
        let (record, manifest) = (record_path(model), manifest_path(model.digest));
        let delete = async |path: &str, announced: &str| {
            let files = self.files_at(path).await?;
            sweep.delete_all(files.keys(), announced).await?;
            self.delete_empty_tree(path);
            Ok::<u64, StoreError>(files.values().map(|it| it.size).sum())
        };
        let files = self.uploaded_files(model, freed, surveyor).await?;
        let deletions = stream::iter(files.iter().filter(|it| sweep.has(it))).map(|it| delete(it, it));
        let sizes: Vec<_> = deletions.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        let mut bytes = sizes.iter().sum();
        for place in surveyor.claims().unneeded_uploads(freed) {
            self.delete_empty_tree(&format!("{}/", place.folder));
        }
        // The rest may come into use again, but a version loads without any of it.
        if sweep.has(&manifest) && !surveyor.keeps_digest(model) {
            bytes += delete(&format!("{OWN_FOLDER}/packs/{}/", model.digest), &manifest).await?;
            bytes += delete(&stamps_path(model.digest), &manifest).await?;
        }
        let start = format!("{model}.");
        let trails = trails.iter().filter(|it| it.starts_with(&start));
        let trails = trails.map(|it| format!("{OWN_FOLDER}/trails/{it}"));
        let (entries, closed) = (surveyor.entries(model), Mark::Closed.path(model, freed));
        let own = [&closed, &Mark::Freed.path(model, freed)];
        let void = entries.marks.iter().filter(|&it| !own.iter().any(|own| own.as_ref() == Some(it)));
        for path in trails.chain(entries.known_to(model, freed)).chain(void.cloned()).chain(closed.clone()) {
            bytes += delete(&path, &record).await?;
        }
        Ok(bytes)
    }

    /// Those in folders that no other version needs.
    async fn uploaded_files(
        &self,
        model: &ModelRef,
        record: &VersionRecord,
        surveyor: &Surveyor<'_>,
    ) -> Result<Vec<String>, StoreError> {
        let mut paths = Vec::new();
        for place in surveyor.claims().unneeded_uploads(record) {
            let Some(manifest) = self.manifest_unless_lost(model).await? else { break };
            let own = manifest.files().iter().map(|it| format!("{}/{}", place.folder, it.path));
            paths.extend(own.filter(|it| surveyor.claims().is_direct(it)));
        }
        Ok(paths)
    }

    pub(super) async fn manifest_unless_lost(
        &self,
        model: &ModelRef,
    ) -> Result<Option<Manifest>, StoreError> {
        match retrying(|| self.manifest(model)).await {
            Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. }) => Ok(None),
            manifest => manifest.map(Some),
        }
    }
}
