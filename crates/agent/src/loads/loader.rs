//! What the loads of one version do once between them: getting its manifest, and getting its chunks.

use std::{fmt::Display, io, sync::Arc, time::Instant};

use chainload_cache::{Cache, Fill, LateRoom, Placement};
use chainload_client::{ModelRef, Refusal, RefusalKind, status::Member};
use chainload_model::{ChunkSet, Digest, Manifest, Part, Selection};
use chainload_relay::{Relay, RelayError};
use chainload_store::{Store, StoreError, UNMOUNTED};

use super::{
    metrics::LoadMetrics, retries::Setback, shared::SharedWork, slow_disk::SlowDisk, table::LoadTable,
};
use crate::{history::Recorder, refusal};

pub struct Loader {
    pub table: LoadTable,
    pub metrics: LoadMetrics,
    pub slow_disk: SlowDisk,
    pub recorder: Arc<Recorder>,
    pub cache: Cache,
    pub(super) relay: Relay,
    me: Member,
    pub(super) store: Store,
    restore_from_peers: bool,
    manifests: PerPart<Arc<Manifest>>,
    transfers: PerPart<()>,
}

/// By version, and by the key of its part.
type PerPart<T> = SharedWork<(Digest, Option<String>), SharedAttempt<T>>;

/// Work that the loads of a version have shared.
#[derive(Clone)]
struct SharedAttempt<T> {
    outcome: Result<T, Setback>,
    /// A failure says how storage was at this time, which may be seconds before the attempt ended.
    as_of: Instant,
}

impl Loader {
    pub fn new(
        me: Member,
        cache: Cache,
        relay: Relay,
        store: Store,
        slow_disk: SlowDisk,
        recorder: Arc<Recorder>,
        restore_from_peers: bool,
    ) -> Self {
        let (table, metrics, manifests, transfers) = Default::default();
        Self {
            table,
            metrics,
            slow_disk,
            recorder,
            cache,
            relay,
            me,
            store,
            restore_from_peers,
            manifests,
            transfers,
        }
    }

    /// Whether a load of it would have to search for its manifest, and be the first to.
    pub fn is_new(&self, model: &ModelRef) -> bool {
        self.cache.manifest(model.digest).is_none() && !self.table.has(model.digest)
    }

    /// Whether a reader would find that part of `model` there, and all of the others.
    pub async fn has_in_memory(
        &self,
        model: &ModelRef,
        part: Option<&Selection>,
        others: &[ModelRef],
    ) -> bool {
        for (digest, selection) in
            others.iter().map(|it| (it.digest, None)).chain([(model.digest, part.cloned())])
        {
            let Some(manifest) = self.cache.manifest(digest) else { return false };
            let part = match selection {
                None => Ok(Part::whole(&manifest)),
                Some(selection) => crate::blocking(move || selection.resolve(&manifest)).await,
            };
            if !part.is_ok_and(|it| self.cache.holds(digest, &it, Placement::Memory)) {
                return false;
            }
        }
        true
    }

    /// A version's manifest, from wherever it is. That is no load of the version.
    pub async fn look_up(
        self: &Arc<Self>,
        model: &ModelRef,
        asked: Instant,
    ) -> Result<Arc<Manifest>, Refusal> {
        let manifest = match self.cache.manifest(model.digest) {
            Some(manifest) => manifest,
            None => self.unless_unmounted(model, self.manifest(model, asked).await).await?,
        };
        // The caller's check of the name would find only an outage, which refuses nothing.
        if self.store.may_be_unmounted().await {
            self.unless_unmounted(model, self.verify_name(model, |_| {}).await).await?;
        }
        Ok(manifest)
    }

    /// A mount point with nothing on it lacks every record and file, which says nothing of the version.
    pub(super) async fn unless_unmounted<T>(
        &self,
        model: &ModelRef,
        outcome: Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        if let Err(Refusal { kind: RefusalKind::UnknownVersion | RefusalKind::BadSource, .. }) = outcome
            && self.store.may_be_unmounted().await
        {
            let cause = format_args!("the store {}: {UNMOUNTED}", self.store);
            return Err(self.refusal(RefusalKind::Failed, model, cause));
        }
        outcome
    }

    /// A digest proves a version's bytes, but not its name. This is the one check of that.
    pub(super) async fn verify_name(
        &self,
        model: &ModelRef,
        waits_for: impl Fn(String),
    ) -> Result<(), Refusal> {
        self.relay.verify_name(model, waits_for).await.map_err(|error| {
            let kind = match error {
                StoreError::UnknownVersion(_) => RelayError::UnknownVersion,
                StoreError::Denied { .. } => RelayError::Denied,
                _ => RelayError::BadSource,
            };
            self.relay_failed(model, kind(format!("{error}; this node's store is {}", self.store)))
        })
    }

    pub(super) async fn manifest(
        self: &Arc<Self>,
        model: &ModelRef,
        asked: Instant,
    ) -> Result<Arc<Manifest>, Refusal> {
        let fetch = |loader: Arc<Self>, model| async move {
            loader
                .relay
                .manifest(&model)
                .await
                .map_err(|error| Setback::Final(loader.relay_failed(&model, error)))
        };
        let attempt = || self.share(&self.manifests, model, (None, ChunkSet::default()), asked, fetch);
        match attempt().await {
            Err(Setback::Stale(_)) => attempt().await,
            outcome => outcome,
        }
        .map_err(Refusal::from)
    }

    /// The transfer that this joins may be into another tier, or end with its reader, and leave `fill` unfinished.
    pub(super) async fn fill(
        self: &Arc<Self>,
        model: &ModelRef,
        asked: Instant,
        fill: Arc<Fill>,
    ) -> Result<(), Setback> {
        // The relay serves readers' parts first, so a reader must not join a prefetch's.
        let part = fill.asked().key().map(|key| format!("{key} {}", fill.is_for_a_reader()));
        let lacked = fill.missing();
        let transfer = |loader: Arc<Self>, model: ModelRef| async move {
            let (table, digest, part, is_for_a_reader) =
                (loader.table.clone(), model.digest, fill.asked().clone(), fill.is_for_a_reader());
            tokio::select! {
                biased;
                outcome = loader.transfer(model, fill) => outcome,
                // A reader's fill yields to nobody. So the prefetches that have joined begin anew, with their own.
                () = table.no_reader_fills(digest, &part), if is_for_a_reader => Ok(()),
            }
        };
        self.share(&self.transfers, model, (part, lacked), asked, transfer).await
    }

    /// One attempt, which another load may have begun.
    async fn share<T: Clone, F>(
        self: &Arc<Self>,
        running: &PerPart<T>,
        model: &ModelRef,
        (part, lacked): (Option<String>, ChunkSet),
        asked: Instant,
        work: impl FnOnce(Arc<Self>, ModelRef) -> F + Send + 'static,
    ) -> Result<T, Setback>
    where
        F: Future<Output = Result<T, Setback>> + Send + 'static,
    {
        let (loader, own) = (self.clone(), model.clone());
        let attempt = async move {
            let began = Instant::now();
            let outcome = work(loader.clone(), own.clone()).await;
            // The trouble is the whole version's, and any good read may have ended it.
            let trouble = || Some(loader.relay.storage_trouble_for(own.digest)?.seen);
            let as_of = loader.relay.last_refusal(own.digest, &lacked).or_else(trouble).unwrap_or(began);
            SharedAttempt { outcome, as_of }
        };
        match running.join((model.digest, part), attempt).await {
            SharedAttempt { outcome: Err(Setback::Final(refusal)), as_of } if as_of < asked => {
                Err(Setback::Stale(refusal))
            }
            SharedAttempt { outcome, .. } => outcome,
        }
    }

    async fn transfer(self: Arc<Self>, model: ModelRef, fill: Arc<Fill>) -> Result<(), Setback> {
        let mut late_room = LateRoom::of(&fill);
        match self.try_to_transfer(model, fill.clone()).await {
            Err(refusal) if late_room.has_come().await => Err(Setback::RoomCameLate(refusal)),
            outcome => outcome.map_err(Setback::Final),
        }
    }

    async fn try_to_transfer(self: Arc<Self>, model: ModelRef, fill: Arc<Fill>) -> Result<(), Refusal> {
        // The relay reads these beside its fetches.
        let raced = if self.restore_from_peers { fill.on_disk() } else { ChunkSet::default() };
        let (beside_disk, bases) = (!raced.is_empty(), fill.spare_bases());
        let restored_bytes = tokio::select! {
            restored = fill.restore_except(raced) => restored.map_err(|error| self.tier_failed(&model, &error))?,
            never = self.slow_disk.watch(&fill), if !self.restore_from_peers => match never {},
        };
        if fill.is_complete() {
            return Ok(());
        }
        self.rebuild_or(&model, &fill, bases, || self.fetch(&model, &fill, restored_bytes, beside_disk)).await
    }

    async fn fetch(
        &self,
        model: &ModelRef,
        fill: &Arc<Fill>,
        restored_bytes: u64,
        beside_disk: bool,
    ) -> Result<(), Refusal> {
        let missing_chunks = fill.missing().len();
        tracing::info!(model = %model.short(), restored_bytes, missing_chunks, beside_disk, "fetching");
        let (began, bytes_before) = (Instant::now(), fill.held_bytes());
        if !beside_disk {
            self.recorder.note_fetch(model.digest, fill.total_bytes().saturating_sub(bytes_before));
        }
        self.relay.fill(model, fill.clone()).await.map_err(|error| self.relay_failed(model, error))?;
        if !beside_disk {
            self.slow_disk.handle_fetch(
                fill.held_bytes().saturating_sub(bytes_before),
                began.elapsed(),
                self.relay.peak_rate(),
            );
        }
        Ok(())
    }

    fn relay_failed(&self, model: &ModelRef, error: RelayError) -> Refusal {
        let kind = match error {
            RelayError::UnknownVersion(_) => RefusalKind::UnknownVersion,
            RelayError::BadManifest(_) => RefusalKind::BadManifest,
            RelayError::BadSource(cause) => {
                let advice = "repair that in storage, or publish again and load the new version";
                return self.refusal(RefusalKind::BadSource, model, format_args!("{cause}; {advice}"));
            }
            RelayError::Denied(_) => RefusalKind::Denied,
            RelayError::Cache(_) => RefusalKind::Failed,
            RelayError::NoRoom(_) => RefusalKind::NoRoom,
        };
        self.refusal(kind, model, error)
    }

    pub(super) fn tier_failed(&self, model: &ModelRef, error: &io::Error) -> Refusal {
        let advice = "check that the tier's directory is writable, and has room for its cap";
        self.refusal(RefusalKind::Failed, model, format_args!("cannot write to its tier: {error}; {advice}"))
    }

    pub(super) fn refusal(&self, kind: RefusalKind, model: &ModelRef, cause: impl Display) -> Refusal {
        self.recorder.note_refusal(model.digest, cause.to_string());
        refusal(&self.me, kind, model, cause)
    }
}
