//! Rollouts are desired state. The registry holds only the wish, which no target ever writes. Each agent works out
//! a [plan](plan::plan) from the wishes that concern it, makes its cache follow that, and is asked how far it has come.
//! A restart forgets what was tried, so every live rollout is tried again.

mod declared;
mod pins;
mod plan;
mod standing;
mod start;
mod turns;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use chainload_cache::{Cache, Placement, Prefetch, Priority};
use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    status::{Member, Rollout, Staging},
};
use chainload_model::{Digest, Selection};
use chainload_registry::Registry;
use chainload_store::Store;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, oneshot, watch},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use self::{
    plan::{Caps, Step, plan},
    standing::{Standing, State},
    turns::Turns,
};
use crate::{
    loads::{Load, Loader},
    order::{Order, Subject, Wish},
    wanted::tags::Resolved,
};

/// Between looks at a staged copy. One takes a `stat` for each file, and all get a hundredth of a core.
const REST_PER_LOOK: u32 = 100;
const LEAST_REST: Duration = Duration::from_secs(5);
const MOST_REST: Duration = Duration::from_secs(60);
/// Readers and operators change the cache without a word to us.
const BETWEEN_PLANS: Duration = Duration::from_secs(1);
/// How long loads wait for pins to be released, since that writes to a disk, which may hang.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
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
    /// Whether they have been taken from the record yet.
    is_known: AtomicBool,
    /// For each declared tag, what this node's store last said that the fleet followed too.
    agreed: Mutex<HashMap<String, Resolved>>,
    tag_trouble: Mutex<Option<String>>,
    /// A version that is kept because a local act and a fleet command did not see each other.
    disputed: Mutex<Vec<ModelRef>>,
    /// Something that the plan rests on has been learnt.
    news: Notify,
    /// Dropped once the next plan is made. A plan looks at every rollout, so those that begin together share one.
    awaiting_a_plan: Mutex<Vec<oneshot::Sender<()>>>,
    searches: Arc<Semaphore>,
    turns: Turns,
    /// Only from a record that no stranger can write.
    may_pin: bool,
    /// Those of ours that are to be pinned. `None` until the record is known.
    to_pin: watch::Sender<Option<Vec<Arc<Ours>>>>,
    /// A pin leaves the list before the cache lets its version go.
    is_releasing: AtomicBool,
}

struct Ours {
    rollout: Rollout,
    heard: Instant,
    /// The fleet has been told to evict its version since.
    is_withdrawn: AtomicBool,
    state: Mutex<State>,
}

impl Rollouts {
    pub fn new(
        me: Member,
        registry: Registry,
        store: Store,
        cache: Cache,
        loader: Arc<Loader>,
        order: Order,
        may_pin: bool,
    ) -> Self {
        let (is_known, agreed, tag_trouble, disputed) = Default::default();
        let searches = Arc::new(Semaphore::new(SEARCH_BURST));
        Self {
            me,
            registry,
            store,
            cache,
            loader,
            order,
            ours: Mutex::default(),
            is_known,
            agreed,
            tag_trouble,
            disputed,
            news: Notify::new(),
            awaiting_a_plan: Mutex::default(),
            searches,
            turns: Turns::default(),
            may_pin,
            to_pin: watch::Sender::new(None),
            is_releasing: false.into(),
        }
    }

    /// A copy counts as staged only while it is there.
    pub fn staging(&self) -> Vec<(String, Staging)> {
        let ours = self.ours.lock().clone();
        let staging = |it: Standing| (it.rollout.id.clone(), it.staging(&self.me));
        self.standings(&ours).into_iter().map(staging).collect()
    }

    /// Where this node is not as the fleet was told to be.
    pub fn advice(&self) -> Option<String> {
        const MOST_NAMED: usize = 16;
        let cause = "since a command or load here and a fleet command did not see each other; repeat the one that is meant";
        let disputed = self.disputed.lock();
        let mut names = Vec::from_iter(disputed.iter().take(MOST_NAMED).map(ModelRef::short));
        names.extend(
            (disputed.len() > MOST_NAMED).then(|| format!("and {} more", disputed.len() - MOST_NAMED)),
        );
        let keeps = (!names.is_empty()).then(|| format!("it keeps {}, {cause}", names.join(", ")));
        [self.tag_trouble.lock().clone(), keeps]
            .into_iter()
            .flatten()
            .reduce(|all, it| format!("{all}; {it}"))
    }

    /// Each version that a rollout wants here, and whether it is staged.
    pub fn readiness(&self) -> Vec<(ModelRef, bool)> {
        let mut ours = self.ours.lock().clone();
        ours.retain(|it| !it.is_withdrawn.load(Relaxed));
        let is_staged = |it: &Standing| matches!(it.staging(&self.me), Staging::Staged);
        self.standings(&ours).iter().map(|it| (it.rollout.model.clone(), is_staged(it))).collect()
    }

    /// Ends the attempts that had yet to begin, or the room that an eviction frees could bring its version back.
    pub fn handle_eviction(&self, digest: Digest, given: Instant) {
        let ends = |it: &&Arc<Ours>| {
            it.rollout.model.digest == digest && it.heard < given && !self.wants_a_pin(&it.rollout)
        };
        for ours in self.ours.lock().iter().filter(ends) {
            let cause = "it was evicted before it was staged; prefetch it again";
            let evicted = crate::refusal(&self.me, RefusalKind::Failed, &ours.rollout.model, cause);
            let mut state = ours.state.lock();
            // A declared one would seem displaced, and come back.
            state.outcome.take_if(|_| ours.rollout.declared.is_some());
            state.outcome.get_or_insert(Err(evicted));
            state.retry = None;
        }
        self.news.notify_one();
    }

    /// Makes the cache follow the plan. Never returns.
    pub async fn follow(self: &Arc<Self>) {
        tokio::join!(self.follow_the_plan(), self.follow_tags(), self.follow_pins());
    }

    async fn follow_the_plan(self: &Arc<Self>) {
        let (mut tasks, mut awaiting, mut releasing_since) = (HashMap::new(), Vec::new(), None);
        loop {
            let has_any = !self.ours.lock().is_empty();
            tokio::select! {
                () = self.news.notified() => {}
                () = sleep(BETWEEN_PLANS), if has_any => {}
            }
            awaiting.append(&mut self.awaiting_a_plan.lock());
            if self.is_known.load(Relaxed) {
                let ours = self.ours.lock().clone();
                self.plan_pins(&ours);
            }
            let mut earlier = std::mem::take(&mut tasks);
            for ours in self.replan() {
                let begin = || AbortOnDropHandle::new(tokio::spawn(self.clone().stage(ours.clone())));
                let key = (ours.rollout.id.clone(), ours.heard);
                let running = earlier.remove(&key).filter(|it: &AbortOnDropHandle<()>| !it.is_finished());
                tasks.insert(key, running.unwrap_or_else(begin));
            }
            // A load that began now would evict others, and spare a version that is about to lose its pin.
            releasing_since =
                self.has_pins_to_release().then(|| releasing_since.unwrap_or_else(Instant::now));
            if releasing_since.is_none_or(|it| it.elapsed() > RELEASE_TIMEOUT) {
                awaiting.clear();
            }
        }
    }

    /// Takes this node's rollouts, each with whether an eviction has withdrawn it, once the pins before them are in place.
    pub fn take_up(&self, rollouts: &[(Rollout, bool)], disputed: Vec<ModelRef>) {
        *self.disputed.lock() = disputed;
        let mut ours = self.ours.lock();
        let before = ours.iter().map(|it| (&it.rollout.id, it.is_withdrawn.load(Relaxed)));
        if self.is_known.swap(true, Relaxed) && before.eq(rollouts.iter().map(|it| (&it.0.id, it.1))) {
            return;
        }
        let mut known: HashMap<_, _> = ours.drain(..).map(|it| (it.rollout.id.clone(), it)).collect();
        for (rollout, is_withdrawn) in rollouts.iter().cloned() {
            // One whose eviction has since been refused begins afresh.
            let it = known.remove(&rollout.id).filter(|it| is_withdrawn || !it.is_withdrawn.load(Relaxed));
            let (heard, state) = (Instant::now(), Mutex::default());
            let it =
                it.unwrap_or_else(|| Arc::new(Ours { rollout, heard, is_withdrawn: false.into(), state }));
            it.is_withdrawn.store(is_withdrawn, Relaxed);
            ours.push(it);
        }
        self.news.notify_one();
    }

    /// Tells the cache the plan's order, and returns the rollouts to stage or to keep.
    fn replan(&self) -> Vec<Arc<Ours>> {
        let ours = self.ours.lock().clone();
        if self.cache.manage().disk_trouble().is_none() {
            let states = ours.iter().map(|it| it.state.lock());
            states.filter(|it| it.awaits_the_disk).for_each(|mut it| *it = State::default());
        }
        for it in ours.iter().filter(|it| it.is_withdrawn.load(Relaxed)) {
            let cause = "it has been evicted since, and so withdrawn; prefetch or apply it again";
            let withdrawn = crate::refusal(&self.me, RefusalKind::Failed, &it.rollout.model, cause);
            *it.state.lock() = State { outcome: Some(Err(withdrawn)), ..State::default() };
        }
        self.bring_one_back(&ours);
        self.retry_one(&ours);
        let steps = Vec::from_iter(ours.iter().zip(self.steps(&ours)));
        for &(it, step) in &steps {
            let newer = if let Step::Yield(place) = step { Some(&ours[place].rollout.model) } else { None };
            let before = std::mem::replace(&mut it.state.lock().yields_to, newer.cloned());
            if let (None, Some(newer)) = (before, newer) {
                warn!(rollout = %it.rollout.id, cause = standing::no_room_beside(&it.rollout, newer), "cannot stage");
            }
        }
        let planned = steps.iter().filter(|(_, step)| step.is_in_plan());
        self.cache.rank_prefetches(planned.map(|(it, _)| Prefetch {
            version: it.rollout.model.digest,
            placement: it.placement(),
            is_pinned: it.rollout.pin,
            part: it.state.lock().part.as_ref().map(|(_, part)| part.clone()),
        }));
        let active = steps.into_iter().filter(|(_, step)| matches!(step, Step::Stage | Step::Keep));
        active.map(|(it, _)| it.clone()).collect()
    }

    /// A declared version that was displaced comes back once that evicts nothing, so it never fights a reader.
    /// One that is to be pinned need not wait, as the pin ends the fight. Nor need one that a higher rollout may have
    /// displaced, once that has ended: what lies below it must then give way.
    fn bring_one_back(&self, ours: &[Arc<Ours>]) {
        if ours.iter().all(|it| it.rollout.declared.is_none()) {
            return;
        }
        let (standings, usage) = (self.standings(ours), self.cache.manage().usage());
        let granules = self.cache.manage().capacity().granules;
        let mut rivals = 0;
        for (it, standing) in ours.iter().zip(&standings) {
            let mut state = it.state.lock();
            if !standing.is_displaced() {
                state.rivals = rivals;
            } else if it.rollout.declared.is_some() && rivals < state.rivals {
                state.outcome.take_if(|it| it.is_ok());
            }
            rivals += usize::from(standing.is_under_way());
        }
        let is_due = |it: &Standing| {
            it.rollout.declared.is_some()
                && it.is_displaced()
                && (it.is_to_be_pinned() || it.has_room(&usage, granules))
        };
        if let Some(place) = standings.iter().position(is_due) {
            ours[place].state.lock().outcome = None;
        }
    }

    /// One whose size is unknown may fetch its manifest, and is judged then.
    fn retry_one(&self, ours: &[Arc<Ours>]) {
        if !ours.iter().any(|it| it.state.lock().is_due_again()) {
            return;
        }
        for (place, is_harmless) in self.harmless_retries(ours).into_iter().enumerate() {
            let state = ours[place].state.lock().clone();
            if state.is_due_again() && (is_harmless || state.part.is_none()) {
                let newer = ours[..place].iter().find(|it| it.state.lock().is_retried_before(&state));
                if newer.unwrap_or(&ours[place]).state.lock().outcome.take().is_some() {
                    return;
                }
            }
        }
    }

    /// A retry may well fail again, so it must not cost an older rollout the room that the failure left it.
    fn harmless_retries(&self, ours: &[Arc<Ours>]) -> Vec<bool> {
        let (standings, steps, usage) = (self.standings(ours), self.steps(ours), self.cache.manage().usage());
        let granules = self.cache.manage().capacity().granules;
        let is_for_disk = |place: usize| ours[place].rollout.tier == Some(Tier::Disk);
        let is_harmless = |(place, standing): (usize, &Standing)| {
            let is_at_risk =
                |older: usize| steps[older].is_in_plan() && is_for_disk(older) == is_for_disk(place);
            standing.has_room(&usage, granules) || !(place + 1..ours.len()).any(is_at_risk)
        };
        standings.iter().enumerate().map(is_harmless).collect()
    }

    fn is_harmless_retry(&self, Rollout { id, .. }: &Rollout) -> bool {
        let ours = self.ours.lock().clone();
        ours.iter()
            .position(|it| it.rollout.id == *id)
            .is_some_and(|place| self.harmless_retries(&ours)[place])
    }

    fn steps(&self, ours: &[Arc<Ours>]) -> Vec<Step> {
        plan(&Vec::from_iter(self.standings(ours).iter().map(Standing::want)), self.caps())
    }

    /// The plan cannot tell whether both fit until the newer one's part is known.
    fn may_displace_a_newer_part(&self, Rollout { id, model, only, .. }: &Rollout) -> bool {
        let ours = self.ours.lock().clone();
        let Some(place) = ours.iter().position(|it| it.rollout.id == *id) else { return false };
        let is_rival = |it: &&Arc<Ours>| it.rollout.model.digest == model.digest && it.rollout.only != *only;
        let rivals = Vec::from_iter(ours[..place].iter().filter(is_rival).map(|it| it.state.lock().clone()));
        rivals.iter().any(|it| it.part.is_none() && it.outcome.is_none())
            || !rivals.is_empty() && matches!(self.steps(&ours)[place], Step::Yield(_))
    }

    fn standings<'a>(&self, ours: &'a [Arc<Ours>]) -> Vec<Standing<'a>> {
        Standing::of(
            ours.iter().map(|it| (&it.rollout, &it.state)),
            || self.cache.manage().versions(),
            |version, part, place| self.cache.holds(version, part, place),
            |version, part| self.cache.bytes_saved_on_disk(version, Some(part)),
        )
    }

    fn caps(&self) -> Caps {
        let mut caps = Caps::default();
        for usage in self.cache.manage().usage() {
            match usage.tier {
                Tier::Accel => caps.accel_bytes = usage.cap_bytes,
                Tier::Ram => caps.ram_bytes = usage.cap_bytes,
                Tier::Disk => caps.disk_bytes = usage.cap_bytes,
            }
        }
        caps
    }

    async fn stage(self: Arc<Self>, ours: Arc<Ours>) {
        let Rollout { id, model, tier, .. } = &ours.rollout;
        if let Some(cause) = self.cache.manage().disk_trouble().filter(|_| *tier == Some(Tier::Disk)) {
            let cause = format!("the disk tier is off ({cause}); it is staged once that is repaired");
            let outcome = Some(Err(crate::refusal(&self.me, RefusalKind::Failed, model, cause)));
            *ours.state.lock() = State { outcome, awaits_the_disk: true, ..State::default() };
            return;
        }
        if ours.state.lock().outcome.is_none() {
            let outcome = self.load(&ours).await;
            match &outcome {
                Ok(()) => info!(model = %model.short(), rollout = %id, "staged"),
                Err(refusal) => warn!(rollout = %id, cause = %refusal, "cannot stage"),
            }
            let has_failed = outcome.is_err();
            ours.state.lock().end_attempt(outcome, ours.rollout.declared.is_some());
            self.news.notify_one();
            if has_failed {
                return;
            }
        }
        // Someone may be counting on this copy, for as long as the plan keeps it.
        let mut took = Duration::ZERO;
        while ours.state.lock().outcome.is_some() {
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
        // An `evict` that has begun would take the copy that we are about to find.
        self.order.turn(Subject::Copy(model.digest), Wish::Keep, ours.heard).await;
        if self.loader.is_new(model) {
            let search = self.searches.clone().acquire_owned().await.expect("it is never closed");
            // In a task, so that the rollout's end does not give it back.
            tokio::spawn(async move {
                sleep(SEARCH_PERIOD).await;
                drop(search);
            });
        }
        let load = Load::begin(&self.loader, model.clone(), Priority::Prefetch)
            .of_part(Selection::files(ours.rollout.only.clone()));
        let manifest = Load::manifests(&[&load], false).await?.remove(0);
        let was_unknown = ours.state.lock().part.replace((manifest, load.part().clone())).is_none();
        let is_retry = ours.state.lock().retry.is_some();
        if is_retry && was_unknown && !self.is_harmless_retry(&ours.rollout) {
            let cause = "its manifest could not be had at first, and now an older rollout may need the room; \
                         prefetch it again";
            return Err(crate::refusal(&self.me, RefusalKind::Failed, model, cause));
        }
        // The cache finds a load's rank by its part.
        let (waiter, planned) = oneshot::channel();
        self.awaiting_a_plan.lock().push(waiter);
        self.news.notify_one();
        _ = planned.await;
        while self.may_displace_a_newer_part(&ours.rollout) {
            sleep(BETWEEN_PLANS).await;
        }
        let is_whole = self.cache.holds(model.digest, load.part(), ours.placement());
        let staging = load.ahead_of_readers(ours.placement());
        if is_whole { staging.await } else { self.turns.run(staging).await }?;
        // An `evict` from before must be over, or never begin, once we say that it is staged.
        self.order.turn(Subject::Copy(model.digest), Wish::Keep, Instant::now()).await;
        Ok(())
    }
}

impl Ours {
    fn placement(&self) -> Placement {
        self.rollout.tier.map_or(Placement::Memory, Placement::Only)
    }
}
