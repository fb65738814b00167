//! A load's steps: the manifest, its name, admission, what the node already has, what it must fetch, and the seal.
//! A version that is in memory passes them all without waiting, and the relay never hears of it.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, Once, OnceLock},
    time::{Duration, Instant},
};

use chainload_cache::{
    AdmitError, Fill, Obstacle, Placement, Priority, Request, SealError, View, WaitingFor,
};
use chainload_client::{ModelRef, Progress, Refusal, RefusalKind};
use chainload_model::{BadSelection, Manifest, Part, Selection};
use chainload_relay::Awaited;
use futures::{TryFutureExt, future::try_join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    loader::Loader,
    retries::Retries,
    rivals::Rivals,
    table::{LoadState, Step},
    unmounted::once_mounted,
};
use crate::history::Recording;

const BETWEEN_SAMPLES: Duration = Duration::from_millis(200);
/// A prefetch's rests double from the first to the longest, so a job that keeps evicting it wastes about 30 tries a day.
const FIRST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// At manifests that are so large that they might not fit together even by themselves.
const MOST_TRIES_OF_A_SET: u32 = 16;
/// Between a set's later tries, since each fetches all its manifests again.
const SET_REST: Duration = Duration::from_secs(10);

/// One reader's or one rollout's wish for a version. It shows in status until it is dropped.
pub struct Load {
    pub(super) loader: Arc<Loader>,
    pub(super) id: u64,
    asked: Instant,
    pub model: ModelRef,
    selection: Option<Selection>,
    /// Set along with the manifest, if not before.
    part: OnceLock<Arc<Part>>,
    priority: Priority,
    pub is_follower: bool,
    pub has_lease: bool,
    counted: Once,
    noted: crate::history::Noted,
    recording: Option<Recording>,
    _awaited: Option<Awaited>,
}

impl Load {
    pub fn begin(loader: &Arc<Loader>, model: ModelRef, priority: Priority) -> Self {
        Self::new(loader, model, priority, false)
    }

    /// For waiting on the files of a version that some reader has leased already.
    pub fn follow(loader: &Arc<Loader>, model: ModelRef) -> Self {
        Self::new(loader, model, Priority::Reader, true)
    }

    /// With `None`, it stays a load of the whole version.
    pub fn of_part(mut self, selection: Option<Selection>) -> Self {
        self.selection = selection;
        self
    }

    /// For the readers that have leased a part already.
    pub(super) fn resume(loader: &Arc<Loader>, model: ModelRef, part: Arc<Part>) -> Self {
        let mut load = Self::begin(loader, model, Priority::Reader);
        load.part = part.into();
        load
    }

    /// # Panics
    /// Before [`Self::manifest`] has returned, unless it was resumed.
    pub fn part(&self) -> &Arc<Part> {
        self.part.get().expect("it has its manifest")
    }

    fn new(loader: &Arc<Loader>, model: ModelRef, priority: Priority, is_follower: bool) -> Self {
        let noted = loader.recorder.uses.note(model.digest);
        let _awaited = (priority == Priority::Reader).then(|| loader.relay.awaited(model.digest));
        let state = LoadState {
            model: model.clone(),
            priority,
            is_follower,
            ends_with_leases: false,
            step: Step::Asked,
            speed: Arc::default(),
        };
        let id = loader.table.add(state);
        let (loader, asked, counted) = (loader.clone(), Instant::now(), Once::new());
        Self {
            loader,
            id,
            asked,
            model,
            priority,
            is_follower,
            has_lease: false,
            counted,
            noted,
            recording: None,
            selection: None,
            part: OnceLock::new(),
            _awaited,
        }
    }

    /// Puts it in this node's history.
    pub(super) fn recorded(mut self) -> Self {
        self.recording = Some(self.loader.recorder.begin(&self.model, &self.selection));
        self
    }

    /// Completes a version in memory, and makes its stable path lead there.
    pub async fn show_whole(&self, fill: &Arc<Fill>) -> Result<(), Refusal> {
        self.complete(fill).await?;
        self.counted.call_once(|| self.loader.metrics.completed(self.asked.elapsed()));
        if let Some(recording) = &self.recording {
            recording.note_whole(fill.total_bytes(), || self.loader.relay.transfers());
        }
        self.show(fill)
    }

    fn show(&self, fill: &Fill) -> Result<(), Refusal> {
        fill.show(View::Whole).map(drop).map_err(|error| self.tier_failed(&error))
    }

    pub fn tier_failed(&self, error: &io::Error) -> Refusal {
        self.loader.tier_failed(&self.model, error)
    }

    /// Stands aside whenever a reader needs the node's link or the space, and then carries on.
    pub async fn ahead_of_readers(&self, placement: Placement) -> Result<(), Refusal> {
        let manifest = self.manifest().await?;
        let mut rivals = Rivals::of(self.model.digest, &self.loader.table);
        let (mut has_yielded, mut had_bytes, mut rest) = (false, false, FIRST_REST);
        loop {
            let waiting_for = "the loads that readers wait for".into();
            self.enter(Step::Queued { total_bytes: self.part().bytes(), waiting_for });
            let needs_link =
                has_yielded || !self.loader.cache.holds(self.model.digest, self.part(), placement);
            if needs_link {
                rivals.until(false).await;
            }
            let evictions = self.loader.cache.evictions();
            let fill = self.admit(manifest.clone(), placement, false).await?;
            let has_evicted = self.loader.cache.evictions() > evictions;
            let has_begun_again = has_yielded && fill.held_bytes() == 0;
            tokio::select! {
                // A reader may have come during admission, and fetches cannot be called back.
                biased;
                () = rivals.until(true), if needs_link || !fill.is_complete() => {}
                () = fill.preempted() => {}
                outcome = self.complete(&fill) => {
                    if fill.has_lost_its_disk().await {
                        continue;
                    }
                    // Or its path would go with the copy that this one replaces.
                    return outcome.and_then(|()| if fill.is_for_disk() { Ok(()) } else { self.show(&fill) });
                }
            }
            tracing::info!(model = %self.model.short(), "a prefetch yields to a reader");
            let has_bytes = fill.held_bytes() > 0;
            // Its first chunks ever are headway, and no repeat. With none, only its evictions can have been in vain.
            let is_in_vain = has_begun_again && (had_bytes || !has_bytes && has_evicted);
            (has_yielded, had_bytes) = (true, had_bytes || has_bytes);
            drop(fill);
            // Or it and a job that comes and goes would evict each other in every gap.
            if is_in_vain {
                self.rest(rest, self.part().bytes()).await;
                rest = (rest * 2).min(LONGEST_REST);
            }
        }
    }

    /// Ends early if a reader asks for the version, since that one makes room for it.
    async fn rest(&self, rest: Duration, total_bytes: u64) {
        let seconds = rest.as_secs();
        tracing::info!(model = %self.model.short(), seconds, "a prefetch rests, since readers keep undoing its work");
        let waiting_for = format!("the end of a rest of {seconds} s, since readers keep undoing its work");
        self.enter(Step::Queued { total_bytes, waiting_for });
        let is_read =
            |it: &LoadState| it.priority == Priority::Reader && it.model.digest == self.model.digest;
        _ = timeout(rest, self.loader.table.watch().wait_for(|all| all.values().any(is_read))).await;
    }

    pub fn progress(&self) -> Progress {
        self.loader.table.state(self.id).progress(&self.loader.relay.transfers())
    }

    /// Waits while other loads' manifests leave no room for these, and holds none meanwhile.
    pub async fn manifests(loads: &[&Self], no_wait: bool) -> Result<Vec<Arc<Manifest>>, Refusal> {
        let (Self { loader, model, .. }, mut tries, mut own_faults) = (loads[0], 0, 0);
        loop {
            let fetched = Mutex::new(Vec::new());
            let fetches =
                loads.iter().map(|it| it.manifest().inspect_ok(|it| fetched.lock().push(it.clone())));
            match try_join_all(fetches).await {
                Err(refusal) if refusal.kind == RefusalKind::NoRoom && !no_wait => tries += 1,
                outcome => return outcome,
            }
            own_faults += u32::from(!loader.relay.manifests_leave_room(&fetched.into_inner()));
            if own_faults == MOST_TRIES_OF_A_SET {
                let cause = "with the versions that go with it, its manifests take over half of the 1 GiB \
                             that waiting loads share, and find no room; load fewer versions together";
                return Err(loader.refusal(RefusalKind::Failed, model, cause));
            }
            let waiting_for = "earlier loads, whose manifests fill their 1 GiB";
            loads
                .iter()
                .for_each(|it| it.enter(Step::Queued { total_bytes: 0, waiting_for: waiting_for.into() }));
            loader.relay.until_fewer_manifests().await;
            if loads.len() > 1 && tries >= MOST_TRIES_OF_A_SET {
                sleep(SET_REST).await;
            }
        }
    }

    pub async fn manifest(&self) -> Result<Arc<Manifest>, Refusal> {
        self.find_manifest().await.inspect_err(|refusal| {
            if refusal.kind == RefusalKind::UnknownVersion {
                self.loader.recorder.uses.retract(self.noted);
            }
        })
    }

    async fn find_manifest(&self) -> Result<Arc<Manifest>, Refusal> {
        if chainload_model::DifferenceName::parse(&self.model.name).is_some() {
            let cause = "that is a delta, and no model";
            return Err(self.loader.refusal(RefusalKind::UnknownVersion, &self.model, cause));
        }
        let (store, waits_for) = (&self.loader.store, |waiting_for| self.enter(Step::Name { waiting_for }));
        let look_up = |asked| async move {
            let Some(manifest) = self.loader.cache.manifest(self.model.digest) else {
                // A later try goes on saying what it waits for.
                if asked == self.asked {
                    self.enter(Step::Manifest);
                }
                return self.loader.manifest(&self.model, asked).await;
            };
            Ok(manifest)
        };
        let manifest = once_mounted(store, self.asked, waits_for, look_up).await?;
        // One that was resumed goes on with what was admitted before.
        if self.part.get().is_none() {
            once_mounted(store, self.asked, waits_for, |_| self.loader.verify_name(&self.model, waits_for))
                .await?;
            let part = self.resolve(manifest.clone()).await?;
            _ = self.part.set(part.into());
        }
        Ok(manifest)
    }

    async fn resolve(&self, manifest: Arc<Manifest>) -> Result<Part, Refusal> {
        let Some(selection) = self.selection.clone() else { return Ok(Part::whole(&manifest)) };
        crate::blocking(move || selection.resolve(&manifest)).await.map_err(|error| {
            let is_absent = matches!(error, BadSelection::NoMatch(_));
            let kind = if is_absent { RefusalKind::NoSuchFile } else { RefusalKind::BadRequest };
            self.loader.refusal(kind, &self.model, error)
        })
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
        let first = loads[0];
        let request = |(load, manifest): (&&Self, _)| Request {
            name: load.model.name.clone(),
            manifest,
            part: Some(load.part().clone()),
            placement,
            priority: load.priority,
            no_wait,
            has_lease: load.has_lease,
        };
        let requests = loads.iter().zip(manifests).map(request).collect();
        let mut queued = Vec::new();
        let admitted = first.loader.cache.admit_together(requests, |reason| {
            if *reason == WaitingFor::OtherLoad && first.priority == Priority::Reader && queued.is_empty() {
                queued.extend(
                    loads.iter().map(|it| it.loader.relay.queue_part(it.model.digest, it.part().chunks())),
                );
            }
            tracing::info!(model = %first.model.short(), waiting_for = %reason, "load queued");
            for load in loads {
                load.enter(Step::Queued {
                    total_bytes: load.part().bytes(),
                    waiting_for: reason.to_string(),
                });
            }
        });
        admitted.await.map_err(|error| {
            let kind = match error {
                // It fits the tiers, but not now.
                AdmitError::NeverFits { own: Some(Obstacle::Pinned), .. } if no_wait => RefusalKind::NoRoom,
                AdmitError::NeverFits { .. } | AdmitError::NeedsGate { .. } => RefusalKind::TooLarge,
                AdmitError::WouldWait(_) => RefusalKind::NoRoom,
                AdmitError::TooTight { .. } | AdmitError::Io(_) => RefusalKind::Failed,
            };
            let others = if loads.len() > 1 { "with the versions that go with it, " } else { "" };
            first.loader.refusal(kind, &first.model, format_args!("{others}{error}"))
        })
    }

    async fn complete(&self, fill: &Arc<Fill>) -> Result<(), Refusal> {
        let retries = &Mutex::new(Retries::default());
        // More than one transfer only after a setback, or if the one that we joined was into another tier or has lost its reader, or chunks have rotted.
        loop {
            match self.seal(fill).await {
                Ok(()) => return Ok(()),
                Err(SealError::Io(error)) => return Err(self.tier_failed(&error)),
                Err(SealError::Incomplete) => {}
            }
            let transfer = |asked| async move {
                if asked != self.asked {
                    *retries.lock() = Retries::default();
                }
                self.enter(Step::Filling(Arc::downgrade(fill)));
                let moved = tokio::select! {
                    biased;
                    never = self.measure_speed() => match never {},
                    moved = self.loader.fill(&self.model, asked, fill.clone()) => moved,
                };
                let outcome = moved.or_else(|setback| retries.lock().allow(setback));
                // A node may be run with no store. No mount will mend files that a peer's store has lost too.
                match self.loader.relay.is_bad_elsewhere(self.model.digest, self.asked) {
                    true => self.loader.unless_unmounted(&self.model, outcome).await,
                    false => outcome,
                }
            };
            let waits_for =
                |waiting_for| self.enter(Step::Queued { total_bytes: fill.total_bytes(), waiting_for });
            once_mounted(&self.loader.store, self.asked, waits_for, transfer).await?;
        }
    }

    async fn seal(&self, fill: &Fill) -> Result<(), SealError> {
        let before = self.loader.table.state(self.id).step;
        if fill.is_complete() && !fill.is_for_disk() && !matches!(before, Step::Filling(_)) {
            self.enter(Step::Checking { total_bytes: fill.total_bytes() });
        }
        let sealed = fill.seal().await;
        self.enter(before);
        sealed.map(drop)
    }

    async fn measure_speed(&self) -> Infallible {
        loop {
            let (state, transfers) = (self.loader.table.state(self.id), self.loader.relay.transfers());
            let progress = state.progress(&transfers);
            state.speed.lock().record(progress.held_bytes, Instant::now());
            self.recording.iter().for_each(|it| it.note_progress(&progress, Some(&transfers)));
            drop((state, transfers));
            sleep(BETWEEN_SAMPLES).await;
        }
    }

    pub(super) fn note_that_it_ends_with_leases(&self) {
        self.loader.table.change(self.id, |state| state.ends_with_leases = true);
    }

    fn enter(&self, step: Step) {
        self.loader.table.change(self.id, |state| state.step = step);
        if let Some(recording) = &self.recording {
            recording.note_progress(&self.loader.table.state(self.id).progress(&[]), None);
        }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.loader.table.remove(self.id);
    }
}
