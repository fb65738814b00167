//! Freeing a version: mark it, ask the fleet again, post a [`Sweep`], and only then delete.
//!
//! An agent notes a use before it reads the record. So either the reader finds [`Mark::Freed`], or the question that
//! follows finds the use, and the version is restored. A run that is killed before its sweep stands in nobody's way.
//! After that any run finishes the work. Of a version's files only uploads are deleted, whose folders are never reused.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::ModelRef;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Fate, Mark, Reason, Verdict, survey::Surveyor};
use crate::{
    PublishedVersion, Store, StoreError,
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
        let (mut leaving, mut paths, mut done) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for (model, record) in surveyor.unfinished() {
            let (mut verdict, is_ours) = (Verdict::of_freed(model, record), due.contains(model));
            if let Some(reason) = surveyor.reason_to_spare(model, record) {
                if reason == Reason::Doubt && !is_ours {
                    continue;
                }
                match self.reinstate(&mut verdict.version).await {
                    Err(StoreError::UnknownVersion(_)) => {}
                    outcome => {
                        (verdict.fate, verdict.error) =
                            (Fate::Restore(reason), outcome.err().map(|it| it.to_string()));
                        done.insert(model.clone(), verdict);
                        continue;
                    }
                }
            }
            let leftovers = surveyor.leftovers(model);
            if leftovers.hold.is_some()
                && !is_ours
                && surveyor.entries(model).known_to(model, record).is_empty()
            {
                continue;
            }
            leaving.insert(model.clone());
            // A record stands for what lies beside it, and a manifest for all that goes by its digest.
            paths.insert(record_path(model));
            paths.extend((!surveyor.keeps_digest(model)).then(|| manifest_path(model.digest)));
            paths.extend(leftovers.uploads.iter().cloned());
        }
        if leaving.is_empty() {
            return Ok(done);
        }
        let clock = surveyor.clock;
        let work = async |sweep: &Sweep<'_>| {
            let trails = self.entries("trails").await?;
            surveyor.look_again().await?;
            for (model, record) in surveyor.unfinished().filter(|it| leaving.contains(it.0)) {
                let mut verdict = Verdict::of_freed(model, record);
                verdict.error =
                    self.clear(&mut verdict, &trails, surveyor, sweep).await.err().map(|it| it.to_string());
                done.insert(model.clone(), verdict);
            }
            Ok(done)
        };
        Sweep::around(self, clock, paths, work).await
    }

    /// Due once the `verdicts` have reached their reader. Until then, every run lists their unneeded paths again.
    pub async fn end_gc(&self, verdicts: &[Verdict]) -> Result<(), StoreError> {
        for Verdict { version, .. } in verdicts.iter().filter(|it| !it.unneeded.is_empty()) {
            if let Some(closed) = Mark::Closed.path(&version.model, &version.record) {
                retrying(|| self.delete_once(&closed)).await?;
            }
        }
        Ok(())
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

    /// Deletes or lists what a freed version has left. Nobody can have come to need any of it since the survey, which
    /// followed the sweep.
    async fn clear(
        &self,
        Verdict { version, freed_bytes: bytes, unneeded, .. }: &mut Verdict,
        trails: &[String],
        surveyor: &Surveyor<'_>,
        sweep: &Sweep<'_>,
    ) -> Result<(), StoreError> {
        let PublishedVersion { model, record: freed, .. } = &*version;
        let (record, manifest) = (record_path(model), manifest_path(model.digest));
        let delete = async |path: &str, announced: &str| {
            let files = self.files_at(path).await?;
            sweep.delete_all(files.keys(), announced).await?;
            self.delete_empty_tree(path);
            Ok::<u64, StoreError>(files.values().map(|it| it.size).sum())
        };
        let leftovers = surveyor.leftovers(model);
        let (announced, others): (Vec<_>, Vec<_>) = leftovers.uploads.iter().partition(|it| sweep.has(it));
        let deletions = stream::iter(&announced).map(|it| delete(it, it));
        let sizes: Vec<_> = deletions.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        *bytes += sizes.iter().sum::<u64>();
        for place in freed.places().filter(|it| it.may_be_upload() && leftovers.hold.is_none()) {
            self.delete_empty_tree(&format!("{}/", place.folder));
        }
        // The rest may come into use again, but a version loads without any of it.
        if sweep.has(&manifest) && !surveyor.keeps_digest(model) {
            *bytes += delete(&format!("{OWN_FOLDER}/packs/{}/", model.digest), &manifest).await?;
            *bytes += delete(&stamps_path(model.digest), &manifest).await?;
        }
        let start = format!("{model}.");
        let trails = trails.iter().filter(|it| it.starts_with(&start));
        let trails = trails.map(|it| format!("{OWN_FOLDER}/trails/{it}"));
        let (entries, closed) = (surveyor.entries(model), Mark::Closed.path(model, freed));
        let own = [&closed, &Mark::Freed.path(model, freed)];
        let void = entries.marks.iter().filter(|&it| !own.iter().any(|own| own.as_ref() == Some(it)));
        for path in trails.chain(entries.known_to(model, freed)).chain(void.cloned()) {
            *bytes += delete(&path, &record).await?;
        }
        if leftovers.hold.is_none() && others.is_empty() {
            *unneeded = leftovers.list(self, freed).await?;
            if let Some(closed) = closed.filter(|_| unneeded.is_empty()) {
                *bytes += delete(&closed, &record).await?;
            }
        }
        Ok(())
    }
}
