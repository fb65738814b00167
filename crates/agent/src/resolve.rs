//! Turns a short digest or a tag into the one exact version that it can mean.

use std::time::Duration;

use chainload_cache::Cache;
use chainload_client::{ModelRef, Refusal, RefusalKind};
use chainload_model::ShortRef;
use chainload_relay::Relay;
use chainload_store::{Store, StoreError, Tag};
use tokio::time::{sleep, timeout};

use crate::loads::{LoadState, LoadTable};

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
}

impl Resolver {
    /// A tag moves, so only the store can answer.
    pub async fn resolve_tag(&self, text: &str) -> Result<ModelRef, Refusal> {
        let lookup = async { self.store.resolve(&text.parse::<Tag>()?).await };
        let (kind, cause) = match timeout(STORE_TIMEOUT, lookup).await {
            Ok(Ok(model)) => return Ok(model),
            Ok(Err(error @ StoreError::Invalid(_))) => (RefusalKind::BadRequest, error.to_string()),
            Ok(Err(error)) if error.is_not_found() => (RefusalKind::UnknownVersion, error.to_string()),
            Ok(Err(error)) => (RefusalKind::Failed, error.to_string()),
            Err(_) => {
                (RefusalKind::Failed, "the store does not answer; name an exact version instead".into())
            }
        };
        Err(Refusal::new(kind, format_args!("{text} on {}: {cause}", self.node)))
    }

    /// Among the versions that the store lists, and those that this node holds or has the manifest of.
    pub async fn resolve(&self, short: &ShortRef) -> Result<ModelRef, Refusal> {
        let held = self.cache.models().into_iter();
        let real = self.loads.states().into_iter().filter(LoadState::has_manifest);
        let mut known: Vec<_> = held.chain(real.map(|load| load.model)).collect();
        let limit = if known.iter().any(|model| short.matches(model)) {
            STORE_TIMEOUT_WITH_A_COPY
        } else {
            STORE_TIMEOUT
        };
        let trouble = match timeout(limit, self.store.candidates(short)).await {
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
                self.relay.note_failed_listing(&cause.to_string());
                sleep(OUTAGE_PAUSE).await;
                Err(refuse(RefusalKind::Unavailable, cause.to_string()))
            }
            (Ok(None), Some(cause)) => Err(refuse(
                RefusalKind::BadRequest,
                format!("give the whole digest, since the store cannot be listed ({cause})"),
            )),
        }
    }
}
