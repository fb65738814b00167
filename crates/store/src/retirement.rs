//! A retired version is one that `gc` will free. Until then it differs only by a time in its record.
//!
//! Whoever undoes that first leaves a [`Confirmation`], then looks for marks and sweeps, and only then clears the time.
//! So no `gc` is freeing a version whose record has none, and to rely on such a one takes neither a listing nor a write.

use chainload_model::ModelRef;

use crate::{
    Store, StoreError, VersionRecord,
    confirmation::Confirmation,
    gc::Mark,
    layout::record_path,
    retry::retrying,
    sweep::{Lookout, unix_seconds},
    turn::Turn,
};

impl Store {
    /// Fails unless the version can be served. Undoes its retirement, even one whose write has yet to land.
    pub async fn restore(&self, model: &ModelRef) -> Result<(), StoreError> {
        self.objects()?;
        let lookout = Lookout::post(self).await?;
        self.vouch_for_version(model, &self.published_record(model).await?).await?;
        self.unretire(model, &lookout, Mark::BOTH).await
    }

    /// Due before a tag is pointed at the version. Fails unless that can be served.
    pub(crate) async fn prepare_to_name(&self, model: &ModelRef) -> Result<(), StoreError> {
        let record = self.published_record(model).await?;
        if record.retired_unix_seconds.is_some() {
            return self.restore(model).await;
        }
        self.objects()?;
        self.vouch_for_version(model, &record).await?;
        self.sync(&record_path(model)).await
    }

    /// Due once a tag or a URL stands for the version. A `gc` that retires it after this sees that name before it frees it.
    pub(crate) async fn keep_named(&self, model: &ModelRef) -> Result<(), StoreError> {
        match self.published_record(model).await?.retired_unix_seconds {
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
        if self.published_record(model).await?.retired_unix_seconds.is_some() {
            self.restore(model).await?;
        }
        let outcome = work.await?;
        self.unretire(model, &lookout, Mark::BOTH).await.map(|()| outcome)
    }

    /// The files must have been seen since the `lookout` was posted. It fails if the version has any of the `marks`.
    pub(crate) async fn unretire(
        &self,
        model: &ModelRef,
        lookout: &Lookout<'_>,
        marks: &[Mark],
    ) -> Result<(), StoreError> {
        let (needed, own) = ([record_path(model)], Confirmation::of_restoring());
        let earlier = lookout.around(&needed, self.confirm(model, &own)).await?;
        let all = earlier.iter().chain([&own]).cloned().collect();
        self.change_record(model, marks, |old| VersionRecord {
            retired_unix_seconds: None,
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
    ) -> Result<VersionRecord, StoreError> {
        // The listing may be older than the record, whose last confirmation tells this retirement from the one before.
        let known = [stored, judged].into_iter().flat_map(|it| it.confirmations.iter().flatten().cloned());
        let judged = VersionRecord { confirmations: Some(known.collect()), ..judged.clone() };
        let retired = || VersionRecord { retired_unix_seconds: Some(unix_seconds()), ..judged.clone() };
        self.change_record(model, Mark::BOTH, |old| if old == *stored { retired() } else { old }).await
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

    async fn published_record(&self, model: &ModelRef) -> Result<VersionRecord, StoreError> {
        match retrying(|| self.record(model)).await {
            Err(error) if error.is_not_found() => self.check_is_mounted().await.and(Err(error)),
            other => other,
        }
    }
}
