//! A retired version is one that `gc` will free. Until then it differs only by a time in its record.

use chainload_model::ModelRef;

use crate::{
    Store, StoreError, VersionRecord, record::record_path, retry::retrying, sweep::Lookout, turn::Turn,
};

impl Store {
    /// Fails unless the version can be served. If it is retired, that is undone.
    pub async fn restore(&self, model: &ModelRef) -> Result<(), StoreError> {
        let record = match retrying(|| self.record(model)).await {
            Err(error) if error.is_not_found() => return self.check_is_mounted().await.and(Err(error)),
            other => other?,
        };
        self.objects()?;
        if record.retired_unix_seconds.is_none() {
            self.vouch_for_version(model, &record).await?;
            return self.sync(&record_path(model)).await;
        }
        let lookout = Lookout::post(self).await?;
        self.vouch_for_version(model, &record).await?;
        lookout.around(&[record_path(model)], self.mark_retired(model, None)).await
    }

    pub(crate) async fn mark_retired(&self, model: &ModelRef, since: Option<u64>) -> Result<(), StoreError> {
        retrying(|| async {
            let turn = Turn::take(self, &record_path(model)).await?;
            let record = VersionRecord { retired_unix_seconds: since, ..self.record(model).await? };
            turn.write(record.encode()?, || {}).await
        })
        .await
    }
}
