//! A digest proves a version's bytes, but not its name, and the cache goes by the digest alone.

use std::{collections::BTreeSet, time::Duration};

use chainload_client::{ModelRef, Refusal, RefusalKind};
use chainload_store::StoreError;
use tokio::time::timeout;

use super::loader::Loader;

/// A version that is here waits no longer for a store that hangs.
const NAME_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

impl Loader {
    /// For a version that is cached or wanted under another name. A name that is new here is refused if the store lacks its record, though it gives that
    /// of a name which we have, and no peer confirms it. A store that gives neither proves nothing, and the cache must serve without one.
    pub(super) async fn check_name(&self, model: &ModelRef) -> Result<(), Refusal> {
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
