//! A digest proves a version's bytes, but not its name, and the cache goes by the digest alone.

use std::{collections::BTreeSet, time::Duration};

use chainload_cache::VersionStatus;
use chainload_client::{ModelRef, Refusal, RefusalKind};
use chainload_store::StoreError;
use tokio::time::{sleep, timeout};

use super::loader::Loader;

/// A version that is here waits no longer for a store that hangs.
const NAME_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Long enough for a wrong name to fail in a sound store.
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

impl Loader {
    /// Due before a load is admitted.
    pub(super) async fn check_name(&self, model: &ModelRef) -> Result<(), Refusal> {
        self.refuse_if_wrong(model).await?;
        _ = timeout(FIRST_CHUNK_TIMEOUT, self.until_others_are_tested(model)).await;
        Ok(())
    }

    /// For a part with no bytes, which no read will test. Only a clear "absent" refuses it.
    pub(super) async fn check_name_without_reads(&self, model: &ModelRef) -> Result<(), Refusal> {
        if self.cache.models().contains(model) {
            return Ok(());
        }
        match timeout(NAME_CHECK_TIMEOUT, self.store.locate(model)).await {
            Ok(Err(cause @ StoreError::UnknownVersion(_))) if !self.witnesses.confirm(model).await => {
                Err(self.refusal(RefusalKind::UnknownVersion, model, cause))
            }
            _ => Ok(()),
        }
    }

    /// A cold load's name is tested only by its reads. So a new name does not join it, and read for both, until it
    /// has a chunk or has failed. An empty copy goes with its load, and so does its name.
    async fn until_others_are_tested(&self, model: &ModelRef) {
        let is_untested = |it: &VersionStatus| {
            it.model.digest == model.digest && it.loading && it.tiers.iter().all(|&(_, bytes)| bytes == 0)
        };
        while self.other_names(model).next().is_some()
            && !self.cache.models().contains(model)
            && self.cache.manage().versions().iter().any(is_untested)
        {
            sleep(BETWEEN_LOOKS).await;
        }
    }

    /// For a version that is cached or wanted under another name. A name that is new here is refused if the store lacks its record, though it gives that
    /// of a name which we have, and no peer confirms it. A store that gives neither proves nothing, and the cache must serve without one.
    async fn refuse_if_wrong(&self, model: &ModelRef) -> Result<(), Refusal> {
        if self.cache.models().contains(model) {
            return Ok(());
        }
        let wanted = self.table.states().into_iter().map(|load| load.model);
        let rivals = wanted.filter(|it| it.digest == model.digest && it != model);
        let others = BTreeSet::from_iter(rivals.chain(self.other_names(model)));
        if others.is_empty() {
            return Ok(());
        }
        let true_name = async {
            // S3 answers 403 for what it lacks, to a login that may not list.
            let lack = self.store.locate(model).await.err();
            lack.filter(|it| matches!(it, StoreError::UnknownVersion(_) | StoreError::Denied { .. }))?;
            self.first_published(others.into_iter().collect()).await
        };
        let Ok(Some(other)) = timeout(NAME_CHECK_TIMEOUT, true_name).await else { return Ok(()) };
        if self.witnesses.confirm(model).await {
            return Ok(());
        }
        let cause = format!("that digest is published as {}, but not under this name", other.name);
        Err(self.refusal(RefusalKind::UnknownVersion, model, cause))
    }
}
