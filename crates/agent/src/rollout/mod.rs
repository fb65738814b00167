//! Rollouts are desired state. The registry holds only the wish, which no target ever writes. Each agent works out
//! a [plan](plan::plan) from the wishes that concern it, makes its cache follow that, and is asked how far it has come.
//! A restart forgets what was tried, so every live rollout is tried again.

mod plan;
mod start;
mod stored;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, Placement, Priority};
use chainload_client::{
    CachedVersion, ModelRef, Refusal, RefusalKind, Tier,
    status::{Member, Rollout, Staging},
};
use chainload_model::Digest;
use chainload_registry::Registry;
use chainload_store::Store;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use self::plan::{Attempt, Caps, Step, Want, plan};
pub use self::stored::decode;
use crate::{
    loads::{Load, Loader},
    manage::describe,
    order::{Order, Subject, Wish},
    refusal,
};

/// Between looks at a staged copy. One takes a `stat` for each file, and all get a hundredth of a core.
const REST_PER_LOOK: u32 = 100;
const LEAST_REST: Duration = Duration::from_secs(5);
const MOST_REST: Duration = Duration::from_secs(60);
/// Readers and operators change the cache without a word to us.
const BETWEEN_PLANS: Duration = Duration::from_secs(1);
/// A search for a manifest starts a session here and on the planners, which lasts for seconds even if the digest is
/// made up. So rollouts start no more than one local user may: this many at once, and then ten a second.
const SEARCH_BURST: usize = 128;
const SEARCH_PERIOD: Duration = Duration::from_millis(100 * SEARCH_BURST as u64);

pub struct Rollouts {
    me: Member,
    registry: Registry,
    store: Store,
    cache: Cache,
    loader: Arc<Loader>,
    order: Order,
    /// Those that concern this node, newest first.
    ours: Mutex<Vec<Arc<Ours>>>,
    /// Something that the plan rests on has been learnt.
    news: Notify,
    searches: Arc<Semaphore>,
}

struct Ours {
    rollout: Rollout,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    total_bytes: u64,
    outcome: Option<Result<(), Refusal>>,
    /// The version of a newer rollout, if the last plan had no room for both.
    yields_to: Option<ModelRef>,
}

/// What the cache holds now.
struct Copies(HashMap<Digest, CachedVersion>);

impl Rollouts {
    pub fn new(
        me: Member,
        registry: Registry,
        store: Store,
        cache: Cache,
        loader: Arc<Loader>,
        order: Order,
    ) -> Self {
        let searches = Arc::new(Semaphore::new(SEARCH_BURST));
        Self {
            me,
            registry,
            store,
            cache,
            loader,
            order,
            ours: Mutex::default(),
            news: Notify::new(),
            searches,
        }
    }

    /// A copy counts as staged only while it is there.
    pub fn staging(&self) -> Vec<(String, Staging)> {
        let ours = self.ours.lock().clone();
        let copies = self.copies_for(&ours);
        let staging = |Ours { rollout, state }: &Ours| {
            let failed =
                |cause: &str| Staging::Failed(refusal(&self.me, RefusalKind::Failed, &rollout.model, cause));
            let state = state.lock();
            match (&state.outcome, &state.yields_to) {
                (Some(Ok(())), _) if copies.fulfil(rollout) => Staging::Staged,
                (Some(Ok(())), _) => failed(
                    "it was staged, but has been evicted since, or has lost files; prefetch it again, and pin it",
                ),
                (Some(Err(refusal)), _) => Staging::Failed(refusal.clone()),
                (None, Some(newer)) => failed(&no_room_beside(newer)),
                (None, None) => Staging::Running,
            }
        };
        ours.iter().map(|it| (it.rollout.id.clone(), staging(it))).collect()
    }

    /// The version of a rollout that would stage it here after a restart, as far as this node has heard.
    pub fn would_stage(&self, digest: Digest) -> Option<ModelRef> {
        self.ours.lock().iter().map(|it| &it.rollout.model).find(|it| it.digest == digest).cloned()
    }

    /// Makes the cache follow the plan. Never returns.
    pub async fn follow(self: &Arc<Self>) {
        let (mut changes, mut tasks) = (self.registry.watch_rollouts(), HashMap::new());
        changes.mark_changed();
        loop {
            let has_any = !self.ours.lock().is_empty();
            tokio::select! {
                changed = changes.changed() => {
                    changed.expect("the agent keeps its registry");
                    let wanted = changes.borrow_and_update().as_ref().map(decode);
                    self.take_up(wanted.unwrap_or_default());
                }
                () = self.news.notified() => {}
                () = sleep(BETWEEN_PLANS), if has_any => {}
            }
            let mut earlier = std::mem::take(&mut tasks);
            for ours in self.replan() {
                let begin = || AbortOnDropHandle::new(tokio::spawn(self.clone().stage(ours.clone())));
                tasks.insert(ours.rollout.id.clone(), earlier.remove(&ours.rollout.id).unwrap_or_else(begin));
            }
        }
    }

    fn take_up(&self, mut wanted: Vec<Rollout>) {
        wanted.retain(|it| it.targets.include(&self.me));
        let mut ours = self.ours.lock();
        let mut known: HashMap<_, _> = ours.drain(..).map(|it| (it.rollout.id.clone(), it)).collect();
        ours.extend(wanted.into_iter().map(|rollout| {
            known.remove(&rollout.id).unwrap_or_else(|| Arc::new(Ours { rollout, state: Mutex::default() }))
        }));
    }

    /// Tells the cache the plan's order, and returns the rollouts to stage or to keep.
    fn replan(&self) -> Vec<Arc<Ours>> {
        let ours = self.ours.lock().clone();
        let copies = self.copies_for(&ours);
        let steps = plan(&Vec::from_iter(ours.iter().map(|it| it.want(&copies))), self.caps());
        let steps = Vec::from_iter(ours.iter().zip(steps));
        for &(it, step) in &steps {
            let newer = if let Step::Yield(place) = step { Some(&ours[place].rollout.model) } else { None };
            let before = std::mem::replace(&mut it.state.lock().yields_to, newer.cloned());
            if let (None, Some(newer)) = (before, newer) {
                warn!(rollout = %it.rollout.id, cause = no_room_beside(newer), "cannot stage");
            }
        }
        let planned = steps.iter().filter(|(_, step)| step.is_in_plan());
        self.cache.rank_prefetches(planned.map(|(it, _)| (it.rollout.model.digest, it.placement())));
        let active = steps.into_iter().filter(|(_, step)| matches!(step, Step::Stage | Step::Keep));
        active.map(|(it, _)| it.clone()).collect()
    }

    /// Listing the cache looks at every lease, so a node with no rollout is spared it.
    fn copies_for(&self, ours: &[Arc<Ours>]) -> Copies {
        let versions = if ours.is_empty() { Vec::new() } else { self.cache.manage().versions() };
        Copies(versions.into_iter().map(|it| (it.model.digest, describe(it))).collect())
    }

    fn caps(&self) -> Caps {
        let mut caps = Caps::default();
        for usage in self.cache.manage().usage() {
            match usage.tier {
                Tier::Accel => caps.accel_bytes = usage.cap_bytes,
                Tier::Ram => caps.ram_bytes = usage.cap_bytes,
                // Coded copies take less than their size, which is as good as a larger cap.
                Tier::Disk => {
                    caps.disk_bytes = usage.cap_bytes.saturating_add(self.cache.bytes_saved_on_disk())
                }
            }
        }
        caps
    }

    async fn stage(self: Arc<Self>, ours: Arc<Ours>) {
        let Rollout { id, model, tier, .. } = &ours.rollout;
        if ours.state.lock().outcome.is_none() {
            let outcome = self.load(&ours).await;
            match &outcome {
                Ok(()) => info!(model = %model.short(), rollout = %id, "staged"),
                Err(refusal) => warn!(rollout = %id, cause = %refusal, "cannot stage"),
            }
            self.news.notify_one();
            if ours.state.lock().outcome.insert(outcome).is_err() {
                return;
            }
        }
        // Someone may be counting on this copy, for as long as the plan keeps it.
        let mut took = Duration::ZERO;
        loop {
            if *tier == Some(Tier::Disk) {
                self.cache.keep_staged(model.digest);
            }
            sleep((took * REST_PER_LOOK).clamp(LEAST_REST, MOST_REST)).await;
            let began = Instant::now();
            self.cache.look_for_deletions(model.digest).await;
            took = began.elapsed();
        }
    }

    async fn load(&self, ours: &Ours) -> Result<(), Refusal> {
        let model = &ours.rollout.model;
        if self.loader.is_new(model) {
            let search = self.searches.clone().acquire_owned().await.expect("it is never closed");
            // In a task, so that the rollout's end does not give it back.
            tokio::spawn(async move {
                sleep(SEARCH_PERIOD).await;
                drop(search);
            });
        }
        let load = Load::begin(&self.loader, model.clone(), Priority::Prefetch);
        let total_bytes = load.manifest().await?.total_bytes();
        ours.state.lock().total_bytes = total_bytes;
        self.news.notify_one();
        // The plan may have no room for it after all, and it should evict nothing in vain.
        tokio::task::yield_now().await;
        load.ahead_of_readers(ours.placement()).await?;
        // An `evict` from before must be over, or never begin, once we say that it is staged.
        self.order.turn(Subject::Copy(model.digest), Wish::Keep, Instant::now()).await;
        Ok(())
    }
}

impl Ours {
    fn placement(&self) -> Placement {
        self.rollout.tier.map_or(Placement::Memory, Placement::Only)
    }

    fn want(&self, copies: &Copies) -> Want {
        let State { total_bytes, ref outcome, .. } = *self.state.lock();
        let attempt = match outcome {
            None => Attempt::Unfinished,
            Some(Ok(())) => Attempt::Succeeded,
            Some(Err(_)) => Attempt::Failed,
        };
        let Rollout { ref model, tier, .. } = self.rollout;
        Want { digest: model.digest, tier, total_bytes, is_whole: copies.fulfil(&self.rollout), attempt }
    }
}

impl Copies {
    /// A version that has moved up from RAM to the accelerator is as good.
    fn fulfil(&self, rollout: &Rollout) -> bool {
        let Some(copy) = self.0.get(&rollout.model.digest) else { return false };
        // A pin with no copy is listed with no tiers, and no bytes.
        let is_all_in = |tier| copy.tiers.get(&tier) >= Some(&copy.total_bytes);
        match rollout.tier {
            None | Some(Tier::Ram) => copy.ready,
            Some(Tier::Accel) => copy.ready && is_all_in(Tier::Accel),
            Some(Tier::Disk) => is_all_in(Tier::Disk),
        }
    }
}

fn no_room_beside(newer: &ModelRef) -> String {
    format!(
        "it does not fit beside {}, whose rollout is later; cancel either, or prefetch it again",
        newer.short()
    )
}
