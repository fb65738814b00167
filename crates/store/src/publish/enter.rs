//! The last step of publishing: entering a version, or one more place of it, in the store.
//!
//! Where a [`Turn`] is not honoured, one publisher may overwrite the record that another has just written. Each therefore
//! writes its notes first, and ends only once no note has appeared since before its last write. Whoever writes last has
//! then seen every place.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use chainload_model::{Attributes, Manifest, ModelRef};

use crate::{
    Location, Store, StoreError, VersionRecord,
    backend::{Backend, listed::ListedFile, modes::Access},
    layout::{manifest_path, record_path},
    pack::FLOATS,
    receipt::Source,
    retry::retrying,
    sweep::Lookout,
    turn::Turn,
};

/// What is known of a version's files besides their manifest.
pub struct Beside<'a> {
    /// Who may read them at their hub or registry.
    pub source: Access,
    pub listed: &'a [ListedFile],
    pub attributes: &'a Attributes,
    /// If we have copied them there.
    pub copied_from: Option<Source>,
}

impl Store {
    /// The record goes last, so an interruption leaves only files that nothing names.
    pub(super) async fn enter(
        &self,
        lookout: &Lookout<'_>,
        name: &str,
        manifest: &Manifest,
        location: Location,
        fallbacks: Vec<Location>,
        Beside { source, listed, attributes, copied_from }: Beside<'_>,
    ) -> Result<ModelRef, StoreError> {
        let model = ModelRef { name: name.to_owned(), digest: manifest.digest() };
        let confirmation = self.date_publishing(&model).await?;
        let mut own = VersionRecord {
            location,
            files: manifest.files().len(),
            bytes: manifest.total_bytes(),
            published_unix_seconds: confirmation.unix_seconds(),
            is_unguarded: matches!(&*self.backend, Backend::Directory(_)) && !self.guarded.manifests,
            ..VersionRecord::default()
        };
        own.add(fallbacks);
        own.encode()?;
        Box::pin(self.refuse_freed_upload(&model, &own.location)).await?;
        let mut needed = vec![record_path(&model), manifest_path(model.digest)];
        needed.extend(manifest.files().iter().map(|file| own.location.path_of(&file.path)));
        let stake_claim = async {
            // It goes first, since the rest take its readers.
            Box::pin(self.write_manifest(&model, manifest, &own.location, source)).await?;
            self.keep_stamps(model.digest, listed).await?;
            self.keep_attributes(model.digest, attributes).await?;
            if let Some(source) = copied_from {
                self.add_source(model.digest, &own.location.folder, source).await?;
            }
            self.write_notes(&model, &own).await?;
            self.confirm(&model, &confirmation).await
        };
        // `gc` heeds those already, so a publisher that must give way does so before the version is listed.
        let earlier = lookout.around(&needed, stake_claim).await?;
        own = own.in_view_of(&earlier.iter().chain([&confirmation]).cloned().collect());
        let may_land = AtomicBool::new(false);
        let finish = async {
            self.rewrite_record(&model, own, &may_land).await?;
            lookout.check(&needed).await
        };
        finish.await.map_err(|it| if may_land.into_inner() { it.after_publishing(&model) } else { it })?;
        self.thin_out(&model, &earlier, &confirmation).await;
        Ok(model)
    }

    async fn write_notes(&self, model: &ModelRef, own: &VersionRecord) -> Result<(), StoreError> {
        let mut new_notes = Vec::from_iter(own.places().map(|place| place.note(model)));
        new_notes.extend(self.missing_notes(model).await?);
        for (path, bytes) in &new_notes {
            self.write(path, bytes.clone()).await?;
        }
        let notes = retrying(|| self.notes(model)).await?;
        for (path, _) in &new_notes {
            self.lay_trail(model, path, &notes).await?;
        }
        Ok(())
    }

    /// Writes `own`, with every other place and pack that the store knows of. Sets `may_land` once a write is not refused.
    pub(super) async fn rewrite_record(
        &self,
        model: &ModelRef,
        own: VersionRecord,
        may_land: &AtomicBool,
    ) -> Result<(), StoreError> {
        let has_had_turn = AtomicBool::new(false);
        loop {
            let seen = retrying(|| async {
                let notes = self.notes(model).await?;
                self.add_to_record(model, own.clone(), &notes, &has_had_turn, may_land).await.map(|()| notes)
            });
            let seen = seen.await?;
            if retrying(|| self.notes(model)).await?.is_subset(&seen) {
                return self.sync(&record_path(model)).await;
            }
        }
    }

    /// Those of the places that an earlier build has recorded, since it wrote none.
    async fn missing_notes(&self, model: &ModelRef) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let record = match retrying(|| self.record(model)).await {
            Err(error) if error.is_permanent() => return Ok(Vec::new()),
            record => record?,
        };
        let notes = retrying(|| self.notes(model)).await?;
        Ok(record.places().map(|place| place.note(model)).filter(|(path, _)| !notes.contains(path)).collect())
    }

    /// After its first turn, a publisher writes only what is missing, so that a crowd of them comes to rest.
    async fn add_to_record(
        &self,
        model: &ModelRef,
        mut record: VersionRecord,
        notes: &BTreeSet<String>,
        has_had_turn: &AtomicBool,
        may_land: &AtomicBool,
    ) -> Result<(), StoreError> {
        let path = record_path(model);
        let turn = Turn::take(self, &path).await?;
        let is_packed = self.has_pack(model.digest).await?;
        let old = match self.record(model).await {
            Ok(old)
                if has_had_turn.load(Relaxed)
                    && old.retired_unix_seconds == record.retired_unix_seconds
                    && old.published_unix_seconds >= record.published_unix_seconds
                    && is_packed.is_none_or(|it| it == old.is_packed())
                    && (old.is_full() || old.lacks(model, notes).is_empty()) =>
            {
                if old.places().all(|place| *place != record.location) {
                    tracing::warn!("the version has too many locations, so loads may not look in this one");
                }
                return Ok(());
            }
            Ok(old) => Some(old),
            Err(StoreError::UnknownVersion(_)) => None,
            Err(StoreError::Damaged { cause, .. }) => {
                tracing::warn!("replacing {path}, which is damaged: {cause}");
                None
            }
            Err(error) => return Err(error),
        };
        let mut others = Vec::new();
        for note in old.as_ref().unwrap_or(&record).lacks(model, notes) {
            others.extend(self.read_note(note).await?);
        }
        others.extend(old.iter().flat_map(VersionRecord::places).cloned());
        for time in old.iter().flat_map(|old| [old.first_published(), old.published_unix_seconds]) {
            record.add_publishing(time);
        }
        record.packs = old.map(|old| old.packs).unwrap_or_default();
        match is_packed {
            Some(true) => _ = record.packs.insert(FLOATS.to_owned()),
            Some(false) => _ = record.packs.remove(FLOATS),
            None => {}
        }
        let forgotten = record.add(others);

        let outcome = turn.write(record.encode()?, || has_had_turn.store(true, Relaxed)).await;
        may_land.fetch_or(!outcome.as_ref().is_err_and(StoreError::is_permanent), Relaxed);
        outcome?;
        has_had_turn.store(true, Relaxed);
        for place in forgotten {
            tracing::warn!(
                "the version has too many locations, so loads will no longer look in {}",
                place.folder
            );
            _ = self.delete_once(&place.note(model).0).await;
        }
        Ok(())
    }
}
