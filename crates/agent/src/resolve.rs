//! What readers ask of the store: which exact version a short digest or a tag means, and its files' times.

use std::{sync::Arc, time::Duration};

use chainload_cache::Cache;
use chainload_client::{HubCommit, ModelRef, Refusal, RefusalKind};
use chainload_model::{Attributes, ShortRef};
use chainload_relay::{Lookup, Relay};
use chainload_store::{Store, StoreError, UNMOUNTED, retrying};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::{
    history::Recorder,
    loads::{LoadState, LoadTable},
};

/// A version that is here is not kept waiting for a store that is down.
const STORE_TIMEOUT_WITH_A_COPY: Duration = Duration::from_secs(1);
const STORE_TIMEOUT: Duration = Duration::from_secs(20);
/// A reader asks again as soon as it hears that the store is down.
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

pub struct Resolver {
    pub node: String,
    pub store: Store,
    pub cache: Cache,
    pub loads: LoadTable,
    pub relay: Relay,
    pub recorder: Arc<Recorder>,
}

impl Resolver {
    pub async fn resolve_tag(&self, text: &str, is_patient: bool) -> Result<ModelRef, Refusal> {
        let name = text.split(':').next().unwrap_or_default();
        paced(self.recorder.watch_lookup(name, is_patient, self.look_up_tag(text, is_patient)).await).await
    }

    pub async fn resolve(&self, short: &ShortRef) -> Result<ModelRef, Refusal> {
        paced(self.recorder.watch_lookup(short.name(), false, self.lengthen(short)).await).await
    }

    /// A reader does without it if the store does not say.
    pub async fn commit_of(&self, url: &str, model: &ModelRef) -> Option<HubCommit> {
        let look_up = async {
            let id = self.store.commit_of(url, model).await.ok()??;
            Some(HubCommit { files: self.store.files_of_commit(&id, model).await.ok()?, id })
        };
        timeout(STORE_TIMEOUT, look_up).await.ok()?
    }

    /// A tag moves, so only the store can answer.
    async fn look_up_tag(&self, text: &str, is_patient: bool) -> Result<ModelRef, Refusal> {
        let outage = if is_patient { RefusalKind::Unavailable } else { RefusalKind::Failed };
        let (kind, cause) = match timeout(STORE_TIMEOUT, self.store.resolve_movable(text)).await {
            Ok(Ok(model)) => {
                self.relay.note_good_listing();
                return Ok(model);
            }
            Ok(Err(error @ StoreError::Invalid(_))) => (RefusalKind::BadRequest, error.to_string()),
            Ok(Err(StoreError::UnknownTag(_)))
                if !text.contains("://") && self.store.may_be_unmounted().await =>
            {
                (outage, UNMOUNTED.into())
            }
            Ok(Err(error)) if error.is_not_found() || matches!(error, StoreError::NotAtSource(_)) => {
                (RefusalKind::UnknownVersion, error.to_string())
            }
            Ok(Err(error @ StoreError::Denied { .. })) => (RefusalKind::Denied, error.to_string()),
            Ok(Err(error)) if error.is_permanent() => (RefusalKind::Failed, error.to_string()),
            Ok(Err(error)) => (outage, error.to_string()),
            Err(_) => (outage, "the store does not answer; name an exact version instead".into()),
        };
        if kind == RefusalKind::Unavailable {
            self.relay.note_failed_listing(Lookup::Movable(text.into()), &cause);
        }
        Err(Refusal::new(kind, format_args!("{text} on {}: {cause}", self.node)))
    }

    /// A version that is cached under this very name needs no store.
    pub async fn check_published(&self, model: &ModelRef) -> Result<(), Refusal> {
        if self.cache.models().contains(model) {
            return Ok(());
        }
        let look_up =
            async { self.store.doubting_absence(retrying(|| self.store.record(model)).await).await };
        let (kind, cause) = match timeout(STORE_TIMEOUT, look_up).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) if error.is_not_found() => (RefusalKind::UnknownVersion, error.to_string()),
            Ok(Err(error @ StoreError::Denied { .. })) => (RefusalKind::Denied, error.to_string()),
            Ok(Err(error)) => (RefusalKind::Failed, error.to_string()),
            Err(_) => (RefusalKind::Failed, "the store does not answer".into()),
        };
        Err(Refusal::new(kind, format_args!("{} on {}: {cause}", model.short(), self.node)))
    }

    /// One at a time, since any local user may ask, and they can take megabytes.
    pub async fn attributes(&self, model: &ModelRef) -> Result<Attributes, Refusal> {
        static TURN: Mutex<()> = Mutex::const_new(());
        let lookup = async {
            let _turn = TURN.lock().await;
            retrying(|| self.store.attributes(model.digest)).await.map_err(|error| error.to_string())
        };
        let outcome = timeout(STORE_TIMEOUT, lookup).await.unwrap_or(Err("the store does not answer".into()));
        outcome.map_err(|cause| Refusal::new(RefusalKind::Failed, cause))
    }

    /// Among the versions that the store lists, and those that this node holds or has the manifest of.
    async fn lengthen(&self, short: &ShortRef) -> Result<ModelRef, Refusal> {
        let held = self.cache.models().into_iter();
        let real = self.loads.states().into_iter().filter(LoadState::has_manifest);
        let mut known: Vec<_> = held.chain(real.map(|load| load.model)).collect();
        let limit = if known.iter().any(|model| short.matches(model)) {
            STORE_TIMEOUT_WITH_A_COPY
        } else {
            STORE_TIMEOUT
        };
        let trouble = match timeout(limit, self.store.candidates(short)).await {
            Ok(Ok(published)) if published.is_empty() && self.store.may_be_unmounted().await => {
                Some(StoreError::Unavailable { path: self.store.to_string(), cause: UNMOUNTED.into() })
            }
            Ok(Ok(published)) => {
                self.relay.note_good_listing();
                known.extend(published);
                None
            }
            Ok(Err(error)) => Some(error),
            Err(_) => Some(StoreError::Unavailable {
                path: self.store.to_string(),
                cause: "it does not answer".into(),
            }),
        };
        let refuse =
            |kind, cause: String| Refusal::new(kind, format_args!("{short} on {}: {cause}", self.node));
        match (short.choose(known), trouble) {
            (Ok(Some(model)), _) => Ok(model),
            (Err(ambiguity), _) => Err(refuse(RefusalKind::BadRequest, ambiguity.to_string())),
            (Ok(None), None) => Err(refuse(
                RefusalKind::UnknownVersion,
                "no version begins so; `chainload versions` lists what is published".to_owned(),
            )),
            (Ok(None), Some(cause)) if !cause.is_permanent() => {
                self.relay.note_failed_listing(Lookup::Short(short.clone()), &cause.to_string());
                Err(refuse(RefusalKind::Unavailable, cause.to_string()))
            }
            (Ok(None), Some(cause)) => Err(refuse(
                if matches!(cause, StoreError::Denied { .. }) {
                    RefusalKind::Denied
                } else {
                    RefusalKind::BadRequest
                },
                format!("give the whole digest, since the store cannot be listed ({cause})"),
            )),
        }
    }
}

async fn paced(outcome: Result<ModelRef, Refusal>) -> Result<ModelRef, Refusal> {
    if let Err(Refusal { kind: RefusalKind::Unavailable, .. }) = outcome {
        sleep(OUTAGE_PAUSE).await;
    }
    outcome
}
