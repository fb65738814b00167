//! A digest proves a version's bytes, but not its name, and both the cache and peers go by the digest alone. So a name that
//! is new to this node is used only once the store or a peer has confirmed it. Otherwise a server that was given one model's
//! name with another's digest would start on the wrong model.

use std::time::Duration;

use chainload_client::{ModelRef, Refusal, RefusalKind};
use chainload_store::StoreError;
use futures::{FutureExt, pin_mut};
use tokio::time::{sleep, timeout};

use super::loader::Loader;

/// Peers answer sooner than a bucket does, so a node that they feed asks its store nothing.
const HEAD_START: Duration = Duration::from_millis(50);
/// A peer that has given us the manifest may itself be waiting for a lender's word.
const PATIENCE_WITH_A_GIVER: Duration = Duration::from_secs(10);
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

impl Loader {
    /// Waits out an outage, as a cold load does.
    pub(super) async fn check_name(&self, model: &ModelRef) -> Result<(), Refusal> {
        let giver = self.relay.giver_of_manifest(model.digest);
        let word = self.witnesses.ask_giver(model, giver).shared();
        let by_giver = word.clone().map(|it| it.is_yes()).shared();
        if timeout(HEAD_START, by_giver.clone()).await == Ok(true) {
            return Ok(());
        }
        let by_peers = async {
            for pause in pauses() {
                sleep(pause).await;
                if self.cache.models().contains(model) || self.witnesses.confirm(model, giver).await {
                    break;
                }
            }
        };
        pin_mut!(by_peers);
        let lack = tokio::select! {
            true = by_giver.clone() => return Ok(()),
            () = &mut by_peers => return Ok(()),
            found = self.find_record(model, word.clone().map(|it| it.is_of_an_old_build())) => match found {
                Ok(()) => return Ok(()),
                Err(lack) => lack,
            },
        };
        // Our own store may be a mirror that lags, a bare mount point, or behind a bad login.
        if self.witnesses.confirm(model, giver).await {
            return Ok(());
        }
        let has_version = timeout(EVIDENCE_TIMEOUT, self.store.has_version(model.digest));
        if giver.is_some()
            && has_version.await != Ok(true)
            && (by_giver.await
                || word.await.is_of_an_old_build()
                || timeout(PATIENCE_WITH_A_GIVER, by_peers).await.is_ok())
        {
            return Ok(());
        }
        self.unless_unmounted(model, Err(self.refuse_name(model, &lack).await)).await
    }

    /// A fleet in mid-upgrade must still load from its peers while the store is down.
    async fn find_record(
        &self,
        model: &ModelRef,
        is_giver_old: impl Future<Output = bool>,
    ) -> Result<(), StoreError> {
        tokio::select! {
            biased;
            found = self.await_record(model) => found,
            true = sleep(EVIDENCE_TIMEOUT).then(|()| is_giver_old) => Ok(()),
        }
    }

    async fn await_record(&self, model: &ModelRef) -> Result<(), StoreError> {
        for pause in pauses() {
            match self.store.locate(model).await {
                Err(outage) if !outage.is_permanent() => self.relay.note_failed_listing(&outage.to_string()),
                found => return found.map(|_| self.relay.note_good_listing()),
            }
            sleep(pause).await;
        }
        unreachable!("the pauses have no end")
    }

    async fn refuse_name(&self, model: &ModelRef, lack: &StoreError) -> Refusal {
        // S3 answers 403 for what it lacks, to a login that may not list.
        let other = timeout(EVIDENCE_TIMEOUT, self.first_published(self.other_names(model).collect()));
        match (lack, other.await.ok().flatten()) {
            (StoreError::UnknownVersion(_) | StoreError::Denied { .. }, Some(other)) => {
                let cause = format!("that digest is published as {}, but not under this name", other.name);
                self.refusal(RefusalKind::UnknownVersion, model, cause)
            }
            (StoreError::UnknownVersion(_), _) => self.refusal(RefusalKind::UnknownVersion, model, lack),
            (StoreError::Denied { .. }, _) => self.refusal(RefusalKind::Denied, model, lack),
            _ => self.refusal(RefusalKind::BadSource, model, lack),
        }
    }
}

fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |&it| Some(LONGEST_PAUSE.min(it * 2)))
}
