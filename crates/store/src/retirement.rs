//! A retired version is one that `gc` will free. Until then it differs only by a time in its record.
//!
//! Whoever undoes that first leaves a [`Confirmation`], then looks for marks and sweeps, and only then clears the time.
//! So no `gc` is freeing a version whose record has none, and to rely on such a one takes neither a listing nor a write.

use chainload_model::ModelRef;

use crate::{
    Store, StoreError, VersionRecord,
    confirmation::Confirmation,
    gc::{Clock, Mark},
    layout::record_path,
    locate::is_loss,
    retry::retrying,
    sweep::Lookout,
    turn::Turn,
};

impl Store {
    /// Fails unless the version can be served. Undoes its retirement, even one whose write has yet to land, and a
    /// freeing that has not come to its files.
    pub async fn restore(&self, model: &ModelRef) -> Result<(), StoreError> {
        self.objects()?;
        let lookout = Lookout::post(self).await?;
        let (record, files) = self.restorable_record(model, &lookout).await?;
        self.vouch_for_version(model, &record).await?;
        self.unretire(model, &lookout, files).await
    }

    /// Due before a tag is pointed at the version. Fails unless that can be served.
    pub(crate) async fn prepare_to_name(&self, model: &ModelRef) -> Result<(), StoreError> {
        let record = self.stored_record(model).await?;
        if record.retired_unix_seconds.is_some() {
            return self.restore(model).await;
        }
        self.objects()?;
        self.vouch_for_version(model, &record).await?;
        self.sync(&record_path(model)).await
    }

    /// Due once a tag or a URL stands for the version, or is announced to. A `gc` that retires it after this sees that name before it frees it.
    pub(crate) async fn keep_named(&self, model: &ModelRef) -> Result<(), StoreError> {
        match self.stored_record(model).await?.retired_unix_seconds {
            Some(_) => self.restore(model).await,
            None => Ok(()),
        }
    }

    /// For `work` that adds to a published version. If this succeeds, the version is there and is not retired.
    pub(crate) async fn adding_to<T>(
        &self,
        model: &ModelRef,
        work: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let lookout = Lookout::post(self).await?;
        if self.stored_record(model).await?.retired_unix_seconds.is_some() {
            self.restore(model).await?;
        }
        let outcome = work.await?;
        self.unretire(model, &lookout, Vec::new()).await.map(|()| outcome)
    }

    /// The record and the files must have been seen since the `lookout` was posted. No sweep may name any of the `needed`.
    pub(crate) async fn unretire(
        &self,
        model: &ModelRef,
        lookout: &Lookout<'_>,
        mut needed: Vec<String>,
    ) -> Result<(), StoreError> {
        needed.push(record_path(model));
        let own = Confirmation::of_restoring();
        let earlier = lookout.around(&needed, self.confirm(model, &own)).await?;
        let all = earlier.iter().chain([&own]).cloned().collect();
        self.change_record(model, &[], |old| VersionRecord {
            retired_unix_seconds: None,
            retired_locally_unix_seconds: None,
            ..old.in_view_of(&all)
        })
        .await?;
        lookout.check(&needed).await?;
        self.thin_out(model, &earlier, &own).await;
        Ok(())
    }

    /// Writes `judged` as retired, if the record is still the `stored` one that it came from. Gives what it then says.
    pub(crate) async fn retire(
        &self,
        model: &ModelRef,
        stored: &VersionRecord,
        judged: &VersionRecord,
        clock: Clock,
    ) -> Result<VersionRecord, StoreError> {
        // The listing may be older than the record, whose last confirmation tells this retirement from the one before.
        let known = [stored, judged].into_iter().flat_map(|it| it.confirmations.iter().flatten().cloned());
        let judged = VersionRecord { confirmations: Some(known.collect()), ..judged.clone() };
        let retired = || {
            let (now, earliest) = (clock.now(), clock.earliest());
            let retired_locally_unix_seconds = (earliest < now).then_some(earliest);
            VersionRecord { retired_unix_seconds: Some(now), retired_locally_unix_seconds, ..judged.clone() }
        };
        self.change_record(model, &[Mark::Freed], |old| if old == *stored { retired() } else { old }).await
    }

    async fn change_record(
        &self,
        model: &ModelRef,
        marks: &[Mark],
        change: impl Fn(VersionRecord) -> VersionRecord,
    ) -> Result<VersionRecord, StoreError> {
        let path = record_path(model);
        retrying(|| async {
            let turn = Turn::take(self, &path).await?;
            let old = self.record_unless(marks, model).await?;
            let new = change(old.clone());
            if new == old {
                self.sync(&path).await?
            } else {
                turn.write(new.encode()?, || {}).await?
            }
            Ok(new)
        })
        .await
    }

    /// A version that is marked as freed is unknown, unless all its files are seen and no deletion of any can yet land.
    /// It then comes with their paths, since they may go with another version.
    pub(crate) async fn restorable_record(
        &self,
        model: &ModelRef,
        lookout: &Lookout<'_>,
    ) -> Result<(VersionRecord, Vec<String>), StoreError> {
        let record = self.stored_record(model).await?;
        if !retrying(|| self.has_mark(Mark::Freed, model, &record)).await? {
            return Ok((record, Vec::new()));
        }
        let gone = || StoreError::UnknownVersion(model.clone());
        // Its paths have been listed for deletion. An upload is there only if it is shared, or has come from a backup.
        if !retrying(|| self.has_mark(Mark::Closed, model, &record)).await? {
            for place in record.places() {
                self.has_receipt(model.digest, &place.folder).await?.then_some(()).ok_or_else(gone)?;
            }
        }
        let manifest = retrying(|| self.manifest(model)).await?;
        let files =
            record.places().flat_map(|place| manifest.files().iter().map(|it| place.path_of(&it.path)));
        let needed = Vec::from_iter(files.chain([record_path(model)]));
        if lookout.objection(&needed).await?.is_some() {
            return Err(gone());
        }
        // A bucket may deny what it lacks.
        let is_gone = |it: &StoreError| is_loss(it) || matches!(it, StoreError::Denied { .. });
        self.confirm_places(&record, &manifest, || {})
            .await
            .map_err(|it| if is_gone(&it) { gone() } else { it })?;
        Ok((record, needed))
    }

    /// Whatever marks it has.
    async fn stored_record(&self, model: &ModelRef) -> Result<VersionRecord, StoreError> {
        match retrying(|| self.record_unless(&[], model)).await {
            Err(error) if error.is_not_found() => self.check_is_mounted().await.and(Err(error)),
            other => other,
        }
    }
}
