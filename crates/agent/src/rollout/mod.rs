//! Rollouts. The registry holds only the wish; each agent stages what concerns it, and is asked how far
//! it has come. An agent stages a rollout once in its life, so it never fights a later eviction,
//! unless that was for a replacement which then failed, or for an earlier rollout.
//!
//! Only staging shows that a version can be had. So a replaced rollout stays in the registry, on hold, until
//! some target has staged its replacement. Only if a target finds that one's files spoilt is the earlier one taken up again.

pub mod ending;
mod fallback;
mod precedence;
mod start;
mod turns;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, Placement, Priority};
use chainload_client::{
    CachedVersion, ModelRef, Refusal, RefusalKind, Tier,
    status::{Member, NodeStatus, Rollout, Staging},
};
use chainload_model::Digest;
use chainload_registry::Registry;
use chainload_store::Store;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

pub use self::ending::decode;
use self::{ending::Ending, fallback::Fallback, turns::Turns};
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
/// Between looks at whether a replacement that another has found spoilt waits for room here.
const BETWEEN_QUEUE_LOOKS: Duration = Duration::from_secs(1);

pub struct Rollouts {
    me: Member,
    registry: Registry,
    store: Store,
    cache: Cache,
    loader: Arc<Loader>,
    order: Order,
    /// How far this node has come with each rollout that concerns it.
    staging: Mutex<BTreeMap<String, (Rollout, Staging)>>,
    fallback: Mutex<Fallback>,
    /// A replacement has been staged, or has failed. Or so has any rollout that has blame to settle.
    finished: Notify,
    turns: Turns,
}

impl Rollouts {
    pub fn new(
        me: Member,
        registry: Registry,
        store: Store,
        cache: Cache,
        loader: Arc<Loader>,
        order: Order,
    ) -> Self {
        Self {
            me,
            registry,
            store,
            cache,
            loader,
            order,
            staging: Mutex::default(),
            fallback: Mutex::default(),
            finished: Notify::new(),
            turns: Turns::default(),
        }
    }

    /// A copy counts as staged only while it is there.
    pub fn staging(&self) -> Vec<(String, Staging)> {
        let all: Vec<_> = self.staging.lock().values().cloned().collect();
        let versions = if all.is_empty() { Vec::new() } else { self.cache.manage().versions() };
        let versions: Vec<_> = versions.into_iter().map(describe).collect();
        let as_it_is = |(rollout, staging): (Rollout, _)| match staging {
            Staging::Staged if !versions.iter().any(|copy| fulfils(copy, &rollout)) => {
                let cause = "it was staged, but has been evicted since, or has lost files; prefetch it again, and pin it";
                (rollout.id, Staging::Failed(refusal(&self.me, RefusalKind::Failed, &rollout.model, cause)))
            }
            staging => (rollout.id, staging),
        };
        all.into_iter().map(as_it_is).collect()
    }

    /// The version of a rollout that would stage it here after a restart, as far as this node has heard.
    pub fn would_stage(&self, digest: Digest) -> Option<ModelRef> {
        let read = |entries: &_| (decode(entries), Vec::from_iter(ending::all(entries)));
        let (wanted, endings) = self.registry.watch_rollouts().borrow().as_ref().map(read)?;
        let suspects = ending::lacking(&wanted, &endings);
        let mut due = in_force(wanted, &suspects, &[]).into_iter();
        due.find(|it| it.model.digest == digest && it.targets.include(&self.me)).map(|it| it.model)
    }

    /// Starts and stops staging as the registry changes. Never returns.
    pub async fn follow(self: &Arc<Self>) {
        tokio::join!(self.follow_changes(), ending::sweep(&self.registry));
    }

    async fn follow_changes(self: &Arc<Self>) {
        let mut changes = self.registry.watch_rollouts();
        let (mut tasks, mut called_off) = (HashMap::new(), HashSet::new());
        loop {
            let read = |entries: &_| {
                (ending::recorded(entries), decode(entries), Vec::from_iter(ending::all(entries)))
            };
            let (recorded, wanted, mut endings) =
                changes.borrow_and_update().as_ref().map(read).unwrap_or_default();
            let staging = |it: &Rollout| self.staging.lock().get(&it.id).map(|(_, staging)| staging.clone());
            let is_spoilt = |it: &Rollout| staging(it).as_ref().is_some_and(shows_spoilt);
            // It may have been mended, so we try it first. Side by side, either could evict the other.
            let suspects = ending::lacking(&wanted, &endings);
            let gets_nowhere = |it: &Rollout| match staging(it) {
                Some(Staging::Failed(_)) => true,
                Some(Staging::Running) => self.loader.table.is_queued(it.model.digest),
                Some(Staging::Staged) | None => false,
            };
            let on_hold =
                on_hold(&wanted, |it| is_spoilt(it) || (suspects.contains(&it.id) && gets_nowhere(it)));
            let due: HashSet<_> =
                wanted.iter().map(|it| &it.id).filter(|&id| !on_hold.contains(id)).collect();
            let spoilt = Ending::ids_of(wanted.iter().filter(|it| is_spoilt(it)));
            endings.retain(|ending| spoilt.contains(&ending.id));
            let endings = HashSet::from_iter(endings.into_iter().map(|ending| ending.id));
            self.registry.end_rollouts_soon(&Vec::from_iter(&endings - &called_off));
            called_off = endings;
            self.settle_blame(&due);
            let mut earlier = std::mem::take(&mut tasks);
            for rollout in recorded.into_iter().filter(|it| it.targets.include(&self.me)) {
                // One that is done with is remembered, so that it is not staged twice.
                let so_far = staging(&rollout);
                if !due.contains(&rollout.id) && matches!(so_far, None | Some(Staging::Running)) {
                    continue;
                }
                let id = rollout.id.clone();
                let task = earlier.remove(&id).filter(|_| so_far.is_some()).unwrap_or_else(|| {
                    self.staging.lock().insert(id.clone(), (rollout.clone(), Staging::Running));
                    AbortOnDropHandle::new(tokio::spawn(self.clone().stage(rollout)))
                });
                tasks.insert(id, task);
            }
            drop(earlier);
            self.staging.lock().retain(|id, _| tasks.contains_key(id));
            let is_trying =
                suspects.iter().any(|id| matches!(self.staging.lock().get(id), Some((_, Staging::Running))));
            self.fallback.lock().suspects = suspects;
            tokio::select! {
                () = sleep(BETWEEN_QUEUE_LOOKS), if is_trying => {}
                changed = changes.changed() => changed.expect("the agent keeps its registry"),
                () = self.finished.notified() => {}
            }
        }
    }

    async fn stage(self: Arc<Self>, rollout: Rollout) {
        let digest = rollout.model.digest;
        let placement = rollout.tier.map_or(Placement::Memory, Placement::Only);
        let staging = match self.load_in_turns(&rollout, placement).await {
            Ok(()) => {
                self.blame_earlier_than(&rollout);
                // An `evict` from before must be over, or never begin, once we say so.
                self.order.turn(Subject::Copy(digest), Wish::Keep, Instant::now()).await;
                info!(model = %rollout.model.short(), rollout = %rollout.id, "staged");
                self.registry.end_rollouts_soon(&rollout.replaces);
                self.give_up(&rollout.replaces);
                Staging::Staged
            }
            Err(refusal) => {
                warn!(rollout = %rollout.id, cause = %refusal, "cannot stage");
                Staging::Failed(refusal)
            }
        };
        let has_failed = matches!(staging, Staging::Failed(_));
        let concerns_others = !rollout.replaces.is_empty() || self.is_blamed(&rollout);
        self.staging.lock().insert(rollout.id.clone(), (rollout, staging));
        if concerns_others {
            self.finished.notify_one();
        }
        if has_failed {
            return;
        }
        // Someone may be counting on this copy, for as long as the rollout lasts.
        let mut took = Duration::ZERO;
        loop {
            if placement == Placement::Only(Tier::Disk) {
                self.cache.keep_staged(digest);
            }
            sleep((took * REST_PER_LOOK).clamp(LEAST_REST, MOST_REST)).await;
            let began = Instant::now();
            self.cache.look_for_deletions(digest).await;
            took = began.elapsed();
        }
    }

    async fn load_in_turns(&self, rollout: &Rollout, placement: Placement) -> Result<(), Refusal> {
        let mut is_first = true;
        loop {
            let turn = self.turns.take(std::mem::take(&mut is_first)).await;
            if self.loader.is_new(&rollout.model) {
                turn.keep_for_a_search();
            }
            let load = Load::begin(&self.loader, rollout.model.clone(), Priority::Prefetch);
            let later = self.later_than(rollout);
            self.take_blame(rollout, &rollout.replaces);
            self.take_blame(rollout, &Vec::from_iter(later.iter().map(|it| it.id.clone())));
            let work = async {
                self.check_fits_beside(&later, rollout, &load).await?;
                load.ahead_of_readers(placement).await
            };
            tokio::select! {
                biased;
                outcome = work => return outcome,
                refusal = self.stall_of_suspect(rollout, &load), if !rollout.replaces.is_empty() => return Err(refusal),
                () = self.turns.is_up(&turn, || load.progress()) => info!(rollout = %rollout.id, "a rollout passes its turn on"),
            }
        }
    }
}

/// Leaves out those that are on hold. The `suspects` are the replacements that [lack an ending](ending::lacking).
pub fn in_force(
    mut rollouts: Vec<Rollout>,
    suspects: &HashSet<String>,
    nodes: &[NodeStatus],
) -> Vec<Rollout> {
    let found = Findings::of(nodes);
    let on_hold =
        on_hold(&rollouts, |it| found.is_spoilt(it) || (suspects.contains(&it.id) && !found.is_staged(it)));
    rollouts.retain(|it| !on_hold.contains(&it.id));
    rollouts
}

fn on_hold(rollouts: &[Rollout], is_spoilt: impl Fn(&Rollout) -> bool) -> HashSet<String> {
    let holding = rollouts.iter().filter(|it| !it.replaces.is_empty() && !is_spoilt(it));
    holding.flat_map(|it| it.replaces.clone()).collect()
}

/// Any other failure, such as a tier that is too small, says nothing of the version.
fn shows_spoilt(staging: &Staging) -> bool {
    matches!(staging, Staging::Failed(refusal) if refusal.kind == RefusalKind::BadSource)
}

/// What some nodes say of the rollouts, by id.
struct Findings<'a> {
    staged: HashSet<&'a String>,
    spoilt: HashSet<&'a String>,
}

impl<'a> Findings<'a> {
    fn of(nodes: &'a [NodeStatus]) -> Self {
        let ids = |shows: fn(&Staging) -> bool| {
            nodes
                .iter()
                .flat_map(|node| &node.staging)
                .filter(|(_, it)| shows(it))
                .map(|(id, _)| id)
                .collect()
        };
        Self { staged: ids(|it| matches!(it, Staging::Staged)), spoilt: ids(shows_spoilt) }
    }

    /// One node has found it so, and none has staged it.
    fn is_spoilt(&self, rollout: &Rollout) -> bool {
        self.spoilt.contains(&rollout.id) && !self.is_staged(rollout)
    }

    fn is_staged(&self, rollout: &Rollout) -> bool {
        self.staged.contains(&rollout.id)
    }
}

/// A version that has moved up from RAM to the accelerator is as good.
fn fulfils(copy: &CachedVersion, rollout: &Rollout) -> bool {
    // A pin with no copy is listed with no tiers, and no bytes.
    let is_all_in = |tier| copy.tiers.get(&tier) >= Some(&copy.total_bytes);
    copy.model.digest == rollout.model.digest
        && match rollout.tier {
            None | Some(Tier::Ram) => copy.ready,
            Some(Tier::Accel) => copy.ready && is_all_in(Tier::Accel),
            Some(Tier::Disk) => is_all_in(Tier::Disk),
        }
}
