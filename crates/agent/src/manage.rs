//! `ls`, `pin`, `unpin`, `evict` and `forget` on this node.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, ManageError, VersionStatus};
use chainload_client::{
    CachedVersion, Holder, ModelRef, Refusal, RefusalKind,
    command::{Action, Outcome},
    status::Member,
};
use chainload_model::Digest;
use tokio::{
    sync::{Mutex, Semaphore},
    time::{sleep, timeout},
};

use crate::{
    blocking,
    history::Uses,
    loads::{LoadState, LoadTable},
    order::{Order, Subject, Wish},
    pods::Pods,
    refusal,
    rollout::Rollouts,
};

/// Each takes a thread, and may wait for the disk.
const COMMANDS_AT_ONCE: usize = 16;
/// For a load whose readers have gone to notice that, and let go. It looks at least twice a second.
const PAUSES_FOR_ABANDONED_LOADS: [Duration; 8] = [Duration::from_millis(250); 8];
/// Leaves most of the time for which a peer awaits the outcome.
const NAME_TIMEOUT: Duration = Duration::from_secs(8);
/// A failure, so that any build can show it. Its words are part of the protocol.
pub const OVERTAKEN: &str = "a later command overtook it; run it again if it is still meant";
pub const DECLARED: &str =
    "it is declared with `pin = true`, and stays pinned until you `chainload apply` a file without that";
/// For a pin that is no longer declared to be released.
const PAUSES_FOR_A_RELEASE: [Duration; 100] = [Duration::from_millis(50); 100];
/// Each further try is owed to another's command that went through.
const MAX_TRIES: usize = 10;

#[derive(Clone)]
pub struct Manager {
    me: Member,
    cache: Cache,
    loads: LoadTable,
    order: Order,
    rollouts: Arc<Rollouts>,
    uses: Arc<Uses>,
    last_list: Arc<Mutex<Option<TimedList>>>,
    turns: Arc<Semaphore>,
}

/// With when it was begun. Those who ask meanwhile share the next, so that lists never take all the threads.
type TimedList = (Instant, Vec<CachedVersion>);

impl Manager {
    pub fn new(
        me: Member,
        cache: Cache,
        loads: LoadTable,
        order: Order,
        rollouts: Arc<Rollouts>,
        uses: Arc<Uses>,
    ) -> Self {
        Self {
            me,
            cache,
            loads,
            order,
            rollouts,
            uses,
            last_list: Arc::default(),
            turns: Arc::new(Semaphore::new(COMMANDS_AT_ONCE)),
        }
    }

    pub async fn list(&self) -> Vec<CachedVersion> {
        let (cache, asked) = (self.cache.clone(), Instant::now());
        let mut last = self.last_list.clone().lock_owned().await;
        if let Some((_, versions)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return versions.clone();
        }
        let list = move || (Instant::now(), describe(cache.manage().list()));
        blocking(move || last.insert(list()).1.clone()).await
    }

    pub async fn manage(&self, action: Action, model: &ModelRef) -> Result<Outcome, Refusal> {
        let is_misnamed = async || self.cache.manifest(model.digest).is_some() && !self.has(model).await;
        let act = async || match action == Action::Pin && is_misnamed().await {
            true => Err(ManageError::NotCached),
            false => until_in_order(|| self.act(action, model, None, Instant::now())).await,
        };
        let outcome = act().await.map_err(|error| {
            let kind = match error {
                ManageError::NotCached => RefusalKind::NotCached,
                ManageError::Leased(_)
                | ManageError::Loading
                | ManageError::Pinned
                | ManageError::Declared => RefusalKind::InUse,
                ManageError::OutcomeUnknown(..) => RefusalKind::OutcomeUnknown,
                ManageError::DiskHangs
                | ManageError::StateIsAnothers(..)
                | ManageError::StateIsVolatile(_)
                | ManageError::DiskFails(_)
                | ManageError::DiskAway(_)
                | ManageError::PinsUnknown(..)
                | ManageError::StateFails(..)
                | ManageError::StillOnDisk
                | ManageError::FilesRemain
                | ManageError::Io(_) => RefusalKind::Failed,
            };
            refusal(&self.me, kind, model, error)
        })?;
        match outcome {
            Outcome::Failed(cause) => Err(refusal(&self.me, RefusalKind::Failed, model, cause)),
            outcome => Ok(outcome),
        }
    }

    pub async fn forget(&self) -> Result<(), Refusal> {
        let (cache, turn) = (self.cache.clone(), self.turns.clone().acquire_owned().await);
        let forget = chainload_cache::apart(move || (cache.manage().forget(), turn).0);
        let failed = |error| Refusal::new(RefusalKind::Failed, format!("on {}: {error}", self.me.node));
        forget.await.unwrap_or_else(|error| Err(error.into())).map_err(failed)?;
        tracing::info!("forgot the tier folders that are away, and any pins that were lost, on request");
        Ok(())
    }

    /// `given` is the command's time, as [`Order`] means it. One from the fleet's record has a `number`.
    pub async fn act(
        &self,
        action: Action,
        model: &ModelRef,
        number: Option<u64>,
        given: Instant,
    ) -> Result<Outcome, ManageError> {
        let is_being_released = || {
            let (cache, digest) = (self.cache.manage(), model.digest);
            matches!(action, Action::Evict | Action::EvictDryRun)
                && !cache.operators_pins().contains(&digest)
                && !self.rollouts.forbids_evicting(digest)
                && cache.versions().iter().any(|it| it.model.digest == digest && it.pinned)
        };
        for pause in PAUSES_FOR_A_RELEASE.into_iter().take_while(|_| is_being_released()) {
            sleep(pause).await;
        }
        let is_wanted = |load: &LoadState| load.model.digest == model.digest && !load.ends_with_leases;
        for pause in PAUSES_FOR_ABANDONED_LOADS {
            match self.act_once(action, model, number, given).await {
                Err(ManageError::Loading) if !self.loads.states().iter().any(is_wanted) => sleep(pause).await,
                // A spread version's path leads nowhere until it has its gate.
                Ok(outcome) if matches!(action, Action::Pin) => {
                    self.uses.note(model.digest);
                    self.cache.tend_gates().await;
                    return Ok(outcome);
                }
                outcome => return outcome,
            }
        }
        self.act_once(action, model, number, given).await
    }

    /// Whether there is anything to pin under this name, which it learns. Loads trust every name that the cache has, so
    /// if nobody can confirm this one, the version is pinned under those.
    pub async fn has(&self, model: &ModelRef) -> bool {
        let is_new = !self.cache.models().contains(model);
        if is_new && self.cache.manifest(model.digest).is_none() {
            return self.cache.models().iter().any(|it| it.digest == model.digest);
        }
        let check = async { if is_new { self.rollouts.check_name(model).await } else { Ok(()) } };
        match timeout(NAME_TIMEOUT, check).await {
            Ok(Ok(())) => self.cache.note_name(model),
            Ok(Err(Refusal { kind: RefusalKind::UnknownVersion, .. })) => return false,
            _ => {}
        }
        true
    }

    /// For a pin that was lost with the node's state. It needs no copy.
    pub async fn pin_again(&self, model: &ModelRef, number: u64) -> Result<Outcome, ManageError> {
        let (manager, model) = (self.cache.manage(), model.clone());
        chainload_cache::apart(move || manager.pin_again(model, number)).await?.map(|()| Outcome::Done)
    }

    async fn act_once(
        &self,
        action: Action,
        model: &ModelRef,
        number: Option<u64>,
        given: Instant,
    ) -> Result<Outcome, ManageError> {
        if action == Action::Unpin && self.rollouts.keeps_pinned(model.digest) {
            return Ok(Outcome::Failed(DECLARED.into()));
        }
        let mut in_order = None;
        if let Some((subject, wish)) = wish_of(action, model.digest) {
            in_order = self.order.turn(subject, wish, given).await;
            if in_order.is_none() {
                tracing::info!(?action, model = %model.short(), "command overtaken");
                return Ok(Outcome::Failed(OVERTAKEN.into()));
            }
        }
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        let (cache, digest) = (self.cache.clone(), model.digest);
        let (loads, rollouts) = (self.loads.clone(), self.rollouts.clone());
        let is_wanted = move || loads.states().iter().any(|load| load.model.digest == digest);
        let is_declared = rollouts.forbids_evicting(digest);
        let done = |what| move |()| (what, Outcome::Done);
        let act = move || match action {
            Action::Pin => {
                cache.manage().pin_for(digest, number).map(|()| match cache.manage().pins_are_volatile() {
                    false => ("pinned", Outcome::Done),
                    true => ("pinned until a reboot", Outcome::DoneUntilReboot),
                })
            }
            Action::Unpin => cache.manage().unpin(digest).map(done("unpinned")),
            Action::EvictDryRun => match check_evictable(&cache, digest, is_declared, is_wanted) {
                found @ (Ok(()) | Err(ManageError::NotCached)) => {
                    cache.manage().check_reach().and(found).map(done("found evictable"))
                }
                Err(refusal) => Err(refusal),
            },
            Action::Evict => match check_evictable(&cache, digest, is_declared, is_wanted) {
                // The disk may have kept it at an earlier try.
                Ok(()) | Err(ManageError::NotCached) => {
                    let outcome = cache.manage().evict(digest);
                    if matches!(outcome, Ok(()) | Err(ManageError::NotCached)) {
                        rollouts.handle_eviction(digest, given);
                    }
                    outcome.map(done("evicted"))
                }
                Err(refusal) => Err(refusal),
            },
        };
        let (what, outcome) = chainload_cache::apart(move || (act(), turn, in_order).0).await??;
        tracing::info!(model = %model.short(), "{what} on request");
        Ok(outcome)
    }
}

/// Gives a command afresh if it was overtaken. Its client must be seen to be there before each step of this.
async fn until_in_order<E, F>(give: impl Fn() -> F) -> Result<Outcome, E>
where
    F: Future<Output = Result<Outcome, E>>,
{
    for _ in 1..MAX_TRIES {
        match give().await? {
            Outcome::Failed(cause) if cause == OVERTAKEN => {}
            outcome => return Ok(outcome),
        }
    }
    give().await
}

fn wish_of(action: Action, digest: Digest) -> Option<(Subject, Wish)> {
    match action {
        Action::Pin => Some((Subject::Pin(digest), Wish::Keep)),
        Action::Unpin => Some((Subject::Pin(digest), Wish::Remove)),
        Action::Evict => Some((Subject::Copy(digest), Wish::Remove)),
        Action::EvictDryRun => None,
    }
}

/// A load that is still queued has nothing in the cache, but would bring the version straight back.
/// It is looked for after the listing, which may wait for a search.
fn check_evictable(
    cache: &Cache,
    digest: Digest,
    is_declared: bool,
    is_wanted: impl Fn() -> bool,
) -> Result<(), ManageError> {
    match cache.manage().list().into_iter().find(|version| version.model.digest == digest) {
        Some(version) if version.leased => Err(ManageError::Leased(version.holders)),
        Some(_) if is_declared => Err(ManageError::Declared),
        Some(version) if version.pinned => Err(ManageError::Pinned),
        _ if is_wanted() => Err(ManageError::Loading),
        Some(_) => Ok(()),
        None => Err(ManageError::NotCached),
    }
}

pub fn describe(versions: Vec<VersionStatus>) -> Vec<CachedVersion> {
    let pods = Pods::default();
    let describe = |version: VersionStatus| CachedVersion {
        also: version
            .other_names
            .into_iter()
            .map(|name| ModelRef { name, digest: version.model.digest })
            .collect(),
        model: version.model,
        total_bytes: version.total_bytes,
        tiers: version.tiers.into_iter().collect(),
        ready: version.ready,
        part_bytes: version.part_bytes,
        pinned: version.pinned,
        leased: version.leased,
        holders: version
            .holders
            .into_iter()
            .map(|it| Holder { pid: it.pid, command: it.command, pod: pods.name_of(it.pid) })
            .collect(),
    };
    versions.into_iter().map(describe).collect()
}
