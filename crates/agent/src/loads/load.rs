//! A load's steps: the manifest, admission, what the node already has, what it must fetch, and the seal.
//! A version that is in memory passes them all without waiting, and the relay never hears of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::ready,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use chainload_cache::{AdmitError, Fill, Placement, Priority, Request, SealError, View};
use chainload_client::{ModelRef, Progress, Refusal, RefusalKind, Speedometer, Stage};
use chainload_model::{ChunkSet, Digest, Manifest};
use chainload_relay::{Awaited, RelayError, TransferStatus};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{Agent, shared::SharedWork};

const BETWEEN_SAMPLES: Duration = Duration::from_millis(200);
const NAME_LOOKUPS: usize = 16;
const NAME_PATIENCE: Duration = Duration::from_secs(5);

/// Every load on this node.
#[derive(Default)]
pub struct Loads {
    next_id: AtomicU64,
    states: watch::Sender<BTreeMap<u64, LoadState>>,
    manifests: PerVersion<Arc<Manifest>>,
    transfers: PerVersion<()>,
}

type PerVersion<T> = SharedWork<Digest, Attempt<T>>;

/// Work that the loads of a version have shared.
#[derive(Clone)]
struct Attempt<T> {
    outcome: Result<T, Refusal>,
    /// That it was asked for under, and done under.
    names: [String; 2],
    /// A failure says how storage was at this time, which may be seconds before the attempt ended.
    as_of: Instant,
}

#[derive(Clone)]
pub struct LoadState {
    pub model: ModelRef,
    pub priority: Priority,
    /// It only waits for files of a version that some reader has already.
    pub is_onlooker: bool,
    step: Step,
    speed: Arc<Mutex<Speedometer>>,
}

#[derive(Clone)]
enum Step {
    /// Nothing says yet that it needs the network.
    Asked,
    Manifest,
    Queued {
        total_bytes: u64,
        waiting_for: String,
    },
    Filling(Weak<Fill>),
}

/// One reader's or one rollout's wish for a version. It shows in status until it is dropped.
pub struct Load {
    pub agent: Arc<Agent>,
    id: u64,
    asked: Instant,
    pub model: ModelRef,
    priority: Priority,
    pub is_onlooker: bool,
    speed: Arc<Mutex<Speedometer>>,
    _awaited: Option<Awaited>,
}

impl Load {
    pub fn begin(agent: &Arc<Agent>, model: ModelRef, priority: Priority) -> Self {
        Self::new(agent, model, priority, false)
    }

    pub fn look_on(agent: &Arc<Agent>, model: ModelRef) -> Self {
        Self::new(agent, model, Priority::Reader, true)
    }

    fn new(agent: &Arc<Agent>, model: ModelRef, priority: Priority, is_onlooker: bool) -> Self {
        let id = agent.loads.next_id.fetch_add(1, Ordering::Relaxed);
        let _awaited = (priority == Priority::Reader).then(|| agent.relay.awaited(model.digest));
        let load = Self {
            agent: agent.clone(),
            id,
            asked: Instant::now(),
            model,
            priority,
            is_onlooker,
            speed: Arc::default(),
            _awaited,
        };
        load.enter(Step::Asked);
        load
    }

    /// Completes a version in memory, and makes its stable path lead there.
    pub async fn show_whole(&self, fill: &Arc<Fill>) -> Result<(), Refusal> {
        self.complete(fill).await?;
        self.agent.metrics.completed(self.asked.elapsed());
        fill.show(View::Whole).map(drop).map_err(|error| self.tier_failed(&error))
    }

    pub fn tier_failed(&self, error: &io::Error) -> Refusal {
        from_tier(&self.agent, &self.model, error)
    }

    /// Stands aside whenever a reader needs the node's link or the space, and then carries on.
    pub async fn ahead_of_readers(&self, placement: Placement) -> Result<(), Refusal> {
        let manifest = self.manifest().await?;
        let mut states = self.agent.loads.states.subscribe();
        let is_rival = |other: &LoadState| {
            let needs_link = matches!(&other.step, Step::Manifest | Step::Filling(_));
            needs_link && other.priority == Priority::Reader && other.model.digest != self.model.digest
        };
        loop {
            let waiting_for = "the loads that readers wait for".into();
            self.enter(Step::Queued { total_bytes: manifest.total_bytes(), waiting_for });
            let _ = states.wait_for(|all| !all.values().any(is_rival)).await;
            let fill = self.admit(manifest.clone(), placement, false).await?;
            let rival_appears = async { drop(states.wait_for(|all| all.values().any(is_rival)).await) };
            tokio::select! {
                // A reader may have come during admission, and fetches cannot be called back.
                biased;
                () = rival_appears => {}
                () = fill.preempted() => {}
                outcome = self.complete(&fill) => return outcome,
            }
            tracing::info!(model = %self.model.short(), "a prefetch yields to a reader");
        }
    }

    pub fn progress(&self) -> Progress {
        self.agent.loads.states.borrow()[&self.id].progress(&self.agent.relay.transfers())
    }

    pub async fn manifest(&self) -> Result<Arc<Manifest>, Refusal> {
        if let Some(manifest) = self.agent.cache.manifest(self.model.digest) {
            return Ok(manifest);
        }
        self.enter(Step::Manifest);
        let fetch = |agent: Arc<Agent>, model| async move {
            agent.relay.manifest(&model).await.map_err(|error| from_relay(&agent, &model, error))
        };
        self.share(&self.agent.loads.manifests, fetch).await
    }

    /// Storage is searched by name, so a failure under another name is no answer to this load. Nor is one from
    /// before the load was asked for, since storage may have been mended in between.
    async fn share<T: Clone, F>(
        &self,
        running: &PerVersion<T>,
        work: impl FnOnce(Arc<Agent>, ModelRef) -> F + Clone + Send + 'static,
    ) -> Result<T, Refusal>
    where
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        let mut is_retry = false;
        loop {
            let (agent, own, work) = (self.agent.clone(), self.model.clone(), work.clone());
            let attempt = async move {
                let began = Instant::now();
                let used = if is_retry { best_name(&agent, &own).await } else { own.clone() };
                let names = [own.name, used.name.clone()];
                let outcome = work(agent.clone(), used).await;
                let trouble = agent.relay.storage_trouble().filter(|trouble| trouble.version == own.digest);
                Attempt { outcome, names, as_of: trouble.map_or(began, |trouble| trouble.seen) }
            };
            let Attempt { outcome, names, as_of } = running.join(self.model.digest, attempt).await;
            if outcome.is_ok() || (names.contains(&self.model.name) && (is_retry || as_of >= self.asked)) {
                return outcome;
            }
            is_retry = true;
        }
    }

    pub async fn admit(
        &self,
        manifest: Arc<Manifest>,
        placement: Placement,
        no_wait: bool,
    ) -> Result<Arc<Fill>, Refusal> {
        Ok(Self::admit_together(&[self], vec![manifest], placement, no_wait).await?.remove(0))
    }

    /// The first load speaks for all.
    pub async fn admit_together(
        loads: &[&Self],
        manifests: Vec<Arc<Manifest>>,
        placement: Placement,
        no_wait: bool,
    ) -> Result<Vec<Arc<Fill>>, Refusal> {
        let (first, total_bytes) = (loads[0], manifests[0].total_bytes());
        let request = |(load, manifest): (&&Self, _)| Request {
            name: load.model.name.clone(),
            manifest,
            placement,
            priority: load.priority,
            no_wait,
        };
        let requests = loads.iter().zip(manifests).map(request).collect();
        let admitted = first.agent.cache.admit_together(requests, |reason| {
            tracing::info!(model = %first.model.short(), waiting_for = %reason, "load queued");
            first.enter(Step::Queued { total_bytes, waiting_for: reason.to_string() });
        });
        admitted.await.map_err(|error| {
            let kind = match error {
                AdmitError::NeverFits { .. } => RefusalKind::TooLarge,
                AdmitError::WouldWait(_) => RefusalKind::NoRoom,
                AdmitError::Io(_) => RefusalKind::Failed,
            };
            let others = if loads.len() > 1 { "with the versions that go with it, " } else { "" };
            first.agent.refusal(kind, &first.model, format_args!("{others}{error}"))
        })
    }

    async fn complete(&self, fill: &Arc<Fill>) -> Result<(), Refusal> {
        // More than one transfer only if the one that we joined was into another tier, or chunks have rotted.
        loop {
            match fill.seal().await {
                Ok(_) => return Ok(()),
                Err(SealError::Io(error)) => return Err(self.tier_failed(&error)),
                Err(SealError::Incomplete) => self.enter(Step::Filling(Arc::downgrade(fill))),
            }
            let fill = fill.clone();
            tokio::select! {
                moved = self.share(&self.agent.loads.transfers, |agent, model| transfer(agent, model, fill)) => moved?,
                never = self.measure_speed() => match never {},
            }
        }
    }

    async fn measure_speed(&self) -> Infallible {
        loop {
            let held_bytes = self.progress().held_bytes;
            self.speed.lock().record(held_bytes, Instant::now());
            sleep(BETWEEN_SAMPLES).await;
        }
    }

    fn enter(&self, step: Step) {
        let state = LoadState {
            model: self.model.clone(),
            priority: self.priority,
            is_onlooker: self.is_onlooker,
            step,
            speed: self.speed.clone(),
        };
        self.agent.loads.states.send_modify(|all| drop(all.insert(self.id, state)));
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.agent.loads.states.send_modify(|all| drop(all.remove(&self.id)));
    }
}

impl Loads {
    /// Oldest first.
    pub fn states(&self) -> Vec<LoadState> {
        self.states.borrow().values().cloned().collect()
    }
}

impl LoadState {
    /// Until then, the version is only somebody's word.
    pub fn has_manifest(&self) -> bool {
        !matches!(self.step, Step::Asked | Step::Manifest)
    }

    pub fn progress(&self, transfers: &[TransferStatus]) -> Progress {
        let transfer = transfers.iter().find(|transfer| transfer.version == self.model.digest);
        let waiting_for = transfer.and_then(|transfer| transfer.chain.waiting_for.clone());
        let bytes_per_second = self.speed.lock().bytes_per_second(Instant::now());
        match (&self.step, transfer.filter(|transfer| transfer.loading)) {
            (Step::Asked | Step::Manifest, _) => Progress { waiting_for, ..Progress::default() },
            (Step::Queued { total_bytes, waiting_for }, _) => Progress {
                stage: Stage::Queued,
                total_bytes: *total_bytes,
                waiting_for: Some(waiting_for.clone()),
                ..Progress::default()
            },
            (Step::Filling(_), Some(transfer)) => Progress {
                stage: Stage::Fetching,
                held_bytes: transfer.held_bytes,
                total_bytes: transfer.total_bytes,
                bytes_per_second,
                waiting_for,
            },
            (Step::Filling(fill), None) => {
                fill.upgrade().map(|fill| restoring(&fill, bytes_per_second)).unwrap_or_default()
            }
        }
    }
}

/// `own` if it is published, or else any name that is and that the version is wanted under. Otherwise a crowd of
/// wrong names could keep the right one from its turn.
async fn best_name(agent: &Agent, own: &ModelRef) -> ModelRef {
    let wanted = agent.loads.states().into_iter().map(|load| load.model);
    let others: BTreeSet<_> = wanted.filter(|model| model.digest == own.digest && model != own).collect();
    if others.is_empty() {
        return own.clone();
    }
    let published = |model| async move { agent.store.locate(&model).await.ok().map(|_| model) };
    let lookups = stream::iter([own.clone()].into_iter().chain(others)).map(published).buffered(NAME_LOOKUPS);
    let first = timeout(NAME_PATIENCE, lookups.filter_map(ready).boxed().next()).await;
    first.ok().flatten().unwrap_or_else(|| own.clone())
}

async fn transfer(agent: Arc<Agent>, model: ModelRef, fill: Arc<Fill>) -> Result<(), Refusal> {
    // The relay reads these beside its fetches.
    let raced = if agent.restore_from_peers { fill.on_disk() } else { ChunkSet::default() };
    let beside_disk = !raced.is_empty();
    let restored_bytes = tokio::select! {
        restored = fill.restore_except(raced) => restored.map_err(|error| from_tier(&agent, &model, &error))?,
        never = agent.watch_disk_rate(&fill), if !agent.restore_from_peers => match never {},
    };
    if fill.is_complete() {
        return Ok(());
    }
    let missing_chunks = fill.missing().len();
    tracing::info!(model = %model.short(), restored_bytes, missing_chunks, beside_disk, "fetching");
    let (began, bytes_before) = (Instant::now(), fill.held_bytes());
    agent.relay.fill(&model, fill.clone()).await.map_err(|error| from_relay(&agent, &model, error))?;
    if !beside_disk {
        agent.slow_disk.handle_fetch(fill.held_bytes().saturating_sub(bytes_before), began.elapsed());
    }
    Ok(())
}

fn restoring(fill: &Fill, bytes_per_second: u64) -> Progress {
    let (held_bytes, total_bytes) = (fill.held_bytes(), fill.manifest().total_bytes());
    Progress { stage: Stage::Restoring, held_bytes, total_bytes, bytes_per_second, waiting_for: None }
}

fn from_relay(agent: &Agent, model: &ModelRef, error: RelayError) -> Refusal {
    let kind = match error {
        RelayError::UnknownVersion(_) => RefusalKind::UnknownVersion,
        RelayError::BadManifest(_) => RefusalKind::BadManifest,
        RelayError::BadSource(cause) => {
            let advice = "mend that in storage, or publish again and load the new version";
            return agent.refusal(RefusalKind::BadSource, model, format_args!("{cause}; {advice}"));
        }
        RelayError::Cache(_) => RefusalKind::Failed,
    };
    agent.refusal(kind, model, error)
}

fn from_tier(agent: &Agent, model: &ModelRef, error: &io::Error) -> Refusal {
    let advice = "check that the tier's directory is writable, and has room for its cap";
    agent.refusal(RefusalKind::Failed, model, format_args!("cannot write to its tier: {error}; {advice}"))
}
